package api

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// newIndexedRig is a builder whose first three segments are in finalized batches, and whose last three are pending.
func newIndexedRig(t *testing.T, adjust ...func(*Server)) *rig {
	disk := vfs.NewMem()
	batches := must(store.OpenBatches(disk, "batches"))(t)
	r := newRig(t, append(adjust, func(s *Server) { s.Relay, s.Index = nil, index.New(batches, disk, "index", batches.Get, s.Log) })...)
	t.Cleanup(func() { _ = r.server.Index.Close() })
	for i, s := range r.segments {
		if i <= 2 {
			b := batchOf(uint64(11+i), s)
			b.Time = s.Expiry() - 1
			must(0, batches.Put(b.Height, must(b.MarshalBinary())(t)))(t)
		}
		for _, id := range s.IDs() {
			if i >= 2 {
				r.change(func() {
					r.stories[id] = core.Story{ID: id, State: core.StateCovered, Expiry: s.Expiry(), Segment: s.Name()}
				})
			}
		}
	}
	return r
}

func TestABuilderTellsTheFateAndContentsOfAnItem(t *testing.T) {
	r := newIndexedRig(t)
	for i, height := range []uint64{11, 12, 13, 0, 0} { // the third is included, with a copy still pending
		for _, body := range r.segments[i].Items() {
			got := must(r.client.Story(t.Context(), body.ID()))(t)
			if got.Height != height || got.Final != (height > 0) || *got.Item != *client.ContentsOf(body) {
				t.Errorf("an item of segment %d: got %+v", i, got)
			}
		}
	}
	_, err := r.client.Story(t.Context(), item.ID{1})
	wantProblem(t, err, 404, codeNotFound)
}

func TestAnAccountsIncludedItemsArePagedNewestFirst(t *testing.T) {
	r := newIndexedRig(t)
	want := slices.Concat(r.segments[0].IDs(), r.segments[1].IDs(), r.segments[2].IDs())
	slices.Reverse(want)
	var got []item.ID
	for page, first := (client.ItemPage{}), true; first || page.Next != ""; first = false {
		page = must(r.client.Included(t.Context(), client.From(item.Hash{}), page.Next, 2))(t)
		for _, story := range page.Items {
			got = append(got, story.ID)
		}
	}
	if others := must(r.client.Included(t.Context(), client.To(item.Hash{1}), "", 0))(t); !slices.Equal(got, want) || len(others.Items) > 0 {
		t.Errorf("got %d of the sender's %d items, and %d of a stranger's", len(got), len(want), len(others.Items))
	}
	zero := item.Hash{}.String()
	for _, query := range []string{"", "?sender=ab", "?sender=" + zero + "&recipient=" + zero, "?sender=" + zero + "&cursor=12"} {
		resp, answer := r.send("GET", "/v1/items"+query, nil)
		wantAnswer(t, resp, answer, 400, codeBadRequest)
	}
}

func TestThePoolIsFilteredToItsEnd(t *testing.T) {
	r := newRig(t)
	body := must(item.Item{Kind: item.Transaction, Sender: item.Hash{1}, Target: item.Hash{2}}.Encode())(t)
	r.segments = append(r.segments, newSegment(200, 0, maxPage), must(set.NewSegment(set.Name{Tick: 201}, 0, body))(t))
	for account, want := range map[client.Account]int{client.From(item.Hash{1}): 1, client.To(item.Hash{2}): 1, client.From(item.Hash{2}): 0} {
		if page := must(r.client.Pending(t.Context(), account, "", 0))(t); len(page.Items) != want || page.Next != "" {
			t.Errorf("%v: got %d items, want %d", account, len(page.Items), want)
		}
	}
}

func TestTheLatestBatchIsPagedAsJSON(t *testing.T) {
	r := newRig(t)
	ids := r.segments[4].IDs()
	first := must(r.client.BatchContents(t.Context(), 0, 0, 2))(t)
	rest := must(r.client.BatchContents(t.Context(), first.Batch.Height, first.Next, 2))(t)
	if first.Batch != (client.Batch{Height: 15, Time: 15000, Items: 3, Final: true}) || len(first.Items) != 2 || first.Items[0].ID != ids[0] {
		t.Errorf("got %+v", first)
	}
	if len(rest.Items) != 1 || rest.Items[0].ID != ids[2] || rest.Next != 0 {
		t.Errorf("and then %+v", rest)
	}
}

