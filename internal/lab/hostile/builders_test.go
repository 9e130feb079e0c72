package hostile_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/hostile"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	turncoat = 12 // builder 0
	coup     = `
name = "coup"
seed = 1
[network]
relays = 12
builders = 4
shards = 2
fan_in = 4
rated_items_per_s = 30
block_interval = "1s"
round_trip = ["10ms", "60ms"]
[[load]]
from = "0s"
until = "9s"
items_per_s = 20
senders = 8
lifetime = ["8s", "10s"]
[[hostile]]
kind = %q
attack = %q
builders = "0"
from = %q
`
)

// tells says how each attack of a builder's shows at honest nodes.
var tells = map[string][]string{
	"flipped-bit":    {"guilty: proof does not verify"},
	"unproven-items": {"guilty: proof does not verify"},
	"squatting":      {"unproven offer"},
	"item-proof":     {"guilty: proof does not verify"},
	"false-prints":   {"not the one that was offered"},
	"forged-notices": {"false height", "guilty: notice"},

	"no-answer":    {"unanswered pull"},
	"empty-answer": {"empty answer"},
	"late-answer":  {"slow answer"},
	"slow-answer":  {"slow answer"},
	"wrong-answer": {"not the one that was offered"},
	"no-proof":     {"unproven offer"},
	"no-notices":   {"false height"},

	"split-sets": {"different proofs", "lost round"},

	"old-proof":   {"stale offer"},
	"seesaw":      {"stale offer"},
	"all-expired": {"future cutoff"},
	"old-notices": {"false height"},

	"all-again": {"resets", "same body again"},

	"repeated-pulls": {"guilty: pull: sent more often"},
	"malformed":      {"malformed"},
	"oversized":      {"malformed"},
	"too-often":      {"more often than"},
	"out-of-turn":    {"guilty: segments"},
	"extreme-values": {"false time"},

	"mute":       {"silent"},
	"beats-only": {"no report"},

	"held-pulls":      {"no report", "old row", "slow answer"},
	"huge-offer":      {"no report", "whole grid"},
	"unproven-bodies": {"no report", "unproven offer", "large segment"},
	"leeching":        {"no report", "redialled"},
	"planted-rivals":  {"no report", "rivals"},
	"flapping":        {"redialled often"},

	"far-rows": {"unproven offer", "large segment", "old row"},

	"false-haves":    {"future have", "have of all"},
	"victims-haves":  {"future have"},
	"no-receipts":    {"no receipt", "uninvited"},
	"early-receipts": {"early receipt", "uninvited"},
	"no-credit":      {"no credit"},
	"pulsed-credit":  {"no credit", "credit again"},
	"all-credit":     {"uninvited"}, // which is also what an honest builder gives, below the rating
	"false-heights":  {"false height"},
	"steady-time":    {"false time"},
	"pulsed-time":    {"false time"},

	"all-feeds":   {"receipt", "block without its feeds"},
	"few-origins": {"receipt", "block without the victims"},

	"altered":     {"guilty"},
	"misdirected": {"guilty"},
	"invented":    {"guilty"},
	"unprovable":  {"false time"},

	"rival-stubs":    {"resets", "rivals", "whole grid"},
	"resets":         {"resets"},
	"one-shot-cells": {"resets", "one cell"},
	"redials":        {"redialled often"},
	"nagging":        {"many pulls", "have of all"},
	"crumbs":         {"resets", "rivals", "whole grid"},

	"wrong-blocks": {"lost round"},
}

// unprovableKinds do nothing for which a builder could be convicted, or they would not last.
var unprovableKinds = []scenario.HostileKind{
	scenario.Equivocate, scenario.Flood, scenario.Stall, scenario.Squat, scenario.Lie, scenario.Censor, scenario.Amplify,
}

// tally is what one honest node has had from the hostile builder.
type tally struct {
	links, unproven, resets, pulls int
	asked                          []time.Duration // when its own unanswered pulls went
	bodies                         map[item.Hash]int
	dialled, refused               bool
}

// sentry notes the signs of one hostile builder at honest nodes.
type sentry struct {
	plan     *scenario.Plan
	machines map[genesis.Node]core.Machine
	tallies  map[genesis.Node]*tally
	seen     map[string]bool
	digests  map[set.Name]item.Hash
	proofs   map[item.Time]string // by cutoff
	cutoff   item.Time            // of the last offer
	height   uint64
}

func (s *sentry) note(sign string, seen bool) {
	if seen {
		s.seen[sign] = true
	}
}

