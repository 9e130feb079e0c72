package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// logged is what a consensus log has said is durable, by height.
type logged map[uint64][][]byte

// work saves four records at each of two heights, as an engine does: it starts afresh after an error, and once without.
func (l logged) work(w *WAL) (failures int) {
	for height := range uint64(2) {
		for n := range 4 {
			record := bytes.Repeat([]byte{byte(height), byte(n)}, 3000)
			all := append(slices.Clone(l[height]), record)
			var err error
			if n%3 == 0 {
				err = w.Replace(height, all)
			} else {
				err = w.Append([][]byte{record})
			}
			for ; err != nil; failures++ {
				err = w.Replace(height, all)
			}
			l[height] = all
		}
	}
	return failures
}

func (l logged) wantAfterPowerLoss(t *testing.T, disk *vfs.MemFS, rng *rand.Rand) {
	t.Helper()
	for _, left := range powerLosses(disk, rng) {
		w := fixture.Must(OpenWAL(left, "/consensus"))
		for height, want := range l {
			if got := fixture.Must(w.Read(height)); len(got) < len(want) || !slices.EqualFunc(got[:len(want)], want, bytes.Equal) {
				t.Fatalf("height %d has %d records, which don't begin with the %d that were saved", height, len(got), len(want))
			}
		}
	}
}

// In each run one step fails, from the making of the folder on, and the power is cut before every step.
func TestTheConsensusLogOutlivesAnErrorAndAPowerLossAtEveryStep(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for failing, steps := 1, 1; failing <= steps; failing++ {
		disk, l := vfs.NewCrashableMem(), logged{}
		steps = 0
		faulty := beforeEachWrite(disk, func(errorfs.Op) error {
			l.wantAfterPowerLoss(t, disk, rng)
			if steps++; steps == failing {
				return syscall.ENOSPC
			}
			return nil
		})
		w, err := OpenWAL(faulty, "/consensus")
		if err != nil {
			w = fixture.Must(OpenWAL(faulty, "/consensus"))
		}
		if failures := l.work(w); failures > 1 {
			t.Errorf("an error at step %d failed %d writes", failing, failures)
		}
		l.wantAfterPowerLoss(t, disk, rng)
	}
}

func TestALogThatIsSetAsideOutlivesAnErrorAndAPowerLossAtEveryStep(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for failing, steps := 1, 1; failing <= steps; failing++ {
		disk, l, unreadable := vfs.NewCrashableMem(), logged{}, false
		steps = 0
		faulty := beforeEachWrite(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if unreadable && op.Kind == errorfs.OpOpen {
				return syscall.EMFILE
			}
			return nil
		})), func(errorfs.Op) error {
			if !unreadable {
				return nil
			}
			for range 8 {
				l.wantAfterPowerLoss(t, disk, rng)
			}
			if steps++; steps == failing {
				return syscall.ENOSPC
			}
			return nil
		})
		w := fixture.Must(OpenWAL(faulty, "/consensus"))
		l.work(w)
		unreadable = true
		if _, err := w.Read(1); err == nil {
			t.Fatal("the log could be read")
		}
		later := [][]byte{[]byte("later")}
		for failures := 0; w.Replace(1, later) != nil; failures++ {
			if failures > 0 {
				t.Fatalf("an error at step %d failed two writes", failing)
			}
		}
		l[1] = append(l[1], later...)
		l.wantAfterPowerLoss(t, disk, rng)
	}
}

func TestDamageCostsTheConsensusLogOneRecord(t *testing.T) {
	disk, l := vfs.NewMem(), logged{}
	w := fixture.Must(OpenWAL(disk, dir))
	l.work(w)
	contents(disk, walName(1))[100] ^= 1
	if got := fixture.Must(w.Read(1)); !slices.EqualFunc(got, l[1][1:], bytes.Equal) {
		t.Errorf("%d records of %d are left", len(got), len(l[1]))
	}
	if err := w.Prune(1); err != nil || fixture.Must(w.Read(0)) != nil || fixture.Must(w.Read(1)) == nil {
		t.Errorf("height 0, and only that, should be pruned: %v", err)
	}
}
