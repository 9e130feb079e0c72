package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	network = fixture.NewNetwork(1, "free")
	quiet   = slog.New(slog.DiscardHandler)
)

// The log doesn't check proofs, so these only have to differ.
func proofOf(n uint64) proof.Proof { return bytes.Repeat([]byte{byte(n), 1}, proof.Size/2) }

func entry(seq uint64) core.Log {
	return core.Log{Seq: seq, Bodies: []item.Body{network.Body(int(seq))}, Proof: proofOf(seq)}
}

func story(seq uint64, state core.State) core.Story {
	body := network.Body(int(seq))
	return core.Story{
		ID: body.ID(), State: state, Final: state == core.StateIncluded, Height: seq,
		Expiry: body.Expiry(), Segment: set.Name{Tick: fixture.Tick, Origin: 7},
	}
}

// checkpointThrough has one live segment, and one story.
func checkpointThrough(seq uint64) core.Checkpoint {
	column := fixture.Must(set.Of(network.Segment(fixture.Tick, 0, int(seq))))
	return core.Checkpoint{
		Column:  proof.Aggregate{Set: column, Cutoff: fixture.Now, Proof: proofOf(seq)},
		Through: seq,
		Stories: []core.Story{story(seq, core.StateIncluded)},
	}
}

// open gives the log a file for every two items, so that short tests cross files.
func open(t testing.TB, disk vfs.FS) (*Log, core.Recovered) {
	l, recovered, err := OpenLog(disk, dir, network.ID, quiet)
	if err != nil {
		t.Fatal(err)
	}
	l.items.fileBytes, l.items.fileGroups, l.stories.fileBytes, l.stories.fileGroups = 2*proof.Size, 1, 1, 1
	t.Cleanup(func() { l.Close() })
	return l, recovered
}

func reopen(t *testing.T, l *Log, disk vfs.FS) (*Log, core.Recovered) {
	l.Close()
	return open(t, disk)
}

func await(start func(done func(error))) error {
	result := make(chan error)
	start(func(err error) { result <- err })
	return <-result
}

func logItem(l *Log, seq uint64) error {
	return await(func(done func(error)) { l.Append(entry(seq), done) })
}

func logItems(t *testing.T, l *Log, first, last uint64) {
	for seq := first; seq <= last; seq++ {
		if err := logItem(l, seq); err != nil {
			t.Fatal(err)
		}
	}
}

func logCheckpoint(l *Log, c core.Checkpoint, now item.Time) error {
	c.Now = now
	return await(func(done func(error)) { l.Checkpoint(c, now.Sub(fixture.Now), done) })
}

func seqs(recovered core.Recovered) (list []uint64) {
	for _, e := range recovered.Items {
		list = append(list, e.Seq)
	}
	return list
}

func files(disk vfs.FS, suffix string) []string { return fixture.Must(folder{disk, dir}.list(suffix)) }

func TestABundleComesBackWholeAndInOrderBetweenSingleItems(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	entries := []core.Log{entry(1), entry(2), entry(3)}
	for nonce := range item.MaxBundle - 1 {
		entries[1].Bodies = append(entries[1].Bodies, network.Body(item.MaxBundle-nonce))
	}
	for _, e := range entries {
		if err := await(func(done func(error)) { l.Append(e, done) }); err != nil {
			t.Fatal(err)
		}
	}
	if _, got := reopen(t, l, disk); !reflect.DeepEqual(got, core.Recovered{Items: entries}) {
		t.Errorf("it found %v, and %d damaged places", seqs(got), got.Damage)
	}
}

