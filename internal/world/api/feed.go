package api

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// feedBytes bounds what is kept for readers who resume or lag. An event
	// holds on to its bodies, so they count too. That makes it 15 s of rated load.
	feedBytes = 128 << 20
	// feedAge is when every item that an event announced has expired.
	feedAge = item.MaxLifetime
	// readBytes is about how much a reader takes at once, and so how much a
	// stalled one can keep from being freed.
	readBytes = 256 << 10
	// eventBytes is about where a long announcement is split into several events.
	eventBytes = 4 << 20
)

// Upper estimates of encoded sizes, so that publishing needn't encode.
const (
	framingBytes = 160
	segmentBytes = 140
	idBytes      = 67
)

// A Feed is a builder's recent events, numbered from 1. Publishing neither
// encodes nor waits for a reader: readers keep their own place, and
// one whose place has been dropped is told of the gap.
//
// A cursor is "run-number". The run is drawn anew by every process, so that a
// cursor from before a restart is never mistaken for a place in this run.
type Feed struct {
	run   string
	limit int
	// announced spares the server decoding those batches to list them.
	announced catalog
	// turns pace those who subscribe to bodies. The bound on streams is the bound on those who wait.
	turns atomic.Pointer[edge.Turns]
	// working is when the builder last covered a segment, or was found ready.
	working atomic.Pointer[time.Time]

	mu       sync.RWMutex
	events   []*event // events[i] has the number dropped+1+i
	dropped  uint64
	bytes    int
	closings []closing
	grown    chan struct{} // closed and replaced by each publication
	pulse    pulse

	expired item.Time // items that expire up to this may have been left out. It belongs to the caller of Covered
}

type event struct {
	feed   *Feed
	number uint64
	name   string
	bytes  int
	born   time.Time
	json   func([]byte) []byte // appends its data

	at      item.Time // when its segments were covered
	covered *pooled   // nil unless that is its name
	items   *listing  // those of the segments; or with a batch those that it is closing, if any

	batch      client.Batch
	incomplete bool // as its closing

	encode, frame   sync.Once
	encoded, framed []byte
}

func plainEvent(name string, data any) *event {
	return &event{name: name, bytes: framingBytes, json: jsonOf(data)}
}

func (e *event) cursor() string { return e.feed.cursor(e.number) }

func (e *event) cursorBefore() string { return e.feed.cursor(e.number - 1) }

// serverSent encodes the event once, on the goroutine of the first reader who wants it.
func (e *event) serverSent() []byte {
	e.encode.Do(func() {
		e.encoded = append(e.json(fmt.Appendf(nil, "id: %s\nevent: %s\ndata: ", e.cursor(), e.name)), "\n\n"...)
	})
	return e.encoded
}

// NewFeed returns an empty feed.
func NewFeed() *Feed {
	f := &Feed{run: strings.ToLower(rand.Text()[:10]), grown: make(chan struct{})}
	f.working.Store(new(time.Time))
	f.Rate(new(genesis.Genesis))
	return f
}

// Rate gives the feed room for as many seconds at a higher rating.
func (f *Feed) Rate(g *genesis.Genesis) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pulse.pace(g.Tick().Of(pulseEvery))
	f.limit = chain.ForRating(g, feedBytes)
	f.turns.Store(edge.NewTurns(chain.ForRating(g, subscriberTurns), math.MaxInt))
}

// Covered announces segments that the builder covered at a time, without the items that had expired by then.
func (f *Feed) Covered(at item.Time, segments []*set.Segment) {
	f.expired = max(f.expired, at)
	for rest := slices.DeleteFunc(slices.Clone(segments), func(s *set.Segment) bool { return s.Expiry() <= at }); len(rest) > 0; {
		n, encoded, bodies := 0, framingBytes, 0
		for ; n < len(rest) && encoded+bodies < eventBytes; n++ {
			encoded, bodies = encoded+segmentBytes+idBytes*rest[n].Len(), bodies+len(rest[n].Bodies())
		}
		part, covered := rest[:n], pooledOf(rest[:n])
		f.working.Store(new(time.Now()))
		f.publish(&event{name: "covered", bytes: encoded + bodies + listingBytes*covered.items.count, at: at, covered: covered, items: covered.items, json: func(b []byte) []byte {
			return appendCovered(slices.Grow(b, encoded), at, part)
		}})
		rest = rest[n:]
	}
}

// Revive announces again the segments of a pool with items that only a fast clock had expired, if that has been set back.
func (f *Feed) Revive(now item.Time, pool func() []*set.Segment) {
	if now >= f.expired {
		return
	}
	var revived []*set.Segment
	for _, s := range pool() {
		for _, body := range s.Items() {
			if now < body.Expiry() && body.Expiry() <= f.expired {
				revived = append(revived, s)
				break
			}
		}
	}
	f.expired = now
	f.Covered(now, revived)
}

