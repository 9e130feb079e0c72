//go:build sweeps && !realtime

package node

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func blocksEvery(d time.Duration) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) { g.BlockIntervalMs = d.Milliseconds() }
}

func rated(itemsPerS int) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) { g.RatedItemsPerS = itemsPerS }
}

// happensWithin asks ten times a second, and reports whether the answer was ever yes.
func happensWithin(d time.Duration, happened func() bool) bool {
	for began := time.Now(); time.Since(began) < d; time.Sleep(100 * time.Millisecond) {
		if happened() {
			return true
		}
	}
	return false
}

// stateAt is "" if the node refuses the question.
func (w *network) stateAt(node *client.Node, q client.Question) client.State {
	fates, err := node.Fates(w.t.Context(), []client.Question{q})
	if err != nil {
		return ""
	}
	return fates[0].State
}

func (f *followed) passingFollower(relays ...*client.Node) *client.Node {
	follower, _ := f.startFollower(vfs.NewMem(), Upstreams{From: urlsOf(f.builder), Relays: urlsOf(relays...)}, func(o *Options) { o.KeepBatches = 2 })
	f.awaitSynced(follower)
	return follower
}

// Each reaches the builder through a follower of its own, whose stop is the cut.
func TestFollowersThatNameEachOtherAreNotReadyWhileCutOff(t *testing.T) {
	f := newFollowed(t)
	left, cutLeft := f.startFollower(vfs.NewMem(), from(f.builder))
	right, cutRight := f.startFollower(vfs.NewMem(), from(f.builder))
	f.awaitSynced(left)
	f.awaitSynced(right)
	toSecond := newLiar(t, right)
	first, _ := f.startFollower(vfs.NewMem(), from(left, toSecond.Node))
	second, _ := f.startFollower(vfs.NewMem(), from(right, first))
	toSecond.speakFor(second)
	f.awaitSynced(first)
	f.awaitSynced(second)
	cutLeft()
	time.Sleep(2 * time.Second)
	cutRight()

	body := f.sendLiving(f.relay, 1, time.Minute)
	f.awaitFate(f.builder, body, client.StateIncluded)
	time.Sleep(20 * time.Second)
	state := f.stateAt(first, client.About(body)[0])
	knownbug.Expect(t, 2180, first.Ready(t.Context()) == nil && state == client.StateUnseen, "it is ready, and an item that has been final for 20 s is %s", state)
}

func TestAFollowerThatCatchesUpSlowlyDeniesNoFinalBatch(t *testing.T) {
	const stale = 5 // blocks, of a second each
	f := newFollowed(t, blocksEvery(time.Second))
	f.awaitFarHeight(f.builder, 60)
	slow, line, isFile := newLiar(t, f.builder), make(chan struct{}, 1), regexp.MustCompile(`^/v1/batches/\d+$`).MatchString
	slow.lie.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		if isFile(r.URL.Path) {
			line <- struct{}{}
			time.Sleep(200 * time.Millisecond) // a batch at 8 Mbit/s
			<-line
		}
		return false
	}))
	follower, _ := f.startFollower(vfs.NewMem(), from(slow.Node))
	denied := happensWithin(30*time.Second, func() bool {
		old := witnessedBy(fixture.Must(f.builder.Status(t.Context()))) - stale
		page, err := follower.Batches(t.Context(), old, 1)
		return err == nil && len(page.Batches) == 0 && !page.Incomplete
	})
	knownbug.Expect(t, 2181, denied, "its list lacks a batch that has been final for %d s", stale)
	f.awaitSynced(follower)
}

func TestAFollowerTakesBackNoEndingOnceItHasPrunedTheBatch(t *testing.T) {
	f := newFollowed(t, blocksEvery(10*time.Second))
	follower := f.passingFollower(f.relay)
	body := f.sendLiving(follower, 1, time.Minute)
	f.awaitFate(follower, body, client.StateIncluded)
	if story := fixture.Must(follower.Story(t.Context(), body.ID())); story.State != client.StateIncluded {
		t.Fatalf("it says %+v", story)
	}
	time.Sleep(15 * time.Minute)
	f.awaitFate(follower, body, client.StatePruned)
	story, err := follower.Story(t.Context(), body.ID())
	knownbug.Expect(t, 2182, err == nil && story.State != client.StateIncluded, "it said included, and now says %s", story.State)
}