func TestACheckpointReplacesTheItemsBeforeIt(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	logItems(t, l, 1, 7)
	if err := logCheckpoint(l, checkpointThrough(5), fixture.Now); err != nil {
		t.Fatal(err)
	}
	if got := files(disk, ".items"); len(got) != 2 {
		t.Errorf("files %v, want only those of items 5 to 6, and 7", got)
	}
	l, got := reopen(t, l, disk)
	if want := (core.Recovered{Checkpoint: checkpointThrough(5), Items: []core.Log{entry(6), entry(7)}}); !reflect.DeepEqual(got, want) {
		t.Errorf("recovered items %v through %d, stories %v", seqs(got), got.Through, got.Stories)
	}

	// Once everything has left, the log is a few bytes, but still knows where it had got to.
	if err := logCheckpoint(l, core.Checkpoint{Through: 7}, fixture.Now); err != nil {
		t.Fatal(err)
	}
	_, got = reopen(t, l, disk)
	if left := files(disk, ".items"); len(left) > 0 || got.Through != 7 || got.Column.Proof != nil {
		t.Errorf("files %v, through %d, a proof of %d bytes", left, got.Through, len(got.Column.Proof))
	}
}

func TestALeaseAndARelaysOwnLargeBundleComeBack(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	logItems(t, l, 3, 3)
	late, leased := entry(2), checkpointThrough(1)
	for nonce := range item.MaxBundle {
		late.Bodies = append(late.Bodies, network.Body(10+nonce))
	}
	leased.SparesUntil = fixture.Tick + 12
	if err := errors.Join(await(func(done func(error)) { l.Append(late, done) }), logCheckpoint(l, leased, fixture.Now)); err != nil {
		t.Fatal(err)
	}
	if _, got := reopen(t, l, disk); !reflect.DeepEqual(got, core.Recovered{Checkpoint: leased, Items: []core.Log{late, entry(3)}}) {
		t.Errorf("it found %v, a lease until %d, and %d damaged places", seqs(got), got.SparesUntil, got.Damage)
	}
}

func TestStoriesAloneOutliveAPowerCutAndLeaveTheRestAsItWas(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l, _ := open(t, disk)
	logItems(t, l, 1, 3)
	ending := story(3, core.StateIncluded)
	for _, c := range []core.Checkpoint{checkpointThrough(1), {Stories: []core.Story{ending}, StoriesOnly: true}} {
		if err := logCheckpoint(l, c, fixture.Now); err != nil {
			t.Fatal(err)
		}
	}
	_, got := reopen(t, l, disk.CrashClone(vfs.CrashCloneCfg{}))
	if !slices.Contains(got.Stories, ending) || got.Through != 1 || !slices.Equal(seqs(got), []uint64{2, 3}) || got.Damage != 0 {
		t.Errorf("stories %v, through %d, items %v, damage %d", got.Stories, got.Through, seqs(got), got.Damage)
	}
}

func TestTheNewestStoryIsKeptForTheRetention(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	expiry := story(1, "").Expiry
	for _, step := range []struct {
		now         item.Time
		write, want []core.Story
	}{
		{fixture.Now, []core.Story{story(1, core.StateAccepted)}, []core.Story{story(1, core.StateAccepted)}},
		{fixture.Now, []core.Story{story(1, core.StateIncluded)}, []core.Story{story(1, core.StateIncluded)}},
		{expiry.Add(storyLife) - 1, nil, []core.Story{story(1, core.StateIncluded)}},
		{expiry.Add(storyLife), nil, nil},
	} {
		if err := logCheckpoint(l, core.Checkpoint{Stories: step.write}, step.now); err != nil {
			t.Fatal(err)
		}
		var got core.Recovered
		if l, got = reopen(t, l, disk); !slices.Equal(got.Stories, step.want) {
			t.Errorf("%v after expiry: %v, want %v", step.now.Sub(expiry), got.Stories, step.want)
		}
	}
}

func TestARenewedStoryIsKeptForAnotherRetention(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	renewed := story(1, core.StateUndecided)
	renewed.Renewed = renewed.Expiry.Add(time.Hour)
	for _, write := range [][]core.Story{{renewed}, nil} {
		if err := logCheckpoint(l, core.Checkpoint{Stories: write}, renewed.Renewed.Add(core.StoryRetention)); err != nil {
			t.Fatal(err)
		}
		var got core.Recovered
		if l, got = reopen(t, l, disk); !slices.Equal(got.Stories, []core.Story{renewed}) {
			t.Errorf("the disk has %v", got.Stories)
		}
	}
}