func (s *sentry) saw(mark string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.seen)), func(sign string) bool { return strings.Contains(sign, mark) })
}

func (s *sentry) step(now time.Duration, node genesis.Node, event core.Event, effects []core.Effect) {
	if e, ok := event.(core.Finalized); ok {
		s.height = max(s.height, e.Notice.Height())
	}
	if node == turncoat {
		s.proposed(now, effects)
		return
	}
	if now < 2*time.Second {
		return
	}
	if s.tallies[node] == nil {
		s.tallies[node] = &tally{bodies: map[item.Hash]int{}}
	}
	t := s.tallies[node]
	switch e := event.(type) {
	case core.Connected:
		if e.Peer == turncoat {
			t.links, t.asked = t.links+1, nil
			s.note("uninvited", !t.dialled && !s.plan.IsBuilder(node))
			s.note("redialled", t.links > 2)
			s.note("redialled often", t.links > 12)
		}
	case core.Disconnected:
		s.note("malformed", e.Malformed)
	case core.Received:
		if e.Peer == turncoat && now > 3*time.Second {
			s.heard(now, node, e.Message)
		}
	}
	for _, effect := range effects {
		s.did(now, t, effect)
	}
}

func (s *sentry) did(now time.Duration, t *tally, effect core.Effect) {
	switch e := effect.(type) {
	case core.Dial:
		t.dialled = t.dialled || e.Peer == turncoat
	case core.Hangup:
		s.note("blamed the honest: "+e.Reason, e.Guilty && e.Peer != turncoat)
		s.note("guilty: "+e.Reason, e.Guilty)
		s.note(e.Reason, !e.Guilty && e.Peer == turncoat)
	case core.Send:
		if _, pull := e.Message.(*wire.Pull); pull && e.Peer == turncoat && now > 3*time.Second {
			t.asked = append(t.asked, now)
		}
	}
	s.note("unanswered pull", len(t.asked) > 0 && now-t.asked[0] > 3*time.Second)
}

func (s *sentry) proposed(now time.Duration, effects []core.Effect) {
	for _, effect := range effects {
		e, ok := effect.(core.Proposed)
		if !ok || now < 4*time.Second || e.Refusal != nil {
			continue
		}
		has := func(relays ...int) bool {
			return slices.ContainsFunc(slices.Collect(e.Aggregate.Set.Segments()), func(c *set.Segment) bool {
				return slices.ContainsFunc(relays, func(r int) bool {
					return s.plan.Seat(r) == genesis.Seat{Shard: c.Name().Shard, Origin: c.Name().Origin}
				})
			})
		}
		s.note("block with its feeds", has(s.plan.Neighbours(turncoat)...))
		s.note("block with the victims", has(slices.Concat(s.plan.Victims(0), s.plan.Victims(1))...))
		s.note("a block", len(e.Aggregate.Set.Rows()) > 0)
	}
}

func (s *sentry) heard(now time.Duration, node genesis.Node, message wire.Message) {
	t, at := s.tallies[node], s.machines[node].Status().Time
	switch m := message.(type) {
	case *wire.Beat:
		s.note("false time", m.Time < at.Add(-set.DefaultTick) || m.Time > at.Add(set.DefaultTick))
		s.note("false height", m.Height > s.height)
		if !s.plan.IsBuilder(node) {
			s.reported(t, m.Report, set.DefaultCadence.At(at))
		}
	case *wire.Have:
		for _, row := range m.Rows {
			s.note("future have", row.Tick > set.DefaultCadence.At(at))
			s.note("have of all", row.Tick > set.DefaultCadence.At(at) && row.Origins.Len() == 6)
		}
	case *wire.Offer:
		s.offered(t, m, at)
	case *wire.Proof:
		other, known := s.proofs[s.cutoff]
		s.note("different proofs", known && other != string(m.Proof))
		t.unproven, s.proofs[s.cutoff] = 0, string(m.Proof)
	case *wire.Pull:
		t.pulls++
		s.note("many pulls", t.pulls > 200)
	case *wire.Segments:
		s.note("empty answer", len(m.Segments) == 0)
		if s.delivered(t, m.Segments); len(t.asked) > 0 {
			s.note("slow answer", now-t.asked[0] > set.DefaultTick/2)
			t.asked = t.asked[1:]
		}
	}
}

