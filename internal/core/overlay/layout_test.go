package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

func layout(relays, builders, shards int) *Layout {
	return NewLayout(&genesis.Genesis{Seed: 1, Shards: shards, Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, builders)})
}

// dialled returns each node's links when all are healthy: those that it dials, and those that dial it.
func dialled(l *Layout) [][]genesis.Node {
	links := make([][]genesis.Node, l.g.Nodes())
	for n := range links {
		for _, lane := range l.Lanes(n) {
			for step := range min(lane.Want, lane.Length) {
				p := lane.Candidate(step)
				links[n], links[p] = append(links[n], p), append(links[p], n)
			}
		}
	}
	for n := range links {
		slices.Sort(links[n])
		links[n] = slices.Compact(links[n])
	}
	return links
}

func TestLinksAreMutualAndBounded(t *testing.T) {
	for _, size := range [][3]int{{1, 1, 1}, {2, 4, 1}, {6, 1, 1}, {64, 4, 1}, {50, 40, 1}, {25, 4, 2}, {4000, 40, 1}, {4000, 40, 16}} {
		l := layout(size[0], size[1], size[2])
		for n, links := range dialled(l) {
			var relays, builders int
			for _, p := range links {
				if rank, ok := l.Rank(n, p); !ok || rank.Detour > 0 {
					t.Fatalf("%v: node %d does not keep a place for %d", size, n, p)
				}
				if l.g.IsRelay(p) {
					relays++
				} else {
					builders++
				}
			}
			if l.g.IsRelay(n) && (relays > 8 || builders > 2) || !l.g.IsRelay(n) && (relays == 0 || relays > 128) {
				t.Fatalf("%v: node %d has %d relay and %d builder links", size, n, relays, builders)
			}
		}
	}
}

func TestARelayHasEightPeersOfTheOtherPhase(t *testing.T) {
	for _, size := range [][2]int{{64, 1}, {4000, 1}, {4000, 16}} {
		l, across := layout(size[0], 1, size[1]), 0
		for n, links := range dialled(l)[:size[0]] {
			for _, p := range links {
				if l.g.IsRelay(p) && (l.Phase(p)-l.Phase(n)).Abs() == 250*time.Millisecond {
					across++
				}
			}
		}
		if mean := float64(across) / float64(size[0]); mean < 7.95 {
			t.Errorf("among %d relays in %d shards, each has %.2f", size[0], size[1], mean)
		}
	}
}

func TestShardsDoNotAllFoldAtOnce(t *testing.T) {
	const relays, parts = 4000, 8
	l := layout(relays, 1, 16)
	var folding [parts]int
	for n := range relays {
		folding[l.Phase(n)*parts/l.g.Tick().Length()]++
	}
	if most := slices.Max(folding[:]); most > 2*relays/parts {
		t.Errorf("%d relays fold in one part of the tick: %v", most, folding)
	}
}
