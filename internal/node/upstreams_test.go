package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// Builders that forget a block before it is witnessed commit another, and whoever has kept the first can show its commit. A twin of the network signs such a block here.
func TestAFollowerTakesAReplacedAmendmentForNoFork(t *testing.T) {
	amend := func(f *followed) []byte {
		q := f.Raise(f.Genesis.RatedItemsPerS+1, 0, fixture.Key(theBuilder))
		f.eventually("the request", func(ctx context.Context) error { return f.builder.RequestChange(ctx, fixture.Must(json.Marshal(q))) })
		f.awaitStatus("the amendment", f.builder, func(s client.Status) bool { return s.Roster == 1 })
		f.awaitFate(f.builder, f.sendLiving(f.relay, 1, client.DefaultLifetime), client.StateIncluded)
		return fixture.Must(f.builder.History(t.Context(), 0))[0]
	}
	twin := newFollowed(t)
	replaced := amend(twin)
	twin.stopBuilder()
	twin.stopRelay()
	f := followedOn(serialNetwork(t, twin.Network))
	amend(f)

	l := newLiar(t, f.builder)
	l.answer("/roster$", sending(fixture.Must(json.Marshal(client.RosterPage{Number: 1, Amendments: [][]byte{replaced}}))))
	follower, _ := f.startFollower(vfs.NewMem(), from(l.Node, f.builder))
	s := f.awaitStatus("a verdict", follower, func(s client.Status) bool { return s.Ready || s.Chain.Fork != "" })
	if s.Chain.Fork != "" {
		t.Fatalf("on one upstream's word it answers nothing more: %s", s.Chain.Fork)
	}
	f.agree(follower, f.builder, f.body)
}

func TestAFollowerAsksAgainForOldBatchesOnceAnUpstreamIsBack(t *testing.T) {
	f := newFollowed(t)
	f.awaitFarHeight(f.builder, f.height+140) // so far that a follower goes down from the newest
	lacking, away := newLiar(t, f.builder), newLiar(t, f.builder)
	old := fmt.Sprintf("^/v1/batches/%d$", f.height)
	lacking.answer(old, problem(404, "not_found"))
	away.answer(old, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	follower, _ := f.startFollower(vfs.NewMem(), from(lacking.Node, away.Node))
	f.awaitFate(follower, f.body, client.StatePruned)
	away.repent()
	f.awaitFate(follower, f.body, client.StateIncluded)
}

// An upstream that is a follower answers with its newest attestation where it can, and that has too little room for all of an older run.
func TestAFollowersFollowerHasAnAttestationOfEveryBatch(t *testing.T) {
	f := newFollowed(t)
	first, _ := f.startFollower(vfs.NewMem(), from(f.builder))
	second, _ := f.startFollower(vfs.NewMem(), from(first))
	f.awaitFile(second, f.height+chain.MaxAttested+1)
	if _, err := second.Attestation(t.Context(), f.height); err != nil {
		t.Error(err)
	}
}

func TestAFollowerIsNotReadyWhileItsUpstreamIsBehindTheChain(t *testing.T) {
	f := newFollowed(t)
	l := newLiar(t, f.builder)
	first, _ := f.startFollower(vfs.NewMem(), from(l.Node))
	second, _ := f.startFollower(vfs.NewMem(), from(first))
	f.awaitSynced(second)
	l.refuse("/attestation$")
	body := f.sendLiving(f.relay, 1, time.Minute)
	f.awaitFate(f.builder, body, client.StateIncluded)
	for nonce, final := 2, time.Now(); time.Since(final) < 5*time.Second; nonce++ { // so that the first goes on covering
		f.sendLiving(f.relay, nonce, time.Minute)
	}
	if fates, err := second.Fates(t.Context(), client.About(body)); err == nil {
		t.Errorf("of an item that has been final for 5 s it says %+v", fates)
	}
	l.repent()
	f.awaitFate(second, body, client.StateIncluded)
}