func (s *sentry) reported(t *tally, r *wire.Report, now set.Tick) {
	if s.note("no report", r == nil); r == nil {
		return
	}
	s.note("receipt", r.Reached > 0 && r.Reached <= now)
	s.note("no receipt", r.Reached == 0 && t.links == 0)
	s.note("early receipt", r.Reached > now)
	s.note("credit again", t.refused && r.Level > 0)
	t.refused = r.Level == 0 && r.Spare == 0
	s.note("no credit", t.refused)
}

func (s *sentry) offered(t *tally, offer *wire.Offer, at item.Time) {
	cells := 0
	for _, row := range offer.Rows {
		cells += row.Added.Len()
		s.note("old row", row.Tick < set.DefaultCadence.At(at.Add(-time.Minute)))
	}
	if t.unproven, s.cutoff = t.unproven+1, offer.Cutoff; offer.Reset {
		t.resets++
	}
	s.note("unproven offer", t.unproven > 3)
	s.note("resets", t.resets > 8)
	s.note("one cell", t.resets > 8 && cells == 1)
	s.note("whole grid", cells >= 6*200)
	s.note("stale offer", at.Sub(offer.Cutoff) > 3*time.Second)
	s.note("future cutoff", offer.Cutoff.Sub(at) > time.Minute)
	s.delivered(t, offer.Pushed)
}

func (s *sentry) delivered(t *tally, segments []*set.Segment) {
	for _, c := range segments {
		other, known := s.digests[c.Name()]
		s.note("rivals", known && other != c.Digest())
		s.note("large segment", len(c.Bodies()) >= 4*item.MaxSize)
		s.note("same body again", t.bodies[c.Digest()] > 2)
		s.digests[c.Name()] = c.Digest()
		t.bodies[c.Digest()]++
	}
}

func stand(t *testing.T, kind scenario.HostileKind, attack, from string) *sentry {
	s := &sentry{
		plan:     fixture.Must(scenario.Parse(fmt.Appendf(nil, coup, kind, attack, from))),
		machines: map[genesis.Node]core.Machine{}, tallies: map[genesis.Node]*tally{},
		seen: map[string]bool{}, digests: map[set.Name]item.Hash{}, proofs: map[item.Time]string{},
	}
	rec := fixture.Must(sim.Run(t.Context(), s.plan, sim.Options{
		Threads: 1, Decode: true, Trace: s.step,
		Wrap: func(cfg core.Config, m core.Machine) core.Machine {
			s.machines[cfg.Self] = m
			return m
		},
	}))
	slices.SortFunc(rec.Batches, func(a, b record.Batch) int { return int(a.Height) - int(b.Height) })
	for i := 1; i < len(rec.Batches); i++ {
		s.note("lost round", rec.Batches[i].Timestamp-rec.Batches[i-1].Timestamp > record.At(1500*time.Millisecond))
	}
	s.note("block without its feeds", s.seen["a block"] && !s.seen["block with its feeds"])
	s.note("block without the victims", s.seen["a block"] && !s.seen["block with the victims"])
	// Whether items are on time is for the scenarios to say. No attack may do worse than delay or refuse them.
	for _, v := range fixture.Must(audit.Check([]*record.Record{rec})).Violations {
		if v.Subject != audit.SixTicks && v.Subject != audit.Bounds {
			t.Error(v)
		}
	}
	return s
}

func TestEachAttackOfABuilderIsFelt(t *testing.T) {
	for _, kind := range scenario.BuilderKinds {
		for _, attack := range hostile.BuilderAttacks(kind) {
			t.Run(string(kind)+"/"+attack, func(t *testing.T) {
				t.Parallel()
				s := stand(t, kind, attack, "2s")
				seen := slices.Sorted(maps.Keys(s.seen))
				if len(tells[attack]) == 0 || slices.ContainsFunc(tells[attack], func(tell string) bool { return !s.saw(tell) }) {
					t.Errorf("honest nodes saw only %q, want %q", seen, tells[attack])
				}
				if s.saw("blamed the honest") || s.saw("guilty") && slices.Contains(unprovableKinds, kind) {
					t.Errorf("somebody was convicted who should not be: %q", seen)
				}
			})
		}
	}
}

// The control: the same builder, had it stayed honest.
func TestAnHonestBuilderShowsNoAttack(t *testing.T) {
	s := stand(t, scenario.Censor, "all-feeds", "20s")
	want := []string{"a block", "block with its feeds", "block with the victims", "receipt"}
	if got := slices.Sorted(maps.Keys(s.seen)); !slices.Equal(got, want) {
		t.Errorf("it showed %q, want %q", got, want)
	}
}
