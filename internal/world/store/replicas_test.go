package store_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestReplicasSurviveAPowerCutUntilTheyAreForgotten(t *testing.T) {
	n, disk, quiet := fixture.NewNetwork(2, "free"), vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	tick := n.Genesis.Tick().At(fixture.Now)
	kept := n.Segment(tick, 0, 1, 2)
	in := proof.Aggregate{Set: fixture.Must(set.Of(kept, n.Segment(tick, 1, 3))), Cutoff: 7, Proof: n.Part(n.Body(1)).Proof}.Input()
	afterPowerCut := func() (seqs []uint64, last uint64) {
		log := fixture.Must(store.OpenReplicas(disk.CrashClone(vfs.CrashCloneCfg{}), "node/replicas", quiet))
		for page := fixture.Must(log.Read(0)); len(page) > 0; page = fixture.Must(log.Read(seqs[len(seqs)-1])) {
			for _, r := range page {
				if seqs = append(seqs, r.Seq); r.Statement() != in.Statement() || !slices.Equal(r.Proof, in.Proof) ||
					!slices.Equal(r.Open.Heads(), in.Heads) || len(r.Segments) != 1 || !slices.Equal(r.Segments[0].Bodies(), kept.Bodies()) {
					t.Fatalf("replica %d is not as it was written", r.Seq)
				}
			}
		}
		return seqs, log.Last()
	}
	var want []uint64
	const files, inFile = 3, 128
	for life := range 2 {
		log := fixture.Must(store.OpenReplicas(disk, "node/replicas", quiet))
		for i := range files * inFile / 2 {
			r := core.Replica{Seq: log.Last() + uint64(10*(i+1)), Input: in, Segments: []*set.Segment{kept}}
			if want = append(want, r.Seq); len(want) == files*inFile {
				r.Through, want = want[len(want)-3], want[len(want)-2:]
			}
			done := make(chan error)
			if log.Append(r, func(err error) { done <- err }); <-done != nil {
				t.Fatal("a write failed")
			}
			if i%95 > 1 {
				continue
			}
			if found, last := afterPowerCut(); !slices.Equal(found, want) || last != r.Seq {
				t.Fatalf("in life %d, after replica %d, the disk has %d of %d, up to %d", life, r.Seq, len(found), len(want), last)
			}
		}
		log.Close()
	}
	if names := fixture.Must(disk.CrashClone(vfs.CrashCloneCfg{}).List("node/replicas")); len(names) != 2 {
		t.Errorf("after a power cut the folder has %v, and needs only the manifest and the last file", names)
	}
}
