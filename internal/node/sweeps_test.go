//go:build sweeps

package node

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed(t *testing.T) {
	j, disk := newJury(t), newRollback()
	j.down(0)
	j.apis[0], j.stops[0] = disk.start(j.network, 0)
	j.awaitFile(j.apis[juryBuilder], j.awaitTicks(0, 1).Height)
	j.down(1, 2)
	id := j.submit(j.apis[0])
	story := func(ctx context.Context) client.Story {
		story, _ := j.apis[0].Story(ctx, id)
		return story
	}
	var replaced uint64
	j.eventually("the item's batch", func(ctx context.Context) error {
		for e := range j.apis[juryBuilder].Follow(ctx, client.FromOldest) {
			if e.Decided != nil && e.Decided.Items > 0 {
				replaced = e.Decided.Height
				break
			}
		}
		return ctx.Err()
	})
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
