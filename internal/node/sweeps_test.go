//go:build sweeps

package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed(t *testing.T) {
	j, disk := newJury(t), newRollback()
	j.down(0)
	j.apis[0], j.stops[0] = disk.start(j.network, 0)
	j.awaitFile(j.apis[juryBuilder], j.awaitTicks(0, 1).Height)
	j.leaveOneWitness()
	id := j.submit(j.apis[0])
	story := func(ctx context.Context) client.Story {
		story, _ := j.apis[0].Story(ctx, id)
		return story
	}
	replaced := j.awaitDecided(j.apis[juryBuilder])
	j.awaitStatus("its notice", j.apis[0], func(s client.Status) bool { return s.Height >= replaced && s.Items == 0 })
	j.awaitTicks(0, 16) // for a checkpoint without the item
	if told := story(t.Context()); told.State != client.StateCovered || told.Height != 0 {
		t.Errorf("batch %d is not witnessed, and the relay says %+v", replaced, told)
	}
	j.down(juryBuilder, 0)

	j.wipe(juryBuilder)
	j.up(1, 2)
	j.giveUp(0)
	j.awaitFile(j.apis[juryBuilder], replaced)
	for _, n := range []int{1, 2} {
		j.awaitStatus("word of the witnesses", j.apis[n], func(s client.Status) bool { return s.Chain != nil && witnessedBy(s) >= replaced })
	}
	var lives atomic.Int32
	j.apis[0], j.stops[0] = disk.start(j.network, 0, func(o *Options) {
		o.Listen = func(address string) (net.Listener, error) {
			lives.Add(1)
			return j.listen(address)
		}
	})
	s := j.awaitStatus("an end", j.apis[0], func(s client.Status) bool {
		return s.Chain != nil && s.Chain.Fork != "" || s.Lost > 0 || story(t.Context()).Final
	})
	if story := story(t.Context()); s.Chain.Fork != "" || s.Lost > 0 || story.State != client.StateIncluded {
		t.Fatalf("it has dropped the item, and says %+v, %q", story, s.Chain.Fork)
	}
	knownbug.Expect(t, 94, lives.Load() > 1, "the relay stopped and started again to leave the branch")
	j.eventually("the builder's story", func(ctx context.Context) error {
		told, err := j.apis[juryBuilder].Story(ctx, id)
		if err == nil && (!told.Final || told.Height != story(ctx).Height) {
			err = fmt.Errorf("it is %+v, and the relay's %+v", told, story(ctx))
		}
		return err
	})
	for _, n := range []int{1, 2, juryBuilder} {
		if fork := j.awaitTicks(n, 4).Chain.Fork; fork != "" {
			t.Errorf("node %d is on the witnessed chain, and has stopped: %s", n, fork)
		}
	}
	want := story(t.Context())
	for _, crashed := range disk.someCrashes(t) {
		j.down(0)
		j.apis[0], j.stops[0] = j.start(0, crashed)
		j.awaitStatus("an end after a crash", j.apis[0], func(s client.Status) bool { return s.Ready && s.Chain.Fork == "" && story(t.Context()).Final })
		if got := story(t.Context()); got.State != want.State || got.Height != want.Height {
			t.Errorf("after a crash as it went back it says %+v, want %+v", got, want)
		}
	}
}

func TestARelayThatOnlyAReplacedBranchRemovedStarts(t *testing.T) {
	for name, next := range map[string]genesis.Member{"vacated": {}, "given away": fixture.Key(100).Relay("new:1")} {
		t.Run(name, func(t *testing.T) {
			j := newJury(t)
			j.down(1, 2)
			q := j.Request(roster.New(j.Genesis), 0, next, fixture.Key(juryBuilder))
			if err := j.apis[juryBuilder].RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
				t.Fatal(err)
			}
			j.eventually("its removal, on its disk", func(context.Context) error {
				_, err := os.Stat(filepath.Join(j.folder(0), "roster", fmt.Sprintf("%020d.batch", 1)))
				return err
			})
			j.down(0, juryBuilder)
			j.wipe(juryBuilder)
			later := func(o *Options) { o.Wall = func() time.Time { return time.Now().Add(time.Minute) } } // when the removal is in force
			for _, n := range []int{1, 2, juryBuilder} {
				j.apis[n], _ = j.start(n, vfs.Default, later, func(o *Options) { o.AbsentRelays = []int{0} })
			}
			// Until it votes it may be below a batch whose pieces were never dealt.
			voting := j.awaitStatus("its vote", j.apis[juryBuilder], func(s client.Status) bool { return s.Height > 0 && s.Chain.NotVoting == "" })
			j.awaitFile(j.apis[juryBuilder], voting.Height+3)

			relay, _ := j.start(0, vfs.Default, later)
			j.awaitStatus("its seat on the witnessed chain", relay, func(s client.Status) bool { return s.Ready && s.Roster == 0 })
		})
	}
}

