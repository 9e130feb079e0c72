package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// rowHash is what the two grids differ in: how a row becomes a root.
type rowHash interface {
	// offered gives the root of a row that a peer has changed.
	offered(peer int, r *set.Row) item.Hash
	// open recomputes the root of a peer's row from its segments.
	open(segments []*set.Segment) item.Hash
	// commit gives the roots of the relay's changed rows, and ends its tick.
	commit(changed []*set.Row) map[set.Tick]item.Hash
	// hashes counts the circuit's work in the tick that was last committed. The
	// fold's inputs are the relay's last set, and then those of the given peers.
	hashes(f proof.Fold, peers []int) (int, error)
}

// grid is the segment grid on the shipped link encoding. Like a relay, it takes
// the most useful peers first, and opens only rows that have something it lacks.
type grid struct {
	*world
	rows    rowHash
	decoder *wire.Decoder
	theirs  [degree]*publish.Sender
	ours    [degree]*publish.Sender
	claims  [degree]claim

	own    set.Set
	rivals map[*set.Segment]bool // whose digests have been fetched
	stubs  []*set.Segment        // fetched in this tick
	fold   proof.Fold
	inputs []int // the peers in the fold, after the relay itself
}

// claim is what a peer has said of its set.
type claim struct {
	printer *set.Printer
	rows    map[set.Tick]*claimedRow
}

type claimedRow struct {
	root    item.Hash
	origins set.Bitmap
	prints  []set.Print // by origin
}

func newGrid(w *world, rows rowHash) *grid {
	g := &grid{world: w, rows: rows, decoder: wire.NewDecoder(w.genesis), rivals: map[*set.Segment]bool{}}
	for peer := range degree {
		salt := set.Salt{byte(peer)}
		g.theirs[peer], g.ours[peer] = publish.NewSender(salt), publish.NewSender(salt)
		g.claims[peer] = claim{set.NewPrinter(salt), map[set.Tick]*claimedRow{}}
	}
	return g
}

func (g *grid) offer(peer int, view set.Set) []byte {
	return encode(g.theirs[peer], view, func(t set.Tick) item.Hash { return g.rows.offered(peer, view.Row(set.RowID{Tick: t})) })
}

func encode(sender *publish.Sender, next set.Set, root func(set.Tick) item.Hash) []byte {
	offer := sender.Whole(next, 0)
	for i, change := range offer.Rows {
		if change.Root != (item.Hash{}) {
			offer.Rows[i].Root = root(change.Tick)
		}
	}
	return wire.Append(nil, offer)
}

func (g *grid) tick(offers [][]byte, f frame) error {
	for peer, encoded := range offers {
		offer, err := g.decoder.Decode(encoded)
		if err != nil {
			return err
		}
		g.claims[peer].apply(offer.(*wire.Offer), len(g.links))
	}
	var changed []*set.Row
	lacks := map[set.Tick]set.Bitmap{}
	for _, row := range f.next.Rows() {
		if had := g.own.Row(row.ID()).Origins(); !had.Equal(row.Origins()) {
			changed, lacks[row.Tick()] = append(changed, row), row.Origins().Minus(had)
		}
	}
	g.fold = proof.Fold{Inputs: []proof.Input{proof.Aggregate{Set: g.own}.Input()}, Output: f.next}
	g.inputs, g.stubs = nil, nil
	for left := []int{0, 1, 2, 3, 4, 5, 6, 7}; len(left) > 0; {
		peer := slices.MaxFunc(left, func(a, b int) int { return cmp.Compare(g.claims[a].gain(lacks), g.claims[b].gain(lacks)) })
		left = slices.DeleteFunc(left, func(p int) bool { return p == peer })
		if err := g.take(peer, lacks, f); err != nil {
			return err
		}
	}
	roots := g.rows.commit(changed)
	for _, sender := range g.ours {
		encode(sender, f.next, func(t set.Tick) item.Hash { return roots[t] })
	}
	g.own = f.next
	return nil
}

func (c claim) apply(offer *wire.Offer, origins int) {
	for _, change := range offer.Rows {
		if change.Root == (item.Hash{}) {
			delete(c.rows, change.Tick)
			continue
		}
		if c.rows[change.Tick] == nil {
			c.rows[change.Tick] = &claimedRow{prints: make([]set.Print, origins)}
		}
		r, prints := c.rows[change.Tick], change.Prints
		for origin := range change.Added.All() {
			r.prints[origin], prints = prints[0], prints[1:]
		}
		r.root, r.origins = change.Root, r.origins.Or(change.Added).Minus(change.Dropped)
	}
}

func (c claim) gain(lacks map[set.Tick]set.Bitmap) (cells int) {
	for tick, lack := range lacks {
		if r := c.rows[tick]; r != nil {
			cells += r.origins.Common(lack)
		}
	}
	return cells
}

// take makes a peer an input of the fold, if it has anything that is still lacking.
func (g *grid) take(peer int, lacks map[set.Tick]set.Bitmap, f frame) error {
	var opened []*set.Row
	for _, tick := range slices.Sorted(maps.Keys(lacks)) {
		claimed := g.claims[peer].rows[tick]
		if claimed == nil || claimed.origins.Common(lacks[tick]) == 0 {
			continue
		}
		if g.rows.open(g.resolve(peer, tick, f.next.Row(set.RowID{Tick: tick}))) != claimed.root {
			return fmt.Errorf("peer %d, row %d: %w", peer, tick, errRoot)
		}
		row := f.peers[peer].Row(set.RowID{Tick: tick}) // which the root has just shown to be what was resolved
		opened = append(opened, row)
		for origin := range claimed.origins.And(lacks[tick]).All() {
			if versions := g.cells[tick][origin].versions; len(versions) == 1 || row.Segment(origin) == f.next.Row(set.RowID{Tick: tick}).Segment(origin) {
				lacks[tick].Remove(origin)
			}
		}
	}
	if opened == nil {
		return nil
	}
	open, err := set.FromRows(opened)
	g.fold.Inputs, g.inputs = append(g.fold.Inputs, proof.Input{Heads: f.peers[peer].Heads(), Open: open}), append(g.inputs, peer)
	return err
}

// resolve finds the segments of a claimed row by their prints. One that is not
// the relay's own version of its cell costs a stub, once.
func (g *grid) resolve(peer int, tick set.Tick, own *set.Row) []*set.Segment {
	c := g.claims[peer]
	claimed := c.rows[tick]
	segments := make([]*set.Segment, 0, claimed.origins.Len())
	for origin := range claimed.origins.All() {
		versions := g.cells[tick][origin].versions
		s := versions[0]
		if c.printer.Print(s) != claimed.prints[origin] {
			s = versions[len(versions)-1]
		}
		if len(versions) > 1 && s != own.Segment(origin) && !g.rivals[s] {
			g.rivals[s], g.stubs = true, append(g.stubs, set.Stub(s.Name(), s.Digest()))
		}
		segments = append(segments, s)
	}
	return segments
}

func (g *grid) hashes() (int, error) { return g.rows.hashes(g.fold, g.inputs) }

func (g *grid) fetched() int { return wire.Size(&wire.Segments{Segments: g.stubs}) }
