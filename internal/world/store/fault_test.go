package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// confirmed is what a log has said is durable.
type confirmed struct {
	items       []uint64
	checkpoints []uint64
}

// work logs items first to first+5, with two checkpoints among them. It
// returns how many writes failed.
func (c *confirmed) work(l *Log, first uint64) (failures int) {
	note := func(list *[]uint64, seq uint64, err error) {
		if err != nil {
			failures++
		} else {
			*list = append(*list, seq)
		}
	}
	for i := range uint64(6) {
		seq := first + i
		note(&c.items, seq, logItem(l, seq))
		if i == 2 || i == 4 {
			note(&c.checkpoints, seq-1, logCheckpoint(l, checkpointThrough(seq-1), fixture.Now))
		}
	}
	return failures
}

// recoverFrom opens a disk, and fails if it yields anything that was never written.
func recoverFrom(disk vfs.FS) (got core.Recovered, corrupt int, err error) {
	l, got, err := OpenLog(disk, dir, network.ID, quiet)
	if err != nil {
		return got, 0, err
	}
	defer l.Close()
	for _, e := range got.Items {
		if !reflect.DeepEqual(e, entry(e.Seq)) || e.Seq <= got.Through {
			err = fmt.Errorf("item %d is altered, or is in the checkpoint through %d", e.Seq, got.Through)
		}
	}
	if got.Through > 0 && !reflect.DeepEqual(got.Column, checkpointThrough(got.Through).Column) {
		err = fmt.Errorf("the checkpoint through %d is altered", got.Through)
	}
	for _, s := range got.Stories {
		if s != story(s.Height, core.StateIncluded) {
			err = fmt.Errorf("story %+v is altered", s)
		}
	}
	return got, got.Damage, err
}

// missingFrom lists what was confirmed and is not there.
func (c *confirmed) missingFrom(got core.Recovered) (missing []string) {
	for _, seq := range c.items {
		if seq > got.Through && !slices.Contains(seqs(got), seq) {
			missing = append(missing, fmt.Sprint("item ", seq))
		}
	}
	// A checkpoint that is there must have its stories, confirmed or not.
	for _, seq := range append(slices.Clone(c.checkpoints), got.Through) {
		if seq > got.Through || seq > 0 && !slices.Contains(got.Stories, story(seq, core.StateIncluded)) {
			missing = append(missing, fmt.Sprint("checkpoint or story ", seq))
		}
	}
	return missing
}

// survivesPowerLoss fails if a power loss now could lose anything, or be taken for corruption.
func (c *confirmed) survivesPowerLoss(disk *vfs.MemFS, rng *rand.Rand) error {
	for _, left := range powerLosses(disk, rng) {
		got, corrupt, err := recoverFrom(left)
		if missing := c.missingFrom(got); err != nil || corrupt > 0 || missing != nil {
			return errors.Join(err, fmt.Errorf("missing %v, %d corrupt", missing, corrupt))
		}
	}
	return nil
}

// The power is cut before every write, sync, rename and deletion, in a new log
// and then in one that is recovering from a power loss of its own.
func TestPowerLossAtEveryStep(t *testing.T) {
	var c confirmed
	disk, rng, steps := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), 0
	for life := range uint64(3) {
		var torn *vfs.MemFS
		var atTear confirmed
		l, _ := open(t, beforeEachWrite(disk, func(op errorfs.Op) error {
			steps++
			if err := c.survivesPowerLoss(disk, rng); err != nil {
				t.Errorf("life %d, step %d, at %s: %v", life, steps, op.Path, err)
			}
			if op.Kind == errorfs.OpFileSyncData {
				torn, atTear = powerLosses(disk, rng)[1], c
			}
			return nil
		}))
		if failures := c.work(l, 1+10*life); failures > 0 {
			t.Fatalf("%d writes failed", failures)
		}
		if err := c.survivesPowerLoss(disk, rng); err != nil {
			t.Errorf("at the end of life %d: %v", life, err)
		}
		l.Close()
		disk, c = torn, atTear
	}
	t.Logf("cut the power at %d steps", steps)
}

// Each operation fails in turn, once or from then on. Nothing that is confirmed
// may be lost, and all must work again when the disk does.
func TestEveryDiskErrorIsSurvived(t *testing.T) {
	for _, lasts := range []int{1, 1000} {
		for first := 1; ; first++ {
			var c confirmed
			mem, rng, step := vfs.NewCrashableMem(), rand.New(rand.NewPCG(2, 2)), -1000
			l, _ := open(t, beforeEachWrite(mem, func(errorfs.Op) error {
				if step++; step >= first && step < first+lasts {
					return errorfs.ErrInjected
				}
				return nil
			}))
			step = 0
			c.work(l, 1)
			if step < first {
				break // every operation has had its turn
			}
			during := c.survivesPowerLoss(mem, rng)
			step = -1000
			failures := c.work(l, 11)
			if err := errors.Join(during, c.survivesPowerLoss(mem, rng)); err != nil || failures > 0 {
				t.Fatalf("%d errors from step %d: %d failures after they ended, %v", lasts, first, failures, err)
			}
			if left := files(mem, ".items"); len(left) > 2 {
				t.Fatalf("%d errors from step %d left %v", lasts, first, left)
			}
			l.Close()
		}
	}
}