// A file is kept for its longest-lived item, and may also hold the beginning of another's story.
func TestAnEndingIsNotForgottenBeforeItsBeginning(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		disk := vfs.NewMem()
		l, _ := open(t, disk)
		lasting, ending := story(2, core.StateIncluded), story(1, core.StateIncluded)
		lasting.Expiry = ending.Expiry.Add(time.Minute)
		write := func(now item.Time, stories ...core.Story) {
			if err := logCheckpoint(l, core.Checkpoint{Stories: stories}, now); err != nil {
				t.Fatal(err)
			}
			if restarts {
				l, _ = reopen(t, l, disk)
			}
		}
		write(fixture.Now, story(1, core.StateCovered), lasting)
		write(fixture.Now, ending)
		write(ending.Expiry.Add(storyLife))
		if _, got := reopen(t, l, disk); slices.Contains(got.Stories, story(1, core.StateCovered)) {
			t.Errorf("a final story went back to covered; restarts: %v", restarts)
		}
	}
}

func TestItemsThatArriveDuringASyncShareTheNext(t *testing.T) {
	var syncs atomic.Int32
	syncing, resume := make(chan struct{}), make(chan struct{})
	mem := vfs.NewMem()
	l, _ := open(t, beforeEachWrite(mem, func(op errorfs.Op) error {
		if isSync(op) && strings.HasSuffix(op.Path, ".items") && syncs.Add(1) == 1 {
			close(syncing)
			<-resume
		}
		return nil
	}))
	const burst = 1 + maxGroup
	var order []uint64
	for seq := uint64(1); seq <= burst; seq++ {
		l.Append(entry(seq), func(err error) {
			if err == nil {
				order = append(order, seq)
			}
		})
		<-syncing
	}
	close(resume)
	l.Close()
	if syncs.Load() != 2 || len(order) != burst || !slices.IsSorted(order) {
		t.Errorf("%d syncs confirmed %v", syncs.Load(), order)
	}
	written := len(contents(mem, files(mem, ".items")[0]))
	if perItem := written / burst; perItem > proof.Size+300+2*headerBytes {
		t.Errorf("%d bytes written for each item", perItem)
	}
}

func TestAStuckDiskRefusesInsteadOfQueueing(t *testing.T) {
	resume := make(chan struct{})
	l, _ := open(t, beforeEachWrite(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			<-resume
			return errorfs.ErrInjected
		}
		return nil
	}))
	const more = maxGroup + maxWaiting + 1
	results, e := make(chan error, more), entry(1)
	for range more {
		l.Append(e, func(err error) { results <- err })
	}
	if err := <-results; !errors.Is(err, ErrBehind) {
		t.Errorf("the first answer is %v", err)
	}
	close(resume)
	l.Close()
	if err := logItem(l, 2); !errors.Is(err, ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestALogThatFilledItsDiskMakesRoomAsItemsExpire(t *testing.T) {
	var full atomic.Bool
	disk := beforeEachWrite(vfs.NewMem(), func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	})
	l, _ := open(t, disk)
	logItems(t, l, 1, 4)
	full.Store(true)
	for seq := range uint64(20) {
		if logItem(l, 5+seq) == nil {
			t.Fatal("a full disk confirmed an item")
		}
	}
	for _, step := range []struct {
		after time.Duration
		files int
	}{{0, 2}, {item.MaxLifetime, 2}, {item.MaxLifetime + clockSlack + time.Second, 0}} {
		err := logCheckpoint(l, checkpointThrough(4), fixture.Now.Add(step.after))
		if left := files(disk, ""); err == nil || len(left) != 2+step.files { // and the lock and the manifest
			t.Errorf("after %v: error %v, files %v", step.after, err, left)
		}
	}
}

