package main

import (
	"fmt"
	"math/rand/v2"

	"github.com/tidewater-chain/tidewater/genesis"
)

// A shape is a network.
type shape struct{ relays, shards, rating int }

var shapes = map[string]shape{
	"14": {14, 1, 200}, "64": {64, 1, 500}, "250": {250, 1, 1250}, "1000": {1000, 1, 20_000}, "4000": {4000, 1, 20_000}, "16x250": {4000, 16, 20_000},
}

// Every overload starts at 30, and most end at 80.
const start, end, ticks = 30, 80, 108

func (s shape) trials(seed uint64) (all []*trial) {
	random := rand.New(rand.NewPCG(seed, 2))
	add := func(name string, base float64) *trial {
		t := &trial{name: name, relays: s.relays, shards: s.shards, rating: s.rating, ticks: ticks}
		t.add(0, ticks, base, 0.5, nil)
		all = append(all, t)
		return t
	}
	over := func(name string, base, excess, skew, until float64, pick func(int) bool) *trial {
		t := add(name, base)
		t.add(start, until, excess, skew, pick)
		t.overload = span{start, until}
		return t
	}
	lastTenth := func(r int) bool { return r >= s.relays*9/10 }

	add("rated", 1.01)
	for _, to := range []int{2, 10} {
		t := add(fmt.Sprintf("moved to 1/%d", to), 0)
		t.add(0, start, 0.8, 0, func(r int) bool { return r < s.relays/to })
		t.add(start, ticks, 0.8, 0, func(r int) bool { return r >= s.relays-s.relays/to })
	}
	for _, x := range []float64{1.3, 3, 10} {
		over(fmt.Sprint("x", x), 1, x-1, 0.5, end, nil)
	}
	over("jump", 0.5, 9.5, 0, end, nil)
	over("x3 even", 1, 2, 0, end, nil)
	over("spike", 1, 2, 0.5, start+6, nil)
	over("hot spot", 1, 2, 0, end, lastTenth)
	for _, w := range []struct{ trough, ticks, crest float64 }{{1.25, 4, 3}, {1.1, 4, 3}, {1, 5, 3}, {0.5, 5, 3}, {1, 3, 10}, {1, 5, 10}, {0.5, 5, 10}} {
		t := add(fmt.Sprintf("waves %v x%v, x%v", w.ticks, w.trough, w.crest), min(1, w.trough))
		t.add(start, end, max(0, w.trough-1), 0, nil)
		for at := float64(start); at < end; at += 11 {
			t.add(at, min(end, at+11-w.ticks), w.crest-w.trough, 0.5, nil)
		}
		t.overload = span{start, end}
	}
	for kind, name := range []string{"killed", "paused", "disk-full", "delayed"} {
		t := over("x3, half "+name, 1, 2, 0.5, end, nil)
		t.faults = []fault{{span{start + 15, start + 31}, faultKind(kind), some(random, s.relays, 0.5)}}
	}
	add("third killed", 1).faults = []fault{{span{start, start + 44}, killed, some(random, s.relays, 0.33)}}
	add("half cut off 15 s", 1).faults = []fault{{span{start, start + 30}, cutOff, some(random, s.relays, 0.5)}}
	for _, h := range []struct {
		name   string
		attack attack
		share  float64
	}{
		{"2% flood", flood, 0.02}, {"tenth floods", flood, 0.1}, {"tenth squats", squat, 0.1},
		{"steady liars", lieSteadily, 0.1}, {"pulsed liars", lieInPulses, 0.1}, {"dear liars", lieDearly, 0.1},
	} {
		attackers := some(random, s.relays, h.share)
		if s.relays > 300 {
			clear(attackers[:max(12, 3*s.shards)]) // the ledgers that others share are theirs
		}
		for _, t := range []*trial{add(h.name, 1), over("x3, "+h.name, 1, 2, 0.5, ticks, nil)} {
			t.attack, t.attacker, t.attackAt = h.attack, attackers, start
		}
	}
	if s.shards > 1 {
		g := genesis.Genesis{Seed: seed, Shards: s.shards}
		in := func(first, count int) func(int) bool {
			return func(r int) bool { return (g.Seat(r).Shard+s.shards-first)%s.shards < count }
		}
		over("x3 in 4 shards", 0, 3, 0, end, in(0, 4))
		over("x0.7, and x2 in 2 shards", 0.7, 2, 0, end, in(0, 2))
		t := add("x3 moving among shards", 0)
		for at := start; at < end; at += 10 {
			t.add(float64(at), float64(at+10), 3, 0, in(at/10*4%s.shards, 4))
		}
		t.overload = span{start, end}
		t = add("a shard floods", 1)
		t.attack, t.attacker, t.attackAt = flood, some(random, s.relays, 0.9), start
		for r := range t.attacker {
			t.attacker[r] = t.attacker[r] && in(0, 1)(r) && r >= 3*s.shards
		}
	}
	return all
}

func some(random *rand.Rand, relays int, share float64) []bool {
	picked := make([]bool, relays)
	for _, r := range random.Perm(relays)[:max(1, int(share*float64(relays)))] {
		picked[r] = true
	}
	return picked
}

// draw is like the random search's scenarios that have an overload. Given a rating, all are long ones.
func draw(seed uint64, rating int) *trial {
	random := rand.New(rand.NewPCG(seed, 3))
	pick := func(choices ...float64) float64 { return choices[random.IntN(len(choices))] }
	t := &trial{relays: 1 + random.IntN(int(pick(6, 16, 32))), shards: 1, rating: int(pick(10, 20, 40))}
	t.overload.from = 12 * random.Float64()
	length := 2 + 38*random.Float64()
	if rating > 0 {
		length, t.rating = 30+length/4, rating
	} else if length >= 29.5 {
		t.rating = 200
	}
	t.overload.until = t.overload.from + length
	t.ticks = int(max(t.overload.until+16, 48))
	base, excess := pick(1, 1, 0.5), pick(1, 2, 9)
	if base == 1 && random.IntN(4) == 0 {
		excess = 0.5
	}
	if t.relays > 1 {
		t.repeats, excess = 0.05/1.05, excess*1.05
	}
	t.add(0, float64(t.ticks), base, pick(0, 0.5, 1.5), nil)
	t.add(t.overload.from, t.overload.until, excess, pick(0, 0.5, 1.5), nil)
	t.name = fmt.Sprintf("seed %d: %d relays, rating %d, x%v + x%.1f in %.1f", seed, t.relays, t.rating, base, excess, t.overload)
	for range random.IntN(3) {
		from, share := 24*random.Float64(), pick(0.01, 0.1, 0.33, 0.5, 0.8, 1)
		f := fault{span{from, from + pick(2, 16)*random.Float64()}, faultKind(random.IntN(4)), some(random, t.relays, share)}
		if f.kind == delayed && random.IntN(3) > 0 { // too short to matter
			continue
		}
		t.faults, t.name = append(t.faults, f), t.name+fmt.Sprintf(", fault %d of %v in %.1f", f.kind, share, f.span)
	}
	if t.relays >= 4 && random.IntN(6) == 0 {
		t.attack, t.attacker, t.attackAt = []attack{lieSteadily, lieInPulses}[random.IntN(2)], some(random, t.relays, 0.01), 24*random.Float64()
		t.name += ", a liar"
		if base == 1 { // its items must not be on top of the rating
			t.loads = t.loads[1:]
			t.add(0, float64(t.ticks), 1-2/float64(t.rating), pick(0, 0.5, 1.5), nil)
		}
	}
	return t
}
