package observe

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const oneLoad = `
name = "lies"
network = {relays = 1, builders = 1, rated_items_per_s = 10}
load = [{from = "0s", until = "1s", items_per_s = 10, lifetime = ["2m", "2m"]}]`

// boaster is a builder that keeps announcing one item, has sealed it, and shows
// evidence under the given proof, or none if that is nil.
func boaster(n *fixture.Network, a proof.Aggregate, shown proof.Proof) http.Handler {
	segment := a.Set.Rows()[0].Segments()[0]
	sealed := batch.Batch{
		Network: n.ID, Height: 1, Time: a.Cutoff, Proof: shown,
		Parts: []batch.Part{batch.NewPart(segment, func(item.ID, item.Body) bool { return true })},
	}
	evidence := batch.Coverage{Proof: shown, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Row: a.Set.Rows()[0], Segment: segment}
	serve := func(body []byte) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.Write(body) }
	}
	mux := http.NewServeMux()
	covered := fixture.Must(json.Marshal(client.Covered{Segments: []client.Segment{{Items: segment.IDs()}}}))
	mux.Handle("/v1/stream", serve(fmt.Appendf(nil, "event: covered\ndata: %s\n\n", covered)))
	mux.Handle("/v1/batches", serve(fixture.Must(json.Marshal(client.BatchPage{Batches: []client.Batch{{Height: 1}}}))))
	if shown != nil {
		mux.Handle("/v1/batches/1", serve(fixture.Must(sealed.MarshalBinary())))
		mux.Handle("/v1/items/{id}/proof", serve(fixture.Must(evidence.MarshalBinary())))
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"type": "urn:tidewater:problem:not_found", "status": 404, "code": "not_found"}`, http.StatusNotFound)
	})
	return mux
}

func TestABuildersWordIsChecked(t *testing.T) {
	n, start := fixture.NewNetwork(1, "free"), item.TimeOf(time.Now())
	plan := fixture.Must(scenario.Parse([]byte(oneLoad)))
	items := scenario.NewItems(plan, n.ID, [32]byte{})
	body, itemProof, err := items.Submission(slices.Collect(plan.Sends())[0], start, n.Prover)
	if err != nil {
		t.Fatal(err)
	}
	segment := fixture.Must(set.NewSegment(set.Name{Tick: set.DefaultCadence.At(start)}, 0, body))
	own := &proof.Own{Segment: segment, Parts: []proof.Part{{IDs: segment.IDs(), Proof: itemProof}}, Signature: n.Sign(segment)}
	honest := proof.Aggregate{Set: fixture.Must(set.Of(segment)), Cutoff: start}
	honest.Proof = fixture.Must(n.Prover.Fold(proof.Fold{Own: own, Output: honest.Set, Cutoff: start}))

	for name, shown := range map[string]proof.Proof{"honest": honest.Proof, "another proof": itemProof, "no proof": nil} {
		server := httptest.NewServer(boaster(n, honest, shown))
		defer server.Close()
		recorder := record.NewRecorder(record.Run{}, record.Machine{})
		recorder.Started(1, 0)
		b := &Builders{
			Network: n.ID, Tick: n.Genesis.Tick(), Verifier: n.Prover, Index: items.Index(start), Expiry: []record.Time{120 * record.Second},
			Clock: record.NewClock(start), Recorder: recorder,
		}
		ctx, enough := context.WithTimeout(t.Context(), time.Minute)
		go func() {
			for done := false; !done && ctx.Err() == nil; wait.For(ctx, retryDelay) {
				recorder.With(func(r *record.Record) { done = len(r.SpotChecks) > 0 && len(r.Batches) > 0 })
			}
			enough()
		}()
		b.Observe(ctx, 1, client.NewNode(server.URL, nil))

		r := recorder.Finish(0)
		if len(r.SpotChecks) == 0 || len(r.Batches) != 1 || r.Coverage[0].Time(0) == record.Never {
			t.Fatalf("%s: recorded %+v", name, r)
		}
		if want := name == "honest"; (r.SpotChecks[0].Failure == "") != want || (r.Batches[0].Failure == "") != want {
			t.Errorf("%s: the spot check says %q, and the batch's %q", name, r.SpotChecks[0].Failure, r.Batches[0].Failure)
		}
	}
}

// slowClock serves the time as a machine would whose clock is a minute behind.
type slowClock struct{ net.PacketConn }

func (c slowClock) WriteTo(answer []byte, to net.Addr) (int, error) {
	binary.BigEndian.PutUint64(answer[timeBytes:], uint64(time.Now().Add(-time.Minute).UnixNano()))
	return c.PacketConn.WriteTo(answer, to)
}

func TestClockOffset(t *testing.T) {
	conn := fixture.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer conn.Close()
	go TellTime(slowClock{conn})
	// A reading that takes longer than clockPatience doesn't count, which bounds the error.
	if offset, err := ClockOffset(t.Context(), conn.LocalAddr().String()); err != nil || (offset-time.Minute).Abs() > clockPatience {
		t.Errorf("got %v, %v; want a minute", offset, err)
	}
}
