package store

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// busyCheckpoint has a full segment for each of some ticks.
func busyCheckpoint(first, last int) core.Checkpoint {
	var segments []*set.Segment
	for tick := first; tick <= last; tick++ {
		segments = append(segments, network.Segment(fixture.Tick+set.Tick(tick), 0, slices.Repeat([]int{tick}, item.MaxBundle)...))
	}
	return core.Checkpoint{Column: proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Proof: proofOf(uint64(last))}, Through: uint64(last)}
}

func TestABusyRelaysCheckpointsWriteEachSegmentOnce(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	var got core.Recovered
	written := map[string]bool{}
	for tick := 1; tick <= 10; tick++ {
		want := busyCheckpoint(max(1, tick-3), tick)
		if err := logCheckpoint(l, want, 0); err != nil {
			t.Fatal(err)
		}
		for _, name := range append(files(disk, segmentsSuffix), checkpointFile) {
			if written[name] = true; fixture.Must(disk.Stat(disk.PathJoin(dir, name))).Size() > 1.1*item.MaxBundle*item.TypicalSize {
				t.Fatalf("at tick %d, %s has more than one segment", tick, name)
			}
		}
		if tick%2 == 1 {
			continue
		}
		if l, got = reopen(t, l, disk); !reflect.DeepEqual(got, core.Recovered{Checkpoint: want}) {
			t.Fatalf("at tick %d it found another checkpoint, with %d damaged places", tick, got.Damage)
		}
	}
	if left := files(disk, segmentsSuffix); len(written) != 10+1 || len(left) != 4 {
		t.Errorf("it wrote %d files, and %d are left", len(written), len(left))
	}
}

func TestALostFileOfSegmentsIsWrittenAgainOrElseIsDamage(t *testing.T) {
	for _, running := range []bool{true, false} {
		disk := vfs.NewMem()
		l, _ := open(t, disk)
		err := logCheckpoint(l, busyCheckpoint(1, 1), 0)
		if err = errors.Join(err, disk.Remove(disk.PathJoin(dir, files(disk, segmentsSuffix)[0]))); running {
			err = errors.Join(err, logCheckpoint(l, busyCheckpoint(1, 1), 0))
		}
		if _, got := reopen(t, l, disk); err != nil || (got.Damage == 0) != running || (got.Column.Proof != nil) != running {
			t.Errorf("running: %v; %d damaged places: %v", running, got.Damage, err)
		}
	}
}

// One operation fails, each in its turn, and in some of those runs the power is cut before every other.
func TestFilesOfSegmentsSurvivePowerLossAndDiskErrors(t *testing.T) {
	for failing, step := 0, 0; failing <= step; failing++ {
		var c confirmed
		disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 3))
		step = -1000
		l, _ := open(t, beforeEachWrite(disk, func(op errorfs.Op) error {
			if step++; failing%32 == 0 {
				if err := c.survivesPowerLoss(disk, rng); err != nil {
					t.Errorf("at step %d, at %s: %v", step, op.Path, err)
				}
			}
			if step == failing {
				return errorfs.ErrInjected
			}
			return nil
		}))
		step, l.column.inlineBytes = 0, 0
		c.work(l, 1)
		if err := c.survivesPowerLoss(disk, rng); err != nil || len(files(disk, segmentsSuffix)) == 0 {
			t.Fatalf("with an error at step %d: %v", failing, err)
		}
		l.Close()
	}
}
