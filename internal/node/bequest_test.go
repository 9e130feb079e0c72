package node

import (
	"encoding/json"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// vouchedBy puts on a stopped builder's disk a new segment of relay 0 that no other node has. It returns the item's ID.
func (w *network) vouchedBy(builder genesis.Node) item.ID {
	body := w.liveBody(0)
	s := fixture.Must(set.NewSegment(set.Name{Tick: w.Genesis.Tick().At(item.TimeOf(time.Now()))}, 1, body))
	log := fixture.Must(store.OpenReplicas(vfs.Default, filepath.Join(w.folder(builder), replicasFolder), slog.New(slog.DiscardHandler)))
	defer log.Close()
	synced := make(chan error)
	log.Append(core.Replica{Seq: log.Last() + 1, Input: w.Aggregate(s).Input(), Segments: []*set.Segment{s}}, func(err error) { synced <- err })
	if err := <-synced; err != nil {
		w.t.Fatal(err)
	}
	return body.ID()
}

func TestABuilderProposesAVoidSegmentOnItsDisk(t *testing.T) {
	w := newLoneChain(t)
	w.start(1, vfs.Default)
	_, stop := w.removeAbsentRelay0()
	stop()
	id := w.vouchedBy(theBuilder)
	builder, _ := w.start(theBuilder, vfs.Default)
	w.awaitFinal(builder, id)
}

func TestABuilderThatKnowsItsRemovalToBeWitnessedStartsToHandOn(t *testing.T) {
	const leaver = theBuilder + 3
	w := networkOf(t, fixture.NewChain(2, 4, 200*time.Millisecond).With(fixture.NoExitQueue))
	w.start(0, vfs.Default)
	w.start(1, vfs.Default)
	builder, _ := w.start(theBuilder, vfs.Default)
	w.start(theBuilder+1, vfs.Default)
	w.start(theBuilder+2, vfs.Default)
	_, stop := w.start(leaver, vfs.Default)
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), leaver, genesis.Member{}, fixture.Key(theBuilder), fixture.Key(theBuilder+1), fixture.Key(theBuilder+2))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	var witnessed verify.Checkpoint
	w.awaitStatus("a witnessed removal", builder, func(s client.Status) bool {
		return witnessed.UnmarshalText([]byte(s.Chain.Checkpoint)) == nil && witnessed.Amendments > 0
	})
	stop()
	id := w.vouchedBy(leaver)
	w.start(leaver, vfs.Default, func(o *Options) { o.Checkpoint, o.Join = witnessed, []string{builder.URL()} })
	w.awaitFinal(builder, id)
}
