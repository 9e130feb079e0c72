package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAfterEveryDiskIsLostTheChainWaitsForAnOperatorsWordThatWorksOnce(t *testing.T) {
	for name, lose := range map[string]func(folder, backup string) error{
		"each is wiped":             func(folder, _ string) error { return os.RemoveAll(folder) },
		"each is a copy":            restoreAnew,
		"each is restored in place": restoreInPlace,
	} {
		t.Run(name, func(t *testing.T) {
			j := newJury(t)
			var word chain.Checkpoint
			startBuilder := func() {
				j.apis[juryBuilder], j.stops[juryBuilder] = j.start(juryBuilder, vfs.Default, func(o *Options) { o.Disposable, o.Checkpoint = false, word })
			}
			j.down(juryBuilder)
			fixture.Must(0, store.GiveLaunch(vfs.Default, j.folder(juryBuilder)))
			for range 2 {
				startBuilder()
				j.awaitFile(j.apis[juryBuilder], j.awaitTicks(juryBuilder, 8).Height+3)
				j.down(juryBuilder, 0, 1, 2)
				for n := range j.apis {
					j.loseDisk(t, n, lose)
				}
				j.up(0, 1, 2)
				startBuilder()
				s := j.awaitStatus("the survey", j.apis[juryBuilder], votesOrAsksForAWord)
				if s.Chain.NotVoting == "" {
					t.Fatalf("it votes after height %d, with the checkpoint %+v", s.Height, word)
				}
				word = renew(s)
				j.down(juryBuilder)
			}
		})
	}
}

// No older release wrote chain/origin.
func TestAnUpgradeOnTheNodesOwnFoldersNeedsNoWord(t *testing.T) {
	j := newJury(t)
	j.stopAfterCheckpoint()
	j.remove(juryBuilder, "chain/origin")
	j.up(0, 1, juryBuilder)
	j.awaitFile(j.apis[juryBuilder], j.awaitTicks(juryBuilder, 8).Height+3)
}

// The guide has chain/signed deleted after a restore. Relay 2 has its own disk, but may have been away.
func TestABackupFromBeforeTheUpgradeIsACopyEvenWithoutItsVotes(t *testing.T) {
	j := newJury(t)
	j.stopAfterCheckpoint()
	j.remove(juryBuilder, "chain/origin", "chain/signed")
	for _, n := range []int{0, 1, juryBuilder} {
		j.loseDisk(t, n, restoreAnew)
	}
	j.up(0, 1, 2, juryBuilder)
	s := j.awaitStatus("the survey", j.apis[juryBuilder], votesOrAsksForAWord)
	if copiesShow := store.Birth(vfs.Default, j.dir) != 0; copiesShow && s.Chain.NotVoting == "" {
		t.Fatalf("it votes after height %d, on the word of one relay", s.Height)
	}
}

func TestASlowClockMakesNoOldCheckpointAnOperatorsWord(t *testing.T) {
	j := newJury(t)
	var old chain.Checkpoint
	j.awaitFile(j.apis[juryBuilder], 3)
	fixture.Must(0, old.UnmarshalText([]byte(j.awaitTicks(juryBuilder, 8).Chain.Checkpoint)))
	j.down(juryBuilder, 0, 1, 2)
	for n := range j.apis {
		j.loseDisk(t, n, restoreAnew)
	}
	j.up(0, 1, 2)
	old.AsOf = old.AsOf.Add(time.Hour) // the only builder's clock is a quorum's, so the checkpoint is moved instead
	builder, _ := j.start(juryBuilder, vfs.Default, func(o *Options) { o.Disposable, o.Checkpoint = false, old })
	s := j.awaitStatus("the survey", builder, votesOrAsksForAWord)
	if copiesShow := store.Birth(vfs.Default, j.dir) != 0; copiesShow && s.Chain.NotVoting == "" {
		t.Fatalf("every folder is a copy, and it votes after height %d", s.Height)
	}
}

func TestASlowFirstStartMakesNoOldCheckpointAWordAtTheNext(t *testing.T) {
	j := newJury(t)
	if store.Birth(vfs.Default, j.dir) == 0 {
		t.Skip("this file system shows no copies")
	}
	var old chain.Checkpoint
	j.awaitFile(j.apis[juryBuilder], 3)
	fixture.Must(0, old.UnmarshalText([]byte(j.awaitTicks(juryBuilder, 8).Chain.Checkpoint)))
	j.awaitFile(j.apis[juryBuilder], j.awaitTicks(juryBuilder, 8).Height+3)
	j.down(juryBuilder, 0, 1, 2)
	for n := range j.apis {
		j.loseDisk(t, n, restoreAnew)
	}
	j.up(0, 1, 2)
	note := func() string {
		text, _ := os.ReadFile(filepath.Join(j.folder(juryBuilder), "chain", "origin", "value"))
		return string(text)
	}
	restored := note()
	builder, stop := j.start(juryBuilder, vfs.Default, func(o *Options) {
		o.Disposable, o.Wall = false, func() time.Time { return time.Now().Add(-10 * time.Minute) }
	})
	j.awaitStatus("its note", builder, func(s client.Status) bool { return note() != restored && s.Ticks >= 8 })
	stop()
	builder, _ = j.start(juryBuilder, vfs.Default, func(o *Options) { o.Disposable, o.Checkpoint = false, old })
	if s := j.awaitStatus("the survey", builder, votesOrAsksForAWord); s.Chain.NotVoting == "" {
		t.Fatalf("every folder is a copy, and it votes after height %d", s.Height)
	}
}

