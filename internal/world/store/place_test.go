package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// From each step on, a few fail. The power is cut before every step.
func TestACellNeverFallsBelowWhatWasSaved(t *testing.T) {
	for failing := range 4 {
		for first := range 20 {
			disk, rng, step := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), -1000
			var saved []byte
			check := func() {
				for _, left := range powerLosses(disk, rng) {
					if got, err := fixture.Must(OpenCell(left, dir)).Load(); err != nil || bytes.Compare(got, saved) < 0 {
						t.Errorf("%d steps fail from %d: it saved %v, and has %v, %v", failing, first, saved, got, err)
					}
				}
			}
			c := fixture.Must(OpenCell(beforeEachWrite(disk, func(errorfs.Op) error {
				check()
				if step++; first < step && step <= first+failing {
					return errorfs.ErrInjected
				}
				return nil
			}), dir))
			step = 0
			for value := range byte(8) {
				if c.Save([]byte{value}) == nil {
					saved = []byte{value}
				}
				check()
			}
			if !bytes.Equal(saved, []byte{7}) {
				t.Errorf("%d steps fail from %d, and the last value saved is %v", failing, first, saved)
			}
		}
	}
}

func TestNoCrashStagesABatchThatFailsItsCheck(t *testing.T) {
	unsound, file := errors.New("unsound"), make([]byte, 2*strideBytes)
	for _, verdict := range []error{unsound, nil} {
		disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
		want := func(staged bool) {
			for _, left := range powerLosses(disk, rng) {
				if got, _ := fixture.Must(OpenBatches(left, dir)).Staged(1, item.Hash{}); bytes.Equal(got, file) != staged {
					t.Errorf("the check says %v, and %d bytes are staged", verdict, len(got))
				}
			}
		}
		b := fixture.Must(OpenBatches(beforeEachWrite(disk, func(op errorfs.Op) error {
			if verdict != nil && op.Kind != errorfs.OpFileWrite {
				want(false)
			}
			return nil
		}), dir))
		write := func(w io.Writer) error {
			for stretch := range slices.Chunk(bytes.Clone(file), strideBytes/2) {
				if _, err := w.Write(stretch); err != nil {
					return err
				}
			}
			return verdict
		}
		if err := b.StageFrom(write, nil, 1, item.Hash{}); !errors.Is(err, verdict) {
			t.Errorf("got %v, want %v", err, verdict)
		}
		want(verdict == nil)
	}
}
