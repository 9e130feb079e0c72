// Package fetch turns peers' offers into live segments: it decides what to ask of
// whom, checks what comes, and opens peers' proofs down to it.
//
//	offered  an offer adds the cell to our view of the peer's set      view.go
//	held     a version of it has come, pushed or pulled                 pull.go
//	live     a verified claim was opened down to that version           claim.go
//
// Invariant: nothing unproven holds up anything proven. Whatever a peer offers,
// sends or fails to send, a cell that a trusted peer offers is asked of it at once,
// or after a patience for each other trusted peer that is asked first and fails. It
// is live once it has come and that peer's proof has verified.
// A peer is trusted only while its offers get proven and its answers come in time.
//
// What a peer can cost is bounded by who it is: in the bytes held on its word (hold.go),
// and in the work done for it (work.go). One that has had its share waits, and nobody else does.
package fetch

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A peer that lets us down is not trusted for a tick, and twice as long each further
	// time, up to maxStrikes. One strike is forgiven every forgiveTicks.
	maxStrikes   = 6
	forgiveTicks = 20
	// reviewEvery so many ticks, all the rows of a view are looked at.
	reviewEvery = 4
	// doubtFor is how long a wrong root is held against a peer. Among 20,000 links, chance would give some honest peer a second within a day.
	doubtFor = time.Minute
)

// Link is the way to one peer.
type Link interface {
	Send(wire.Message)
	// Room is how many more bytes of set encoding may be sent in this tick.
	Room() int
	// Quiet reports whether the peer's next message is overdue.
	Quiet() bool
	// Distance is the round trip with no queue on the way.
	Distance() time.Duration
}

// Owner is the node that a fetcher works for.
type Owner interface {
	Emit(core.Effect)
	// Wants reports whether some cells of a row are a reason to fetch and open a peer's version of it now.
	Wants(peer genesis.Node, id set.RowID, origins set.Bitmap) bool
	// Waiting says which origins' new segments in a row are to be fetched only as stubs, and deferred.
	Waiting(set.RowID) set.Bitmap
	// Void reports whether a proven segment is by a key that had lost its seat. Its cell is still wanted.
	Void(*set.Segment) bool
	// Expired reports whether all of a segment's items surely have.
	Expired(*set.Segment) bool
	// Carry decides whether a proven segment goes live now, or is deferred.
	Carry(*set.Segment) bool
	// Keeps reports whether there is room to keep a claim until what it proves is folded.
	Keeps(*Claim) bool
	// Proven reports segments that have become live under a claim.
	Proven(*Claim, []*set.Segment)
}

// Offence is something that no honest peer does, however slow.
type Offence struct {
	Peer genesis.Node
	Err  error
	// Doubtful says that chance could explain it, once. The link must end, but the peer may come back.
	Doubtful bool
}

// Fetcher is one node's inbound side. Times are of the steady clock.
type Fetcher struct {
	// Unhurried says that no item waits for the mesh, so that honest peers pass rows on more slowly. See Judge.
	Unhurried bool
	// OldestFirst has every pull of old rows begin at some origin's oldest, and the shards take turns. The next blocks need the oldest rows of them all.
	OldestFirst bool

	g     *genesis.Genesis
	pool  *pool.Pool
	owner Owner

	now   time.Duration
	time  item.Time
	ticks uint64

	records  map[genesis.Node]*record // at most the roster
	linked   map[genesis.Node]*source
	sources  []*source // the least asked first, as of the last Chase
	wishes   map[set.RowID]*wish
	backlog  backlogWindow
	lot      float64       // the last that was drawn for whose oldest row to pull, below 1
	median   time.Duration // of the sources' reply times
	offences []Offence
	late     uint64

	heldBytes int // on the word of all peers together

	checking   int       // proofs that the prover has
	unanswered set.Ticks // see Unchecked
	askAgain   func()    // for the last on which the prover failed, until it gives a verdict

	share    int // of work, for each source in each tick
	stepLeft int // work that this step may yet do
	rowsLeft int // and rows that it may yet look at
}

// record is what is known of a member of the roster. It outlives links.
type record struct {
	proved        bool          // it has sent a proof that verified
	unproved      int           // offers since the last proof
	doubtedUntil  time.Duration // since a row of its had the wrong root
	strikes       int
	struckAt      uint64
	distrustUntil uint64
	failed        map[set.RowID]set.Bitmap // cells that it was asked for, and left out or hung up on
	credit        int                      // work that may yet be done for it; below 0, it waits
	holdings
}

