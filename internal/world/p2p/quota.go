package p2p

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// The quotas in this package read no clock, so the simulator keeps the same ones.

const (
	// dialsPerTick is a little more than an honest node makes to one peer, when it is turned away every time.
	dialsPerTick = 1.25
	// dialBurst lets any member link at once, a few times over, however far down the layout has it.
	dialBurst = 4

	// A builder gives StrangersPerTick handshakes to all the relays that have a nearer builder alive, for each 128 of its places.
	// Their burst is twice the places that the layout leaves spare.
	StrangersPerTick, StrangerBurst = 4, 64

	// Between builders each call to a service is a handshake, and catching up is one for each block.
	callsPerTick = 4
	callBurst    = 256

	// A handshake that no quota pays for waits for one of SpareTurns, and keeps it for SpareTurnTime.
	SpareTurns    = 8
	SpareTurnTime = time.Second
)

// A DialQuota is the handshakes that each member may have of one node, whatever all others do.
//
// Invariant: a member that the layout sends here has one for every dial that the protocol makes.
// One that has passed over n nearer candidates has 1/(n+1)² of that. There are about as
// many members at each n, so the sum is under twice the first term, however large the roster.
// But thousands of relays can be late at once, so at a builder those also share one small budget, of which the nearest have first call.
type DialQuota struct {
	g         *genesis.Genesis
	self      genesis.Node
	layout    *overlay.Layout
	linked    func(genesis.Node) bool
	buckets   map[genesis.Node]*rate.Limiter // at most the roster
	strangers *rate.Limiter
}

// NewDialQuota returns the quota of a node whose links are those for which linked is true.
func NewDialQuota(g *genesis.Genesis, self genesis.Node, linked func(genesis.Node) bool) *DialQuota {
	scale := max(1, overlay.MaxFeeds(g)*g.ShardCount()/128)
	strangers := rate.NewLimiter(rate.Limit(float64(scale*StrangersPerTick)/g.Tick().Length().Seconds()), scale*StrangerBurst)
	return &DialQuota{g, self, overlay.NewLayout(g), linked, make(map[genesis.Node]*rate.Limiter), strangers}
}

// Detour counts the nearer candidates that a peer has passed over. A builder knows which
// builders are alive, and leaves out the others: their feeds now belong here.
func (q *DialQuota) Detour(peer genesis.Node) int {
	rank, ok := q.layout.Rank(q.self, peer)
	if !ok {
		return q.g.Nodes()
	}
	if q.g.IsRelay(q.self) || rank.Detour == 0 {
		return rank.Detour
	}
	alive := 0
	for builder := len(q.g.Relays); builder < q.g.Nodes(); builder++ {
		if other, _ := q.layout.Rank(builder, peer); other.Compare(rank) < 0 && q.linked(builder) {
			alive++
		}
	}
	return min(alive, rank.Detour)
}

// Take spends one of a peer's handshakes and returns 0, or else returns the time until it has one.
func (q *DialQuota) Take(now time.Time, peer genesis.Node) time.Duration {
	detour := q.Detour(peer)
	far := float64(1 + detour)
	perTick, burst := dialsPerTick/(far*far), dialBurst
	if !q.g.IsRelay(q.self) && !q.g.IsRelay(peer) {
		perTick, burst = callsPerTick, callBurst
	}
	perSecond := perTick / q.g.Tick().Length().Seconds()
	if q.buckets[peer] == nil {
		q.buckets[peer] = rate.NewLimiter(rate.Limit(perSecond), burst)
	}
	bucket := q.buckets[peer]
	bucket.SetLimitAt(now, rate.Limit(perSecond))
	wait, stranger := until(bucket, now, 1), detour > 0 && !q.g.IsRelay(q.self)
	if stranger {
		reserved := min(detour-1, 1) * q.strangers.Burst() / 2
		wait = max(wait, until(q.strangers, now, 1+reserved))
	}
	if wait == 0 {
		if bucket.AllowN(now, 1); stranger {
			q.strangers.AllowN(now, 1)
		}
	}
	return wait
}

// until is how long a bucket takes to hold n tokens.
func until(bucket *rate.Limiter, now time.Time, n int) time.Duration {
	lacking := float64(n) - bucket.TokensAt(now)
	if lacking <= 0 {
		return 0
	}
	return time.Duration(lacking/float64(bucket.Limit())*float64(time.Second)) + time.Millisecond // never too soon by rounding
}

const (
	// messagesPerTick is twice the pulls that a peer may send, and little else comes unasked.
	messagesPerTick = 2 * wire.MaxPullsPerTick
	// headroom lets a peer that sends all it may still work off a backlog.
	headroom = 1.25
	// backlogTicks is what may come at once after a stall. A peer stops offering before that.
	backlogTicks = 2 * wire.MaxUnheardOffers
)

// answers gives the kind of message that each kind of question gets.
var answers = map[wire.Kind]wire.Kind{
	wire.KindPull:          wire.KindSegments,
	wire.KindNoticePull:    wire.KindNotice,
	wire.KindAmendmentPull: wire.KindAmendment,
	wire.KindInquiry:       wire.KindVerdict,
}

// A ReadQuota is how fast one peer is read, over all its links. It is safe for one reader beside any senders.
//
// Invariant: an honest peer never waits. The answer to each question is free, and whatever else a
// peer sends is read no faster than an honest one can send, in messages and in bytes. Nothing is
// dropped and nobody is blamed: the excess stays in the peer's own socket.
type ReadQuota struct {
	messages, bytes *rate.Limiter
	owed            map[wire.Kind]*atomic.Int64 // answers
}

// NewReadQuota returns the quota of a peer that has sent nothing yet.
func NewReadQuota(g *genesis.Genesis, self, peer genesis.Node) *ReadQuota {
	pushed := wire.MaxPushBytes + g.MostCeiling()*item.MaxSize
	if !g.IsRelay(self) && !g.IsRelay(peer) {
		pushed = wire.MaxSegmentsBytes(g) * 3 / 2 // an export, with its names
	}
	bucket := func(perTick, largest int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(headroom*float64(perTick)/g.Tick().Length().Seconds()), backlogTicks*perTick+largest)
	}
	q := &ReadQuota{
		messages: bucket(messagesPerTick, 1),
		bytes:    bucket(g.ProofSizes().Most+wire.SetBudget(g)+pushed, wire.NewDecoder(g).MaxSize()),
		owed:     make(map[wire.Kind]*atomic.Int64),
	}
	for _, answer := range answers {
		q.owed[answer] = new(atomic.Int64)
	}
	return q
}

// Sent notes a message to the peer.
func (q *ReadQuota) Sent(kind wire.Kind) {
	if answer, asks := answers[kind]; asks {
		q.owed[answer].Add(1)
	}
}

// Take counts a message of a legal size from the peer, and returns how long to wait before reading it.
func (q *ReadQuota) Take(now time.Time, kind wire.Kind, size int) time.Duration {
	if owed := q.owed[kind]; owed != nil && owed.Load() > 0 {
		owed.Add(-1)
		return 0
	}
	return max(q.messages.ReserveN(now, 1).DelayFrom(now), q.bytes.ReserveN(now, size).DelayFrom(now))
}

// TakeFraming counts bytes that the peer has sent around its messages, and returns how long to wait before reading on.
// An honest peer's are 22 for each message and each 16 KiB, which the headroom covers.
func (q *ReadQuota) TakeFraming(now time.Time, bytes int) time.Duration {
	return q.bytes.ReserveN(now, bytes).DelayFrom(now)
}
