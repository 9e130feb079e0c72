package store

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// withBadPage fails each read of a file that touches the page at an offset.
func withBadPage(disk vfs.FS, name string, at int64) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, "/"+name) && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && op.Offset == at) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestAnUnreadablePageIsReportedAndCostsNoMoreThanItsContents(t *testing.T) {
	const page = 4 << 10
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	new(confirmed).work(l, 1)
	l.Close()
	sound := make(map[string][]byte)
	for _, name := range slices.DeleteFunc(files(disk, ""), func(name string) bool { return name == "LOCK" }) {
		sound[name] = contents(disk, name)
	}
	for name, data := range sound {
		for _, at := range []int{0, (len(data) - 1) / page * page} {
			zeroed := slices.Clone(data)
			clear(zeroed[at:min(at+page, len(data))])
			sound[name] = zeroed
			want, _, _ := recoverFrom(diskOf(sound))
			sound[name] = data
			got, reports, err := recoverFrom(withBadPage(diskOf(sound), name, int64(at)))
			if got.Damage = want.Damage; err != nil || reports == 0 || !reflect.DeepEqual(got.Stories, want.Stories) || len(got.Items) != len(want.Items) {
				t.Errorf("%s, at %d: %d reports, %v; %d items, want %d", name, at, reports, err, len(got.Items), len(want.Items))
			}
		}
		if _, reports, err := recoverFrom(withBadPage(diskOf(sound), name, -1)); err != nil || reports != 0 {
			t.Errorf("%s could be read at the second try, and there are %d reports, %v", name, reports, err)
		}
	}
}

// What is taken for damage is deleted in time, and these files are sound.
func TestADiskThatReadsNothingIsNotTakenForDamage(t *testing.T) {
	out := func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))
	}
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	logItems(t, l, 1, 3)
	l.Close()
	if got, _, err := recoverFrom(out(disk)); !errors.Is(err, syscall.EIO) {
		t.Errorf("the log opened with %d of its 3 items: %v", len(got.Items), err)
	}

	batches := fixture.Must(OpenBatches(out(vfs.NewMem()), dir))
	defer batches.Close()
	if err := errors.Join(batches.Put(1, []byte("one")), batches.Put(2, []byte("two"))); err != nil {
		t.Fatal(err)
	}
	if _, err := batches.Get(1); isDamage(err) || !errors.Is(err, syscall.EIO) {
		t.Errorf("reading a batch: %v", err)
	}
}

func TestAnOutageThatSparesWhatIsCachedIsNotTakenForDamage(t *testing.T) {
	for name, cached := range map[string]func(errorfs.Op) bool{
		"another file":  func(op errorfs.Op) bool { return strings.HasSuffix(op.Path, batchName(2)) },
		"its last page": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt && op.Offset == 4<<10 },
	} {
		away := false
		batches := fixture.Must(OpenBatches(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
			if away && (reads && !cached(op) || op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return syscall.EIO
			}
			return nil
		})), dir))
		defer batches.Close()
		if err := errors.Join(batches.Put(1, slices.Repeat([]byte{1}, 6<<10)), batches.Put(2, []byte("two"))); err != nil {
			t.Fatal(err)
		}
		away = true
		if _, err := batches.Get(1); isDamage(err) || !errors.Is(err, syscall.EIO) {
			t.Errorf("with %s in the cache: %v", name, err)
		}
		away = false
		if _, err := batches.Get(1); err != nil {
			t.Errorf("once the disk is back: %v", err)
		}
	}
}

func TestAFullDiskTellsAnUnreadablePageFromAnOutage(t *testing.T) {
	for _, away := range []bool{false, true} {
		disk := vfs.NewMem()
		l, _ := open(t, disk)
		logItems(t, l, 1, 4)
		l.Close()
		full := beforeEachWrite(withBadPage(disk, files(disk, ".items")[0], 4<<10), func(op errorfs.Op) error {
			switch {
			case op.Kind == errorfs.OpFileWrite:
				return syscall.ENOSPC
			case away && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData):
				return syscall.EIO
			}
			return nil
		})
		if got, reports, err := recoverFrom(full); away != errors.Is(err, syscall.EIO) || !away && (err != nil || reports == 0 || len(got.Items) != 3) {
			t.Errorf("the disk is away: %v. The start has %d items and %d reports, %v", away, len(got.Items), reports, err)
		}
	}
}
