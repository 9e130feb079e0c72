package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// flatRows is what ships: one BLAKE3 over a row's digests, counted by package proof.
type flatRows struct{}

func (flatRows) offered(_ int, r *set.Row) item.Hash { return r.Head().Root }

func (flatRows) open(segments []*set.Segment) item.Hash {
	return fixture.Must(set.NewRow(segments)).Head().Root
}

func (f flatRows) commit(changed []*set.Row) map[set.Tick]item.Hash {
	roots := make(map[set.Tick]item.Hash)
	for _, r := range changed {
		// The model has hashed the row already, but not on the relay's time.
		roots[r.Tick()] = f.open(slices.Clone(r.Segments()))
	}
	return roots
}

func (flatRows) hashes(f proof.Fold, _ []int) (int, error) { return f.SetHashes() }

// merkleRows gives each row a binary tree over its origins. The relay keeps no
// tree for a peer: it derives a peer's row from its own last one.
type merkleRows struct {
	peers [degree]map[set.Tick]merkleRow // at the peers
	own   map[set.Tick]merkleRow
	last  map[set.Tick]merkleRow // own, before the last commit
}

type merkleRow struct {
	segments []*set.Segment
	tree     *tree
}

func newMerkleRows() *merkleRows {
	m := &merkleRows{own: map[set.Tick]merkleRow{}}
	for peer := range m.peers {
		m.peers[peer] = map[set.Tick]merkleRow{}
	}
	return m
}

// become returns the row of these segments, hashing only above those that differ from r's.
func (r merkleRow) become(segments []*set.Segment) merkleRow {
	key := func(s *set.Segment) uint64 { return uint64(s.Name().Origin) * (1 << keyBits / set.MaxOrigins) }
	var edits []edit
	for old, next := r.segments, segments; len(old)+len(next) > 0; {
		switch {
		case len(old) > 0 && len(next) > 0 && old[0] == next[0]:
			old, next = old[1:], next[1:]
		case len(next) == 0 || len(old) > 0 && key(old[0]) < key(next[0]):
			edits, old = append(edits, edit{key: key(old[0])}), old[1:]
		default:
			if len(old) > 0 && key(old[0]) == key(next[0]) {
				old = old[1:]
			}
			edits, next = append(edits, edit{key(next[0]), next[0].Digest()}), next[1:]
		}
	}
	return merkleRow{segments, r.tree.with(edits)}
}

func (m *merkleRows) offered(peer int, r *set.Row) item.Hash {
	rows := m.peers[peer]
	rows[r.Tick()] = rows[r.Tick()].become(r.Segments())
	return rows[r.Tick()].tree.root()
}

func (m *merkleRows) open(segments []*set.Segment) item.Hash {
	return m.own[segments[0].Name().Tick].become(segments).tree.root()
}

func (m *merkleRows) commit(changed []*set.Row) map[set.Tick]item.Hash {
	m.last = maps.Clone(m.own)
	roots := make(map[set.Tick]item.Hash)
	for _, r := range changed {
		m.own[r.Tick()] = m.own[r.Tick()].become(r.Segments())
		roots[r.Tick()] = m.own[r.Tick()].tree.root()
	}
	return roots
}

// hashes follows the shipped circuit: every input's list of heads is opened, and
// a row that some input has as it is costs nothing more.
func (m *merkleRows) hashes(f proof.Fold, peers []int) (int, error) {
	total, whole := set.RootHashes(len(f.Output.Rows())), map[set.Head]bool{}
	for _, in := range f.Inputs {
		total += set.RootHashes(len(in.Heads))
		for _, h := range in.Heads {
			whole[h] = true
		}
	}
	for _, r := range f.Output.Rows() {
		if whole[r.Head()] {
			continue
		}
		sources := []*tree{m.last[r.Tick()].tree}
		for i, peer := range peers {
			if f.Inputs[1+i].Open.Row(r.ID()) != nil {
				sources = append(sources, m.peers[peer][r.Tick()].tree)
			}
		}
		hashes, ok := foldHashes(m.own[r.Tick()].tree, sources)
		if !ok {
			return 0, fmt.Errorf("row %d: %w", r.Tick(), proof.ErrUnproven)
		}
		total += hashes
	}
	return total, nil
}
