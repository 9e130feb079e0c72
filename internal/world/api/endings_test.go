package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// fated knows the fates of some items.
type fated struct {
	Builder
	outcomes map[item.ID]chain.Outcome
}

func (f fated) Fates(_ context.Context, _ fair.Source, questions []chain.Question) (fates []chain.Reply, _ error) {
	for _, q := range questions {
		fates = append(fates, chain.Reply{Fate: chain.Fate{Outcome: f.outcomes[q.ID]}})
	}
	return fates, nil
}

func bodyOf(t testing.TB, sender, target item.Hash) item.Body {
	it := newBody().Decode()
	it.Sender, it.Target = sender, target
	return must(it.Encode())(t)
}

// untilBatch describes a stream's events, up to that of a batch.
func untilBatch(t *testing.T, s *client.Stream) (told []string, cursors []string) {
	for {
		e := must(s.Next())(t)
		switch cursors = append(cursors, e.Cursor); {
		case e.Batch != nil:
			return told, cursors
		case e.Included != nil:
			told = append(told, fmt.Sprint("included ", e.Included.Height, item.IDs(e.Included.Items)))
		case e.Expired != nil:
			told = append(told, fmt.Sprint("expired ", e.Expired.Height, item.IDs(e.Expired.Items)))
		case e.Gap != nil:
			told = append(told, "gap "+e.Gap.Reason)
		default:
			told = append(told, "another event")
		}
	}
}

func TestASubscriberHearsOfExactlyTheEndingsThatPassItsFilter(t *testing.T) {
	alice, bob := item.Hash{1}, item.Hash{2}
	paid, others := bodyOf(t, alice, bob), bodyOf(t, bob, alice)
	expired, copied, othersExpired, lost := bodyOf(t, alice, bob), bodyOf(t, alice, bob), bodyOf(t, bob, alice), bodyOf(t, alice, bob)
	r := newRig(t, func(s *Server) {
		s.Relay, s.Builder = nil, fated{s.Builder, map[item.ID]chain.Outcome{expired.ID(): chain.Never, copied.ID(): chain.Final, othersExpired.ID(): chain.Never, lost.ID(): chain.Pruned}}
	})
	segment := must(set.NewSegment(set.Name{Tick: 1}, 0, slices.Concat(others, paid)))(t)
	r.files[11] = must(batchOf(11, segment).MarshalBinary())(t)
	feed := r.server.Feed
	feed.Covered(1, []*set.Segment{segment})
	feed.Closing(11, []item.Body{copied, expired, othersExpired}, false)
	feed.Closing(12, []item.Body{lost}, false)
	feed.Decided(client.Batch{Height: 11, Items: 2})
	feed.Batch(client.Batch{Height: 11, Items: 2})
	feed.Batch(client.Batch{Height: 12})
	feed.Closing(13, nil, true)
	feed.Batch(client.Batch{Height: 13})
	feed.Batch(client.Batch{Height: 99, Items: 1}) // whose file is gone
	feed.Batch(client.Batch{Height: 100})

	filter := client.Filter{Senders: []item.Hash{alice}, Events: []string{client.EventIncluded, client.EventExpired, client.EventBatch}}
	s, gap := r.bodies(filter, client.FromOldest), []string{"gap endings"}
	first := []string{fmt.Sprint("included 11 ", []item.ID{paid.ID()}), fmt.Sprint("expired 11 ", []item.ID{expired.ID()})}
	for i, want := range [][]string{first, gap, gap, gap} {
		told, cursors := untilBatch(t, s)
		if !slices.Equal(told, want) {
			t.Errorf("before batch event %d came %q, want %q", i, told, want)
		}
		if again, _ := untilBatch(t, r.bodies(filter, cursors[0])); i == 0 && !slices.Equal(again, want) {
			t.Errorf("a stream that broke after the first ending goes on with %q", again)
		}
	}
	if told, _ := untilBatch(t, r.bodies(client.Filter{}, client.FromOldest)); !slices.Equal(told, []string{"another event", "another event"}) {
		t.Errorf("a subscriber that asks for no endings gets %q", told)
	}
}

