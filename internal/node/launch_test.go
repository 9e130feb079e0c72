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
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A launching is of two relays and four builders, whose genesis was made just now.
type launching struct {
	*network
	apis  [6]*client.Node
	stops [6]func()
}

const launchRelays = 2

func newLaunch(t *testing.T) *launching {
	l := &launching{network: networkOf(t, fixture.NewChain(launchRelays, 4, 200*time.Millisecond))}
	l.Network = l.With(func(g *genesis.Genesis) { g.TimeMs = time.Now().UnixMilli() })
	l.restartAll()
	return l
}

func (l *launching) restart(n int, changes ...func(*Options)) {
	if l.stops[n] != nil {
		l.stops[n]()
	}
	l.apis[n], l.stops[n] = l.start(n, vfs.Default, append(changes, func(o *Options) { o.Disposable = false })...)
}

func (l *launching) restartAll(changes ...func(*Options)) {
	for n := range l.apis {
		l.restart(n, changes...)
	}
}

func (l *launching) give(word chain.Checkpoint) {
	for n := launchRelays; n < len(l.apis); n++ {
		l.restart(n, func(o *Options) { o.Checkpoint = word })
	}
}

// loseAll waits for a final batch, and then leaves only the keys and genesis.
func (l *launching) loseAll() {
	l.awaitLaunch(l.apis[:]...)
	for n, stop := range l.stops {
		stop()
		fixture.Must(0, os.RemoveAll(l.folder(n)))
	}
}

// voters counts the builders that need no word.
func (l *launching) voters() (count int) {
	for _, builder := range l.apis[launchRelays:] {
		if l.awaitStatus("the survey", builder, votesOrAsksForAWord).Chain.NotVoting == "" {
			count++
		}
	}
	return count
}

// word is renewed at a node, once every builder has asked for one.
func (l *launching) word(at int) chain.Checkpoint {
	if voters := l.voters(); voters > 0 {
		l.t.Fatalf("%d builders vote with no word", voters)
	}
	return l.renewAt(at)
}

func (l *launching) renewAt(n int) chain.Checkpoint {
	began := l.awaitStatus("its status", l.apis[n], func(client.Status) bool { return true }).Ticks
	return renew(l.awaitStatus("the builders' starts", l.apis[n], func(s client.Status) bool { return s.Ticks >= began+6 }))
}

func TestARenewedCheckpointLaunchesOnlyTheStartsThatItNames(t *testing.T) {
	for name, at := range map[string]int{"a relay's": 0, "a builder's": launchRelays} {
		t.Run(name, func(t *testing.T) {
			l := newLaunch(t)
			word := l.word(at)
			if why := l.awaitStatus("its reason", l.apis[launchRelays], votesOrAsksForAWord).Chain.NotVoting; !strings.Contains(why, "tidewater launch") {
				t.Errorf("it says %q", why)
			}
			l.give(word)
			l.loseAll()
			l.restartAll(func(o *Options) { o.Checkpoint = word })
			l.give(l.word(at))
			l.awaitLaunch(l.apis[:]...)
		})
	}
}

func TestAWordFromAFastClockExcusesNoLaterLoss(t *testing.T) {
	l := newLaunch(t)
	fast := l.word(0)
	fast.AsOf = fast.AsOf.Add(24 * time.Hour)
	l.give(fast)
	l.loseAll()
	// The word comes back only at the second start, so that its date is new to the first.
	l.restartAll()
	l.word(0)
	l.give(fast)
	l.give(l.word(0))
	l.awaitLaunch(l.apis[:]...)
}

// Such a snapshot has the starts that the word names. It shows only by the deletions that the guide asks for.
func TestAWordExcusesNoRestoreOfASnapshotFromBeforeItsUse(t *testing.T) {
	l, snapshots := newLaunch(t), t.TempDir()
	word := l.word(0)
	snapshot := func(n int) string { return filepath.Join(snapshots, l.Genesis.Describe(n)) }
	for n, stop := range l.stops {
		stop()
		fixture.Must(0, os.CopyFS(snapshot(n), os.DirFS(l.folder(n))))
	}
	l.restartAll(func(o *Options) { o.Checkpoint = word })
	l.awaitLaunch(l.apis[:]...)
	for n, stop := range l.stops {
		stop()
		fixture.Must(0, rollBack(l.folder(n), snapshot(n)))
		fixture.Must(0, os.RemoveAll(filepath.Join(l.folder(n), "tip")))
		fixture.Must(0, os.RemoveAll(filepath.Join(l.folder(n), "chain", "signed")))
	}
	l.restartAll(func(o *Options) { o.Checkpoint = word })
	l.give(l.word(0))
	l.awaitLaunch(l.apis[:]...)
}

