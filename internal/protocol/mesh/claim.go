package mesh

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// keptClaims is how many verified claims a link keeps: the newest, and one whose
// bodies have had a tick longer to arrive.
const keptClaims = 2

// inbound is what a peer has told us about its set.
type inbound struct {
	printer  *set.Printer
	rows     []*peerRow // of the latest offer, by rising tick
	offersIn uint64
	unproved *claim   // the latest offer, until its proof comes
	recheck  *checked // the newest claim on which our prover failed
	verified []*claim // oldest first
	young    int      // young segments offered since the last proof
	covers   int      // of the mesh's covers, those from this link

	pending       []*pull // oldest first
	justOffered   bool    // since the last wake
	askedSince    int     // cells, since its last offer
	replyTime     time.Duration
	unproven      []delivery
	unprovenBytes int

	goal *claim // what we must hold to have caught up with this peer
}

// peerRow is one row of a peer's set, as of its latest offer.
type peerRow struct {
	claimRow
	// An offered cell is missing until the pool has the peer's version of it:
	// whole if we want it, or else at least as a stub. Of the missing cells,
	// those that wait are not to be asked of this peer now.
	missing, waiting set.Bitmap
}

// claimRow is one row of a claim. It is immutable, so claims share those that have not changed.
type claimRow struct {
	set.Head
	origins set.Bitmap
	prints  []set.Print // by rising origin, so a row that a few stragglers keep alive is small
}

func (r claimRow) print(origin int) set.Print { return r.prints[r.origins.Rank(origin)] }

// after returns the row with a well-formed change made.
func (r claimRow) after(change wire.RowChange) claimRow {
	both, old, added := r.origins.Or(change.Added), r.prints, change.Prints
	next := claimRow{Head: set.Head{RowID: set.RowID{Tick: change.Tick}, Root: change.Root}, origins: both.Minus(change.Dropped)}
	next.prints = make([]set.Print, 0, next.origins.Len())
	for origin := range both.All() {
		switch {
		case change.Added.Has(origin):
			next.prints, added = append(next.prints, added[0]), added[1:]
		case change.Dropped.Has(origin):
			old = old[1:]
		default:
			next.prints, old = append(next.prints, old[0]), old[1:]
		}
	}
	return next
}

// claim is a peer's set as of one offer, and in time that offer's proof.
type claim struct {
	link   *link // nil for a claim that came whole, from our own disk
	number uint64
	cutoff item.Time
	rows   []claimRow
	proof  proof.Proof

	unopened []claimRow     // rows that may hold something that isn't live yet
	opened   []*set.Row     // rows whose roots we have recomputed
	first    []*set.Segment // live on this claim's word, and not yet folded
	keptAt   uint64         // when it became a cover
}

func (c *claim) heads() []set.Head {
	heads := make([]set.Head, len(c.rows))
	for i, r := range c.rows {
		heads[i] = r.Head
	}
	return heads
}

func (c *claim) row(t set.Tick) (claimRow, bool) {
	i, found := slices.BinarySearchFunc(c.rows, t, func(r claimRow, t set.Tick) int { return cmp.Compare(r.Tick, t) })
	if !found {
		return claimRow{}, false
	}
	return c.rows[i], true
}

func (in *inbound) search(t set.Tick) (int, bool) {
	return slices.BinarySearchFunc(in.rows, t, func(r *peerRow, t set.Tick) int { return cmp.Compare(r.Tick, t) })
}

func (in *inbound) row(t set.Tick) *peerRow {
	if i, found := in.search(t); found {
		return in.rows[i]
	}
	return nil
}

// offered returns the origins that the peer has in a row.
func (in *inbound) offered(t set.Tick) set.Bitmap {
	if r := in.row(t); r != nil {
		return r.origins
	}
	return nil
}

