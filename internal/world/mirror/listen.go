package mirror

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// silentAfter is how long the source may say nothing. It speaks in every tick.
	silentAfter set.Ticks = 6
	// listedWithin is for the source's pool. It is put off while bytes come, until all that was in the pool has expired.
	listedWithin = 30 * time.Second
	// never is a wait that does not end.
	never time.Duration = math.MaxInt64
)

var (
	errSilent  = errors.New("it has gone silent")
	errNoEvent = errors.New("its stream has brought bytes, and no event")
)

// listen takes the source's stream until ctx ends, and goes on to the next upstream whenever that fails.
//
// An upstream that is left for want of an event gets twice as long from then on, since the fault may be this follower's own line.
func (m *Mirror) listen(ctx context.Context) {
	eventWithin := slices.Repeat([]time.Duration{m.Genesis.Tick().Of(silentAfter) + hedgeSlack}, len(m.upstreams.nodes))
	if len(eventWithin) == 1 { // there is nobody to leave it for
		eventWithin[0] = never
	}
	for failed := 0; ctx.Err() == nil; {
		source, session := m.upstreams.current()
		node := m.upstreams.nodes[source]
		err := m.hear(ctx, session, node, eventWithin[source])
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errNoEvent) && eventWithin[source] < chain.Horizon { // a slower frame has only expired items
			eventWithin[source] *= 2
		}
		m.upstreams.change(session, source+1, err)
		if err = m.upstreams.failed(node, err); m.hearsay.lose(err) {
			m.Log.Warn("lost the stream", "err", err)
			failed = 0
		}
		if failed++; failed >= len(m.upstreams.nodes) { // all are down, or there is only one
			wait.For(ctx, m.Genesis.Tick().Length()/2)
		}
	}
}

