package node

import (
	"cmp"
	"context"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// requests pairs the events that clients cause with the effects that answer
// them. It belongs to the loop. The machine answers every request, so an entry
// goes even if its client has.
type requests[A any] struct {
	inlet   chan<- func() // or nil, for that of clients
	last    uint64
	waiting map[uint64]chan<- A
}

// ask steps the event that build makes for a new request, and awaits the answer.
func (r *requests[A]) ask(ctx context.Context, n *node, build func(request uint64) core.Event) (answer A, err error) {
	reply := make(chan A, 1)
	err = n.callBy(ctx, cmp.Or(r.inlet, n.calls), func() {
		if r.waiting == nil {
			r.waiting = make(map[uint64]chan<- A)
		}
		r.last++
		r.waiting[r.last] = reply
		n.step(build(r.last))
	})
	if err != nil {
		return answer, err
	}
	select {
	case answer = <-reply:
	case <-ctx.Done():
		err = ctx.Err()
	case <-n.stopped:
		err = errStopped
	}
	return answer, err
}

// take ends a request, and returns the function that delivers its answer from
// any goroutine. For a request that no client made, that function does nothing.
func (r *requests[A]) take(request uint64) func(A) {
	reply, asked := r.waiting[request]
	delete(r.waiting, request)
	return func(answer A) {
		if asked {
			reply <- answer
		}
	}
}
