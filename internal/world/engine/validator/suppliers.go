package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

const (
	// answerTime is about what an honest builder takes over a small answer, with its handshake, and
	// supplyBytesPerS is what it should manage of a large one. One that is slower is still listened to.
	answerTime      = 750 * time.Millisecond
	supplyBytesPerS = 10 << 20
)

// errLacks is an honest answer, and of no use.
var errLacks = errors.New("it lacks some or all of it")

// A query is something to get from any builder.
type query struct {
	service string
	request func() []byte
	// The answer should take about so many bytes, and can't take over limit.
	bytes, limit int
	// accept is given one answer at a time, and fails until it is content with what it has had.
	accept func([]byte) error
}

// suppliers counts the times that each builder has lied to this one, or kept it waiting. Those with the fewest are asked first.
type suppliers struct {
	mu       sync.Mutex
	failures map[int]int
}

// order sorts builders, and begins with another of the best for each turn, to spread the load.
func (s *suppliers) order(builders []int, turn uint64) []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := turn % uint64(max(1, len(builders)))
	builders = slices.Concat(builders[first:], builders[:first])
	slices.SortStableFunc(builders, func(a, b int) int { return cmp.Compare(s.failures[a], s.failures[b]) })
	return builders
}

func (s *suppliers) fail(builders ...int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failures == nil {
		s.failures = make(map[int]int)
	}
	for _, builder := range builders {
		s.failures[builder]++
	}
}

type answer struct {
	from  int
	reply []byte
	err   error
}

// askAround hedges: it asks the next builder when one has been of no use, or is late, and goes on listening to those
// that are late. So nobody can hold it up for long. Each that is late makes it slower to ask
// another, since the fault may be this builder's own line.
//
// It fails with ErrLost if a quorum, this builder included, have nothing to give, and the rest are of no use or very late.
func (v *Validator) askAround(ctx context.Context, builders []int, q query) error {
	const veryLate = 4
	due := answerTime + time.Duration(q.bytes)*time.Second/supplyBytesPerS
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(builders))
	var awaited []int // in the order that they were asked
	lacking, quorum, failure := 1, chain.Quorum(v.Roster.Current().Builders()), errors.New("too few builders have answered")
	for len(builders)+len(awaited) > 0 {
		var late <-chan time.Time
		if len(builders) > 0 {
			go v.ask(calls, builders[0], q, q.request(), backbone.Patience+4*veryLate*(due-answerTime), answers)
			awaited, builders = append(awaited, builders[0]), builders[1:]
		}
		if len(builders) > 0 {
			late = time.After(time.Duration(len(awaited)) * due)
		} else if lacking >= quorum && v.outOfPatience() {
			late = time.After(due - answerTime)
		} else if lacking >= quorum {
			late = time.After(veryLate * due)
		}
		select {
		case a := <-answers:
			place := slices.Index(awaited, a.from)
			switch err := v.judge(a, q); err {
			case nil:
				v.suppliers.fail(awaited[:place]...)
				return nil
			case errLacks:
				lacking++
			default:
				failure = err
			}
			awaited = slices.Delete(awaited, place, place+1)
		case <-late:
			if len(builders) == 0 {
				v.suppliers.fail(awaited...)
				return ErrLost
			}
		case <-ctx.Done():
			return errors.Join(failure, ctx.Err())
		}
	}
	if lacking >= quorum {
		return ErrLost
	}
	return fmt.Errorf("%d builders lack it; %w", lacking, failure)
}

func (v *Validator) ask(ctx context.Context, builder int, q query, request []byte, patience time.Duration, answers chan<- answer) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := v.Backbone.Call(ctx, builder, q.service, request, q.limit)
	answers <- answer{builder, reply, err}
}

// judge holds nothing against a builder that is down. That costs little, and it would be asked last for long after its return.
func (v *Validator) judge(a answer, q query) error {
	switch {
	case a.err != nil:
		return a.err
	case len(a.reply) == 0:
		return errLacks
	}
	err := q.accept(a.reply)
	if err != nil && err != errLacks {
		v.suppliers.fail(a.from)
	}
	return err
}
