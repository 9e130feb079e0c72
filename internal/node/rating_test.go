package node

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// The first ceiling is 64 items. Relay 1 has a prover that knows of no other.
func TestARaiseLetsALargerSegmentIntoABatchThatVerifiesOffline(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 1, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS = 100 }))
	relay, _ := w.start(0, vfs.NewMem())
	other, _ := w.start(1, vfs.NewMem(), func(o *Options) { o.Prover = struct{ proof.System }{w.Prover} })
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitFile(builder, 2)
	var bodies []item.Body
	var parts []proof.Part
	for nonce := range 100 {
		bodies = append(bodies, w.liveBody(nonce))
		parts = append(parts, w.Part(bodies[nonce]))
	}
	bundle := fixture.Must(w.Prover.Bundle(parts))
	send := func(ctx context.Context, to *client.Node) error {
		_, err := to.SubmitBundle(ctx, bodies, bundle.Proof)
		return err
	}
	wantOversized := func(when string, to *client.Node) {
		err := send(t.Context(), to)
		if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Code != "oversized" {
			t.Fatalf("%s, a bundle of 100 got %v", when, err)
		}
	}
	q := w.Raise(1000, w.Genesis.Tick().At(item.TimeOf(time.Now()))+20, fixture.Key(theBuilder))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	w.awaitStatus("the amendment", relay, func(s client.Status) bool { return s.Roster == 1 })
	wantOversized("before the raise's tick", relay)
	for _, n := range []*client.Node{relay, other} {
		w.awaitStatus("the new rating", n, func(s client.Status) bool { return s.Rating == 1000 })
	}
	wantOversized("with the other prover", other)
	w.eventually("the bundle", func(ctx context.Context) error { return send(ctx, relay) })
	var story client.Story
	w.awaitStatus("its batch", builder, func(client.Status) bool {
		story, _ = builder.Story(t.Context(), bodies[99].ID())
		return story.Final
	})
	w.awaitStatus("its notice", other, func(s client.Status) bool { return s.Height >= story.Height && len(s.Links) == 2 })
	history := func(after uint32) ([][]byte, error) { return builder.History(t.Context(), after) }
	offline := fixture.Must(fixture.Must(verify.New(w.Genesis)).Trusting(verify.Checkpoint{}, history)).SignedOnly()
	for _, height := range []uint64{2, story.Height} {
		if _, err := offline.Batch(fixture.Must(builder.FinalBatch(t.Context(), height))); err != nil {
			t.Errorf("batch %d: %v", height, err)
		}
	}
}
