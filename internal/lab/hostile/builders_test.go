package hostile_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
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

// tells says how each attack of a builder's shows at honest nodes. A sign after "!" is one that an honest builder shows, and this must not.
var tells = map[string][]string{
	"flipped-bit":    {"guilty: proof does not verify"},
	"unproven-items": {"guilty: proof does not verify"},
	"squatting":      {"no proofs"},
	"item-proof":     {"guilty: proof does not verify"},
	"forged-notices": {"false height", "guilty: notice"},

	"no-export":   {"!an export"},
	"late-export": {"stale cutoff"},
	"some-rows":   {"an export", "!a fourth row"},
	"no-proof":    {"no proofs"},
	"no-notices":  {"false height"},

	"split-sets": {"an export", "!a cell for all", "lost round"},

	"old-proof":   {"stale cutoff"},
	"seesaw":      {"stale cutoff"},
	"all-expired": {"future cutoff"},
	"old-notices": {"false height"},

	"all-again":    {"same body again"},
	"junk-stripes": {"a stripe"},

	"repeated-pulls": {"guilty: pull"},
	"malformed":      {"malformed"},
	"oversized":      {"malformed"},
	"too-often":      {"more often than"},
	"out-of-turn":    {"guilty: segments"},
	"extreme-values": {"false time"},

	"mute":       {"silent"},
	"beats-only": {"no report"},

	"unproven-bodies": {"no proofs", "large segment"},
	"leeching":        {"no report", "redialled"},

	"far-rows": {"no proofs", "large segment", "old row"},

	"false-haves":    {"future have", "have of all", "gone, but in no block"},
	"victims-haves":  {"future have"},
	"no-receipts":    {"no receipt", "uninvited"},
	"early-receipts": {"early receipt", "uninvited"},
	"no-credit":      {"no credit"},
	"pulsed-credit":  {"no credit", "credit again"},
	"all-credit":     {"uninvited"}, // the credit is what an honest builder gives too, below the rating
	"false-heights":  {"false height"},
	"no-vouchers":    {"!a voucher"},
	"slow-leak":      {"future have"},
	"steady-time":    {"false time"},
	"pulsed-time":    {"false time"},

	"all-feeds":   {"a receipt", "a block", "!block with its feeds"},
	"few-origins": {"a receipt", "a block", "!block with the victims"},
	"declining":   {"declined", "a block"},

	"altered":     {"guilty"},
	"misdirected": {"guilty"},
	"invented":    {"guilty"},
	"unprovable":  {"false time"},

	"invented-in-turns": {"guilty"},

	"one-shot-cells": {"an export", "!several cells"},
	"redials":        {"redialled often"},
	"nagging":        {"many wants"},
	"crumbs":         {"no proofs", "many cells"},
	"bursts":         {"burst"},

	"wrong-blocks": {"lost round"},
}

// unprovableKinds do nothing for which a builder could be convicted, or they would not last.
var unprovableKinds = []scenario.HostileKind{
	scenario.Equivocate, scenario.Flood, scenario.Stall, scenario.Squat, scenario.Lie, scenario.Censor, scenario.Amplify,
}

// tally is what one honest node has had from the hostile builder.
type tally struct {
	links, unproven, wants int
	exports                []time.Duration
	bodies                 map[item.Hash]int
	dialled, refused       bool
}

// sentry notes the signs of one hostile builder at honest nodes.
type sentry struct {
	plan     *scenario.Plan
	machines map[genesis.Node]core.Machine
	tallies  map[genesis.Node]*tally
	seen     map[string]bool
	told     map[set.Name][]genesis.Node // in its exports
	height   uint64
	included map[set.RowID]set.Bitmap
}

func (s *sentry) note(sign string, seen bool) {
	if seen {
		s.seen[sign] = true
	}
}

func (s *sentry) saw(mark string) bool {
	if sign, absent := strings.CutPrefix(mark, "!"); absent {
		return !s.saw(sign)
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.seen)), func(sign string) bool { return strings.Contains(sign, mark) })
}

func (s *sentry) step(now time.Duration, node genesis.Node, event core.Event, effects []core.Effect) {
	if e, ok := event.(core.Finalized); ok {
		s.height = max(s.height, e.Notice.Height())
		for _, r := range e.Notice.Settlement.Rows() {
			s.included[r.RowID] = s.included[r.RowID].Or(r.Origins)
		}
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
			t.links++
			s.note("uninvited", !t.dialled && !s.plan.IsBuilder(node))
			s.note("redialled", t.links > 2)
			s.note("redialled often", t.links > 12)
		}
	case core.Disconnected:
		s.note("malformed", e.Malformed)
	case core.Received:
		if beat, ok := e.Message.(*wire.Beat); ok && e.Peer == turncoat { // from the first, since it may soon be convicted
			s.note("false height", beat.Height > s.height)
		}
		if e.Peer == turncoat && now > 3*time.Second {
			s.heard(now, node, e.Message)
		}
	}
	for _, effect := range effects {
		s.did(t, effect)
	}
}