// rollBack gives a folder a snapshot's files, and leaves no sign of that.
func rollBack(folder, snapshot string) error {
	return errors.Join(fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Remove(filepath.Join(folder, name))
	}), os.CopyFS(folder, os.DirFS(snapshot)))
}

func TestAWordOutlastsRestartsAndMayBeGivenAgain(t *testing.T) {
	l := newLaunch(t)
	first := l.word(0)
	l.restartAll()
	l.word(0)
	l.restart(launchRelays, func(o *Options) { o.Checkpoint = first })
	if voters := l.voters(); voters != 1 {
		t.Fatalf("%d builders vote, and one has the word", voters)
	}
	l.give(l.renewAt(0))
	if voters := l.voters(); voters != 4 {
		t.Fatalf("%d builders vote on the second word", voters)
	}
}

// launch does what `tidewater launch` does, at some builders.
func (l *launching) launch(builders ...int) {
	for _, b := range builders {
		fixture.Must(0, store.GiveLaunch(vfs.Default, l.folder(launchRelays+b)))
	}
}

func TestEveryLaunchNeedsAWordThatServesOnce(t *testing.T) {
	l := newLaunch(t)
	for range 2 {
		if voters := l.voters(); voters > 0 {
			t.Fatalf("%d builders vote with no word", voters)
		}
		l.launch(0, 1, 2, 3)
		l.awaitLaunch(l.apis[:]...)
		for n := launchRelays; n < len(l.apis); n++ {
			l.awaitStatus("the word's end", l.apis[n], func(client.Status) bool { return !store.HasLaunch(vfs.Default, l.folder(n)) })
		}
		l.loseAll()
		l.restartAll()
	}
}

func TestAWordForALaunchOutlastsRestartsBeforeIt(t *testing.T) {
	l := newLaunch(t)
	l.stops[0]()
	l.launch(0, 1, 2, 3)
	for n := 1; n < len(l.apis); n++ {
		l.restart(n)
	}
	l.restartAll()
	l.awaitLaunch(l.apis[:]...)
}

// One builder's word makes no launch, so one that never started can't begin a second chain for the others.
func TestOneBuildersWordLaunchesNothing(t *testing.T) {
	l := newLaunch(t)
	l.launch(0)
	time.Sleep(10 * time.Second)
	if voters := l.voters(); voters != 1 {
		t.Fatalf("%d builders vote, and one has the word", voters)
	}
}

func TestNoBackupFromBeforeALaunchBringsItsWordBack(t *testing.T) {
	for name, restore := range map[string]func(folder, backup string) error{
		"a copy": restoreAnew,
		"a snapshot that shows only by the guide's deletions": func(folder, backup string) error {
			return errors.Join(rollBack(folder, backup), os.RemoveAll(filepath.Join(folder, "chain", "signed")), store.GiveLaunch(vfs.Default, folder))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, backups := newLaunch(t), t.TempDir()
			backup := func(n int) string { return filepath.Join(backups, l.Genesis.Describe(n)) }
			l.voters()
			for _, stop := range l.stops {
				stop()
			}
			l.launch(0, 1, 2, 3)
			for n := range l.stops {
				fixture.Must(0, os.CopyFS(backup(n), os.DirFS(l.folder(n))))
			}
			l.restartAll()
			l.awaitLaunch(l.apis[:]...)
			for n, stop := range l.stops {
				stop()
				fixture.Must(0, restore(l.folder(n), backup(n)))
			}
			l.restartAll()
			if voters, copiesShow := l.voters(), store.Birth(vfs.Default, backups) != 0; voters > 0 && copiesShow {
				t.Fatalf("%d builders begin the chain again", voters)
			}
		})
	}
}

// The file is as 5d0383a8 writes it, while a builder waits for a word.
func TestAnOlderReleasesOriginIsReadAndItsDateIsNoStart(t *testing.T) {
	got, err := parseOrigin("3 7 99 1800000000000")
	if want := (origin{sureIn: 3, term: 7, startedIn: 99}); err != nil || got != want {
		t.Fatalf("got %+v, %v", got, err)
	}
	got.starts[0], got.starts[startsKept-1] = 1<<64-1, 5
	if again, err := parseOrigin(string(got.bytes())); err != nil || again != got {
		t.Errorf("%s is read as %+v, %v", got.bytes(), again, err)
	}
}
