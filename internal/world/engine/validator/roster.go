package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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
	return roster.AppendRequests(nil, v.requests.NextBut(v.Roster.Current(), v.Network, earliest, v.needsLeaver)...)
}

var errNeedsLeaver = errors.New("it lets a builder leave, which may have batches that this builder lacks")

// needsLeaver reports whether a request vacates another builder's seat while this builder lacks batches that may still be had.
//
// Invariant: a builder's own leave takes a quorum that need nothing more from it. Once it has left, nobody can fetch from it.
// A quorum's request is never held back so, or a hostile builder could keep its seat by doling out batches.
func (v *Validator) needsLeaver(q *roster.Request) bool {
	g := v.Roster.Current().Genesis()
	leaves := slices.ContainsFunc(q.Changes, func(c roster.Change) bool {
		return !g.IsRelay(c.Node) && c.Member.Vacant() && c.Node != len(g.Relays)+v.Backbone.Self()
	})
	if !leaves || v.Missing(0) == 0 {
		return false
	}
	h := v.History()
	return h.Filling > 0 || h.Unanswered
}

// vetLeaves takes the requests of a block that is otherwise valid.
func (v *Validator) vetLeaves(encoded []byte) error {
	requests, err := roster.ParseRequests(encoded)
	for _, q := range requests {
		if v.needsLeaver(q) {
			if byBuilders, _ := v.Roster.Current().Check(v.Network, q); !byBuilders {
				return errNeedsLeaver
			}
		}
	}
	return err
}
