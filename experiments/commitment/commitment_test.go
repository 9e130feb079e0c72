package main

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	small = size{relays: 300, itemsPerS: 1000, ticks: 4}
	brief = lives{4 * time.Second, 6 * time.Second}
)

// A trial fails unless each design recomputes every root and finds a source for all that it folds.
func TestEveryDesignFollowsItsPeers(t *testing.T) {
	for _, trial := range []trial{
		{name: "healthy", lives: brief},
		{name: "blocks", lives: rated, blockInterval: 2 * time.Second},
		{name: "dead", lives: brief, trouble: thirdDead},
		{name: "equivocating", lives: brief, trouble: tenthEquivocate},
		{name: "swept", lives: brief, sweep: 4},
	} {
		results, err := trial.run(small)
		if err != nil {
			t.Fatalf("%s: %v", trial.name, err)
		}
		grid, trie, list := results[0], results[2], results[3]
		if !(grid.LinkBytes.Mean < trie.LinkBytes.Mean && trie.LinkBytes.Mean < list.LinkBytes.Mean) {
			t.Errorf("%s: the grid sent %v, the trie %v and the list %v", trial.name, grid.LinkBytes, trie.LinkBytes, list.LinkBytes)
		}
	}
}

func TestEveryDesignNoticesAnAlteredOffer(t *testing.T) {
	w := fixture.Must(newWorld(fixture.Must(trial{lives: brief}.plan(small)), trial{}))
	f := w.frames(10, 1)[0]
	for _, entrant := range designs {
		d := entrant.make(w)
		var offers [][]byte
		for peer, view := range f.peers {
			offer := d.offer(peer, view)
			if g, ok := d.(*grid); ok { // a grid's offer ends in prints, which no root covers
				for _, row := range view.Rows() {
					flip(offer, g.rows.offered(peer, row))
				}
			} else {
				offer[len(offer)-1]++
			}
			offers = append(offers, offer)
		}
		if err := d.tick(offers, f); !errors.Is(err, errRoot) {
			t.Errorf("%s: got %v", entrant.name, err)
		}
	}
}

func flip(offer []byte, root item.Hash) { offer[bytes.Index(offer, root[:])]++ }

func leaves(keys ...uint64) (edits []edit) {
	for _, key := range keys {
		edits = append(edits, edit{key << 56, item.Hash{1, byte(key)}})
	}
	return edits
}

func TestATreeDependsOnlyOnItsLeaves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var grown *tree
		held := map[uint64]bool{}
		for _, batch := range rapid.SliceOf(rapid.MapOf(rapid.Uint64Max(255), rapid.Bool())).Draw(t, "batches") {
			var edits []edit
			for key, present := range batch {
				if edits = append(edits, leaves(key)...); !present {
					edits[len(edits)-1].hash = item.Hash{}
				}
			}
			grown = grown.with(edits)
			maps.Copy(held, batch)
		}
		maps.DeleteFunc(held, func(_ uint64, present bool) bool { return !present })
		if fresh := (*tree)(nil).with(leaves(slices.Collect(maps.Keys(held))...)); fresh.root() != grown.root() {
			t.Fatalf("the roots differ for %v", held)
		}
	})
}

func TestFoldHashesAgreeWithCountingByHand(t *testing.T) {
	of := func(keys ...uint64) *tree { return (*tree)(nil).with(leaves(keys...)) }
	eight := of(0, 1, 2, 3, 4, 5, 6, 7)
	for _, c := range []struct {
		name   string
		out    *tree
		inputs []*tree
		hashes int
		ok     bool
	}{
		{"an input as it is", eight, []*tree{of(0), eight}, 0, true},
		{"two halves are joined", eight, []*tree{of(0, 1, 2, 3), of(4, 5, 6, 7)}, 1, true},
		{"a drop opens three nodes and builds two", of(0, 1, 2, 3, 4, 5, 6), []*tree{eight}, 5, true},
		{"interleaved inputs are opened whole", eight, []*tree{of(0, 2, 4, 6), of(1, 3, 5, 7)}, 3 + 3 + 7, true},
		{"a leaf from nowhere", of(0, 1), []*tree{of(0)}, 1, false},
	} {
		if hashes, ok := foldHashes(c.out, c.inputs); hashes != c.hashes || ok != c.ok {
			t.Errorf("%s: got %d, %t; want %d, %t", c.name, hashes, ok, c.hashes, c.ok)
		}
	}
}

// BenchmarkRow hashes a row of the rated load from nothing.
func BenchmarkRow(b *testing.B) {
	var segments []*set.Segment
	for origin := range 3400 {
		segments = append(segments, set.Stub(set.Name{Origin: origin}, item.Hash{1}))
	}
	for name, rows := range map[string]rowHash{"flat": flatRows{}, "Merkle": newMerkleRows()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				rows.open(segments)
			}
		})
	}
}
