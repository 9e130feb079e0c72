package store_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestCopiesSurviveAPowerCutUntilTheyAreReplaced(t *testing.T) {
	n, disk, quiet := fixture.NewNetwork(2, "free"), vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	tick := n.Genesis.Tick().At(fixture.Now)
	kept := n.Segment(tick, 0, 1, 2)
	in := proof.Aggregate{Set: fixture.Must(set.Of(kept, n.Segment(tick, 1, 3))), Cutoff: 7, Proof: n.Part(n.Body(1)).Proof}.Input()
	copies, _, err := store.OpenCopies(disk, "node/copies", quiet)
	if err != nil {
		t.Fatal(err)
	}
	var want []uint64
	ages := []time.Duration{time.Minute + time.Millisecond}
	for seq := uint64(1); seq <= 70; seq++ { // over two files' worth
		c := core.Copy{Seq: seq, Input: in, Segments: []*set.Segment{kept}}
		if want = append(want, seq); seq == 70 {
			c.Through, c.Ages, want = 68, ages, want[68:]
		}
		done := make(chan error)
		if copies.Append(c, func(err error) { done <- err }); <-done != nil {
			t.Fatal("a copy failed")
		}
		if seq != 1 && seq < 69 {
			continue
		}
		_, found, err := store.OpenCopies(disk.CrashClone(vfs.CrashCloneCfg{}), "node/copies", quiet)
		if err != nil || !slices.EqualFunc(found, want, func(c core.Copy, seq uint64) bool {
			return c.Seq == seq && c.Statement() == in.Statement() && slices.Equal(c.Proof, in.Proof) &&
				slices.Equal(c.Open.Heads(), in.Heads) && slices.Equal(c.Segments[0].Bodies(), kept.Bodies()) &&
				(seq == 70 && slices.Equal(c.Ages, ages) || seq < 70 && c.Ages == nil)
		}) {
			t.Fatalf("after copy %d the disk has %d, and should have %v: %v", seq, len(found), want, err)
		}
	}
	copies.Close()
	if names := fixture.Must(disk.CrashClone(vfs.CrashCloneCfg{}).List("node/copies")); len(names) != 2 {
		t.Errorf("after a power cut the folder has %v, and needs only the manifest and the last file", names)
	}
}
