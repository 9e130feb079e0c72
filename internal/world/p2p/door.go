package p2p

import (
	"context"
	"errors"
	"math/bits"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

const (
	// maxHandshakes bounds what diallers can make a node hold, at about 40 KB each.
	maxHandshakes = 1024

	// A handshake within its quota waits for one of handshakeTurns, and keeps it for turnTime. That is 1,000 a second, which
	// spreads out the bursts that members have saved up, and lets a builder that has restarted have all its links back in a tick.
	handshakeTurns = 32
	turnTime       = 32 * time.Millisecond
)

// Each class of unfinished handshakes has an equal share, so no flood of strangers, and no flood
// of silence, takes a member's place. The first two are bits, and their sources are addresses.
const (
	listed  fair.Class = 1 << iota // it comes from an address in the roster
	spoken                         // it has sent its ClientHello
	knocked                        // with a good knock; the source is the member
)

// A door decides when a handshake's arithmetic is done.
//
// Invariant: a member's dial that is within its [DialQuota] waits only for others that are, in turn by
// nearness and then by member. Every other dial waits for a spare turn, and costs nothing meanwhile.
// None is turned away while there is room to wait, since it would only come again.
type door struct {
	waiting      *edge.Pool
	turns, spare *edge.Turns
	quota        *DialQuota // under Host.mu
	// holders has a quota of its own for each relay that keeps this builder's pieces, however far the layout has it. It may have to stand by. Under Host.mu.
	holders map[genesis.Node]*rate.Limiter
}

func newDoor(handshakes int, quota *DialQuota) door {
	return door{edge.NewPool(handshakes), edge.NewTurns(handshakeTurns, maxHandshakes), edge.NewTurns(SpareTurns, maxHandshakes), quota, map[genesis.Node]*rate.Limiter{}}
}

// enter gives a connection its slot, and returns the function with which it waits for its turn.
func (h *Host) enter(ctx context.Context, remote net.Addr, evict func()) (slot *edge.Slot, admit func(knock string) error) {
	m, from := h.handshaker.members.Load(), edge.SourceOf(remote)
	class := fair.Class(0)
	if m.sources[from] {
		class = listed
	}
	slot = h.door.waiting.Enter(from.In(class), 1, evict)
	return slot, func(knock string) error {
		if peer, known := h.handshaker.knocks.hear(knock, h.handshaker.members.Load()); known {
			slot.Move(sourceOf(knocked, peer))
			return h.admit(ctx, peer)
		}
		slot.Move(from.In(class | spoken))
		return h.door.spare.TakeFor(ctx, from.In(class), SpareTurnTime)
	}
}

func sourceOf(class fair.Class, member genesis.Node) fair.Source {
	return fair.Source{uint32(class), uint32(member)}
}

// admit waits for the member's quota or for a spare turn, whichever comes first. If another
// of its dials has had that place in the quota, it goes on waiting for a spare turn alone.
func (h *Host) admit(ctx context.Context, peer genesis.Node) error {
	wait, detour := h.takeQuota(peer)
	if wait > 0 {
		meanwhile, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		if err := h.door.spare.TakeFor(meanwhile, sourceOf(knocked, peer), SpareTurnTime); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		wait, detour = h.takeQuota(peer)
	}
	if wait > 0 {
		return h.door.spare.TakeFor(ctx, sourceOf(knocked, peer), SpareTurnTime)
	}
	return h.door.turns.TakeFor(ctx, sourceOf(fair.Class(bits.Len(uint(detour))), peer), turnTime)
}

func (h *Host) takeQuota(peer genesis.Node) (wait time.Duration, detour int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	detour = h.door.quota.Detour(peer)
	if g := h.cfg.Genesis; detour > 0 && g.IsRelay(peer) && slices.Contains(overlay.Dealers(g, peer), h.cfg.Self) {
		if h.door.holders[peer] == nil {
			h.door.holders[peer] = rate.NewLimiter(rate.Every(standbyRound/2), 2)
		}
		if h.door.holders[peer].Allow() {
			return 0, detour
		}
	}
	return h.door.quota.Take(time.Now(), peer), detour
}
