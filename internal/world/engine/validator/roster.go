package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/set"
)

// requestService passes on a request to change the roster, so that it need not wait for one builder's turn.
const requestService = "roster-request"

// Passing a request on takes a handshake with each builder, from the quota that also fetches batches. Anybody can repeat a
// request, so holders' get an eighth of that quota, and a quorum's another. Any more wait for this builder's own turn.
const (
	tellEveryTicks = 2
	tellBurst      = 16
)

// requests to change the roster are in memory only: whoever wants a change asks until it is final.
type requests struct {
	roster.Queue
	tellings map[bool]*rate.Limiter // to the other builders, by whether a request is a quorum's

	leaveTriedAt atomic.Uint64 // the height of the latest valid proposal that vacates a builder's seat
}

func newTellings(tick set.Cadence) map[bool]*rate.Limiter {
	each := rate.Every(tick.Of(tellEveryTicks))
	return map[bool]*rate.Limiter{false: rate.NewLimiter(each, tellBurst), true: rate.NewLimiter(each, tellBurst)}
}

// Request checks a request to change the roster, and has the next proposer put it in a block.
func (v *Validator) Request(ctx context.Context, q *roster.Request) error {
	if byBuilders, err := v.enqueue(q); err != nil || !v.requests.tellings[byBuilders].Allow() {
		return err
	}
	encoded := roster.AppendRequests(nil, q)
	var telling sync.WaitGroup
	for _, builder := range v.Backbone.Others() {
		telling.Go(func() { _, _ = v.Backbone.Call(ctx, builder, requestService, encoded, 1<<10) }) // one that misses it can still vote for it
	}
	telling.Wait()
	return nil
}

func (v *Validator) enqueue(q *roster.Request) (byBuilders bool, _ error) {
	return v.requests.Add(v.Roster.Current(), v.Network, q)
}

func (v *Validator) answerRequest(_ int, encoded []byte) ([]byte, error) {
	parsed, err := roster.ParseRequests(encoded)
	if limit := roster.MaxRequestBytes(v.Roster.Current().Genesis()); err != nil || len(parsed) != 1 || len(encoded) > limit {
		return nil, fmt.Errorf("want one request, of at most %d bytes", limit)
	}
	_, err = v.enqueue(parsed[0])
	return nil, err
}

// nextRequests is for a block that is yet to be dated, so that the choice takes none of its time.
func (v *Validator) nextRequests() []byte {
	earliest := v.Now().Add(-v.Tick.Of(chain.MaxAge))
	return roster.AppendRequests(nil, v.requests.NextBut(v.Roster.Current(), v.Network, earliest, v.holdsBack)...)
}

// holdsBack reports whether a holder's request stays out of this builder's proposal. A leave gets one try at each height:
// with a minority silent, one builder that lacks batches can vote it down, and would cost all the others their turns.
func (v *Validator) holdsBack(q *roster.Request) bool {
	return v.needsLeaver(q) || v.requests.leaveTriedAt.Load() > v.Tip().Height() && len(v.leavers(q)) > 0
}

// leavers lists the builders whose seats a request vacates.
func (v *Validator) leavers(q *roster.Request) (builders []int) {
	g := v.Roster.Current().Genesis()
	for _, c := range q.Changes {
		if !g.IsRelay(c.Node) && c.Member.Vacant() {
			builders = append(builders, c.Node-len(g.Relays))
		}
	}
	return builders
}

var errNeedsLeaver = errors.New("it lets a builder leave, which may have batches that this builder lacks")

// needsLeaver reports whether a request vacates another builder's seat while this builder lacks batches that may still be had.
//
// Invariant: a builder's own leave takes a quorum that need nothing more from it. Once it has left, nobody can fetch from it.
// A quorum's request is never held back so, or a hostile builder could keep its seat by doling out batches.
func (v *Validator) needsLeaver(q *roster.Request) bool {
	leaves := slices.ContainsFunc(v.leavers(q), func(builder int) bool { return builder != v.Backbone.Self() })
	if !leaves || v.Missing(0) == 0 {
		return false
	}
	h := v.History()
	return h.Filling > 0 || h.Unanswered
}

// vetLeaves takes a block that is otherwise valid.
func (v *Validator) vetLeaves(block chain.Block) error {
	requests, err := roster.ParseRequests(block.Requests)
	for _, q := range requests {
		if len(v.leavers(q)) > 0 {
			v.requests.leaveTriedAt.Store(block.Head.Height)
		}
		if v.needsLeaver(q) {
			if byBuilders, _ := v.Roster.Current().Check(v.Network, q); !byBuilders {
				return errNeedsLeaver
			}
		}
	}
	return err
}