// latest returns the peer's set as it stands.
func (l *link) latest() *claim {
	c := &claim{link: l, number: l.offersIn, rows: make([]claimRow, len(l.rows))}
	for i, r := range l.rows {
		c.rows[i] = r.claimRow
	}
	return c
}

func (m *Mesh) onOffer(l *link, offer *wire.Offer) error {
	if !m.isRelay(l.peer) {
		return errors.New("builders do not offer")
	}
	if !l.offers.spend(m.now.Steady, 1, 1.1, 2*maxUnheardOffers) {
		return errTooOften
	}
	if l.printer == nil {
		l.printer = set.NewPrinter(offer.Salt)
	}
	slow := m.slow(l)
	for _, change := range offer.Rows {
		if err := m.apply(l, change, slow); err != nil {
			return fmt.Errorf("row %d: %w", change.Tick, err)
		}
	}
	if len(l.rows) > wire.MaxRows {
		return fmt.Errorf("%d rows, at most %d", len(l.rows), wire.MaxRows)
	}
	l.offersIn++
	l.justOffered, l.askedSince = true, 0
	l.unproved = l.latest()
	l.unproved.cutoff = offer.Cutoff
	for _, s := range offer.Pushed {
		if err := m.hold(l, s); err != nil {
			return err
		}
	}
	m.pull(l)
	return nil
}

func (m *Mesh) apply(l *link, change wire.RowChange, slow bool) error {
	i, found := l.search(change.Tick)
	if change.Root == (item.Hash{}) {
		if found {
			l.rows = slices.Delete(l.rows, i, i+1)
		}
		return nil
	}
	if !found {
		l.rows = slices.Insert(l.rows, i, new(peerRow))
	}
	r := l.rows[i]
	switch {
	case change.Added.End() > m.pool.origins || change.Added.Len() != len(change.Prints):
		return errors.New("the added origins do not match the roster or the prints")
	case change.Added.Common(r.origins) > 0 || !change.Dropped.Within(r.origins):
		return errors.New("it adds what was there, or drops what was not")
	}
	r.claimRow = r.after(change)
	r.missing = r.missing.Or(change.Added).Minus(change.Dropped)
	if slow {
		r.waiting = r.waiting.Or(change.Added)
	}
	if change.Tick >= m.Row()-youngTicks {
		l.young += len(change.Prints)
	}
	return nil
}

// checked is the outcome of verifying a claim's proof.
type checked struct {
	claim *claim
	young int
	err   error
}

func (m *Mesh) onProof(l *link, message *wire.Proof) error {
	c, young := l.unproved, l.young
	if c == nil {
		return errors.New("there is no offer for it to prove")
	}
	l.unproved, l.young = nil, 0
	l.proofsIn++
	c.proof = message.Proof
	m.check(c, young)
	return nil
}

func (m *Mesh) check(c *claim, young int) {
	statement := set.Statement{Root: set.Root(c.heads()), Cutoff: c.cutoff}
	m.Emit(core.Task{Lane: core.LanePeer, Run: func(system proof.System) core.Event {
		return checked{c, young, system.Verify(statement, c.proof)}
	}})
}

func (m *Mesh) checked(e checked) {
	c, l := e.claim, e.claim.link
	if l.closed {
		return
	}
	if proof.Failed(e.err) {
		if l.recheck == nil || l.recheck.claim.number < c.number {
			l.recheck = &e
		}
		return
	}
	if e.err != nil {
		m.convict(l, e.err)
		m.pullAll()
		return
	}
	if e.young > 0 && !m.premature(c) {
		l.trial.proven, l.newsAt = l.trial.proven+e.young, m.now.Steady
	}
	c.unopened = slices.Clone(c.rows)
	l.verified = append(l.verified, c)
	slices.SortFunc(l.verified, func(a, b *claim) int { return cmp.Compare(a.number, b.number) })
	l.verified = slices.Delete(l.verified, 0, max(0, len(l.verified)-keptClaims))
	m.harvest(l)
}
