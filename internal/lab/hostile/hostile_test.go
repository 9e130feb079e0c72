//go:build sweeps

package hostile_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/hostile"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const attacker = 0

const file = `
name = "attack"
seed = 1
[network]
relays = 12
builders = 2
rated_items_per_s = 30
block_interval = "0s"
round_trip = ["10ms", "60ms"]
[[load]]
from = "0s"
until = "14s"
items_per_s = 20
senders = 8
relays = "1-11"
lifetime = ["5s", "8s"]
[[hostile]]
kind = %q
relays = "0"
from = "3s"
[expect]
min_accepted = 240
max_refused_share = 0.0
`

// marks says how each attack shows at honest nodes: as one of the reasons for which
// they hang up on the attacker, or as one of the signs that witness looks for.
var marks = map[string]string{
	"flipped-bit":    "guilty: proof does not verify",
	"unproven-items": "guilty: proof does not verify",
	"squatting":      "judged poor",
	"item-proof":     "guilty: proof does not verify",
	"false-prints":   "not the one that was offered",

	"no-answer":    "late pull",
	"empty-answer": "empty answer",
	"late-answer":  "late pull",
	"slow-answer":  "slow answer",
	"wrong-answer": "not the one that was offered",
	"no-proof":     "judged poor",

	"rival-segments": "rivals",

	"old-proof":   "judged poor",
	"seesaw":      "stale offer",
	"hoarding":    "stale offer",
	"all-expired": "judged poor",

	"full-segments": "own items",
	"full-rivals":   "rivals",

	"repeated-pulls": "blameless: pull: sent more often",
	"malformed":      "malformed",
	"oversized":      "malformed",
	"too-often":      "more often than",
	"out-of-turn":    "guilty: segments",
	"extreme-values": "guilty",

	"mute":       "silent",
	"beats-only": "judged poor",
}

// witness notes what honest nodes see of the attacker.
type witness struct {
	t        *testing.T
	seen     map[string]bool
	machines map[genesis.Node]core.Machine
	pulledAt map[genesis.Node]time.Duration
	digests  map[set.Name]item.Hash
}

func (w *witness) step(now time.Duration, node genesis.Node, event core.Event, effects []core.Effect) {
	if node == attacker {
		return
	}
	switch e := event.(type) {
	case core.Disconnected:
		w.seen["malformed"] = w.seen["malformed"] || e.Malformed
	case core.Received:
		if e.Peer == attacker {
			w.heard(w.machines[node].Status(), e.Message)
			_, answer := e.Message.(*wire.Segments)
			w.seen["slow answer"] = w.seen["slow answer"] || answer && now-w.pulledAt[node] > set.DefaultTick/2
		}
	}
	for _, effect := range effects {
		switch e := effect.(type) {
		case core.Hangup:
			if e.Guilty && e.Peer != attacker {
				w.t.Errorf("node %d blamed the honest node %d: %s", node, e.Peer, e.Reason)
			} else if e.Guilty {
				w.seen["guilty: "+e.Reason] = true
			} else if e.Peer == attacker && now > 3*time.Second {
				w.seen["blameless: "+e.Reason] = true
			}
		case core.Send:
			if _, pull := e.Message.(*wire.Pull); pull && e.Peer == attacker {
				w.pulledAt[node] = now
			}
		case core.Covered:
			for _, s := range e.Segments {
				w.seen["own items"] = w.seen["own items"] || s.Name().Origin == attacker
			}
		}
	}
}

func (w *witness) heard(status core.Status, message wire.Message) {
	w.seen["late pull"] = w.seen["late pull"] || status.LatePulls > 0
	for _, link := range status.Links {
		w.seen["judged poor"] = w.seen["judged poor"] || link.Peer == attacker && link.State == "poor"
	}
	switch m := message.(type) {
	case *wire.Offer:
		w.seen["stale offer"] = w.seen["stale offer"] || status.Time.Sub(m.Cutoff) > 5*time.Second
	case *wire.Segments:
		w.seen["empty answer"] = w.seen["empty answer"] || len(m.Segments) == 0
		for _, s := range m.Segments {
			other, known := w.digests[s.Name()]
			w.seen["rivals"] = w.seen["rivals"] || known && other != s.Digest()
			w.digests[s.Name()] = s.Digest()
		}
	}
}

func (w *witness) saw(mark string) bool {
	for sign, seen := range w.seen {
		if seen && mark != "" && strings.Contains(sign, mark) {
			return true
		}
	}
	return false
}

func TestEachAttackIsFeltAndBreaksNoPromise(t *testing.T) {
	for _, kind := range scenario.HostileKinds {
		for _, attack := range hostile.Attacks(kind) {
			t.Run(string(kind)+"/"+attack, func(t *testing.T) {
				t.Parallel()
				w, result := withstand(t, kind, attack)
				for _, v := range result.Violations {
					t.Error(v)
				}
				if !w.saw(marks[attack]) {
					t.Errorf("honest nodes saw no %q, only %v", marks[attack], w.seen)
				}
				if proves := kind == scenario.Flood || kind == scenario.Equivocate; w.saw("own items") != proves {
					t.Errorf("the attacker's own items were covered: %v, want %v", !proves, proves)
				}
			})
		}
	}
}

func withstand(t *testing.T, kind scenario.HostileKind, attack string) (*witness, *audit.Result) {
	w := &witness{
		t: t, seen: map[string]bool{}, machines: map[genesis.Node]core.Machine{},
		pulledAt: map[genesis.Node]time.Duration{}, digests: map[set.Name]item.Hash{},
	}
	plan := fixture.Must(scenario.Parse(fmt.Appendf(nil, file, kind)))
	rec := fixture.Must(sim.Run(t.Context(), plan, sim.Options{
		Threads: 1, Decode: true, Attack: attack, Trace: w.step,
		Wrap: func(cfg core.Config, m core.Machine) core.Machine {
			w.machines[cfg.Self] = m
			return m
		},
	}))
	if crash := rec.Lives[attacker].Crash; crash != "" {
		t.Errorf("the attacker crashed: %s", crash)
	}
	return w, fixture.Must(audit.Check([]*record.Record{rec}))
}
