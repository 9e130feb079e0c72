package fair

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func at(address string) Source { return SourceOf(netip.MustParseAddr(address).AsSlice()) }

func TestASiteCountsOnceHoweverManyAddressesItHas(t *testing.T) {
	for _, site := range []string{"2001:db8:1::%x", "2001:db8:1:%x::1", "2001:db8:%x::1", "192.0.2.%d", "192.0.%d.1"} {
		q := NewQueue[string](20)
		for range 10 {
			q.Push(at("198.51.100.1"), 1, "honest")
		}
		for i := range 250 {
			if _, evicted := q.Push(at(fmt.Sprintf(site, i)), 1, "site"); slices.Contains(evicted, "honest") {
				t.Fatalf("%s took more than half", site)
			}
		}
	}
}

// A model is a queue's entries in a plain list, stalest first.
type model []*modelEntry

type modelEntry struct {
	*Entry[*modelEntry]
	from Source
	size int
}

// held returns what each group holds, by its path.
func (m model) held() map[string]int {
	sizes := map[string]int{}
	for _, e := range m {
		for level := range len(e.from) + 1 {
			sizes[fmt.Sprint(e.from[:level])] += e.size
		}
	}
	return sizes
}

func (m model) without(e *modelEntry) model {
	return slices.DeleteFunc(m, func(other *modelEntry) bool { return other == e })
}

func (m model) checkVictim(t *rapid.T, victim *modelEntry, limit int) {
	held := m.held()
	if held["[]"] <= limit {
		t.Fatal("evicted while there was room")
	}
	if first := slices.IndexFunc(m, func(e *modelEntry) bool { return e.from == victim.from }); m[first] != victim {
		t.Fatal("the victim was not the stalest of its host")
	}
	for _, other := range m {
		for level := 1; level <= len(other.from) && slices.Equal(other.from[:level-1], victim.from[:level-1]); level++ {
			if held[fmt.Sprint(other.from[:level])] > held[fmt.Sprint(victim.from[:level])] {
				t.Fatalf("%v lost an entry while %v held more", victim.from[:level], other.from[:level])
			}
		}
	}
}

func drawSource(t *rapid.T) (from Source) {
	for level := range from {
		from[level] = rapid.Uint32Range(0, 1).Draw(t, "key")
	}
	return from
}

func TestAQueueEvictsOnlyFromTheLargest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const limit = 16
		q, m := NewQueue[*modelEntry](limit), model{}
		push := func(t *rapid.T) {
			e := &modelEntry{from: drawSource(t), size: rapid.IntRange(1, 4).Draw(t, "size")}
			var evicted []*modelEntry
			e.Entry, evicted = q.Push(e.from, e.size, e)
			m = append(m, e)
			for _, victim := range evicted {
				m.checkVictim(t, victim, limit)
				if m = m.without(victim); victim.Remove() {
					t.Fatal("an evicted entry was still there")
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": push, "push again": push, "and again": push,
			"pop": func(t *rapid.T) {
				e, ok := q.Pop()
				if ok != (len(m) > 0) {
					t.Fatalf("Pop says %v of %d entries", ok, len(m))
				}
				m = m.without(e)
			},
			"touch": func(t *rapid.T) {
				if len(m) > 0 {
					e := rapid.SampledFrom(m).Draw(t, "entry")
					e.Touch()
					m = append(m.without(e), e)
				}
			},
			"": func(t *rapid.T) {
				if want := m.held()["[]"]; q.Size() != want || want > limit {
					t.Fatalf("the size is %d, want %d and at most %d", q.Size(), want, limit)
				}
			},
		})
	})
}

func TestAQueueServesSiblingsInTurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := NewQueue[Source](1000)
		var served []Source
		for range rapid.IntRange(1, 60).Draw(t, "entries") {
			from := drawSource(t)
			q.Push(from, 1, from)
		}
		for from, ok := q.Pop(); ok; from, ok = q.Pop() {
			served = append(served, from)
		}
		// With two keys a level: once a group has been served twice running, its sibling has nothing left.
		for level := range len(Source{}) {
			last, alone := map[string]Source{}, map[string]bool{}
			for _, from := range served {
				parent := fmt.Sprint(from[:level])
				before, seen := last[parent]
				again := seen && before[level] == from[level]
				if alone[parent] && !again {
					t.Fatalf("%v waited for two turns of its sibling: %v", from[:level+1], served)
				}
				last[parent], alone[parent] = from, again
			}
		}
	})
}

// A client asks at random, at a multiple of the allowance, and should get another.
type client struct {
	from       func(n int) Source
	asks, fair float64
}

func host(address string) func(int) Source { return func(int) Source { return at(address) } }

// share sets clients on a token bucket, and returns the part of its allowance that each got.
func share(allowance, depth float64, clients []client) []float64 {
	const items, steps = 10_000, 50 // steps are to an item of the allowance
	var shares Shares
	var tokens float64
	random, got := rand.New(rand.NewPCG(1, 2)), make([]float64, len(clients))
	for step := range items * steps {
		if step%int(allowance*steps) == 0 {
			shares.Tick(allowance)
		}
		tokens = min(tokens+1.0/steps, depth)
		for _, i := range random.Perm(len(clients)) {
			if random.Float64() < clients[i].asks/steps {
				from := clients[i].from(step)
				accepted := shares.Admits(from, int(tokens), int(depth)/2)
				if shares.Note(from, 1, accepted); accepted {
					tokens, got[i] = tokens-1, got[i]+1.0/items
				}
			}
		}
	}
	return got
}

