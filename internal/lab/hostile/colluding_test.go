package hostile_test

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/hostile"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Two of 24 relays collude, one at each end of the roster.
const plot = `
name = "plot"
seed = 1
[network]
relays = 24
builders = 4
rated_items_per_s = 60
block_interval = "0s"
round_trip = ["10ms", "60ms"]
[[load]]
from = "0s"
until = "16s"
items_per_s = 40
senders = 8
lifetime = ["5s", "8s"]
[[hostile]]
kind = %q
attack = %q
relays = "0,23"
from = "2s"
`

// watchFrom leaves time for the last honest messages to arrive.
const watchFrom = 3500 * time.Millisecond

// signs says what honest nodes must meet in each attack, from both colluders.
var signs = map[string][]string{
	"held-pulls":      {"uninvited", "redialled", "retraction", "rivals", "retraction proven"},
	"huge-offer":      {"uninvited", "redialled", "whole grid"},
	"unproven-bodies": {"uninvited", "redialled", "unproven offer", "large segment"},
	"leeching":        {"uninvited", "redialled", "same pull twice"},
	"planted-rivals":  {"uninvited", "rivals", "unproven offer"},
	"flapping":        {"uninvited", "redialled often"},
	"private-cells":   {"uninvited", "old row covered"},
	"private-blocks":  {"uninvited", "rivals", "full segment covered"},

	"old-rows":    {"old row covered", "full segment covered", "longest life"},
	"future-rows": {"old row covered", "full segment covered", "future row offered"},
	"old-rivals":  {"old row covered", "rivals"},
	"fresh-rows":  {"full segment covered"},
	"full-blocks": {"old row covered", "full segment covered"},

	"pulsed-demand":   {"most demand", "little demand", "row out of order"},
	"steady-demand":   {"most demand"},
	"demand-in-waves": {"most demand", "little demand"},
	"steady-time":     {"uninvited", "false time"},
	"pulsed-time":     {"uninvited", "false time", "true time again"},
	"no-credit":       {"rumour"},
	"all-credit":      {"rumour"},

	"few-origins":  {"others offered"},
	"no-word":      {"others offered"},
	"stale-censor": {"others offered"},
	"empty-set":    {"no rows"},
	"a-fifth":      {"others offered"},

	"altered":     {"uninvited", "out of place"},
	"misdirected": {"uninvited", "out of place"},
	"invented":    {"uninvited", "convicted"}, // often by every peer, before the watch begins
	"unprovable":  {"uninvited", "false time"},

	"invented-in-turns": {"uninvited", "out of place", "false time"},
}

// blameless attacks do nothing that a peer could prove wrong, or they would not last.
var blameless = []scenario.HostileKind{scenario.Stall, scenario.Squat, scenario.Lie, scenario.Censor}

type edge struct{ honest, hostile genesis.Node }

// history is what an honest node has had from a hostile one.
type history struct {
	links, unproven int
	dialled         bool
	pull            *wire.Pull
	newest          set.Tick
}

// lookout notes, for each hostile relay, the signs of it at honest nodes.
type lookout struct {
	plan     *scenario.Plan
	victims  []int
	genesis  *genesis.Genesis
	machines map[genesis.Node]core.Machine
	edges    map[edge]*history
	seen     map[genesis.Node]map[string]bool
	digests  map[set.Name]item.Hash
	wronged  []string
}

func (l *lookout) note(hostile genesis.Node, sign string, seen bool) {
	if seen {
		l.seen[hostile][sign] = true
	}
}

func (l *lookout) history(honest, hostile genesis.Node) *history {
	e := edge{honest, hostile}
	if l.edges[e] == nil {
		l.edges[e] = new(history)
	}
	return l.edges[e]
}

func (l *lookout) step(now time.Duration, node genesis.Node, event core.Event, effects []core.Effect) {
	if l.seen[node] != nil {
		return
	}
	for _, effect := range effects {
		if e, ok := effect.(core.Hangup); ok && l.seen[e.Peer] != nil {
			l.note(e.Peer, "convicted", e.Guilty)
		}
	}
	if now < watchFrom {
		return
	}
	switch e := event.(type) {
	case core.Connected:
		if h := l.history(node, e.Peer); l.seen[e.Peer] != nil {
			h.links++
			l.note(e.Peer, "uninvited", !h.dialled && l.plan.IsBuilder(node))
			l.note(e.Peer, "redialled", !h.dialled && h.links > 1)
			l.note(e.Peer, "redialled often", h.links > 24)
			h.dialled = false
		}
	case core.Disconnected:
		if e.Malformed {
			l.wronged = append(l.wronged, fmt.Sprint(e.Peer, " sent a malformed message"))
		}
	case core.Received:
		if l.seen[e.Peer] != nil {
			l.heard(node, e.Peer, e.Message)
		}
	}
	for _, effect := range effects {
		l.did(node, effect)
	}
}