func TestASlowFirstStartMakesNoEarlierWordWorkAgain(t *testing.T) {
	j := newJury(t)
	launch := chain.Checkpoint{AsOf: item.TimeOf(time.Now())}
	j.stopAfterCheckpoint()
	for n := range j.apis {
		j.wipe(n)
	}
	builder, stop := j.start(juryBuilder, vfs.Default, func(o *Options) {
		o.Disposable, o.Wall = false, func() time.Time { return time.Now().Add(-10 * time.Minute) }
	})
	j.awaitStatus("its note", builder, func(client.Status) bool {
		_, err := os.Stat(filepath.Join(j.folder(juryBuilder), "chain", "origin", "value"))
		return err == nil
	})
	stop()
	j.up(0, 1, 2)
	builder, _ = j.start(juryBuilder, vfs.Default, func(o *Options) { o.Disposable, o.Checkpoint = false, launch })
	if j.awaitStatus("the survey", builder, votesOrAsksForAWord).Chain.NotVoting == "" {
		t.Fatal("it begins the chain again, on the word for the launch")
	}
}

// Builder 3 may have the only copy of a vote that builder 0 has forgotten. A start in a halt sees no block, which would end all doubt.
func TestABuilderOnACopyWaitsForEveryBuilder(t *testing.T) {
	for name, c := range map[string]struct {
		older, startsInHalt bool
		restore             func(folder, backup string) error
	}{
		"a copy": {restore: restoreAnew},
		"an older release's folder, from an archive":        {older: true, restore: restoreInPlace},
		"an older release's folder, copied after one start": {older: true, startsInHalt: true, restore: restoreAnew},
		"but not its own, at the second start":              {older: true, startsInHalt: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newChain(t, 4)
			builder, stop := w.start(theBuilder, vfs.Default)
			disks, stops := []vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}, make([]func(), 3)
			for i, disk := range disks {
				_, stops[i] = w.start(theBuilder+1+i, disk)
			}
			w.awaitFile(builder, 20)
			stops[2]()
			stop()
			folder, backup := w.folder(theBuilder), t.TempDir()
			if c.older {
				fixture.Must(0, os.RemoveAll(filepath.Join(folder, "chain", "origin")))
			}
			if c.startsInHalt {
				stops[1]()
				builder, stop = w.start(theBuilder, vfs.Default)
				w.awaitStatus("its note", builder, func(client.Status) bool {
					_, err := os.Stat(filepath.Join(folder, "chain", "origin", "value"))
					return err == nil
				})
				stop()
				w.start(theBuilder+2, disks[1])
			}
			if c.restore != nil {
				fixture.Must(0, errors.Join(os.CopyFS(backup, os.DirFS(folder)), c.restore(folder, backup)))
			}
			builder, _ = w.start(theBuilder, vfs.Default)
			s := w.awaitStatus("its verdict", builder, func(s client.Status) bool {
				return s.Ready && (s.Chain.NotVoting == "" || c.restore != nil && strings.Contains(s.Chain.NotVoting, "not heard from"))
			})
			if copiesShow := store.Birth(vfs.Default, w.dir) != 0; copiesShow && c.restore != nil && s.Chain.NotVoting == "" {
				t.Fatal("it votes")
			}
			w.start(theBuilder+3, disks[2])
			w.awaitFile(builder, s.Height+3)
		})
	}
}

// vouch waits until the builder asks for its operator's word, and restarts it with that.
func (j *jury) vouch() {
	s := j.awaitStatus("its request for a word", j.apis[juryBuilder], func(s client.Status) bool {
		return s.Chain != nil && strings.Contains(s.Chain.NotVoting, "--renew")
	})
	j.down(juryBuilder)
	j.apis[juryBuilder], j.stops[juryBuilder] = j.start(juryBuilder, vfs.Default, func(o *Options) {
		o.Checkpoint = renew(s)
	})
}

// renew does what `tidewater checkpoint --renew` does.
func renew(s client.Status) (word chain.Checkpoint) {
	fixture.Must(0, word.UnmarshalText([]byte(s.Chain.Renewable)))
	word.AsOf = item.TimeOf(time.Now())
	return word
}

func votesOrAsksForAWord(s client.Status) bool {
	return s.Ready && (s.Chain.NotVoting == "" || strings.Contains(s.Chain.NotVoting, "--renew"))
}

func restoreAnew(folder, backup string) error {
	return errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(backup)))
}

// restoreInPlace does what tar and rsync do with a backup that is a minute old: the folders stay, and new files get their old dates.
func restoreInPlace(folder, backup string) error {
	return fs.WalkDir(os.DirFS(backup), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		path := filepath.Join(folder, name)
		return errors.Join(os.Remove(path), vfs.Copy(vfs.Default, filepath.Join(backup, name), path), os.Chtimes(path, time.Time{}, fixture.Must(entry.Info()).ModTime().Add(-time.Minute)))
	})
}

// loseDisk empties a node's folder, or puts a copy in its place. Where no copy shows, it does what the guide asks after a snapshot.
func (j *jury) loseDisk(t *testing.T, n int, lose func(folder, backup string) error) {
	backup := t.TempDir()
	fixture.Must(0, os.CopyFS(backup, os.DirFS(j.folder(n))))
	fixture.Must(0, lose(j.folder(n), backup))
	if store.Birth(vfs.Default, backup) == 0 {
		fixture.Must(0, os.RemoveAll(filepath.Join(j.folder(n), "tip")))
		fixture.Must(0, os.RemoveAll(filepath.Join(j.folder(n), "chain", "signed")))
	}
}