// source is a linked peer.
type source struct {
	*record
	peer   genesis.Node
	seat   genesis.Seat
	link   Link
	closed bool

	view     *view // nil until a subscription's first offer
	offers   uint64
	latest   *Claim   // the latest offer, until its proof comes
	recheck  *Claim   // the newest claim on which our prover failed
	verified []*Claim // oldest first
	looked   bool     // at its old rows, since the tick and its last message

	pending   []*pull // oldest first
	pulls     int     // in this tick
	ration    int     // fresh cells that it may yet be asked for before the next Chase
	asked     int     // cells, fading with each tick
	replyTime time.Duration
	quick     bool // with its last answer about old rows

	askedOldest bool // in its last pull of old rows
}

// New returns a fetcher of so many shards, with no sources and places for so many.
func New(g *genesis.Genesis, p *pool.Pool, shards, places int, owner Owner) *Fetcher {
	return &Fetcher{
		g: g, pool: p, backlog: newBacklogWindow(g, shards, places), owner: owner, share: workShare(g, places),
		records: map[genesis.Node]*record{}, linked: map[genesis.Node]*source{}, wishes: map[set.RowID]*wish{},
	}
}

// Advance begins a step. No peer is to blame for the time that this node was stalled.
func (f *Fetcher) Advance(now time.Duration, at item.Time, stalled time.Duration) {
	f.now, f.time, f.stepLeft, f.rowsLeft = now, at, stepWork, stepRows
	if stalled == 0 {
		return
	}
	for _, s := range f.sources {
		for _, p := range s.pending {
			p.sentAt += stalled
		}
	}
}

// Add makes a relay a source.
func (f *Fetcher) Add(peer genesis.Node, link Link) {
	if f.records[peer] == nil {
		f.records[peer] = &record{failed: map[set.RowID]set.Bitmap{}, credit: f.share}
	}
	s := &source{record: f.records[peer], peer: peer, seat: f.g.Seat(peer), link: link}
	f.sources, f.linked[peer] = append(f.sources, s), s
}

// Remove ends a source. What it had been asked for is asked of others at the next Chase.
// That counts against it, or it could hold a cell for ever by dialling again just before it was late.
func (f *Fetcher) Remove(peer genesis.Node) {
	if s := f.source(peer); s != nil {
		for _, p := range s.pending {
			f.release(p)
			for _, row := range p.rows {
				f.fail(s.record, row.RowID, row.Whole.Or(row.Stubs))
			}
		}
		s.close()
		delete(f.linked, peer)
		f.sources = slices.DeleteFunc(f.sources, func(other *source) bool { return other == s })
	}
}

// Receive takes a source's Offer, Proof or Segments. An error is an offence.
func (f *Fetcher) Receive(peer genesis.Node, message wire.Message, subscribed bool) error {
	switch message := message.(type) {
	case *wire.Offer:
		return f.Offer(peer, message, subscribed)
	case *wire.Proof:
		return f.Proof(peer, message)
	}
	return f.Segments(peer, message.(*wire.Segments))
}

// Forget drops what is held against a seat that has no link, for its new holder.
func (f *Fetcher) Forget(peer genesis.Node) {
	if r := f.records[peer]; r != nil {
		*r = record{failed: map[set.RowID]set.Bitmap{}, holdings: r.holdings}
	}
}

// Unsubscribe forgets a peer's set. Its offers are then ignored until one is a Reset.
func (f *Fetcher) Unsubscribe(peer genesis.Node) { f.source(peer).forgetView() }

func (s *source) forgetView() { s.view, s.latest, s.recheck, s.verified = nil, nil, nil, nil }

func (s *source) close() {
	s.closed = true
	s.forgetView()
}

func (f *Fetcher) source(peer genesis.Node) *source { return f.linked[peer] }

func (f *Fetcher) convict(s *source, err error) {
	f.offences = append(f.offences, Offence{Peer: s.peer, Err: err})
	s.close()
}

// mismatch ends a link on which a row's versions, all told by their prints, gave the wrong root. Somebody else's false
// version may have had the same print: at the rated load that can be had every few minutes. The next link has another salt.
func (f *Fetcher) mismatch(s *source, id set.RowID) {
	err := fmt.Errorf("row %v does not have the root that was claimed", id)
	f.offences, s.doubtedUntil = append(f.offences, Offence{s.peer, err, f.now >= s.doubtedUntil}), f.now+doubtFor
	s.close()
}

// Offences returns those found since it was last called.
func (f *Fetcher) Offences() (found []Offence) {
	found, f.offences = f.offences, nil
	return found
}

// Offers counts the offers that have come on a link.
func (f *Fetcher) Offers(peer genesis.Node) uint64 { return f.source(peer).offers }