// appendCovered appends the JSON of a [client.Covered]. Every item passes through here, and package json takes four times as long.
func appendCovered(b []byte, at item.Time, segments []*set.Segment) []byte {
	quoted := func(h item.Hash) { b = append(hex.AppendEncode(append(b, '"'), h[:]), '"', ',') }
	b = fmt.Appendf(b, `{"at_ms":%d,"segments":[`, at)
	var alive []bool
	for _, s := range segments {
		name := s.Name()
		if b = strconv.AppendInt(append(b, `{"tick":`...), int64(name.Tick), 10); name.Shard != 0 {
			b = strconv.AppendInt(append(b, `,"shard":`...), int64(name.Shard), 10)
		}
		b = append(strconv.AppendInt(append(b, `,"origin":`...), int64(name.Origin), 10), `,"digest":`...)
		quoted(s.Digest())
		b = append(b, `"items":[`...)
		alive = alive[:0]
		for _, body := range s.Items() {
			alive = append(alive, body.Expiry() > at)
		}
		for position, id := range s.EachID() {
			if alive[position] {
				quoted(id)
			}
		}
		b = append(bytes.TrimSuffix(b, []byte{','}), "]},"...)
	}
	return append(bytes.TrimSuffix(b, []byte{','}), "]}"...)
}

// jsonOf appends a payload of plain data, which always encodes.
func jsonOf(payload any) func([]byte) []byte {
	return func(b []byte) []byte {
		data, _ := json.Marshal(payload)
		return append(b, data...)
	}
}

// Decided announces a batch that the builders have agreed on, and that relays have yet to witness.
func (f *Feed) Decided(b client.Batch) { f.publish(plainEvent("decided", b)) }

// Batch announces a batch whose file can now be fetched.
func (f *Feed) Batch(b client.Batch) {
	f.announced.put(b)
	e, closed := plainEvent("batch", b), f.closedBy(b.Height)
	if e.batch, e.incomplete = b, closed.incomplete; len(closed.bodies) > 0 {
		e.items = newListing(slices.Values(closed.bodies), len(closed.bodies), len(closed.bodies)*item.TypicalSize)
		e.bytes += e.items.bytes + listingBytes*e.items.count
	}
	f.publish(e)
}

// Skipped announces that so many heights, before the next batch's, get no event.
func (f *Feed) Skipped(heights uint64) {
	f.publish(plainEvent("gap", client.Gap{Reason: client.GapInBatches, Missed: heights}))
}

// Unannounced says that the next decided batch has so many segments whose items got no event.
func (f *Feed) Unannounced(segments int) {
	f.publish(plainEvent("gap", client.Gap{Reason: client.GapInItems, Missed: uint64(segments)}))
}

func (f *Feed) publish(e *event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	e.feed, e.number, e.born = f, f.newest()+1, time.Now()
	f.events = append(f.events, e)
	f.bytes += e.bytes
	for len(f.events) > 1 && (f.bytes > f.limit || time.Since(f.events[0].born) > feedAge) {
		f.bytes -= f.events[0].bytes
		f.events[0] = nil
		f.events = f.events[1:]
		f.dropped++
	}
	close(f.grown)
	f.grown = make(chan struct{})
	f.pulse.beat()
}

func (f *Feed) newest() uint64 { return f.dropped + uint64(len(f.events)) }

func (f *Feed) cursor(after uint64) string { return f.run + "-" + strconv.FormatUint(after, 10) }

// A place is where one reader stands in a feed.
type place struct {
	after     uint64 // the number of the last event that it has
	sparse    bool   // it is woken by the pulse
	restarted bool   // its cursor was from another run, and it has not been told yet
}

// seek turns a cursor into a place.
func (f *Feed) seek(cursor string) (place, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch cursor {
	case client.FromNow:
		return place{after: f.newest()}, nil
	case client.FromOldest:
		return place{after: f.dropped}, nil
	}
	run, digits, _ := strings.Cut(cursor, "-")
	after, err := strconv.ParseUint(digits, 10, 64)
	switch {
	case err != nil:
		return place{}, fmt.Errorf("cursor %.40q is neither the id of an event nor %q", cursor, client.FromOldest)
	case run != f.run:
		return place{restarted: true}, nil
	case after > f.newest():
		return place{}, fmt.Errorf("cursor %q is ahead of the newest event, %d", cursor, f.newest())
	}
	return place{after: after}, nil
}

// owes reports whether a reader of this run has yet to get some events.
func (f *Feed) owes(p place) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !p.restarted && p.after < f.newest()
}

// read returns the next events after p, and moves p past them. If there are
// none, the channel is closed when there are.
func (f *Feed) read(p *place) ([]*event, <-chan struct{}) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	var out []*event
	if p.restarted || p.after < f.dropped {
		gap := client.Gap{Reason: "slow", Missed: f.dropped - p.after}
		stale := 0
		if p.restarted { // it may have had the same items elsewhere, and forgotten them. An idle feed has dropped nothing
			gap = client.Gap{Reason: "restart"}
			stale = sort.Search(len(f.events), func(i int) bool { return time.Since(f.events[i].born) <= feedAge })
		}
		p.after, p.restarted = f.dropped+uint64(stale), false
		e := plainEvent("gap", gap)
		e.feed, e.number = f, p.after
		out = append(out, e)
	}
	for size := 0; p.after < f.newest() && size < readBytes; p.after++ {
		e := f.events[p.after-f.dropped]
		out = append(out, e)
		size += e.bytes
	}
	if p.sparse && len(out) == 0 {
		return nil, f.pulse.next()
	}
	return out, f.grown
}
