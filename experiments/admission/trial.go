package main

import (
	"bytes"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/experiments/admission/forecast"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/credit"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A trial is a network and what happens to it. Times are in ticks.
type trial struct {
	name                   string
	relays, shards, rating int
	ticks                  int
	loads                  []load
	faults                 []fault
	repeats                float64 // the share of submissions that are also sent elsewhere
	overload               span    // as promise 5 has it: waves are one

	attack   attack
	attacker []bool // by relay
	attackAt float64

	parts   *forecast.Parts
	budget  *credit.Budget
	lenders []*credit.Lender
}

type span struct{ from, until float64 }

func (s span) has(t float64) bool { return s.from <= t && t < s.until }

type load struct {
	span
	rates []float64 // items a tick, by relay
}

type faultKind int

const (
	killed faultKind = iota
	paused
	diskFull
	delayed // by 4 ticks
	cutOff
)

type fault struct {
	span
	kind   faultKind
	relays []bool
}

// add offers a multiple of the rating to the relays that a filter picks, by a Zipf law.
func (t *trial) add(from, until, multiple, skew float64, pick func(relay int) bool) {
	rates, rank := make([]float64, t.relays), 0.0
	for r := range rates {
		if pick == nil || pick(r) {
			rank++
			rates[r] = math.Pow(rank, -skew)
		}
	}
	scale := multiple * float64(t.rating) / 2 / sum(rates)
	for r := range rates {
		rates[r] *= scale
	}
	t.loads = append(t.loads, load{span{from, until}, rates})
}

func (t *trial) rates(now float64) []float64 {
	rates := make([]float64, t.relays)
	for _, l := range t.loads {
		if l.has(now) {
			for r, rate := range l.rates {
				rates[r] += rate
			}
		}
	}
	return rates
}

func (w *world) under(relay int, kinds ...faultKind) bool {
	return relay >= 0 && slices.ContainsFunc(w.faults, func(f fault) bool {
		return f.relays[relay] && f.has(w.now()) && slices.Contains(kinds, f.kind)
	})
}

// excuse is for how long after each kind of fault a relay may still refuse.
var excuse = [...]float64{paused: 4, diskFull: 0}

// disturbed relays may refuse.
func (w *world) disturbed(relay int, during span) bool {
	return slices.ContainsFunc(w.faults, func(f fault) bool {
		return f.relays[relay] && f.kind < delayed && f.from <= during.until && during.from < f.until+excuse[f.kind]
	})
}

// unechoed relays can tell that they are delayed, since no peer answers their beats in time.
func (w *world) unechoed(relay int) bool {
	return slices.ContainsFunc(w.faults, func(f fault) bool {
		return relay >= 0 && f.kind == delayed && f.relays[relay] && span{f.from + 2, f.until + 4}.has(w.now())
	})
}

// heldUntil is when news arrives that would be there at some time, but for the faults.
func (w *world) heldUntil(from, to int, at float64) float64 {
	for _, f := range w.faults {
		inside := to >= 0 && f.relays[to]
		switch {
		case f.kind == delayed && f.relays[from] && f.has(w.now()):
			at += 4
		case f.kind == delayed && f.relays[from] && span{f.until, f.until + 4}.has(w.now()): // a link keeps its order
			at += f.until + 4 - w.now()
		case f.kind == cutOff && f.relays[from] != inside && f.has(at):
			at = f.until + 1 + at - w.now()
		case f.kind == paused && inside && f.has(at):
			at = f.until + 1
		}
	}
	return at
}

// An attack returns the segments that a hostile relay makes in a tick.
type attack func(w *world, cell set.Name) []*set.Segment

func (w *world) hostile(relay int) attack {
	if w.attack == nil || !w.attacker[relay] || w.now() < w.attackAt {
		return nil
	}
	return w.attack
}

var (
	ordinary = bytes.Repeat(body(300-item.HeaderSize), 1024)
	largest  = bytes.Repeat(body(item.MaxPayload), 1024)
)

func one(cell set.Name, demand uint16, bodies []byte) []*set.Segment {
	return []*set.Segment{fixture.Must(set.NewSegment(cell, demand, bodies))}
}

func flood(w *world, cell set.Name) []*set.Segment {
	return one(cell, uint16(cell.Origin%2)*math.MaxUint16, largest[:w.genesis.SegmentCeiling()*item.MaxSize])
}

// squat floods four old rows a tick, besides the new one.
func squat(w *world, cell set.Name) (segments []*set.Segment) {
	segments = flood(w, cell)
	for i := range set.Tick(4) {
		old := cell
		old.Tick -= 20 + 5*set.Tick(w.now()-w.attackAt) + i
		segments = append(segments, flood(w, old)...)
	}
	return segments
}

func lieSteadily(_ *world, cell set.Name) []*set.Segment {
	return one(cell, math.MaxUint16, ordinary[:300])
}

// lieInPulses has the newest rows always show demand collapsing.
func lieInPulses(_ *world, cell set.Name) []*set.Segment {
	if (int(cell.Tick)+cell.Origin)%3 == 0 {
		cell.Tick -= 3
		return one(cell, math.MaxUint16, ordinary[:300])
	}
	return one(cell, 1, ordinary[:300])
}

// lieDearly pays for being believed, with an equal share of real items.
func lieDearly(w *world, cell set.Name) []*set.Segment {
	return one(cell, math.MaxUint16, ordinary[:300*max(2, w.rating/2/w.trial.relays)])
}
