package api

import (
	"fmt"
	"iter"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func (r *rig) bodies(filter client.Filter, cursor string) *client.Stream {
	s := must(r.client.StreamBodies(r.t.Context(), filter, cursor))(r.t)
	r.t.Cleanup(func() { s.Close() })
	return s
}

func TestASubscriberGetsExactlyTheLiveBodiesThatPassItsFilter(t *testing.T) {
	a, b, c := item.Hash{1}, item.Hash{2}, item.Hash{3}
	var bodies []byte
	for nonce, it := range []item.Item{
		{Kind: item.Transaction, Expiry: 78, Sender: a, Target: b, Fee: 5, Payload: []byte("swap")},
		{Kind: item.Transaction, Expiry: 78, Sender: b, Target: c, Fee: 4, Payload: []byte("s")},
		{Kind: item.BlobRoot, Expiry: 78, Sender: c, Target: b, Fee: 1 << 63},
		{Kind: item.Transaction, Expiry: 77, Sender: a, Target: b, Fee: 5, Payload: []byte("swap")},
	} {
		it.Nonce = uint64(nonce)
		bodies = append(bodies, must(it.Encode())(t)...)
	}
	r := newRig(t)
	r.server.Feed.Covered(77, []*set.Segment{must(set.NewSegment(set.Name{Tick: 1}, 0, bodies))(t)})
	r.server.Feed.Batch(client.Batch{Height: 1})
	for _, c := range []struct {
		filter client.Filter
		want   []uint64
	}{
		{client.Filter{}, []uint64{0, 1, 2}},
		{client.Filter{Senders: []item.Hash{a, c}}, []uint64{0, 2}},
		{client.Filter{Recipients: []item.Hash{c}}, []uint64{1}},
		{client.Filter{Senders: []item.Hash{a, b}, Recipients: []item.Hash{b}}, []uint64{0}},
		{client.Filter{Kind: item.BlobRoot}, []uint64{2}},
		{client.Filter{MinFee: 5}, []uint64{0, 2}},
		{client.Filter{PayloadPrefix: []byte("sw")}, []uint64{0}},
		{client.Filter{Recipients: []item.Hash{a}}, nil},
	} {
		var got []uint64
		s := r.bodies(c.filter, client.FromOldest)
		for event := must(s.Next())(t); event.Batch == nil; event = must(s.Next())(t) {
			for _, body := range event.Bodies.Items {
				got = append(got, body.Nonce())
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v passes %v, want %v", c.filter, got, c.want)
		}
	}
	for _, query := range []string{"sender=", "sender=" + a.String() + ",", "recipient=12", "kind=3", "kind=", "min_fee=-1", "payload_prefix=abc", "cursor=x"} {
		resp, answer := r.send("GET", "/v1/stream/bodies?"+query, nil)
		wantAnswer(t, resp, answer, 400, codeBadRequest)
	}
}

func TestAStalledSubscriberHoldsUpNobodyAndIsToldWhatItMissed(t *testing.T) {
	const events = 400 // far more than the sockets hold
	r := newRig(t, func(s *Server) { s.Feed.limit = 1 << 20 })
	stalled, keen := r.bodies(client.Filter{}, client.FromNow), r.bodies(client.Filter{}, client.FromNow)
	segment := newSegment(1, 1, 300) // more than one piece
	for i := range events {
		r.server.Feed.Covered(item.Time(i), []*set.Segment{segment})
		if got := must(keen.Next())(t).Bodies; int(got.At) != i || !slices.Equal(slices.Concat(got.Items...), segment.Bodies()) {
			t.Fatalf("event %d has the time %d, and %d items", i, got.At, len(got.Items))
		}
	}
	gaps := 0
	for next := 0; next < events; {
		switch event := must(stalled.Next())(t); {
		case event.Gap != nil:
			next, gaps = next+int(event.Gap.Missed), gaps+1
		case int(event.Bodies.At) == next:
			next++
		default:
			t.Fatalf("got event %d, want %d", event.Bodies.At, next)
		}
	}
	if gaps == 0 {
		t.Error("the subscriber never fell behind")
	}
}

func TestASubscriptionAnnouncesAGapWhenItFailsOver(t *testing.T) {
	first, second := newRig(t), newRig(t)
	first.server.Feed.Covered(1, first.segments[:1])
	second.server.Feed.Covered(2, second.segments[:1])
	next, stop := iter.Pull2(client.Subscribe(t.Context(), client.Filter{}, client.FromOldest, first.client, second.client))
	defer stop()
	if event, _, _ := next(); event.Bodies == nil || event.Bodies.At != 1 {
		t.Fatalf("got %+v, want the first builder's bodies", event)
	}
	first.stop()
	if event, _, _ := next(); event.Gap == nil {
		t.Fatalf("got %+v, want a gap", event)
	}
	if event, _, _ := next(); event.Bodies == nil || event.Bodies.At != 2 {
		t.Fatalf("got %+v, want the second builder's bodies", event)
	}

	var last error
	for _, last = range client.Subscribe(t.Context(), client.Filter{}, "no cursor", second.client) {
	}
	wantProblem(t, last, 400, codeBadRequest)
}

func TestReplayingTheFeedIsPaced(t *testing.T) {
	r, segment := newRig(t), newSegment(1, 1, 1000)
	const events = 250
	for range events {
		r.server.Feed.Covered(1, []*set.Segment{segment})
	}
	began, s := time.Now(), r.bodies(client.Filter{}, client.FromOldest)
	for range events {
		must(s.Next())(t)
	}
	rounds := events * len(segment.Bodies()) / (subscriberTurns * readBytes)
	if took, least := time.Since(began), time.Duration(rounds)*subscriberTime; took < least {
		t.Errorf("it took %v, want at least %v", took, least)
	}
}

func TestThePoolListsPayloads(t *testing.T) {
	r := newRig(t)
	body := must(item.Item{Kind: item.Transaction, Payload: []byte{0xca, 0xfe}}.Encode())(t)
	r.segments = []*set.Segment{must(set.NewSegment(set.Name{Tick: 1}, 0, body))(t)}
	if page := must(r.client.Pool(t.Context(), "", 0))(t); len(page.Items) != 1 || page.Items[0].Payload != "cafe" {
		t.Errorf("got %+v", page.Items)
	}
}

// One operation is one second of load, in a burst each tick, for four subscribers while a fifth reads nothing. The CPU is that of both ends.
func BenchmarkSubscribers(b *testing.B) {
	for _, rate := range []int{20_000, 100_000} {
		for _, readers := range []int{0, 4} {
			b.Run(fmt.Sprintf("rate=%d/readers=%d", rate, readers), func(b *testing.B) { benchmarkSubscribers(b, rate, readers) })
		}
	}
}

func benchmarkSubscribers(b *testing.B, rate, readers int) {
	g := *testGenesis()
	g.RatedItemsPerS = rate
	r := newRig(b, func(s *Server) { s.Feed = NewFeed(); s.Feed.Rate(&g) })
	tick := make([]*set.Segment, 2500)
	for i := range tick {
		tick[i] = newSegment(1, i, rate/2/len(tick))
	}
	var reading sync.WaitGroup
	lags := make([][]time.Duration, readers) // of each event; all have as many items
	for i := range readers {
		s := r.bodies(client.Filter{}, client.FromNow)
		reading.Go(func() {
			for event, err := s.Next(); event.Batch == nil; event, err = s.Next() {
				if event.Bodies == nil {
					b.Errorf("got %+v and %v", event.Gap, err)
					return
				}
				lags[i] = append(lags[i], time.Since(time.UnixMicro(int64(event.Bodies.At)+benchmarkEpoch)))
			}
		})
	}
	if readers > 0 {
		stalled := must(net.Dial("tcp", r.addr))(b)
		defer stalled.Close()
		fmt.Fprint(stalled, "GET /v1/stream/bodies HTTP/1.0\r\n\r\n")
	}
	before, ticks := cpuTime(b), time.Tick(500*time.Millisecond)
	for b.Loop() {
		for range 2 {
			at := item.Time((<-ticks).UnixMicro() - benchmarkEpoch)
			for part := range slices.Chunk(tick, len(tick)/50) {
				r.server.Feed.Covered(at, part)
			}
		}
	}
	r.server.Feed.Batch(client.Batch{})
	reading.Wait()
	b.ReportMetric((cpuTime(b)-before).Seconds()/float64(b.N), "cores")
	if all := slices.Sorted(slices.Values(slices.Concat(lags...))); readers > 0 {
		b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
	}
}

// The benchmark's events carry microseconds since benchmarkEpoch, which are before its items' expiry.
var benchmarkEpoch = time.Now().UnixMicro()

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