// slowFiles takes a while over each batch, and notes when.
type slowFiles struct {
	Builder
	reads chan [2]time.Time
}

func (s slowFiles) BatchFile(height uint64) ([]byte, error) {
	began := time.Now()
	time.Sleep(20 * time.Millisecond)
	s.reads <- [2]time.Time{began, time.Now()}
	return s.Builder.BatchFile(height)
}

func TestSearchesRestForLongerThanTheyWork(t *testing.T) {
	const clients = 4
	reads := make(chan [2]time.Time, clients)
	r := newRig(t, func(s *Server) { s.Builder = slowFiles{s.Builder, reads} })
	var asking sync.WaitGroup
	for i := range uint64(clients) {
		asking.Go(func() {
			if _, err := r.client.BatchContents(t.Context(), 11+i, 0, 0); err != nil {
				t.Error(err)
			}
		})
	}
	asking.Wait()
	close(reads)
	var free time.Time
	for read := range reads {
		if read[0].Before(free) {
			t.Errorf("a search began %v too soon", free.Sub(read[0]))
		}
		free = read[1].Add(min(restFactor*read[1].Sub(read[0]), maxRest))
	}
}

// unsure has met a second chain, or has not caught up with the first.
type unsure struct{ Builder }

func (unsure) Heights(uint64) ([]uint64, error) { return nil, core.Refuse(core.CodeNotReady, "unsure") }

func TestABuilderThatIsUnsureOfTheChainTellsOnlyWhatIsFinal(t *testing.T) {
	r := newIndexedRig(t, func(s *Server) { s.Builder = unsure{s.Builder} })
	included, pending := r.segments[0].IDs()[0], r.segments[4].IDs()[0]
	if story := must(r.client.Story(t.Context(), included))(t); !story.Final {
		t.Errorf("of a witnessed batch's item it says %+v", story)
	}
	for _, id := range []item.ID{pending, {1}} {
		_, err := r.client.Story(t.Context(), id)
		wantProblem(t, err, 503, core.CodeNotReady)
	}
	_, err := r.client.Included(t.Context(), client.From(item.Hash{}), "", 0)
	wantProblem(t, err, 503, core.CodeNotReady)
	_, err = r.client.Inclusion(t.Context(), 11, included)
	wantProblem(t, err, 503, core.CodeNotReady)
}

// holed lacks a batch below its first, which nobody could supply.
type holed struct{ Builder }

func (holed) Whole() error { return core.Refuse(core.CodeNotReady, "gone") }

func TestAListThatBeginsAboveAHoleSaysSo(t *testing.T) {
	r := newIndexedRig(t, func(s *Server) { s.Builder = holed{s.Builder} })
	if page := must(r.client.Batches(t.Context(), 0, 0))(t); !page.Incomplete {
		t.Errorf("it lists %+v", page)
	}
	if page := must(r.client.Batches(t.Context(), 11, 0))(t); page.Incomplete {
		t.Errorf("from a batch that it has, it lists %+v", page)
	}
	if page := must(r.client.Included(t.Context(), client.From(item.Hash{}), "", 0))(t); !page.Incomplete {
		t.Errorf("of an account it lists %+v", page)
	}
}

// The builder has the batch again by the end of the search, so it says that it lacks none.
func TestASearchThatHasPassedOverADamagedBatchDeniesNothing(t *testing.T) {
	disk := vfs.NewMem()
	batches := must(store.OpenBatches(disk, "batches"))(t)
	r := newRig(t, func(s *Server) {
		s.Relay, s.Index = nil, index.New(batches, disk, "index", func(height uint64) ([]byte, error) {
			batches.Discard(height)
			return nil, store.ErrNoBatch
		}, s.Log)
	})
	t.Cleanup(func() { _ = r.server.Index.Close() })
	must(0, batches.Put(11, []byte("damaged")))(t)
	_, err := r.client.Story(t.Context(), item.ID{1})
	wantProblem(t, err, 503, core.CodeNotReady)

	must(0, batches.Put(11, []byte("damaged")))(t)
	_, err = r.client.Included(t.Context(), client.From(item.Hash{}), "", 0)
	wantProblem(t, err, 503, core.CodeNotReady)
}

// witnessing has decided batch 13, and serves those up to a height.
type witnessing struct {
	*fake
	height *atomic.Uint64
}

func (w witnessing) Witnessed() uint64 { return w.height.Load() }

