package fetch

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// keptClaims is how many verified claims a source keeps: the newest, and one whose
// bodies have had a tick longer to arrive.
const keptClaims = 2

// claimRow is one row of a claim. It is immutable, so claims share those that have not changed.
type claimRow struct {
	set.Head
	origins set.Bitmap
}

// Claim is a peer's set as of one offer, and in time that offer's proof.
type Claim struct {
	fetcher *Fetcher
	source  *source
	view    *view
	number  uint64
	cutoff  item.Time
	rows    []claimRow
	proof   proof.Proof

	unopened []claimRow // rows that may hold something that is wanted, oldest first
	opened   []*set.Row // rows whose roots we have recomputed
}

// Peer says whose claim it is.
func (c *Claim) Peer() genesis.Node { return c.source.peer }

// Shard implements fold.Claim.
func (c *Claim) Shard() (int, bool) { return c.source.seat.Shard, true }

// Input returns the claim as the input of a fold, with no row open.
func (c *Claim) Input() proof.Input {
	heads := make([]set.Head, len(c.rows))
	for i, r := range c.rows {
		heads[i] = r.Head
	}
	return proof.Input{Proof: c.proof, Cutoff: c.cutoff, Heads: heads}
}

func (c *Claim) row(id set.RowID) claimRow {
	if i, found := slices.BinarySearchFunc(c.rows, id, compareRow); found {
		return c.rows[i]
	}
	return claimRow{}
}

// Origins returns the cells of a row that Open is likely to give, at the cost of a few words.
func (c *Claim) Origins(id set.RowID) set.Bitmap {
	if c.source.seat.Shard != id.Shard {
		return nil
	}
	if cr := c.row(id); cr.origins != nil && (c.cached(id) != nil || c.complete(cr)) {
		return cr.origins
	}
	return nil
}

// Open recomputes a row from the pool, or returns nil if that can't be done now.
func (c *Claim) Open(id set.RowID) *set.Row {
	if cr := c.row(id); c.cached(id) == nil && cr.origins != nil && c.complete(cr) {
		c.build(cr, nil)
	}
	return c.cached(id)
}

func (c *Claim) cached(id set.RowID) *set.Row {
	for _, r := range c.opened {
		if r.ID() == id {
			return r
		}
	}
	return nil
}

func (c *Claim) complete(cr claimRow) bool {
	vr := c.view.row(cr.RowID)
	return vr != nil && cr.origins.Common(vr.missing) == 0
}

func (c *Claim) reopen(id set.RowID) {
	cr := c.row(id)
	if i, found := slices.BinarySearchFunc(c.unopened, id, compareRow); cr.origins != nil && !found {
		c.unopened = slices.Insert(c.unopened, i, cr)
	}
}

func compareRow(r claimRow, id set.RowID) int { return r.Compare(id) }

// build recomputes a row, with the given cells whole. If it fails, it returns the
// cells that the pool lacks; or none, if it lacks none and the root is wrong.
func (c *Claim) build(cr claimRow, whole set.Bitmap) (_ *set.Row, lacking set.Bitmap) {
	vr, r := c.view.row(cr.RowID), c.fetcher.pool.Find(cr.RowID)
	segments, sent := make([]*set.Segment, 0, cr.origins.Len()), c.source.held[cr.RowID]
	c.fetcher.charge(c.source, cr.origins.Len())
	for origin := range cr.origins.All() {
		s := c.view.version(vr, r, sent, origin)
		if s == nil || s.IsStub() && whole.Has(origin) {
			lacking.Add(origin)
		}
		segments = append(segments, s)
	}
	if lacking != nil {
		return nil, lacking
	}
	row, err := set.NewRow(segments)
	if err != nil || row.Head() != cr.Head {
		return nil, nil
	}
	c.opened = append(slices.DeleteFunc(c.opened, func(old *set.Row) bool { return old.ID() == cr.RowID }), row)
	return row, nil
}

// Checked is the outcome of verifying a claim's proof. It is for Fetcher.Checked.
type Checked struct {
	claim *Claim
	err   error
}

// Proof takes a peer's proof.
func (f *Fetcher) Proof(peer genesis.Node, message *wire.Proof) error {
	s := f.source(peer)
	c := s.latest
	switch {
	case s.view == nil: // it was on its way when we unsubscribed
		return nil
	case c == nil:
		return errors.New("there is no offer for it to prove")
	}
	s.latest, s.unproved, c.proof = nil, 0, message.Proof
	f.check(c)
	return nil
}