func TestALargeFilterIsPosted(t *testing.T) {
	r, accounts := newRig(t), make([]item.Hash, client.MaxFilterAccounts+1)
	for i := range accounts {
		accounts[i] = item.Hash{1, byte(i), byte(i >> 8), byte(i >> 16)}
	}
	wanted := bodyOf(t, item.Hash{}, accounts[150])
	r.server.Feed.Covered(1, []*set.Segment{newSegment(1, 0, 1000), must(set.NewSegment(set.Name{Tick: 2}, 0, wanted))(t)})
	for _, n := range []int{200, client.MaxFilterAccounts} { // looked up, and scanned for
		if e := must(r.bodies(client.Filter{Recipients: accounts[:n]}, client.FromOldest).Next())(t); len(e.Bodies.Items) != 1 || e.Bodies.Items[0].ID() != wanted.ID() {
			t.Errorf("a filter of %d accounts passes %d items", n, len(e.Bodies.Items))
		}
	}
	_, err := r.client.StreamBodies(t.Context(), client.Filter{Recipients: accounts}, client.FromNow)
	wantProblem(t, err, 413, codeOversized)
	one := accounts[0].String()
	for query, form := range map[string]string{"": "sender=12", "?kind=1": "kind=1", "?sender=" + one: "sender=" + one, "?events=final": "", "?events=": "", "?min_fee=1": "%"} {
		resp, answer := r.send("POST", "/v1/stream/bodies"+query, strings.NewReader(form))
		wantAnswer(t, resp, answer, 400, codeBadRequest)
	}
}

func TestAWatcherOfAQuietAccountTakesNothingFromOtherSubscribers(t *testing.T) {
	feed, paid := NewFeed(), 0
	for tick := range set.Tick(30) {
		feed.Covered(1, []*set.Segment{newSegment(tick, 0, 5000)})
	}
	watcher := &subscriber{frames: &frames{pay: func() error { paid++; return nil }}, wants: wanted{bodies: true}}
	watcher.filter = must(bodyFilterOf(map[string][]string{"recipient": {item.Hash{7}.String()}}))(t)
	for _, e := range feed.events {
		must(0, watcher.event(e))(t)
	}
	if paid > 0 {
		t.Errorf("it took %d turns", paid)
	}
}

// counting notes how many segments it has handed over.
type counting struct {
	Builder
	segments *int
}

func (c counting) Pool(ctx context.Context, after set.Name, limit int) ([]*set.Segment, Pending, error) {
	page, pending, err := c.Builder.Pool(ctx, after, limit)
	*c.segments += len(page)
	return page, pending, err
}

func TestAnAccountsPendingItemsComeInOrderWithNoScan(t *testing.T) {
	handed, alice := 0, item.Hash{1}
	r := newRig(t, func(s *Server) { s.Builder = counting{s.Builder, &handed} })
	var want []item.ID
	add := func(name set.Name) *set.Segment {
		bodies := []item.Body{newBody(), bodyOf(t, alice, item.Hash{}), newBody(), bodyOf(t, alice, item.Hash{})}
		want = append(want, bodies[1].ID(), bodies[3].ID())
		return must(set.NewSegment(name, 0, slices.Concat(bodies...)))(t)
	}
	early, pooled, late := add(set.Name{Tick: 150}), add(set.Name{Tick: 200}), add(set.Name{Tick: 201})
	r.segments = append(r.segments, pooled)
	must(r.client.Pending(t.Context(), client.From(alice), "", 0))(t)
	r.server.Feed.Covered(1, []*set.Segment{late, pooled, early})
	var got []item.ID
	for page, first := (client.PoolPage{}), true; first || page.Next != ""; first = false {
		page = must(r.client.Pending(t.Context(), client.From(alice), page.Next, 3))(t)
		for _, it := range page.Items {
			got = append(got, it.ID)
		}
	}
	if !slices.Equal(got, want) || handed != len(r.segments) {
		t.Errorf("got %d items, want %d in order; the builder handed %d segments over, of %d", len(got), len(want), handed, len(r.segments))
	}
}
