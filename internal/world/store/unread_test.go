package store

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// replicate plays a builder's life, which adds some replicas. If it finds none, it needs none of the earlier lives'.
func replicate(t *testing.T, disk vfs.FS, count int) (found, added []uint64) {
	r := fixture.Must(OpenReplicas(disk, dir, quiet))
	defer r.Close()
	for page := fixture.Must(r.Read(0)); len(page) > 0; page = fixture.Must(r.Read(found[len(found)-1])) {
		for _, one := range page {
			found = append(found, one.Seq)
		}
	}
	for i := range uint64(count) {
		one := core.Replica{Seq: r.Last() + 10*(i+1)}
		if found == nil {
			one.Through = r.Last()
		}
		if err := await(func(done func(error)) { r.Append(one, done) }); err != nil {
			t.Fatal(err)
		}
		added = append(added, one.Seq)
	}
	return found, added
}

func TestAReadErrorThatPassesLosesNoReplica(t *testing.T) {
	disk := vfs.NewMem()
	_, before := replicate(t, disk, 5)
	_, during := replicate(t, fixture.Unreadable(disk, files(disk, replicaSuffix)...), 2)
	if found, _ := replicate(t, disk, 0); !slices.Equal(found, slices.Concat(before, during)) {
		t.Errorf("it found %v, of %v and %v", found, before, during)
	}
}

func TestAFileOfReplicasThatComesBackHidesNoLaterOneThoughTheManifestWasLost(t *testing.T) {
	disk := vfs.NewMem()
	replicate(t, disk, 5)
	contents(disk, manifestFile)[headerBytes] ^= 1
	_, during := replicate(t, fixture.Unreadable(disk, files(disk, replicaSuffix)...), 2)
	if found, _ := replicate(t, disk, 0); !slices.Equal(found[1:], during) {
		t.Errorf("it found %v, and the later life had added %v", found, during)
	}
}

func TestStrayFilesBesideAJournalAreIgnored(t *testing.T) {
	strew := func(disk *vfs.MemFS, suffix string) {
		name := files(disk, suffix)[0]
		for _, stray := range []string{"._" + name, strings.TrimSuffix(name, suffix) + " copy" + suffix} {
			if err := (folder{disk, dir}).write(stray, contents(disk, name)); err != nil {
				t.Fatal(err)
			}
		}
	}
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	logItems(t, l, 1, 1)
	strew(disk, ".items")
	if _, got := reopen(t, l, disk); got.Damage > 0 || len(got.Items) != 1 {
		t.Errorf("the log has %d items and %d damaged places", len(got.Items), got.Damage)
	}
	disk = vfs.NewMem()
	_, added := replicate(t, disk, 2)
	strew(disk, replicaSuffix)
	if found, _ := replicate(t, disk, 0); !slices.Equal(found, added) {
		t.Errorf("it found the replicas %v, of %v", found, added)
	}
}

func TestFilesThatStayUnreadableGoOnceTheirStoriesWouldHave(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	new(confirmed).work(l, 1)
	bad := fixture.Unreadable(disk, append(files(disk, ".items"), checkpointFile)...)
	l, got := reopen(t, l, bad)
	for _, after := range []time.Duration{0, storyLife, storyLife + time.Second} {
		if err := logCheckpoint(l, core.Checkpoint{Through: got.Used}, fixture.Now.Add(after)); err != nil {
			t.Fatal(err)
		}
		if kept := after <= storyLife; kept != (len(files(disk, ".items")) > 0) || kept != (len(files(disk, asideSuffix)) > 0) {
			t.Errorf("after %v the folder has %v", after, files(disk, ""))
		}
	}
}

func TestAMarkThatCannotBeReadLetsNoKeyResume(t *testing.T) {
	l, _ := open(t, fixture.Unreadable(vfs.NewMem(), stoppedFile))
	fixture.Must(0, l.dir.setMark(stoppedFile, retired(item.Hash{1})))
	if l.Resume(item.Hash{1}, 0) == nil {
		t.Error("a key that has signed its own end may accept items")
	}
}

func TestAReadErrorThatPassesLosesNoHead(t *testing.T) {
	disk := vfs.NewMem()
	h := fixture.Must(OpenHeads(disk, dir, nil))
	h.Put(chain.Head{Height: 1})
	fixture.Must(0, errors.Join(h.SyncBelow(2), h.Close()))
	for life, disk := range []vfs.FS{fixture.Unreadable(disk, batchSuffix, ".staged"), disk} {
		h = fixture.Must(OpenHeads(disk, dir, func(error) {}))
		if _, found := h.Get(1); found != (life == 1) {
			t.Errorf("in life %d the head is found: %v", life, found)
		}
		fixture.Must(0, h.Close())
	}
}

func TestACheckpointLeavesATraceOfDamageForLaterStarts(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	logItems(t, l, 1, 1)
	l, _ = reopen(t, l, fixture.Unreadable(disk, files(disk, ".items")...))
	if err := logCheckpoint(l, core.Checkpoint{}, fixture.Now); err != nil {
		t.Fatal(err)
	}
	if _, got := reopen(t, l, disk); got.Used == 0 {
		t.Error("the era that the damage began is forgotten")
	}
}