func TestANewNodeThatHasHeardTwoHistoriesStopsUntilItHasACheckpoint(t *testing.T) {
	j := newJury(t, fixture.NoExitQueue)
	founder := j.apis[juryBuilder]
	q := j.Request(roster.New(j.Genesis), juryBuilder, fixture.Key(100).Builder("new:1"), fixture.Key(juryBuilder))
	if err := founder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	j.awaitStatus("the founder's leaving", j.apis[0], func(s client.Status) bool { return s.Roster == 1 })
	truth := j.awaitTicks(0, 4)
	j.down(0, 1, 2, juryBuilder)

	// The founder begins another history, in which it stays. Relay 0 alone has the true one.
	for _, n := range []int{1, 2, juryBuilder} {
		j.wipe(n)
	}
	j.up(1, 2)
	j.giveUp(0)
	j.awaitLaunch(j.apis[1])
	j.awaitFarHeight(j.apis[1], truth.Height+100)
	var checkpoint chain.Checkpoint
	_ = checkpoint.UnmarshalText([]byte(j.awaitTicks(1, 0).Chain.Checkpoint))
	j.apis[0], j.stops[0] = j.start(0, vfs.Default, func(o *Options) { // so that it blames whoever shows it the forgery
		_ = o.Checkpoint.UnmarshalText([]byte(truth.Chain.Unwitnessed))
	})
	asks := func(s client.Status) bool { return !s.Ready && strings.Contains(s.NotReady, "two histories") }
	j.awaitStatus("its doubt", j.apis[1], asks)
	j.down(0, 1)
	j.up(1)
	j.awaitStatus("its doubt after a restart", j.apis[1], asks)
	j.down(1, 2, juryBuilder)
	for _, n := range []int{1, 2, juryBuilder} {
		j.apis[n], _ = j.start(n, vfs.Default, func(o *Options) { o.Checkpoint = checkpoint })
	}
	j.awaitStatus("its operator's choice", j.apis[1], func(s client.Status) bool { return s.Ready })
}

func TestARemovedRelayStartsToHandOnWhatOnlyItsLogHas(t *testing.T) {
	t.Run("its seat is vacant", func(t *testing.T) { handOnALog(t, genesis.Member{}) })
	t.Run("its seat has another key", func(t *testing.T) { handOnALog(t, fixture.Key(100).Relay("new:1")) })
}