func (w witnessing) Status(context.Context) (core.Status, error) {
	return core.Status{Ready: true, Height: 13}, nil
}

func TestABuilderNamesNoBatchBeforeItIsWitnessed(t *testing.T) {
	var witnessed atomic.Uint64
	witnessed.Store(12)
	r := newIndexedRig(t, func(s *Server) {
		w := witnessing{s.Builder.(*fake), &witnessed}
		s.Node, s.Builder = w, w
	})
	id := r.segments[2].IDs()[0]
	if story := must(r.client.Story(t.Context(), id))(t); story.State != client.StateUndecided || story.Final || story.Height != 0 {
		t.Errorf("of an item whose batch may be replaced it says %+v", story)
	}
	_, err := r.client.Included(t.Context(), client.From(item.Hash{}), "", 0)
	wantProblem(t, err, 503, core.CodeNotReady)

	defer time.AfterFunc(lookInterval, func() { witnessed.Store(13) }).Stop()
	page := must(r.client.Included(t.Context(), client.From(item.Hash{}), "", 0))(t)
	if len(page.Items) != 9 || page.Items[0].Height != 13 || !page.Items[0].Final {
		t.Errorf("the list was to wait for batch 13, and is %+v", page.Items)
	}
}

// The builder keeps batches 11 to 15.
func TestAnAnswerThatLacksAnItemSaysWhatWasSearched(t *testing.T) {
	r := newIndexedRig(t)
	kept := client.Searched{In: []string{inBatches}, FromHeight: 11, ToHeight: 15}
	conclusive := kept
	conclusive.ExpiresAfter, conclusive.ExpiresBy = 10_000, 15_000
	ofItem := conclusive
	ofItem.In = []string{inPool, inBatches}
	missed := func(_ any, err error) *client.Searched { return client.AsProblem(err).Searched }
	first := must(r.client.Included(t.Context(), client.From(item.Hash{}), "", 9))(t)
	for what, c := range map[string]struct{ got, want *client.Searched }{
		"a story":              {missed(r.client.Story(t.Context(), item.ID{1})), &ofItem},
		"an empty list":        {must(r.client.Included(t.Context(), client.From(item.Hash{1}), "", 0))(t).Searched, &conclusive},
		"a first page":         {first.Searched, &kept},
		"an empty second page": {must(r.client.Included(t.Context(), client.From(item.Hash{}), first.Next, 9))(t).Searched, &kept},
		"the pool":             {must(r.client.Pending(t.Context(), client.From(item.Hash{1}), "", 0))(t).Searched, searchedIn(inPool)},
		"a proof":              {missed(r.client.Coverage(t.Context(), item.ID{1})), searchedIn(inPool)},
		"a relay's story":      {missed(newRig(t).client.Story(t.Context(), item.ID{1})), searchedIn(inStories, inRecent)},
	} {
		if !reflect.DeepEqual(c.got, c.want) {
			t.Errorf("%s: got %+v, want %+v", what, c.got, c.want)
		}
	}
	for expiry, want := range map[item.Time]bool{10_000: false, 10_001: true, 15_000: true, 15_001: false} {
		if conclusive.RulesOut(expiry) != want || kept.RulesOut(expiry) {
			t.Errorf("an item that expires at %d is ruled out: %v", expiry, !want)
		}
	}
}

// catchingUp is a builder that has started, and becomes sure of the chain just after it is first asked what is witnessed.
type catchingUp struct{ witnessing }

func (c catchingUp) Witnessed() uint64 { return c.height.Swap(15) }

func (c catchingUp) Heights(from uint64) ([]uint64, error) {
	if c.height.Load() == 0 {
		return nil, core.ErrCatchingUp
	}
	return c.witnessing.Heights(from)
}

func TestABuilderThatCatchesUpDuringALookupCallsNoFinalItemUndecided(t *testing.T) {
	r := newIndexedRig(t, func(s *Server) {
		c := catchingUp{witnessing{s.Builder.(*fake), new(atomic.Uint64)}}
		s.Node, s.Builder = c, c
	})
	id := r.segments[2].IDs()[0]
	_, err := r.client.Story(t.Context(), id)
	wantProblem(t, err, 503, core.CodeNotReady)
	if story := must(r.client.Story(t.Context(), id))(t); !story.Final {
		t.Errorf("once it has caught up it says %+v", story)
	}
}