// LatePulls counts the pulls that were given up on.
func (f *Fetcher) LatePulls() uint64 { return f.late }

// strike notes that a peer didn't deliver. That may not be its fault, so it is only asked last for a while.
func (f *Fetcher) strike(r *record) {
	if r.strikes == 0 || r.struckAt < f.ticks {
		r.strikes, r.struckAt = min(r.strikes+1, maxStrikes), f.ticks
		r.distrustUntil = f.ticks + 1<<(r.strikes-1)
	}
}

// fail is a strike for cells that will not come. The peer may be asked for them again, but never in place of another.
func (f *Fetcher) fail(r *record, id set.RowID, cells set.Bitmap) {
	r.failed[id] = r.failed[id].Or(cells)
	f.strike(r)
}

// trusted reports whether asking a source keeps others from being asked. One offer may be ahead of its proof, and one proof lost.
func (f *Fetcher) trusted(s *source) bool {
	return s.proved && s.unproved <= 2 && f.ticks >= s.distrustUntil
}

// reliable is trusted, and still there. A cut takes many sources at once, and each would otherwise hold a cell for a patience in turn.
func (f *Fetcher) reliable(s *source) bool { return f.trusted(s) && !s.link.Quiet() }

// Trusted reports whether a peer has proven a set that can be opened, goes on proving, and answers in time.
func (f *Fetcher) Trusted(peer genesis.Node) bool {
	s := f.source(peer)
	return f.trusted(s) && f.newestUsable(s) != nil
}

// Tick is the fetcher's housekeeping.
func (f *Fetcher) Tick() {
	f.ticks++
	for _, s := range f.sources {
		s.looked = false
		s.pulls, s.asked, s.credit = 0, s.asked/2, min(s.credit+f.share, savedTicks*f.share)
		if len(s.pending) > 0 && s.pending[0].late {
			f.strike(s.record)
		}
		if s.view != nil {
			if s.view.tick(f.pool); (f.ticks+uint64(s.peer))%reviewEvery == 0 {
				s.view.review(f.pool)
			}
		}
		if c := s.recheck; c != nil {
			s.recheck = nil
			f.check(c)
		}
	}
	f.awaitVerdict()
	f.median = cmp.Or(f.medianReply(), f.median)
	for _, r := range f.records {
		f.review(r)
	}
	for id, w := range f.wishes {
		if w.asked.Empty() && w.resumed.Within(f.pool.Find(id).Known) || !f.pool.Current(id) {
			delete(f.wishes, id)
		}
	}
}

// medianReply is of all the inputs, or the few that have been asked would decide it. It is 0 if half have yet to reply.
func (f *Fetcher) medianReply() time.Duration {
	var replies []time.Duration
	for _, s := range f.sources {
		if s.view != nil {
			replies = append(replies, s.replyTime)
		}
	}
	if slices.Sort(replies); len(replies) == 0 {
		return 0
	}
	return replies[(len(replies)-1)/2]
}

// review stops counting against a peer what no longer matters.
func (f *Fetcher) review(r *record) {
	if r.strikes > 0 && f.ticks-r.struckAt >= forgiveTicks {
		r.strikes, r.struckAt = r.strikes-1, f.ticks
	}
	maps.DeleteFunc(r.failed, func(id set.RowID, cells set.Bitmap) bool {
		return !f.pool.Current(id) || f.pool.Find(id).News(cells) == nil
	})
	f.reviewHoldings(r)
}

// Chase gives up on late pulls, and asks for all that is missing: first of the
// trusted sources that have been asked least, and only then of the others.
func (f *Fetcher) Chase() {
	for _, s := range f.sources {
		s.ration = math.MaxInt
		for _, p := range s.pending {
			if !p.late && f.now-p.sentAt > f.patience(s, p) {
				f.release(p)
				f.strike(s.record)
				f.late++
			}
		}
	}
	standing := func(s *source) int {
		switch {
		case f.reliable(s):
			return 0
		case s.link.Quiet():
			return 2 + maxStrikes
		}
		return 1 + s.strikes
	}
	slices.SortStableFunc(f.sources, func(a, b *source) int { return cmp.Or(standing(a)-standing(b), a.asked-b.asked) })
	f.pullInTurns()
	for _, s := range f.sources {
		f.work(s, true)
	}
}

// Claims lists the verified claims that are kept, each source's newest first.
func (f *Fetcher) Claims() (claims []*Claim) {
	for _, s := range f.sources {
		for _, c := range slices.Backward(s.verified) {
			claims = append(claims, c)
		}
	}
	return claims
}
