package store

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// bundleMark is where an item has its kind, and is no kind.
const bundleMark = 0

// followsMark reads as a bundle of no items, which no record has.
var followsMark = []byte{bundleMark, 0}

// itemRecord is the sequence number, any ticks that it follows, the bodies and the proof. Those ticks, and a bundle's bodies, come after a mark and their count.
func itemRecord(entry core.Log) record {
	w := codec.AppendTo(nil)
	if w.Uint(entry.Seq); len(entry.Follows) > 0 {
		w.Bytes(followsMark)
		w.Count(len(entry.Follows))
	}
	var last set.Tick
	for _, tick := range entry.Follows {
		w.Tick(tick, &last)
	}
	if len(entry.Bodies) > 1 {
		w.Uint(bundleMark)
		w.Count(len(entry.Bodies))
	}
	parts := append(make([][]byte, 0, len(entry.Bodies)+2), w.Buffer())
	for _, body := range entry.Bodies {
		parts = append(parts, body)
	}
	return record{rank: entry.Seq, parts: append(parts, entry.Proof)}
}

func decodeItem(payload []byte) (core.Log, error) {
	r := codec.NewReader(payload)
	entry, items := core.Log{Seq: r.Uint()}, 1
	if ahead := r; bytes.Equal(ahead.Bytes(len(followsMark)), followsMark) {
		r = ahead
		var last set.Tick
		for range r.Count("ticks", len(payload), 1) {
			entry.Follows = append(entry.Follows, r.Tick(&last))
		}
		if entry.Follows == nil {
			r.Failf("a mark has no ticks")
		}
	}
	if ahead := r; ahead.Uint() == bundleMark {
		r.Uint()
		if items = r.Count("items", len(payload), item.HeaderSize); items < 2 { // a relay's own bundle may be larger than a client's
			r.Failf("a bundle has %d items", items)
		}
	}
	for range items {
		entry.Bodies = append(entry.Bodies, r.Body())
	}
	entry.Proof = bytes.Clone(r.Rest())
	return entry, r.Finish()
}

// encodeCheckpoint leaves out the stories, which have a journal of their own.
func encodeCheckpoint(network item.Network, c core.Checkpoint) []byte {
	w := codec.AppendTo(nil)
	w.Bytes(network[:])
	w.Uint(c.Through)
	w.Count(len(c.Names))
	for _, span := range c.Names {
		w.Int(int64(span.First))
		w.Int(int64(span.Last))
	}
	w.Int(int64(c.Column.Cutoff))
	segments := slices.Collect(c.Column.Set.Segments())
	w.Segments(segments)
	if len(segments) > 0 {
		w.Proof(c.Column.Proof)
	}
	if (c.Spent > 0 || c.SparesUntil > 0) && c.Lapsed == nil {
		c.Lapsed = make([]time.Duration, len(segments))
	}
	for _, lapsed := range c.Lapsed {
		w.Uint(uint64(min(lapsed, item.MaxLifetime).Milliseconds()))
	}
	if c.Spent > 0 || c.SparesUntil > 0 {
		w.Int(-int64(c.Spent))
	}
	if c.SparesUntil > 0 {
		w.Int(int64(c.SparesUntil))
	}
	return w.Buffer()
}

func anySegmentsIn(payload []byte) codec.SegmentLimits {
	return codec.SegmentLimits{Origins: set.MaxOrigins, Items: math.MaxUint16, Bytes: len(payload)}
}

func decodeCheckpoint(payload []byte) (network item.Network, c core.Checkpoint, err error) {
	r := codec.NewReader(payload)
	r.Fill(network[:])
	c.Through = r.Uint()
	for range r.Count("spans of names", len(payload), 2) {
		c.Names = append(c.Names, core.Span{First: set.Tick(r.Int()), Last: set.Tick(r.Int())})
	}
	c.Column.Cutoff = item.Time(r.Int())
	segments := r.Segments(anySegmentsIn(payload))
	if len(segments) > 0 {
		c.Column.Proof = r.Proof()
	}
	if r.More() {
		for range segments {
			ms := r.Index("milliseconds since an expiry", int(item.MaxLifetime.Milliseconds())+1)
			c.Lapsed = append(c.Lapsed, time.Duration(ms)*time.Millisecond)
		}
	}
	if r.More() { // Spent is negated, since format 2 could have a tick here, which has no use now. Either has zeros in place of no lapses.
		if c.Spent = int(max(0, -r.Int())); !slices.ContainsFunc(c.Lapsed, func(d time.Duration) bool { return d > 0 }) {
			c.Lapsed = nil
		}
	}
	if r.More() {
		c.SparesUntil = set.Tick(r.Int())
	}
	if err := r.Finish(); err != nil {
		return item.Network{}, core.Checkpoint{}, err
	}
	c.Column.Set, err = set.Of(segments...)
	return network, c, err
}

// states gives each state its number on disk, so it may only grow at the end.
var states = []core.State{core.StateAccepted, core.StateCovered, core.StateIncluded, core.StateExpired, core.StateLost, core.StateUndecided}

// storiesRecord is one checkpoint's stories.
func storiesRecord(stories []core.Story) record {
	w := codec.AppendTo(nil)
	w.Count(len(stories))
	for i := range stories {
		s := &stories[i]
		w.Bytes(s.ID[:])
		w.Count(slices.Index(states, s.State))
		w.Bool(s.Final)
		w.Uint(s.Height)
		w.Int(int64(s.Expiry))
		w.Int(int64(s.Renewed))
		w.Name(s.Segment, new(set.Tick))
	}
	return record{rank: lastExpiry(stories), parts: [][]byte{w.Buffer()}}
}

func decodeStories(payload []byte) ([]core.Story, error) {
	const minStoryBytes = 32 + 7
	r := codec.NewReader(payload)
	stories := make([]core.Story, r.Count("stories", len(payload), minStoryBytes))
	for i := range stories {
		stories[i] = core.Story{
			ID:      r.Hash(),
			State:   states[r.Index("state", len(states))],
			Final:   r.Bool(),
			Height:  r.Uint(),
			Expiry:  item.Time(r.Int()),
			Renewed: item.Time(r.Int()),
			Segment: r.Name(new(set.Tick), set.MaxOrigins),
		}
	}
	return stories, r.Finish()
}

// lastExpiry is the least rank of a record of stories.
func lastExpiry(stories []core.Story) uint64 {
	var last item.Time
	for _, s := range stories {
		last = max(last, s.Expiry, s.Renewed)
	}
	return uint64(last)
}
