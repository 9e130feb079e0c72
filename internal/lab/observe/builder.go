// Package observe watches a run from outside the nodes: what builders announce and
// serve, what the machine uses, and how far apart the machines' clocks are.
//
// It takes no builder's word. Coverage is timed by the lab's clock as the stream
// arrives, a random sample is checked against its proof, and every batch is
// fetched and verified.
package observe

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// retryDelay is the pause after a request that a builder didn't answer.
	retryDelay = 20 * time.Millisecond
	// spotCheckGap keeps spot checks to a hundredth of the proofs that a builder
	// handles anyway at full size.
	spotCheckGap = 400 * time.Millisecond
	// readyGap is the longest that a builder can be unready without its being noticed.
	readyGap = 200 * time.Millisecond
)

// Builders observes one machine's builders.
type Builders struct {
	Network  item.Network
	Tick     set.Cadence
	Relays   int // in the network; builders are numbered after them
	Verifier proof.System
	Index    *scenario.Index
	// Expiry gives each item's expiry, by its number.
	Expiry   []record.Time
	Clock    record.Clock
	Recorder *record.Recorder
	// LargeBatches is nil if every machine opens each batch at once.
	LargeBatches *LargeBatches

	mu     sync.Mutex
	sealed map[seal]record.Time
	seen   map[listing]record.Time // when each was first announced, which may be in an earlier life than it is listed
	listed map[listing]bool
	opened map[uint64]bool // by digest
}

// A life observes one run of a builder's process.
type life struct {
	*Builders
	builder genesis.Node
	api     *client.Node

	spots     chan spot
	announced chan struct{}
	checks    sync.WaitGroup
}

// A spot is an item that the builder has just announced.
type spot struct {
	id     item.ID
	number int32
}

// Observe follows one life of a builder until ctx ends.
func (b *Builders) Observe(ctx context.Context, builder genesis.Node, api *client.Node) {
	l := &life{Builders: b, builder: builder, api: api, spots: make(chan spot), announced: make(chan struct{}, 1)}
	defer l.checks.Wait()
	l.checks.Go(func() { l.checkSpots(ctx) })
	l.checks.Go(func() { l.checkBatches(ctx) })
	l.checks.Go(func() { l.checkReady(ctx) })
	for event := range api.Follow(ctx, client.FromOldest) {
		switch now := l.Clock.Now(); {
		case event.Covered != nil:
			l.covered(event.Covered.Segments, now)
		case event.Decided != nil:
			l.see(*event.Decided, now)
		case event.Batch != nil:
			l.see(*event.Batch, now)
			offer(l.announced, struct{}{})
		case event.Gap != nil && event.Gap.Reason != client.GapInBatches && event.Gap.Reason != client.GapInItems: // no event was skipped: the audit judges what the builder lacks
			l.Recorder.Problem(fmt.Sprintf("at %v the observer had missed %d events of node %d's stream", now, event.Gap.Missed, l.builder))
		}
	}
}

func (l *life) covered(segments []client.Segment, now record.Time) {
	var numbers []int32
	var drawn spot
	for _, segment := range segments {
		for _, id := range segment.Items {
			if number, planned := l.Index.Lookup(id); planned {
				if numbers = append(numbers, number); rand.IntN(len(numbers)) == 0 {
					drawn = spot{id, number}
				}
			}
		}
	}
	if len(numbers) > 0 {
		l.Recorder.Covered(l.builder, now, numbers)
		offer(l.spots, drawn)
	}
}

// checkReady dates a refusal from the question, so that one which was true before the
// builder first became ready is not taken for a lapse.
func (l *life) checkReady(ctx context.Context) {
	for wait.For(ctx, readyGap) {
		asked, err := l.Clock.Now(), l.api.Ready(ctx)
		if problem := client.AsProblem(err); err == nil {
			l.Recorder.Ready(l.builder, l.Clock.Now())
		} else if problem != nil && problem.Code == string(core.CodeNotReady) {
			l.Recorder.NotReady(l.builder, asked, problem.Detail)
		}
	}
}

func (l *life) checkSpots(ctx context.Context) {
	for ; ; wait.For(ctx, rand.N(2*spotCheckGap)) {
		select {
		case s := <-l.spots:
			l.checkSpot(ctx, s)
		case <-ctx.Done():
			return
		}
	}
}

// checkSpot records nothing if the builder was stopped, or if the item expired
// between the announcement and the question. Whether it was included meanwhile
// is for the audit to say, from the chain: a builder forgets such items.
func (l *life) checkSpot(ctx context.Context, s spot) {
	encoded, err := l.api.Coverage(ctx, s.id)
	if err == nil {
		var coverage batch.Coverage
		if err = coverage.UnmarshalBinary(encoded); err == nil {
			err = coverage.Verify(s.id, l.Verifier)
		}
	} else if !denied(err) || l.Clock.Now()+record.At(l.Tick.Length()) >= l.Expiry[s.number] {
		return
	}
	l.Recorder.SpotCheck(record.SpotCheck{Builder: l.builder, Item: s.number, At: l.Clock.Now(), Failure: text(err), Denied: denied(err)})
}

// denied reports whether a builder answered, and not with "ask again".
func denied(err error) bool {
	problem := client.AsProblem(err)
	return problem != nil && !problem.Refused()
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// offer sends a value unless that would mean waiting.
func offer[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}
