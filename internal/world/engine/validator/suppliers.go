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
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

const (
	// answerTime is about what an honest builder takes over a small answer, with its handshake, and
	// supplyBytesPerS is what it should manage of a large one. One that is slower is still listened to.
	answerTime      = 750 * time.Millisecond
	supplyBytesPerS = 10 << 20
	// veryLate times that, with nothing useful from a builder, ends the wait for it. Useful is a
	// true answer or usefulBytes of one, to any call, since each builder's calls are answered in turn.
	veryLate    = 4
	usefulBytes = 64 << 10
	// callsEach is how many calls to one service may be at one builder. It refuses more than one beyond that.
	callsEach = backbone.MaxCallsEach - 1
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
	// insist is for what would be given up. A call that fails is then made again, since a builder that is busy may have it.
	insist bool
	// elsewhere, if set, tries to get it from relays, and reports whether it has. It may run beside accept, and ends before askAround does.
	elsewhere func(context.Context) bool
}

// suppliers is what this builder has seen of each other one.
type suppliers struct {
	line line

	mu    sync.Mutex
	known map[int]*supplier
}

type supplier struct {
	failures int       // the times that it has lied, or kept this builder waiting
	lacked   bool      // its last answer since the keeper began to catch up
	usefulAt time.Time // see veryLate
	calls    map[string]chan struct{}
}

// of is called with s.mu held.
func (s *suppliers) of(builder int) *supplier {
	if s.known == nil {
		s.known = make(map[int]*supplier)
	}
	if s.known[builder] == nil {
		s.known[builder] = &supplier{calls: make(map[string]chan struct{})}
	}
	return s.known[builder]
}

func (s *suppliers) each(do func(*supplier), builders ...int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, builder := range builders {
		do(s.of(builder))
	}
}

// order puts first the builders with the fewest failures, and of those the ones that have had things. It
// begins with another of the best for each turn, to spread the load.
func (s *suppliers) order(builders []int, turn uint64) []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	rank := func(builder int) int {
		if s.of(builder).lacked {
			return 2*s.of(builder).failures + 1
		}
		return 2 * s.of(builder).failures
	}
	first := turn % uint64(max(1, len(builders)))
	builders = slices.Concat(builders[first:], builders[:first])
	slices.SortStableFunc(builders, func(a, b int) int { return cmp.Compare(rank(a), rank(b)) })
	return builders
}

func (s *suppliers) fail(builders ...int) { s.each(func(b *supplier) { b.failures++ }, builders...) }

func (s *suppliers) wasUseful(builder int) {
	s.each(func(b *supplier) { b.usefulAt = time.Now() }, builder)
}

func (s *suppliers) forgetWhoLacked() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.known {
		b.lacked = false
	}
}

// places returns a semaphore for the calls to one service at a builder.
func (s *suppliers) places(builder int, service string) (places chan struct{}) {
	s.each(func(b *supplier) {
		if b.calls[service] == nil {
			b.calls[service] = make(chan struct{}, callsEach)
		}
		places = b.calls[service]
	}, builder)
	return places
}

type answer struct {
	from  int
	reply []byte
	err   error
}

// due is when an honest builder should have answered.
func (q query) due() time.Duration {
	return answerTime + time.Duration(q.bytes)*time.Second/supplyBytesPerS
}

// askAround hedges: it asks the next builder when one has been of no use, or is late, and goes on listening to those
// that are late. So nobody can hold it up for long. Each that is late makes it slower to ask
// another, since the fault may be this builder's own line.
//
// It fails with ErrLost if a quorum, this builder included, have nothing to give, and the rest are of no use or very late.
func (v *Validator) askAround(ctx context.Context, builders []int, q query) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(builders))
	var awaited, failed []int // in the order that they were asked
	lacking, quorum, failure := 1, chain.Quorum(v.Roster.Current().Builders()), errors.New("too few builders have answered")
	for {
		if len(builders) > 0 {
			go v.ask(ctx, builders[0], q, q.request(), 0, answers)
			awaited, builders = append(awaited, builders[0]), builders[1:]
		}
		var late <-chan time.Time
		switch {
		case len(builders) > 0:
			late = time.After(time.Duration(len(awaited)) * q.due())
		case lacking >= quorum:
			return v.outwait(ctx, awaited, failed, q, answers)
		case len(awaited) == 0:
			return fmt.Errorf("%d builders lack it; %w", lacking, failure)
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
			if awaited = slices.Delete(awaited, place, place+1); a.err != nil && q.insist {
				failed = append(failed, a.from)
			}
		case <-late:
		case <-ctx.Done():
			return errors.Join(failure, ctx.Err())
		}
	}
}