func (f *Fetcher) check(c *Claim) {
	in := c.Input()
	f.Asked()
	f.owner.Emit(core.Task{Lane: core.LanePeer, Run: func(system proof.System) core.Event {
		return Checked{c, system.Verify(in.Statement(), in.Proof)}
	}})
}

// Checked takes the outcome of a check.
func (f *Fetcher) Checked(e Checked) {
	c, s := e.claim, e.claim.source
	f.Answered(e.err, func() { f.check(c) })
	switch {
	case proof.Invalid(e.err):
		f.convict(s, e.err)
	case s.view != c.view:
	case e.err != nil:
		if s.recheck == nil || s.recheck.number < c.number {
			s.recheck = c
		}
	default:
		s.proved, s.looked, c.unopened = true, false, s.unopened(c)
		if f.usable(c) {
			s.view.credit(c, f.pool)
		}
		s.verified = append(s.verified, c)
		slices.SortFunc(s.verified, func(a, b *Claim) int { return cmp.Compare(a.number, b.number) })
		s.verified = slices.Delete(s.verified, 0, max(0, len(s.verified)-keptClaims))
		f.work(s, f.trusted(s))
	}
}

// Asked notes that the prover has been given a peer's proof to check, be it a claim's or an export's.
func (f *Fetcher) Asked() { f.checking++ }

// Answered takes what came of that, and the way to ask again.
func (f *Fetcher) Answered(err error, again func()) {
	if f.checking--; proof.Failed(err) {
		f.askAgain = again
	} else {
		f.askAgain, f.unanswered = nil, 0
	}
}

// awaitVerdict is for each tick. Only a verdict shows that the prover is back, so it is asked again even if the peer has gone.
func (f *Fetcher) awaitVerdict() {
	if f.checking == 0 && f.askAgain != nil {
		f.askAgain()
	}
	if f.checking > 0 {
		f.unanswered++
	}
}

// Unchecked is how long proofs have waited while the prover gave no verdict on any.
func (f *Fetcher) Unchecked() set.Ticks { return f.unanswered }

// unopened lists the rows of a new claim, but for those that an earlier one had too and has no more to give in.
func (s *source) unopened(c *Claim) (rows []claimRow) {
	if len(s.verified) == 0 {
		return slices.Clone(c.rows)
	}
	last := s.verified[len(s.verified)-1]
	had, open := last.rows, last.unopened
	for _, cr := range c.rows {
		if !seek(&had, cr) || seek(&open, cr) {
			rows = append(rows, cr)
		}
	}
	return rows
}

// seek skips the rows that come before one, and reports whether the next is that very one.
func seek(rows *[]claimRow, cr claimRow) bool {
	for len(*rows) > 0 && (*rows)[0].Compare(cr.RowID) < 0 {
		*rows = (*rows)[1:]
	}
	return len(*rows) > 0 && (*rows)[0].Head == cr.Head
}

// usable is false while a claim's cutoff is in the future. It is true all the same,
// but it covers none of the items that expire before then.
func (f *Fetcher) usable(c *Claim) bool { return c.cutoff <= f.time.Add(f.g.Tick().Length()) }

func (f *Fetcher) newestUsable(s *source) *Claim {
	for _, c := range slices.Backward(s.verified) {
		if f.usable(c) {
			return c
		}
	}
	return nil
}

// harvest opens those rows of a source's verified claims that hold something
// wanted and have nothing missing, youngest first. What they hold becomes live.
func (f *Fetcher) harvest(s *source, old bool) {
	for _, c := range slices.Backward(s.verified) {
		if !f.usable(c) {
			continue
		}
		var proven []*set.Segment
		from, to := visit(f, s, c.unopened, old, compareRow)
		for i := to - 1; i >= from && !s.closed; i-- {
			if f.affordsRow(s, c.unopened[i]) && f.harvestRow(c, c.unopened[i], &proven) {
				c.unopened = slices.Delete(c.unopened, i, i+1)
			}
		}
		if len(proven) > 0 {
			f.owner.Proven(c, proven)
		}
	}
}

