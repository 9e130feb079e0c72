package node

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// Relay 0 has the only copy of the first chain. It returns to a longer one, and leaps to that before it can tell.
func TestARelayThatHasLeaptToARivalBringsItsOwnChainBackIfThatIsChosen(t *testing.T) {
	j := newJury(t)
	own := witnessedBy(j.awaitStatus("some batches", j.apis[0], func(s client.Status) bool { return witnessedBy(s) >= 5 }))
	j.down(juryBuilder, 0, 1, 2)
	emptied := []int{1, 2, juryBuilder}
	for _, n := range emptied {
		j.wipe(n)
	}
	j.up(1, 2)
	j.giveUp(0)
	rival := own + 30
	j.awaitFile(j.apis[juryBuilder], rival)
	j.up(0)
	j.awaitStatus("the alarm", j.apis[0], func(s client.Status) bool { return s.Chain != nil && s.Chain.Fork != "" })
	forked := j.awaitStatus("more of the rival", j.apis[0], func(s client.Status) bool { return s.Height > rival+20 })
	var chosen chain.Checkpoint
	if err := chosen.UnmarshalText([]byte(forked.Chain.Checkpoint)); err != nil || chosen.Height >= rival {
		t.Fatalf("its own chain ended near batch %d, and its checkpoint is of batch %d: %v", own, chosen.Height, err)
	}

	j.down(juryBuilder, 0, 1, 2)
	for _, n := range emptied {
		j.wipe(n)
	}
	for n := range j.apis {
		j.apis[n], j.stops[n] = j.start(n, vfs.Default, func(o *Options) { o.Checkpoint = chosen })
	}
	j.vouch()
	for _, api := range j.apis {
		s := j.awaitStatus("the cure", api, func(s client.Status) bool {
			return s.Chain != nil && (s.Chain.Fork != "" || s.Ready && witnessedBy(s) > chosen.Height+3)
		})
		if s.Chain.Fork != "" {
			t.Errorf("%s %d says %s", s.Role, s.Index, s.Chain.Fork)
		}
	}
}

func TestARelayRaisesTheAlarmForAForkWithOtherAmendments(t *testing.T) {
	for raises := range 3 {
		t.Run(fmt.Sprint("it has one, and the rival ", raises), func(t *testing.T) { meetOtherAmendments(t, raises) })
	}
}

func meetOtherAmendments(t *testing.T, raises int) {
	j := newJury(t)
	raise := func(by, relay int) {
		before := j.awaitTicks(relay, 0).Roster
		q := j.Raise(j.Genesis.RatedItemsPerS+by, 0, fixture.Key(juryBuilder))
		j.eventually("the request", func(ctx context.Context) error {
			return j.apis[juryBuilder].RequestChange(ctx, fixture.Must(json.Marshal(q)))
		})
		height := j.awaitStatus("the raise", j.apis[relay], func(s client.Status) bool { return s.Roster > before }).Height
		j.awaitStatus("its finality", j.apis[relay], func(s client.Status) bool { return witnessedBy(s) > height+3 })
	}
	raise(100, 0)
	own := j.awaitHeight(j.apis[0], 1)
	j.down(juryBuilder, 0, 1, 2)
	for _, n := range []int{1, 2, juryBuilder} {
		j.wipe(n)
	}
	j.up(1, 2)
	j.giveUp(0)
	j.awaitFile(j.apis[juryBuilder], 1)
	for i := range raises {
		raise(200+i, 1)
	}
	j.awaitFile(j.apis[juryBuilder], own+30)
	j.up(0)
	j.awaitTicks(juryBuilder, 70)
	s := j.awaitStatus("an answer", j.apis[0], func(s client.Status) bool { return s.Chain != nil })
	if s.Chain.Fork == "" {
		t.Errorf("it has no alarm, and says %q", s.NotReady)
	}
}