// The manifest is written in place, which a full disk allows.
func TestItemsThatWereDeletedBeforeTheirStoriesWereSavedCountAsDamage(t *testing.T) {
	for _, savedAfterAll := range []bool{false, true} {
		var full atomic.Bool
		disk := beforeEachWrite(vfs.NewMem(), func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		})
		l, _ := open(t, disk)
		logItems(t, l, 1, 4)
		full.Store(true)
		late := fixture.Now.Add(item.MaxLifetime + clockSlack + time.Second)
		if logCheckpoint(l, checkpointThrough(4), fixture.Now) == nil || logCheckpoint(l, checkpointThrough(4), late) == nil {
			t.Fatal("a full disk took a checkpoint")
		}
		if full.Store(!savedAfterAll); savedAfterAll && logCheckpoint(l, checkpointThrough(4), late) != nil {
			t.Fatal("a disk with room took none")
		}
		if _, r := reopen(t, l, disk); len(r.Items) > 0 || (r.Damage == 0) != savedAfterAll {
			t.Errorf("a restart finds %d items, %d stories and damage in %d places", len(r.Items), len(r.Stories), r.Damage)
		}
	}
}

// forgetful is a disk as Linux has it: a failed sync marks its pages clean, so they are still read, but never written.
type forgetful struct {
	*vfs.MemFS
	failing bool
	stale   map[string]span // by path
}

type forgetfulFile struct {
	vfs.File
	disk  *forgetful
	path  string
	dirty span
}

func (d *forgetful) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.MemFS.Create(path, c)
	return &forgetfulFile{File: f, disk: d, path: path}, err
}

func (d *forgetful) OpenReadWrite(path string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.MemFS.OpenReadWrite(path, c, opts...)
	return &forgetfulFile{File: f, disk: d, path: path}, err
}

func (f *forgetfulFile) Write(p []byte) (int, error) {
	f.dirty.end += int64(len(p))
	return f.File.Write(p)
}

func (f *forgetfulFile) WriteAt(p []byte, at int64) (int, error) {
	if s, stale := f.disk.stale[f.path]; stale && at <= s.start && s.end <= at+int64(len(p)) {
		delete(f.disk.stale, f.path)
	}
	return f.File.WriteAt(p, at)
}

func (f *forgetfulFile) SyncData() error { return f.Sync() }

func (f *forgetfulFile) Sync() error {
	if f.disk.failing {
		f.disk.stale[f.path] = f.dirty
		return syscall.EIO
	}
	f.dirty.start = f.dirty.end
	return f.File.Sync()
}

func TestAnItemThatARestartFindsIsDurableThoughItsFirstSyncFailed(t *testing.T) {
	disk := &forgetful{MemFS: vfs.NewCrashableMem(), stale: map[string]span{}}
	l, _ := open(t, disk)
	logItems(t, l, 1, 1)
	if disk.failing = true; logItem(l, 2) == nil {
		t.Fatal("a failed sync confirmed an item")
	}
	disk.failing = false
	_, found := reopen(t, l, disk)
	left := disk.CrashClone(vfs.CrashCloneCfg{})
	for path, s := range disk.stale {
		clear(fixture.Must(left.UnsafeGetFileDataBuffer(path))[s.start:s.end])
	}
	if _, r := open(t, left); !slices.Equal(seqs(r), seqs(found)) {
		t.Errorf("a restart found %v, which the relay then calls accepted, and after a power cut there are %v", seqs(found), seqs(r))
	}
}

func TestAFolderServesOneNodeOfOneNetwork(t *testing.T) {
	for name, write := range map[string]func(*Log) error{
		"an item":      func(l *Log) error { return logItem(l, 1) },
		"a checkpoint": func(l *Log) error { return logCheckpoint(l, checkpointThrough(1), fixture.Now) },
	} {
		disk := vfs.NewMem()
		l, _ := open(t, disk)
		if _, _, err := OpenLog(disk, dir, network.ID, quiet); err == nil {
			t.Fatal("a log that is in use was opened again")
		}
		if err := errors.Join(write(l), l.Close()); err != nil {
			t.Fatal(err)
		}
		if _, _, err := OpenLog(disk, dir, item.Network{9}, quiet); err == nil || !strings.Contains(err.Error(), network.ID.String()) {
			t.Errorf("%s of another network gave %v", name, err)
		}
		open(t, disk)
	}
}