func TestAFollowerCallsNoBatchPrunedThatItWasRefusedOnce(t *testing.T) {
	f := newFollowed(t)
	f.awaitFarHeight(f.builder, f.height+140) // so far that a follower goes down from the newest
	mending := newLiar(t, f.builder)
	mending.answer(fmt.Sprintf("^/v1/batches/%d$", f.height), func(w http.ResponseWriter, r *http.Request) {
		mending.repent()
		problem(503, "not_ready")(w, r)
	})
	follower, _ := f.startFollower(vfs.NewMem(), from(mending.Node))
	pruned := happensWithin(10*time.Second, func() bool { return f.stateAt(follower, client.About(f.body)[0]) == client.StatePruned })
	knownbug.Expect(t, 2183, pruned, "it says pruned of a batch that is half a minute old, and that its upstream serves")
	f.awaitFate(follower, f.body, client.StateIncluded)
}

func TestAnItemOfAPrunedBatchIsNotUnseenByItsID(t *testing.T) {
	f := newFollowed(t, blocksEvery(10*time.Second))
	follower := f.passingFollower()
	time.Sleep(15 * time.Minute)
	f.awaitFate(follower, f.body, client.StatePruned)
	fate := fixture.Must(follower.Fates(t.Context(), []client.Question{{ID: f.body.ID()}}))[0]
	knownbug.Expect(t, 2185, fate.State == client.StateUnseen && !fate.NeedsBody, "of an included item it says %+v", fate)
}

func TestAFollowerPassesOnItsRelaysWordOfAHalt(t *testing.T) {
	j := newJury(t)
	follower, _ := j.startFollower(vfs.NewMem(), Upstreams{From: urlsOf(j.apis[juryBuilder]), Relays: urlsOf(j.apis[0])})
	j.awaitSynced(follower)
	j.down(1, 2)
	j.awaitStatus("the halt", j.apis[0], func(s client.Status) bool { return s.Chain.Halt != nil })
	body := j.liveBody(1)
	passed := fixture.Must(follower.WithAck(client.AckLogged).Submit(t.Context(), body, j.Part(body).Proof))
	if direct := fixture.Must(j.apis[0].WithAck(client.AckLogged).Submit(t.Context(), body, j.Part(body).Proof)); direct.Halt == nil {
		t.Fatalf("the relay says %+v", direct)
	}
	knownbug.Expect(t, 2188, passed.Halt == nil, "the relay's answer tells of the halt, and the follower's does not")
}

func TestAFollowerWithAFastClockHidesNoPendingItem(t *testing.T) {
	f := newFollowed(t, blocksEvery(10*time.Second))
	follower, _ := f.startFollower(vfs.NewMem(), from(f.builder), clockOffBy(2*time.Minute))
	f.awaitFile(follower, f.awaitHeight(f.builder, 0)+1)
	f.sendLiving(f.relay, 1, time.Minute)
	time.Sleep(3 * time.Second)
	page, err := follower.Pool(t.Context(), "", 0)
	if pending := fixture.Must(f.builder.Pool(t.Context(), "", 0)).Items; len(pending) != 1 {
		t.Fatalf("the builder's pool is %+v", pending)
	}
	knownbug.Expect(t, 2271, err == nil && len(page.Items) == 0, "an item is pending, and its pool is empty")
}

func TestAFollowerPassesOnItsRelaysRateLimit(t *testing.T) {
	f := newFollowed(t)
	f.stopRelay()
	f.relay, _ = f.start(0, vfs.Default, func(o *Options) { o.Gateway.Quota = 10 })
	f.sendLiving(f.relay, 1, time.Minute)
	limitAt := func(node *client.Node, nonce int) string {
		body := f.liveBody(nonce)
		answer := fixture.Must(http.Post(node.URL()+"/v1/items", "application/octet-stream", bytes.NewReader(slices.Concat([]byte(body), []byte(f.Part(body).Proof)))))
		if answer.Body.Close(); answer.StatusCode != http.StatusOK {
			t.Fatal(answer.Status)
		}
		return answer.Header.Get("RateLimit")
	}
	if limitAt(f.relay, 2) == "" {
		t.Fatal("the relay tells of no quota")
	}
	knownbug.Expect(t, 2274, limitAt(f.passingFollower(f.relay), 3) == "", "the follower's answer has no RateLimit")
}

func TestAnArchiveStillMissesItsOldestBatchAfterARestart(t *testing.T) {
	f := newFollowed(t)
	upstream := f.lastCopies()
	fixture.Must(0, errors.Join(os.Remove(f.archived("", 1)), os.Remove(f.archived("certificates", 1))))
	follower, _ := f.startFollower(vfs.Default, upstream)
	f.eventually("/readyz", follower.Ready)
	passes := happensWithin(10*time.Second, func() bool { return follower.Synced(t.Context()) == nil })
	knownbug.Expect(t, 2354, passes, "it passes /syncz without batch 1")
}