func TestARelayThatMeetsASecondWitnessedBranchStopsUntilItsOperatorChooses(t *testing.T) {
	j := newJury(t)
	j.down(2)
	id := j.submit(j.apis[0])
	j.awaitStatus("a final story", j.apis[0], func(client.Status) bool {
		story, _ := j.apis[0].Story(t.Context(), id)
		return story.Final
	})
	j.leaveOneWitness() // so that its tip is above what it knows to be witnessed
	j.awaitHeight(j.apis[0], j.awaitTicks(0, 2).Height+1)
	j.down(juryBuilder)
	height := j.awaitTicks(0, 2).Height
	j.down(0)
	for _, n := range []int{1, 2, juryBuilder} {
		j.wipe(n)
	}
	j.up(1, 2)
	j.giveUp(0)
	j.awaitHeight(j.apis[juryBuilder], height+5)
	forked := func(s client.Status) bool { return !s.Ready && strings.Contains(s.NotReady, "forked") }
	j.up(0)
	j.awaitStatus("the alarm", j.apis[0], forked)
	j.down(0, juryBuilder)
	j.up(0) // with no builder to name the other branch
	j.awaitStatus("the alarm after a restart", j.apis[0], forked)
	j.down(0)
	if err := os.RemoveAll(filepath.Join(j.folder(0), "roster", "fork")); err != nil { // which would do for a builder
		t.Fatal(err)
	}
	j.up(0)
	j.awaitStatus("the alarm while it has the tip that may be the other branch's", j.apis[0], forked)

	j.down(0)
	for _, pattern := range []string{"tip", "roster", "*.stories"} {
		for _, name := range fixture.Must(filepath.Glob(filepath.Join(j.folder(0), pattern))) {
			if err := os.RemoveAll(name); err != nil {
				t.Fatal(err)
			}
		}
	}
	j.up(0, juryBuilder)
	j.awaitTicks(0, 1)
	if story, err := j.apis[0].Story(t.Context(), id); err == nil && story.Final && story.State == client.StateIncluded {
		if told, _ := j.apis[juryBuilder].Story(t.Context(), id); told.Height != story.Height {
			t.Errorf("it still says %+v, by the abandoned chain", story)
		}
	}
}

func TestABuilderThatReturnsWithAReplacedBranchGoesOverToTheWitnessedOne(t *testing.T) {
	const stale = 6
	w := networkOf(t, fixture.NewChain(3, 4, time.Second))
	var apis [7]*client.Node
	var stops [7]func()
	for n := range stale {
		apis[n], stops[n] = w.start(n, vfs.Default)
	}
	disk := newRollback()
	apis[stale], stops[stale] = disk.start(w, stale)
	down := func(nodes ...int) {
		var stopping sync.WaitGroup
		for _, n := range nodes {
			stopping.Go(stops[n])
		}
		stopping.Wait()
	}
	w.awaitLaunch(apis[:]...)
	down(1, 2)
	replaced := w.awaitHeight(apis[stale], 0) + 2
	w.awaitHeight(apis[stale], replaced+2)
	down(0, 3, 4, 5, stale)

	for n := 1; n < stale; n++ {
		if n > 2 {
			w.wipe(n)
		}
		apis[n], _ = w.start(n, vfs.Default, func(o *Options) { o.Absent, o.AbsentRelays = []int{3}, []int{0} })
	}
	w.awaitFile(apis[3], replaced)
	want := fixture.Must(apis[3].BatchFile(t.Context(), replaced))
	goesOver := func() {
		w.eventually("the chain's batch", func(ctx context.Context) error {
			got, err := apis[stale].BatchFile(ctx, replaced)
			if err == nil && !bytes.Equal(got, want) {
				t.Fatalf("it serves the batch %d that was replaced", replaced)
			}
			return err
		})
		for n := 1; n <= stale; n++ {
			w.awaitStatus("no alarm", apis[n], func(s client.Status) bool { return s.Ready && s.Chain.Fork == "" })
		}
	}
	apis[stale], stops[stale] = disk.start(w, stale)
	goesOver()
	for _, crashed := range disk.someCrashes(t) {
		down(stale)
		apis[stale], stops[stale] = w.start(stale, crashed)
		goesOver()
	}
}

func TestAWipedRelayWitnessesNothingWhileAnotherMayKnowBetter(t *testing.T) {
	j := newJury(t)
	builder := j.apis[juryBuilder]
	j.down(1, 2)
	j.wipe(1)
	unwitnessed := j.awaitHeight(builder, 0) + 1
	for range 2 { // nor does a restart make it sure
		j.up(1)
		j.awaitHeight(builder, unwitnessed)
		j.awaitTicks(1, 7)
		_, err := builder.BatchFile(t.Context(), unwitnessed)
		wantNotReady(t, "a batch that needs the wiped relay", err)
		j.awaitStatus("its reason", builder, func(s client.Status) bool { return strings.HasSuffix(s.Chain.Unsure, "--give-up-on-relays): [2]") })
		j.down(1)
	}
	j.up(1, 2)
	j.awaitFile(builder, unwitnessed)
}