func (l *lookout) heard(node, from genesis.Node, message wire.Message) {
	h, now := l.history(node, from), l.machines[node].Status().Time
	switch m := message.(type) {
	case *wire.Beat:
		wrong := m.Time < now.Add(-set.DefaultTick) || m.Time > now.Add(set.DefaultTick)
		l.note(from, "true time again", !wrong && l.seen[from]["false time"])
		l.note(from, "false time", wrong)
		l.note(from, "rumour", len(m.Hearsay) > 0) // with one shard there is nothing to pass on
	case *wire.Offer:
		h.unproven++
		l.note(from, "unproven offer", h.unproven > 3)
		l.offered(from, m, set.DefaultCadence.At(now))
		l.delivered(from, m.Pushed)
	case *wire.Proof:
		l.note(from, "out of place", h.unproven == 0)
		l.note(from, "retraction proven", l.seen[from]["retraction"])
		h.unproven = 0
	case *wire.Pull:
		l.note(from, "out of place", l.plan.IsBuilder(node))
		l.note(from, "same pull twice", len(m.Rows) > 0 && reflect.DeepEqual(m, h.pull))
		h.pull = m
	case *wire.Have:
		l.note(from, "out of place", true)
	case *wire.Want, *wire.Export:
		l.note(from, "out of place", !l.plan.IsBuilder(node))
	case *wire.Segments:
		l.delivered(from, m.Segments)
	}
}

func (l *lookout) delivered(from genesis.Node, segments []*set.Segment) {
	for _, s := range segments {
		other, known := l.digests[s.Name()]
		l.note(from, "rivals", known && other != s.Digest())
		l.digests[s.Name()] = s.Digest()
		l.note(from, "large segment", len(s.Bodies()) >= 8*item.MaxSize)
	}
}

func (l *lookout) offered(from genesis.Node, offer *wire.Offer, now set.Tick) {
	cells, retracted := 0, 0
	for _, row := range offer.Rows {
		if cells += row.Added.Len(); row.Root == (item.Hash{}) && row.Tick >= now-2 {
			retracted++
		}
		l.note(from, "future row offered", row.Tick > now+4)
		for origin := range row.Added.All() {
			victim := slices.Contains(l.victims, origin)
			l.note(from, "victim offered", victim)
			l.note(from, "others offered", !victim)
		}
	}
	l.note(from, "no rows", len(offer.Rows) == 0)
	l.note(from, "retraction", retracted > 0)
	l.note(from, "whole grid", cells > 200*len(l.genesis.Relays))
}

func (l *lookout) did(node genesis.Node, effect core.Effect) {
	switch e := effect.(type) {
	case core.Dial:
		l.history(node, e.Peer).dialled = true
	case core.Hangup:
		if turn, hostile := l.plan.Turn(e.Peer); e.Guilty && (!hostile || slices.Contains(blameless, turn.Kind)) {
			l.wronged = append(l.wronged, fmt.Sprintf("%d convicted %d: %s", node, e.Peer, e.Reason))
		}
	case core.Covered:
		for _, s := range e.Segments {
			if origin := s.Name().Origin; l.seen[origin] != nil {
				l.covered(l.history(node, origin), s, l.machines[node].Status().Time)
			}
		}
	}
}

func (l *lookout) covered(h *history, s *set.Segment, now item.Time) {
	origin, tick := s.Name().Origin, s.Name().Tick
	l.note(origin, "old row covered", tick < set.DefaultCadence.At(now.Add(-time.Minute)))
	l.note(origin, "full segment covered", len(s.Bodies()) >= l.genesis.SegmentCeiling()*item.MaxSize/2)
	l.note(origin, "longest life", s.Expiry() >= set.DefaultCadence.Start(tick).Add(item.MaxLifetime))
	l.note(origin, "most demand", s.Demand() == math.MaxUint16)
	l.note(origin, "little demand", s.Demand() <= 1 && l.seen[origin]["most demand"])
	l.note(origin, "row out of order", tick < h.newest-1 && s.Demand() == math.MaxUint16)
	h.newest = max(h.newest, tick)
}

func watch(t *testing.T, file []byte) *lookout {
	l := &lookout{
		plan: fixture.Must(scenario.Parse(file)), machines: map[genesis.Node]core.Machine{},
		edges: map[edge]*history{}, digests: map[set.Name]item.Hash{}, seen: map[genesis.Node]map[string]bool{0: {}, 23: {}},
	}
	l.victims = l.plan.Victims(0)
	rec := fixture.Must(sim.Run(t.Context(), l.plan, sim.Options{
		Threads: 1, Decode: true, Trace: l.step,
		Wrap: func(cfg core.Config, m core.Machine) core.Machine {
			l.genesis, l.machines[cfg.Self] = cfg.Genesis, m
			return m
		},
	}))
	for _, life := range rec.Lives {
		if life.Crash != "" {
			t.Errorf("node %d crashed: %s", life.Node, life.Crash)
		}
	}
	return l
}

// The control: the same relays, had they stayed honest, show none of the attacks.
func TestHonestRelaysShowNoAttack(t *testing.T) {
	file := strings.Replace(fmt.Sprintf(plot, scenario.Censor, "few-origins"), `from = "2s"`, `from = "17s"`, 1)
	for relay, seen := range watch(t, []byte(file)).seen {
		if got := slices.Sorted(maps.Keys(seen)); !slices.Equal(got, []string{"others offered", "victim offered"}) {
			t.Errorf("relay %d showed %v", relay, got)
		}
	}
}

func TestScenariosCanNameEveryAttack(t *testing.T) {
	agree := func(kind scenario.HostileKind, named, written []string) {
		if len(written) == 0 || !slices.Equal(named, written) {
			t.Errorf("%s: scenarios know %v, and there are %v", kind, named, written)
		}
	}
	for _, kind := range scenario.RelayKinds {
		agree(kind, scenario.Attacks[kind], hostile.Attacks(kind))
	}
	for _, kind := range scenario.BuilderKinds {
		agree(kind, scenario.BuilderAttacks[kind], hostile.BuilderAttacks(kind))
	}
}