// A killed process leaves unsynced records in the kernel's cache. The next one
// reads them, and will tell a client who asks again that they are durable.
func TestWhatIsRecoveredIsDurable(t *testing.T) {
	mem, killed := vfs.NewCrashableMem(), false
	l, _ := open(t, beforeEachWrite(mem, func(op errorfs.Op) error {
		if killed && isSync(op) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	logItems(t, l, 1, 1)
	killed = true
	if logItem(l, 2) == nil {
		t.Fatal("an item was confirmed without a sync")
	}
	_, got := reopen(t, l, mem)
	c := confirmed{items: seqs(got)}
	if err := c.survivesPowerLoss(mem, rand.New(rand.NewPCG(3, 3))); err != nil || len(c.items) != 2 {
		t.Errorf("recovered %v: %v", c.items, err)
	}
}

func TestAFlippedBitIsReportedAndNeverServed(t *testing.T) {
	var c confirmed
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	c.work(l, 1)
	l.Close()
	for _, name := range files(disk, "") {
		file := contents(disk, name)
		for at := 0; at < len(file)-headerBytes; at += 1 + at/8 { // densest in the header
			file[at] ^= 0x40
			got, corrupt, err := recoverFrom(disk)
			if err != nil || corrupt != 1 {
				t.Fatalf("%s, byte %d: %d reports, %v", name, at, corrupt, err)
			}
			if missing := c.missingFrom(got); name != checkpointFile && len(missing) > 2 {
				t.Fatalf("%s, byte %d: one bit lost %v", name, at, missing)
			}
			file[at] ^= 0x40
		}
	}
}

// A copy of a live folder has each file as it was at some moment, or not at all.
func TestACopyOfALiveFolderOpens(t *testing.T) {
	var moments []map[string][]byte
	disk := vfs.NewMem()
	l, _ := open(t, beforeEachWrite(disk, func(op errorfs.Op) error {
		if isSync(op) && op.Path != "node" && op.Path != "." {
			moment := make(map[string][]byte)
			for _, name := range files(disk, "") {
				moment[name] = slices.Clone(contents(disk, name))
			}
			moments = append(moments, moment)
		}
		return nil
	}))
	new(confirmed).work(l, 1)
	for _, moment := range moments { // a snapshot lacks nothing, whatever its manifest says
		copied := folder{vfs.NewMem(), dir}
		if err := copied.make(); err != nil {
			t.Fatal(err)
		}
		for name, data := range moment {
			fixture.Must(fixture.Must(copied.create(name)).Write(slices.Clone(data)))
		}
		if _, corrupt, err := recoverFrom(copied.fs); err != nil || corrupt > 0 {
			t.Fatalf("a snapshot of %v: %d corrupt, %v", files(copied.fs, ""), corrupt, err)
		}
	}
	rng := rand.New(rand.NewPCG(4, 4))
	for range 200 {
		copied := folder{vfs.NewMem(), dir}
		if err := copied.make(); err != nil {
			t.Fatal(err)
		}
		listed := rng.IntN(len(moments))
		for _, name := range slices.Sorted(maps.Keys(moments[listed])) {
			data, there := moments[listed+rng.IntN(len(moments)-listed)][name]
			if !there {
				continue
			}
			if name != checkpointFile { // the others may be in the middle of a write
				data = data[:len(data)-rng.IntN(2)*rng.IntN(len(data)+1)]
			}
			fixture.Must(fixture.Must(copied.create(name)).Write(slices.Clone(data)))
		}
		// Damage is reported only where the copy lacks something that its manifest lists.
		if _, corrupt, err := recoverFrom(copied.fs); err != nil || (corrupt > 0) != lacksWhatItLists(copied) {
			t.Fatalf("files %v: %d corrupt, %v", files(copied.fs, ""), corrupt, err)
		}
	}
}

func lacksWhatItLists(d folder) bool {
	m := manifest{dir: d}
	if err := m.load(); err != nil {
		return !errors.Is(err, fs.ErrNotExist) || len(files(d.fs, ".items")) > 0
	}
	for id, length := range m.lengths {
		names := files(d.fs, []string{".items", ".stories"}[id.journal])
		i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, fmt.Sprintf("%012d-", id.number)) })
		if i < 0 || int64(len(fixture.Must(d.read(names[i])))) < length {
			return true
		}
	}
	return m.checkpointed && len(files(d.fs, checkpointFile)) == 0
}
