package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

func TestVerifyDoesNotCallABatchFromABuildersFolderFalse(t *testing.T) {
	t.Chdir(t.TempDir())
	n := fixture.NewChain(2, 1, time.Second)
	segment := n.Segment(fixture.Tick, 0, 1, 2)
	stored := batch.Batch{
		Network: n.ID, Height: 8, Time: fixture.Now, Proof: n.Aggregate(segment).Proof,
		Parts: []batch.Part{batch.NewPart(segment, func(item.ID, item.Body) bool { return true })},
	}
	folder := fixture.Must(store.OpenBatches(vfs.Default, "builder"))
	if err := errors.Join(n.Genesis.Save("genesis.json"), folder.Put(8, fixture.Must(stored.MarshalBinary())), folder.Close()); err != nil {
		t.Fatal(err)
	}
	const file = "builder/00000000000000000008.batch"
	_, err := execute(t, "verify", file)
	if exit, ok := errors.AsType[exitError](err); !ok || exit.ExitCode() != unknownStatus || !strings.Contains(err.Error(), "/v1/batches/") {
		t.Errorf("it says %v", err)
	}
}