func TestACheckpointSaysHowLongItsSegmentsHaveLapsed(t *testing.T) {
	c := checkpointThrough(1)
	for _, counted := range []bool{false, true} {
		for range c.Column.Set.Segments() {
			if counted {
				c.Lapsed = append(c.Lapsed, time.Minute+time.Duration(len(c.Lapsed))*time.Millisecond)
			}
		}
		if _, got, err := decodeCheckpoint(encodeCheckpoint(network.ID, c)); err != nil || !slices.Equal(got.Lapsed, c.Lapsed) || counted == (got.Lapsed == nil) {
			t.Errorf("wrote %v, and read %v: %v", c.Lapsed, got.Lapsed, err)
		}
	}
}

func TestACheckpointSaysWhatItsRelayHasSpent(t *testing.T) {
	for _, c := range []core.Checkpoint{{}, checkpointThrough(1)} {
		c.Spent = 330_000
		if _, got, err := decodeCheckpoint(encodeCheckpoint(network.ID, c)); err != nil || got.Spent != c.Spent || got.Lapsed != nil {
			t.Errorf("read %d, with the lapses %v: %v", got.Spent, got.Lapsed, err)
		}
	}
}

func TestACheckpointOfFormat2MayEndWithATick(t *testing.T) {
	for _, c := range []core.Checkpoint{{}, checkpointThrough(1)} {
		c.Lapsed = make([]time.Duration, len(slices.Collect(c.Column.Set.Segments())))
		encoded := binary.AppendVarint(encodeCheckpoint(network.ID, c), 3_600_000_000)
		if _, got, err := decodeCheckpoint(encoded); err != nil || got.Through != c.Through || got.Lapsed != nil {
			t.Errorf("read %v, with the lapses %v: %v", got.Through, got.Lapsed, err)
		}
	}
}

func TestARecordKeepsWhatItFollows(t *testing.T) {
	for _, bodies := range [][]item.Body{{network.Body(1)}, {network.Body(1), network.Body(2)}} {
		want := core.Log{Seq: 1, Bodies: bodies, Proof: checkpointThrough(1).Column.Proof, Follows: []set.Tick{8, 7, 300}}
		if got, err := decodeItem(slices.Concat(itemRecord(want).parts...)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%d items come back as %d, and follow %v: %v", len(bodies), len(got.Bodies), got.Follows, err)
		}
	}
}

func FuzzRecords(f *testing.F) {
	c := checkpointThrough(1)
	f.Add(slices.Concat(itemRecord(core.Log{Seq: 1, Bodies: []item.Body{network.Body(1)}, Follows: []set.Tick{7}}).parts...))
	f.Add(slices.Concat(itemRecord(core.Log{Seq: 1, Bodies: []item.Body{network.Body(1)}}).parts...))
	f.Add(bytes.TrimSuffix(encodeCheckpoint(network.ID, c), c.Column.Proof))
	f.Add(storiesRecord(c.Stories).parts[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		if stories, err := decodeStories(data); err == nil && !bytes.Equal(storiesRecord(stories).parts[0], data) {
			t.Fatal("stories changed")
		}
		data = slices.Concat(data, c.Column.Proof) // the other two end in a proof
		if e, err := decodeItem(data); err == nil && !bytes.Equal(slices.Concat(itemRecord(e).parts...), data) {
			t.Fatal("an item changed")
		}
		if id, first, err := decodeCheckpoint(data); err == nil {
			if _, second, err := decodeCheckpoint(encodeCheckpoint(id, first)); err != nil || !reflect.DeepEqual(first, second) {
				t.Fatalf("a checkpoint changed: %v", err)
			}
		}
	})
}