// harvestRow reports whether the claim has nothing more to give in a row.
func (f *Fetcher) harvestRow(c *Claim, cr claimRow, proven *[]*set.Segment) (done bool) {
	if !f.pool.Current(cr.RowID) {
		return false // it may be our clock that is wrong
	}
	r := f.pool.Find(cr.RowID)
	if !r.HasNews(cr.origins) {
		return true
	}
	vr := c.view.row(cr.RowID)
	if vr == nil {
		return true
	}
	if cr.origins.Common(vr.missing) > 0 || !f.wants(c.source, cr) || !f.owner.Keeps(c) {
		return false
	}
	news := r.News(cr.origins)
	opened, lacking := c.build(cr, news.Minus(f.stubsWillDo(cr.RowID, r)))
	if opened == nil && lacking == nil {
		if lacking = vr.distrust(cr); lacking == nil {
			f.mismatch(c.source, cr.RowID)
		}
	}
	if opened == nil {
		c.view.miss(vr, lacking)
		vr.doubted = vr.doubted.Or(lacking)
		return !lacking.Within(vr.origins) // what the peer has dropped since, it will leave out of its next claim
	}
	if sent := c.source.held[cr.RowID]; sent != nil {
		f.noteRivals(r, opened, sent.cells.And(r.Live))
	}
	*proven = f.prove(f.pool.Row(cr.RowID), opened, news, *proven)
	return true
}

// distrust stops assuming versions in a row, and returns the cells of a claim for which it was.
func (r *viewRow) distrust(cr claimRow) (assumed set.Bitmap) {
	r.strict = true
	for origin := range cr.origins.All() {
		if r.print(origin) == 0 {
			assumed.Add(origin)
		}
	}
	return assumed
}

// prove makes live, or defers, the wanted cells of an opened row.
func (f *Fetcher) prove(r *pool.Row, opened *set.Row, news set.Bitmap, proven []*set.Segment) []*set.Segment {
	w := f.wish(r.ID)
	for _, s := range opened.Pick(news) {
		if !s.IsStub() && f.discard(r, s) {
			continue
		}
		if w.resumed.Remove(s.Name().Origin); s.IsStub() || !f.owner.Carry(s) {
			r.Defer(s)
			continue
		}
		r.Prove(s)
		proven = append(proven, s)
	}
	return proven
}

// discard reports whether a whole, proven segment is not to be carried. An old one that has expired is dropped at no cost to its
// origin: anybody can bring a restarted node two minutes of those, and the origin's new segments would wait for the credit.
func (f *Fetcher) discard(r *pool.Row, s *set.Segment) bool {
	if f.owner.Void(s) {
		return true
	}
	expired := !f.pool.Fresh(r.ID) && f.owner.Expired(s)
	if expired {
		r.Skip(s.Name().Origin)
	}
	return expired
}

// Import makes live what is new or deferred in an export whose proof has verified, youngest first. It leaves
// out what is beyond its origin's credit, and defers nothing, since no feed could be asked for that when its turn came.
func (f *Fetcher) Import(exported set.Set) (proven []*set.Segment) {
	for _, row := range slices.Backward(exported.Rows()) {
		if id := row.ID(); !f.pool.Current(id) || !f.pool.Fresh(id) && row.Origins().Within(f.pool.Find(id).Known) {
			continue // an old row would give only rivals, which show anyway if a peer's row is opened
		}
		r := f.pool.Row(row.ID())
		f.noteRivals(r, row, r.Live)
		news := row.Pick(row.Origins().Minus(r.Known))
		news = slices.DeleteFunc(slices.Clone(news), func(s *set.Segment) bool { return f.discard(r, s) || !f.owner.Carry(s) })
		for _, s := range news {
			if len(news) < len(row.Segments()) {
				s = s.Unpacked() // or one new segment could keep a whole export in memory
			}
			r.Prove(s)
			proven = append(proven, s)
		}
	}
	return proven
}

// noteRivals marks as equivocators those of some origins whose proven segments are not the live ones.
func (f *Fetcher) noteRivals(r *pool.Row, proven *set.Row, origins set.Bitmap) {
	for _, s := range proven.Pick(origins) {
		if origin := s.Name().Origin; r.Live.Has(origin) && r.Cell(origin).Digest() != s.Digest() {
			f.pool.Shard(r.ID.Shard).Equivocators.Add(origin)
		}
	}
}
