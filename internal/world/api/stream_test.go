package api

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func (r *rig) stream(cursor string) *client.Stream {
	s := must(r.client.Stream(r.t.Context(), cursor))(r.t)
	r.t.Cleanup(func() { s.Close() })
	return s
}

func TestStreamResumesFromAnyEvent(t *testing.T) {
	r := newRig(t)
	feed := r.server.Feed
	feed.Batch(client.Batch{Height: 1})
	s := r.stream(client.FromNow)
	feed.Covered(77, r.segments[:2])
	feed.Batch(client.Batch{Height: 2})

	first := must(s.Next())(t)
	if c := first.Covered; c == nil || c.At != 77 || len(c.Segments) != 2 || !slices.Equal(c.Segments[1].Items, r.segments[1].IDs()) {
		t.Fatalf("got %+v", first)
	}
	for cursor, height := range map[string]uint64{first.Cursor: 2, client.FromOldest: 1} {
		if got := must(r.stream(cursor).Next())(t); got.Batch == nil || got.Batch.Height != height {
			t.Errorf("from %s: got %+v, want batch %d", cursor, got, height)
		}
	}

	must(s.Next())(t)
	r.stop()
	if _, err := s.Next(); err != io.EOF {
		t.Errorf("when the node stops: got %v, want EOF", err)
	}
}

func TestNoItemIsAnnouncedWhileItIsExpired(t *testing.T) {
	const expiry = 1000
	r := newRig(t)
	brief, lasting := must(item.Item{Kind: item.Transaction, Expiry: expiry}.Encode())(t), newBody()
	pool := []*set.Segment{
		must(set.NewSegment(set.Name{Tick: 1}, 0, brief))(t), must(set.NewSegment(set.Name{Tick: 2}, 0, slices.Concat(brief, lasting)))(t), newSegment(3, 0, 1),
	}
	s := r.stream(client.FromNow)
	want := func(items ...[]item.ID) {
		t.Helper()
		if got := must(s.Next())(t).Covered.Segments; !slices.EqualFunc(got, items, func(s client.Segment, ids []item.ID) bool { return slices.Equal(s.Items, ids) }) {
			t.Fatalf("it announces %+v, want %v", got, items)
		}
	}
	r.server.Feed.Covered(expiry, pool)
	want([]item.ID{lasting.ID()}, pool[2].IDs())
	for _, now := range []item.Time{expiry, expiry - 1} { // its clock is set back
		r.server.Feed.Revive(now, func() []*set.Segment { return pool })
	}
	want(pool[0].IDs(), pool[1].IDs())
}

func TestACursorFromBeforeARestartGetsAGap(t *testing.T) {
	before, after := newRig(t), newRig(t)
	before.server.Feed.Batch(client.Batch{Height: 1})
	after.server.Feed.Batch(client.Batch{Height: 9})

	s := after.stream(must(before.stream(client.FromOldest).Next())(t).Cursor)
	if got := must(s.Next())(t); got.Gap == nil || got.Gap.Reason != "restart" {
		t.Errorf("got %+v, want a gap", got)
	}
	if got := must(s.Next())(t); got.Batch == nil || got.Batch.Height != 9 {
		t.Errorf("got %+v, want the new run's first event", got)
	}
}

// The events are far more than the sockets hold, so a feed that waited for its
// reader would hang this test.
func TestASlowReaderIsToldExactlyWhatItMissed(t *testing.T) {
	const events = 2000
	r := newRig(t, func(s *Server) { s.Feed.limit = 1 << 20 })
	s, segment := r.stream(client.FromNow), []*set.Segment{newSegment(1, 1, 300)}
	for i := range events {
		r.server.Feed.Covered(item.Time(i), segment)
	}
	gaps := 0
	for next := 0; next < events; {
		switch event := must(s.Next())(t); {
		case event.Gap != nil:
			next, gaps = next+int(event.Gap.Missed), gaps+1
		case int(event.Covered.At) == next:
			next++
		default:
			t.Fatalf("got event %d, want %d", event.Covered.At, next)
		}
	}
	if gaps == 0 {
		t.Error("the reader never fell behind")
	}
}

func TestFeedSplitsLongAnnouncementsAndForgetsOldOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := NewFeed()
		feed.Covered(1, slices.Repeat([]*set.Segment{newSegment(1, 1, 1000)}, 200))
		if n := len(feed.events); n < 10 {
			t.Errorf("200,000 items made only %d events", n)
		}
		time.Sleep(feedAge + time.Second)
		if feed.Batch(client.Batch{}); len(feed.events) != 1 || feed.bytes != framingBytes {
			t.Errorf("%d events of %d bytes remain", len(feed.events), feed.bytes)
		}
	})
}

// One operation is one second of rated load, from publishing to the client's decoding.
func BenchmarkStream(b *testing.B) {
	const segments, itemsEach = 6667, 3
	r := newRig(b)
	s, second := r.stream(client.FromNow), make([]*set.Segment, segments)
	for i := range second {
		second[i] = newSegment(1, i, itemsEach)
	}
	for b.Loop() {
		for part := range slices.Chunk(second, segments/200) { // 100 feeds, twice
			r.server.Feed.Covered(1, part)
		}
		for got := 0; got < segments; {
			got += len(must(s.Next())(b).Covered.Segments)
		}
	}
	b.ReportMetric(float64(b.N*segments*itemsEach)/b.Elapsed().Seconds(), "items/s")
}

// coveredBothWays encodes one event as the feed does, and with package json.
func coveredBothWays() (ours, theirs func() []byte) {
	n := fixture.NewNetwork(2, "free")
	var segments []*set.Segment
	for i := range 40 {
		s := n.Segment(1, 1, []int{1, 2, 3, 4}[i%4:]...)
		segments = append(segments, fixture.Must(set.NewSegment(set.Name{Tick: 3e9, Shard: i % 3, Origin: i}, 1, s.Bodies())))
	}
	buffer := make([]byte, 0, 1<<15)
	return func() []byte { return appendCovered(buffer, 77, segments) }, func() []byte {
		c := client.Covered{At: 77}
		for _, s := range segments {
			c.Segments = append(c.Segments, describeSegment(s))
		}
		return jsonOf(c)(nil)
	}
}

func TestACoveredEventIsWhatPackageJSONWouldWrite(t *testing.T) {
	if ours, theirs := coveredBothWays(); string(ours()) != string(theirs()) {
		t.Errorf("got %s\nwant %s", ours(), theirs())
	}
}

func BenchmarkCoveredEvent(b *testing.B) {
	ours, theirs := coveredBothWays()
	for name, encode := range map[string]func() []byte{"ours": ours, "json": theirs} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encode()
			}
		})
	}
}
