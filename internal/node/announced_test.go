package node

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestAnItemThatWasIncludedWhileABuilderWasAwayHasAGap(t *testing.T) {
	w, relay := newChain(t, 4)
	var others []*client.Node
	for i := range genesis.Node(3) {
		other, _ := w.start(theBuilder+1+i, vfs.NewMem())
		others = append(others, other)
	}
	disk := vfs.NewMem()
	builder, stop := w.start(theBuilder, disk)
	w.awaitLaunch(append(others, builder)...)
	stop()
	id := w.submit(relay)
	w.awaitFinal(others[0], id)
	builder, _ = w.start(theBuilder, disk)
	w.awaitFinal(builder, id)
	for e := range builder.Follow(t.Context(), client.FromOldest) {
		if e.Gap != nil || e.Covered != nil && slices.Contains(e.Covered.Segments[0].Items, id) {
			return
		}
		if e.Decided != nil && e.Decided.Items > 0 {
			t.Fatalf("batch %d came with neither its item nor a gap", e.Decided.Height)
		}
	}
}

// The lab's observer lets a gap for items pass. A lone builder has covered all that it proposes, so it needs none.
func TestALoneBuilderHasNoGapForItsItems(t *testing.T) {
	w, relay := newChain(t, 1)
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitLaunch(builder)
	w.awaitFinal(builder, w.submit(relay))
	for e := range builder.Follow(t.Context(), client.FromOldest) {
		if e.Gap != nil {
			t.Fatalf("it sent %+v", *e.Gap)
		}
		if e.Decided != nil && e.Decided.Items > 0 {
			return
		}
	}
}

func TestOnlyTheVerySegmentWithItsLiveItemsCountsAsAnnounced(t *testing.T) {
	n := fixture.NewChain(2, 1, time.Second)
	included, rival := n.Segment(fixture.Tick, 0, 1), n.Segment(fixture.Tick, 0, 2)
	draft := fixture.Must(new(chain.Ledger).Draft(n.ID, chain.LimitsOf(n.Genesis), 0, proof.Aggregate{Set: fixture.Must(set.Of(included)), Cutoff: fixture.Now}))
	for name, c := range map[string]struct {
		at       item.Time
		segments []*set.Segment
		missed   int
	}{
		"announced, twice":          {fixture.Now, []*set.Segment{included, rival, included}, 0},
		"only its rival":            {fixture.Now, []*set.Segment{rival}, 1},
		"after its item's lifetime": {included.Expiry(), []*set.Segment{included}, 1},
	} {
		var a announced
		if a.note(c.at, c.segments); a.settle(chain.NewNotice(&draft.Block, nil)) != c.missed {
			t.Errorf("%s: want %d missed", name, c.missed)
		}
	}
}

// The chain halts for an item's whole life, so it is announced and then expires.
func TestBuildersAndFollowersPushTheEndingOfEachItem(t *testing.T) {
	w, relay := newChain(t, 4)
	var builders [4]*client.Node
	var stops [4]func()
	disks := [4]vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}
	for i := range builders {
		builders[i], stops[i] = w.start(theBuilder+i, disks[i])
	}
	w.awaitLaunch(builders[:]...)
	follower, _ := w.startFollower(vfs.NewMem(), from(builders[0]))
	w.awaitSynced(follower)
	filter := client.Filter{Senders: []item.Hash{w.Body(0).Sender()}, Events: []string{client.EventIncluded, client.EventExpired}}
	var next []func() (client.Event, error, bool)
	for _, n := range []*client.Node{builders[0], follower} {
		pull, stop := iter.Pull2(client.Subscribe(t.Context(), filter, client.FromOldest, n))
		defer stop()
		next = append(next, pull)
	}
	stops[2]()
	stops[3]()
	expired, included := w.sendLiving(relay, 0, 10*time.Second), w.sendLiving(relay, 1, 100*time.Second)
	time.Sleep(50 * time.Second) // longer than an announcement is kept
	w.start(theBuilder+2, disks[2])
	w.start(theBuilder+3, disks[3])
	for i, next := range next {
		for seen := 0; seen < 2; {
			switch e, _, _ := next(); {
			case e.Expired != nil && slices.Equal(item.IDs(e.Expired.Items), []item.ID{expired.ID()}):
				seen++
			case e.Included != nil && slices.Equal(item.IDs(e.Included.Items), []item.ID{included.ID()}):
				seen++
				if fate := w.awaitFate(relay, included, client.StateIncluded); fate.Height != e.Included.Height {
					t.Errorf("node %d: included at %d, and its fate is %+v", i, e.Included.Height, fate)
				}
			case e.Gap == nil || e.Gap.Reason == client.GapInEndings:
				t.Fatalf("node %d: got %+v, %+v", i, e, e.Gap)
			}
		}
	}
}

func TestAnAnnouncementSweepsOnePageOfABacklog(t *testing.T) {
	const pages = 3
	s := fixture.NewNetwork(1, "free").Segment(fixture.Tick, 0, 0)
	var a announced
	a.note(fixture.Now, slices.Repeat([]*set.Segment{s}, pages*pageSize))
	for swept := 1; swept <= pages; swept++ {
		if a.note(s.Expiry(), nil); len(a.lapsed.bodies) != swept*pageSize {
			t.Fatalf("after %d announcements, %d items have lapsed", swept, len(a.lapsed.bodies))
		}
	}
}
