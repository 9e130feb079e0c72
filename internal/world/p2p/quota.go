package p2p

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
)

// The quotas in this package read no clock and take no lock, so the simulator keeps the same ones.

const (
	// dialsPerTick is a little more than an honest node makes to one peer, when it is turned away every time.
	dialsPerTick = 1.25
	// dialBurst lets any member link at once, a few times over, however far down the layout has it.
	dialBurst = 4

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
type DialQuota struct {
	g       *genesis.Genesis
	self    genesis.Node
	layout  *overlay.Layout
	linked  func(genesis.Node) bool
	buckets map[genesis.Node]*rate.Limiter // at most the roster
}

// NewDialQuota returns the quota of a node whose links are those for which linked is true.
func NewDialQuota(g *genesis.Genesis, self genesis.Node, linked func(genesis.Node) bool) *DialQuota {
	return &DialQuota{g, self, overlay.NewLayout(g), linked, make(map[genesis.Node]*rate.Limiter)}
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
	far := float64(1 + q.Detour(peer))
	perTick, burst := dialsPerTick/(far*far), dialBurst
	if !q.g.IsRelay(q.self) && !q.g.IsRelay(peer) {
		perTick, burst = callsPerTick, callBurst
	}
	perSecond := perTick / q.g.Tick().Length().Seconds()
	if q.buckets[peer] == nil {
		q.buckets[peer] = rate.NewLimiter(rate.Limit(perSecond), burst)
	}
	bucket := q.buckets[peer]
	if bucket.SetLimitAt(now, rate.Limit(perSecond)); bucket.AllowN(now, 1) {
		return 0
	}
	return time.Duration((1-bucket.TokensAt(now))/perSecond*float64(time.Second)) + time.Millisecond // never too soon by rounding
}