func (m *Mirror) hear(ctx, session context.Context, node *client.Node, eventWithin time.Duration) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	defer context.AfterFunc(session, func() { hangUp(context.Cause(session)) })()
	patience := m.Genesis.Tick().Of(silentAfter)
	flowing, flow := wait.WhileMoving(ctx, patience, leastBytesPerS)
	defer flow.Stop()
	defer context.AfterFunc(flowing, func() { hangUp(errSilent) })()
	last := time.Now()
	heard := func() {
		if time.Since(last) > patience { // this process was paused, and what it reads is old
			hangUp(errSilent)
		}
		last = time.Now()
	}
	listing, list := wait.WhileMoving(ctx, listedWithin, leastBytesPerS)
	defer list.Stop()
	listing, cancel := context.WithTimeout(listing, chain.Horizon)
	defer cancel()
	listed := context.AfterFunc(listing, func() { hangUp(errors.New("it has not sent its whole pool in time")) })
	defer listed()
	stream, err := node.StreamSegments(terms{moved: func(bytes int) { heard(); flow.Moved(bytes); list.Moved(bytes) }}.on(ctx))
	if err == nil {
		defer stream.Close()
	}
	for err == nil && ctx.Err() == nil {
		last = time.Now()
		flow.Excuse(patience)
		var event client.Event
		overdue := time.AfterFunc(eventWithin, func() { hangUp(errNoEvent) })
		event, err = stream.Next()
		overdue.Stop()
		if heard(); err == nil && ctx.Err() == nil {
			err = m.take(node, event)
		}
		if event.Listed != nil {
			listed()
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (m *Mirror) take(node *client.Node, event client.Event) error {
	switch {
	case event.Segments != nil:
		if err := m.cover(event.Segments); err != nil {
			return err
		}
	case event.Listed != nil:
		if !m.hearsay.begin(*event.Listed) {
			return falsely(errors.New("it has listed its pool twice"))
		}
		m.Log.Info("following", "upstream", node.URL(), "height", event.Listed.Final)
		m.news.Raise()
	case event.Decided != nil:
		m.hearsay.decide(event.Decided.Height)
		m.herald.decided(*event.Decided)
	case event.Batch != nil:
		m.hearsay.claim(event.Batch.Height)
		m.news.Raise()
	case event.Gap != nil && event.Gap.Reason != client.GapInBatches && event.Gap.Reason != client.GapInItems: // those two show in the batches
		return fmt.Errorf("its stream has a gap: %.40s", event.Gap.Reason)
	}
	if owed, since := m.hearsay.note(m.Witnessed()); since > 2*(askPatience+m.Genesis.BlockInterval()) {
		return fmt.Errorf("it told of batch %d, which has not come as final in %v", owed, since.Round(time.Second))
	}
	return nil
}

// cover takes the source's word that some segments are covered.
func (m *Mirror) cover(covered *client.Segments) error {
	trust := m.anchor.roster.Trust()
	latest := max(m.now(), trust.Time).Add(chain.MaxDrift)
	for _, s := range covered.Segments {
		if !chain.Fits(s, latest) { // it would stay in the pool for ever
			return falsely(fmt.Errorf("segment %v has no items, or they live too long", s.Name()))
		}
	}
	at := min(covered.At, latest)
	m.herald.covered(at, func() []*set.Segment { return m.pool.add(covered.Segments, at, trust.Roster.Highest().PoolLimit()) })
	return nil
}

// hearsay is what the source says of how far the chain has come.
type hearsay struct {
	mu      sync.Mutex
	listed  bool      // the source has sent its whole pool
	heardAt time.Time // its last frame
	final   uint64    // the highest batch that it calls final, or that is known to be
	newest  uint64    // that it calls decided
	// due is the height that the tip must reach next. At first that is the source's newest decided batch, whose items were
	// not in its pool, so there is no grace. Then it is whatever was final when the last was reached.
	due      uint64
	dueSince time.Time
	graced   bool

	lost, trouble error // why there is no stream, and why the tip does not rise
}

// begin reports false, and changes nothing, if the source has begun already. It could otherwise put off what is due for ever.
func (h *hearsay) begin(listed client.Listed) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.listed {
		return false
	}
	h.listed, h.lost, h.final, h.newest = true, nil, listed.Final, listed.Decided
	h.due, h.dueSince, h.graced = max(listed.Decided, listed.Final), time.Now(), false
	return true
}

// lose forgets what a source has claimed, and reports whether it had got as far as that.
func (h *hearsay) lose(why error) (had bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	had = h.listed
	h.listed, h.lost, h.final, h.newest, h.due = false, why, 0, 0, 0
	return had
}

func (h *hearsay) claim(final uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.final = max(h.final, final)
}

func (h *hearsay) claimed() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.final
}

func (h *hearsay) decide(height uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.newest = height
}

func (h *hearsay) decided() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.newest, h.final)
}

// note follows each frame. It returns the height that the tip has yet to reach, or 0, and for how long.
func (h *hearsay) note(tip uint64) (owed uint64, since time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heardAt = time.Now(); tip >= h.due {
		h.due, h.dueSince, h.graced = h.final, h.heardAt, true
	}
	if tip >= h.due {
		return 0, 0
	}
	return h.due, time.Since(h.dueSince)
}

func (h *hearsay) noteTrouble(err error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.trouble = err
	return err
}

// because adds to a reason what has last kept the tip from rising.
func (h *hearsay) because(why string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.trouble != nil {
		return fmt.Sprint(why, ": ", h.trouble)
	}
	return why
}

// behind says why a tip may not be the chain's, or returns "".
func (h *hearsay) behind(tip uint64, silence, grace time.Duration) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case !h.listed && h.lost != nil:
		return fmt.Sprint("it follows no upstream: ", h.lost)
	case !h.listed:
		return "it is fetching an upstream's pool"
	case time.Since(h.heardAt) > silence:
		return "its upstream has gone silent"
	case tip >= h.due || h.graced && time.Since(h.dueSince) < grace:
		return ""
	case h.trouble != nil:
		return fmt.Sprintf("it has batch %d, and cannot get batch %d: %v", tip, h.due, h.trouble)
	}
	return fmt.Sprintf("it has batch %d, and waits for batch %d to be final", tip, h.due)
}