func TestRoomIsSharedMaxMinAndNoneIsWasted(t *testing.T) {
	a, b, c := host("192.0.2.1"), host("192.0.2.2"), host("192.0.2.3")
	passersBy := func(n int) Source { return Source{0, uint32(n)} }
	site := func(n int) Source { return Source{0, 1, 1, uint32(n)} }
	for name, clients := range map[string][]client{
		"one address has it all":   {{a, 20, 1}},
		"a light one is served":    {{a, 20, 0.8}, {b, 0.2, 0.2}},
		"heavy ones are equal":     {{a, 20, 0.45}, {b, 2, 0.45}, {c, 0.1, 0.1}},
		"passers-by are served":    {{a, 20, 0.7}, {passersBy, 0.3, 0.3}},
		"a site's hosts count one": {{site, 20, 0.5}, {b, 2, 0.5}},
		"enough for everybody":     {{a, 0.5, 0.5}, {b, 0.2, 0.2}, {passersBy, 0.1, 0.1}},
	} {
		for allowance, tolerance := range map[float64]float64{0.3: 0.04, 2.5: 0.03, 80: 0.02} {
			got := share(allowance, allowance+8, clients)
			t.Logf("%s, at %v a tick: %.2f", name, allowance, got)
			var total, fair float64
			for i, c := range clients {
				if total, fair = total+got[i], fair+c.fair; math.Abs(got[i]-c.fair) > tolerance {
					t.Errorf("%s, at %v a tick: client %d got %.2f of the room, want %.2f", name, allowance, i, got[i], c.fair)
				}
			}
			if fair > 0.99 && total < 0.99 { // the reserve is left at the end
				t.Errorf("%s, at %v a tick: only %.3f of the room was used", name, allowance, total)
			}
		}
	}
}

// A gate that is held to its level may save up far less than a tick's allowance.
func TestAShallowBucketIsSharedToo(t *testing.T) {
	for _, allowance := range []float64{2.5, 10, 80} {
		got := share(allowance, 2+math.Sqrt(allowance), []client{{from: host("192.0.2.1"), asks: 20}, {from: host("192.0.2.2"), asks: 0.2}})
		if t.Logf("at %v a tick: %.3f", allowance, got); got[0]+got[1] < 0.99 || got[1] < 0.17 {
			t.Error("want all of the room used, and 0.2 of it by the light client")
		}
	}
}

func TestABurstLeavesTheReserveToAKnownClientBeforeAnybodyIsRefused(t *testing.T) {
	const places, reserve = 96, 24
	var shares Shares
	light, greedy := at("192.0.2.1"), at("192.0.2.2")
	shares.Note(light, 1, true)
	room := places
	for ; shares.Admits(greedy, room, reserve); room-- {
		shares.Note(greedy, 1, true)
	}
	if room != reserve || !shares.Admits(light, room, reserve) {
		t.Errorf("the burst left %d places, want %d for the other client", room, reserve)
	}
}

func TestAnAddressAloneMayTakeTheLastOfTheRoom(t *testing.T) {
	var shares Shares
	for i := range 100 {
		from := at("127.0.0.1").In(Class(i % 3))
		if !shares.Admits(from, 1, 10) {
			t.Fatalf("request %d was refused", i)
		}
		shares.Note(from, 1, i%2 == 0)
	}
}

func TestRefusedCrowdsAreBoundedAndForgotten(t *testing.T) {
	var shares Shares
	for n := range 3 * maxAccounts {
		shares.Note(Source{0, uint32(n)}, 1, false)
	}
	greedy := at("192.0.2.1")
	if shares.Note(greedy, 1, true); shares.accounts > maxAccounts+3 || shares.Admits(greedy, 1, 10) {
		t.Errorf("%d accounts; want at most %d, and one for whoever takes room all the same", shares.accounts, maxAccounts+3)
	}
	for range 12 {
		shares.Tick(10)
	}
	if shares.accounts > 0 {
		t.Errorf("%d accounts are left", shares.accounts)
	}
}

// One operation is what a request does to the pool of connections.
func BenchmarkQueue(b *testing.B) {
	for name, source := range map[string]func(int) Source{
		"one host": func(int) Source { return Source{} }, "many networks": func(i int) Source { return Source{0, uint32(i)} },
	} {
		b.Run(name, func(b *testing.B) {
			q, entries := NewQueue[int](1<<20), make([]*Entry[int], 10_000)
			for i := range entries {
				entries[i], _ = q.Push(source(i), 1, i)
			}
			for i := 0; b.Loop(); i = (i + 7919) % len(entries) {
				entries[i].Touch()
				entries[i].Remove()
				entries[i], _ = q.Push(source(i), 1, i)
			}
		})
	}
}

func TestAHostAmongManyHasOneGroup(t *testing.T) {
	const hosts = 3 * scannedGroups
	q := NewQueue[int](1 << 20)
	first, _ := q.Push(Source{0, 0}, 1, 0)
	for i := 1; i < hosts; i++ {
		q.Push(Source{0, uint32(i)}, 1, i)
		q.Push(Source{0, uint32(i)}, 1, i)
	}
	first.Remove() // its group goes, and comes again behind the rest
	q.Push(Source{0, 0}, 1, 0)
	for turn := 1; turn < 2*hosts; turn++ {
		if host, _ := q.Pop(); host != turn%hosts {
			t.Fatalf("turn %d is host %d's", turn, host)
		}
	}
}
