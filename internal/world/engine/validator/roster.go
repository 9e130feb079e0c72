package validator

import (
	"context"
	"fmt"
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
	return roster.AppendRequests(nil, v.requests.Next(v.Roster.Current(), v.Network, earliest)...)
}