// outwait is for the builders that are left when a quorum lack something: those that have not answered, and those whose
// calls have failed. It waits while any of them is of use, until the end of its patience.
//
// It tries elsewhere meanwhile, or a vacant seat, a dead builder or a liar would cost the whole wait for each batch. A failure there shortens no wait.
func (v *Validator) outwait(ctx context.Context, silent, failed []int, q query, answers chan answer) error {
	var found chan bool // while a try is under way
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if cancel(); found != nil {
			<-found
		}
	}()
	for _, builder := range failed {
		go v.ask(ctx, builder, q, q.request(), retryPause, answers)
	}
	began := time.Now()
	for left := slices.Concat(silent, failed); len(left) > 0; {
		if q.service == batchService || q.service == noticeService { // nothing is lost for want of asking
			v.suppliers.line.hear(left)
		}
		var usefulAt time.Time
		v.suppliers.each(func(b *supplier) {
			if b.usefulAt.After(usefulAt) {
				usefulAt = b.usefulAt
			}
		}, left...)
		hope := began
		if usefulAt.After(hope) {
			hope = usefulAt
		}
		rest := min(time.Until(hope.Add(veryLate*q.due())), time.Until(v.keeper.endOfPatience(began)))
		if rest <= 0 {
			v.suppliers.fail(silent...)
			break
		}
		if try := q.elsewhere; try != nil {
			result := make(chan bool, 1)
			go func() { result <- try(ctx) }()
			found, q.elsewhere = result, nil
		}
		select {
		case has := <-found:
			if found = nil; has {
				v.suppliers.fail(silent...)
				return nil
			}
		case a := <-answers:
			if v.judge(a, q) == nil {
				return nil
			}
			sender := func(builder int) bool { return builder == a.from }
			if silent = slices.DeleteFunc(silent, sender); a.err != nil && q.insist {
				go v.ask(ctx, a.from, q, q.request(), retryPause, answers)
			} else {
				left = slices.DeleteFunc(left, sender)
			}
		case <-time.After(rest):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	verdict := cmp.Or(ctx.Err(), ErrLost)
	if found != nil { // pieces that are on their way are not asked for twice
		has := <-found
		if found = nil; has {
			return nil
		}
	}
	return verdict
}

// ask calls a builder after a pause, and sends one answer unless ctx ends first.
func (v *Validator) ask(ctx context.Context, builder int, q query, request []byte, pause time.Duration, answers chan<- answer) {
	if pause > 0 && !wait.For(ctx, pause) {
		return
	}
	places := v.suppliers.places(builder, q.service)
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
	case <-ctx.Done():
		return
	}
	call := v.call
	switch q.service {
	case batchService:
		call = v.callForBatch
	case noticeService:
		call = v.callForNotice
	}
	reply, err := call(ctx, builder, q, request)
	answers <- answer{builder, reply, err}
}

// call has a time to end by, since a reply can drip for ever. That is put off while it is useful, up to holdOut.
func (v *Validator) call(ctx context.Context, builder int, q query, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, max(holdOut, q.patience()))
	defer cancel()
	end, useful := time.Now().Add(q.patience()), v.suppliers.meter(builder)
	overdue := time.AfterFunc(q.patience(), cancel)
	defer overdue.Stop()
	return v.Backbone.CallWatched(ctx, builder, q.service, request, q.limit, func(bytes, _ int) {
		if useful(bytes) {
			overdue.Reset(max(time.Until(end), veryLate*answerTime))
		}
	})
}

// meter returns a function that counts the bytes of a builder's answer, and reports whether they have just been useful.
func (s *suppliers) meter(builder int) func(bytes int) bool {
	arrived := 0
	return func(bytes int) bool {
		if arrived += bytes; arrived < usefulBytes {
			return false
		}
		arrived = 0
		s.wasUseful(builder)
		return true
	}
}

func (q query) patience() time.Duration { return backbone.Patience + 4*veryLate*(q.due()-answerTime) }

// judge holds nothing against a builder that is down. That costs little, and it would be asked last for long after its return.
func (v *Validator) judge(a answer, q query) error {
	if a.err != nil {
		return a.err
	}
	err := errLacks
	if len(a.reply) > 0 {
		err = q.accept(a.reply)
	}
	v.suppliers.each(func(b *supplier) { b.lacked = err == errLacks }, a.from)
	if err == nil {
		v.suppliers.wasUseful(a.from)
	} else if err != errLacks {
		v.suppliers.fail(a.from)
	}
	return err
}