func (s *sentry) did(t *tally, effect core.Effect) {
	switch e := effect.(type) {
	case core.Dial:
		t.dialled = t.dialled || e.Peer == turncoat
	case core.Hangup:
		s.note("blamed the honest: "+e.Reason, e.Guilty && e.Peer != turncoat)
		s.note("guilty: "+e.Reason, e.Guilty)
		s.note(e.Reason, !e.Guilty && e.Peer == turncoat)
	}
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
		if !s.plan.IsBuilder(node) {
			s.note("declined", !m.Subscribed)
			s.reported(t, m.Report, set.DefaultCadence.At(at))
		}
	case *wire.Vouchers:
		s.note("a voucher", len(m.List) > 0)
	case *wire.Have:
		s.note("gone, but in no block", slices.ContainsFunc(m.Gone, func(c wire.Cells) bool { return !c.Origins.Within(s.included[c.RowID]) }))
		for _, row := range m.Rows {
			s.note("future have", row.Tick > set.DefaultCadence.At(at))
			s.note("have of all", row.Tick > set.DefaultCadence.At(at) && row.Origins.Len() == 6)
		}
	case *wire.Export:
		s.exported(now, node, m, at)
	case *wire.Proof:
		t.unproven = 0
	case *wire.Stripe:
		s.note("a stripe", true)
	case *wire.Want:
		t.wants++
		s.note("many wants", t.wants > 60)
	}
}

func (s *sentry) reported(t *tally, r *wire.Report, now set.Tick) {
	if s.note("no report", r == nil); r == nil {
		return
	}
	s.note("a receipt", r.Reached > 0 && r.Reached <= now)
	s.note("no receipt", r.Reached == 0 && t.links == 0)
	s.note("early receipt", r.Reached > now)
	s.note("credit again", t.refused && r.Level > 0)
	t.refused = r.Level == 0 && r.Spare == 0
	s.note("no credit", t.refused)
}

func (s *sentry) exported(now time.Duration, node genesis.Node, e *wire.Export, at item.Time) {
	t, cells := s.tallies[node], slices.Collect(e.Set.Segments())
	t.unproven, t.exports = t.unproven+1, append(t.exports, now)
	s.note("an export", true)
	s.note("no proofs", t.unproven > 3)
	s.note("burst", len(t.exports) > 10 && now-t.exports[len(t.exports)-10] < set.DefaultTick)
	s.note("several cells", len(cells) > 1)
	s.note("many cells", len(cells) > 1000)
	s.note("stale cutoff", at.Sub(e.Cutoff) > set.DefaultTick)
	s.note("future cutoff", e.Cutoff.Sub(at) > time.Minute)
	for _, c := range cells {
		if name := c.Name(); !slices.Contains(s.told[name], node) {
			s.told[name] = append(s.told[name], node)
		}
		s.note("a cell for all", len(s.told[c.Name()]) == 3)
		s.note("a fourth row", c.Name().Tick%4 == 0)
		s.note("old row", c.Name().Tick < set.DefaultCadence.At(at.Add(-time.Minute)))
		s.note("large segment", len(c.Bodies()) >= 32*item.MaxSize)
		s.note("same body again", t.bodies[c.Digest()] > 2)
		t.bodies[c.Digest()]++
	}
}

func stand(t *testing.T, kind scenario.HostileKind, attack, from string) *sentry {
	s := &sentry{
		plan:     fixture.Must(scenario.Parse(fmt.Appendf(nil, coup, kind, attack, from))),
		machines: map[genesis.Node]core.Machine{}, tallies: map[genesis.Node]*tally{},
		seen: map[string]bool{}, told: map[set.Name][]genesis.Node{}, included: map[set.RowID]set.Bitmap{},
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
	// Whether items are on time is for the scenarios to say. No attack may do worse than delay or refuse them.
	for _, v := range fixture.Must(audit.Check([]*record.Record{rec})).Violations {
		if v.Subject != audit.SixTicks && v.Subject != audit.Bounds {
			t.Error(v)
		}
	}
	return s
}

// The control: the same builder, had it stayed honest.
func TestAnHonestBuilderShowsNoAttack(t *testing.T) {
	s := stand(t, scenario.Censor, "all-feeds", "20s")
	want := []string{
		"a block", "a cell for all", "a fourth row", "a receipt", "a voucher", "an export", "block with its feeds", "block with the victims", "several cells",
	}
	if got := slices.Sorted(maps.Keys(s.seen)); !slices.Equal(got, want) {
		t.Errorf("it showed %q, want %q", got, want)
	}
}
