package store

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// perRound stories begin in each round of a busy log, and end in the next.
const perRound = 100

func numbered(n int, ended bool) core.Story {
	s := core.Story{
		ID: sha256.Sum256(fmt.Append(nil, n)), State: core.StateCovered,
		Expiry: fixture.Now.Add(time.Duration(n) * 10 * time.Millisecond), Segment: set.Name{Tick: fixture.Tick, Origin: 7},
	}
	if ended {
		s.State, s.Final, s.Height = core.StateIncluded, true, uint64(1+n/perRound)
	}
	return s
}

// openBusy makes a table of each round's endings.
func openBusy(t *testing.T, disk vfs.FS) (*Log, core.Recovered) {
	l, recovered := open(t, disk)
	l.endings.least = perRound
	return l, recovered
}

func awaitTable(l *Log) {
	for l.endings.tabling.Load() {
		time.Sleep(100 * time.Microsecond)
	}
}

func playRound(l *Log, round int) error {
	var stories []core.Story
	for n := max(0, round-1) * perRound; n < (round+1)*perRound; n++ {
		stories = append(stories, numbered(n, n < round*perRound))
	}
	return logCheckpoint(l, core.Checkpoint{Stories: stories}, fixture.Now)
}

func playRounds(t *testing.T, l *Log, rounds int) {
	for round := range rounds {
		if err := playRound(l, round); err != nil {
			t.Fatal(err)
		}
		awaitTable(l)
	}
}

// checkRounds fails unless a start finds every story of so many rounds, and takes no ended one for open.
func checkRounds(disk vfs.FS, rounds int) error {
	l, got, err := OpenLog(disk, dir, network.ID, quiet)
	if err != nil {
		return err
	}
	defer l.Close()
	open := map[item.ID]bool{}
	for _, s := range got.Stories {
		open[s.ID] = !s.Final
	}
	for n := range rounds * perRound {
		want := numbered(n, true)
		ending, found, err := l.Ending(want.ID, want.Expiry*item.Time(n%2))
		if err != nil || found == open[want.ID] || found && ending != want || !found && n < (rounds-1)*perRound {
			return fmt.Errorf("story %d is open: %v, and its ending is %+v, %v", n, open[want.ID], ending, err)
		}
	}
	if got.Damage+l.Damage() > 0 {
		return fmt.Errorf("damage in %d and %d places", got.Damage, l.Damage())
	}
	return nil
}

func TestABusyLogKeepsAndReadsOnlyItsLastStories(t *testing.T) {
	const rounds = 50
	disk := vfs.NewMem()
	l, _ := openBusy(t, disk)
	playRounds(t, l, rounds)
	if kept := len(l.endings.journal); kept != perRound {
		t.Errorf("%d stories are in memory, and %d are open", kept, perRound)
	}
	l.Close()
	var buckets atomic.Int32
	l, got := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, tableSuffix) && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && op.Offset > headerBytes) {
			buckets.Add(1)
		}
		return nil
	})))
	if len(got.Stories) > 2*perRound || buckets.Load() > 0 {
		t.Errorf("a start has %d stories, and has read tables' stories %d times", len(got.Stories), buckets.Load())
	}
	first := numbered(0, true)
	others := make([]item.ID, 50_000) // two seconds of a gateway's items
	for n := range others {
		others[n] = numbered(-1-n, true).ID
	}
	done := []func(){l.ReadAhead([]item.ID{first.ID}, nil), l.ReadAhead(others, nil)}
	l.ReadAhead([]item.ID{first.ID, first.ID}, nil)()
	buckets.Store(0)
	for _, expiry := range []item.Time{0, 0, first.Expiry} {
		if ending, _, err := l.Ending(first.ID, expiry); ending != first || buckets.Load() > 0 {
			t.Errorf("it finds %+v, %v, in %d more reads", ending, err, buckets.Load())
		}
	}
	done[0]()
	if done[1](); len(l.endings.ahead.byID) > 0 {
		t.Errorf("%d lookups outlast their requests", len(l.endings.ahead.byID))
	}
	l.Close()
	if err := checkRounds(disk, rounds); err != nil {
		t.Error(err)
	}
}

func TestAQuietLogMakesNoTableAndForgetsItsStories(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	playRounds(t, l, 40)
	if _, found, _ := l.Ending(numbered(0, true).ID, 0); !found || len(files(disk, tableSuffix)) > 0 {
		t.Errorf("the first is found: %v; the tables are %v", found, files(disk, tableSuffix))
	}
	if err := logCheckpoint(l, core.Checkpoint{}, fixture.Now.Add(time.Hour)); err != nil || len(l.endings.journal) > 0 || l.endings.ended != 0 {
		t.Errorf("%v; it keeps %d stories, and counts %d endings", err, len(l.endings.journal), l.endings.ended)
	}
}

func TestATableIsKeptForTheRetention(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := openBusy(t, disk)
	playRounds(t, l, 5)
	last := numbered(4*perRound-1, true)
	for _, step := range []struct {
		now   item.Time
		found bool
	}{{last.Expiry.Add(storyLife) - 1, true}, {last.Expiry.Add(storyLife + time.Minute), false}} {
		if err := logCheckpoint(l, core.Checkpoint{}, step.now); err != nil {
			t.Fatal(err)
		}
		awaitTable(l)
		var got core.Recovered
		l, got = reopen(t, l, disk)
		if _, found, err := l.Ending(last.ID, 0); found != step.found || err != nil || got.Damage > 0 {
			t.Errorf("%v after its expiry it is found: %v, %v, with damage in %d places", step.now.Sub(last.Expiry), found, err, got.Damage)
		}
	}
	if left := files(disk, ".stories"); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

// The first life writes what format 7 did. So the second's first table is the migration of an older folder.
func TestNoKillOrPowerLossWhileTablesAreMadeCostsAStory(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	l, _ := open(t, disk)
	playRounds(t, l, 3)
	l.Close()
	var mu sync.Mutex
	confirmed, steps := 3, 0
	l, _ = openBusy(t, beforeEachWrite(disk, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		steps++
		for _, left := range append(powerLosses(disk, rng), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rng})) {
			if err := checkRounds(left, confirmed); err != nil {
				t.Errorf("step %d, at %s: %v", steps, op.Path, err)
			}
		}
		return nil
	}))
	for round := 3; round < 8; round++ {
		if err := playRound(l, round); err != nil {
			t.Fatal(err)
		}
		mu.Lock()
		confirmed = round + 1
		mu.Unlock()
		if round%2 == 0 { // or else the next round is written beside the table
			awaitTable(l)
		}
	}
	if l.Close(); len(files(disk, tableSuffix)) < 2 {
		t.Errorf("the tables are %v", files(disk, tableSuffix))
	}
}

func TestNoFailedWriteOfATableCostsAStory(t *testing.T) {
	for failing := int32(1); ; failing++ {
		disk, writes := vfs.NewCrashableMem(), new(atomic.Int32)
		writes.Store(-1 << 30)
		l, _ := openBusy(t, beforeEachWrite(disk, func(errorfs.Op) error {
			if writes.Add(1) == failing {
				return errorfs.ErrInjected
			}
			return nil
		}))
		writes.Store(0)
		for round := range 4 {
			err := playRound(l, round)
			if err != nil {
				err = playRound(l, round)
			}
			if err != nil {
				t.Fatalf("write %d failed, and round %d twice: %v", failing, round, err)
			}
			awaitTable(l)
		}
		l.Close()
		if err := checkRounds(disk.CrashClone(vfs.CrashCloneCfg{}), 4); err != nil {
			t.Fatalf("write %d failed: %v", failing, err)
		}
		if writes.Load() < failing {
			return
		}
	}
}

func TestAFileThatComesBackReopensNoStory(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := openBusy(t, disk)
	playRounds(t, l, 1)
	name := files(disk, ".stories")[0]
	beginnings := contents(disk, name)
	playRounds(t, l, 5)
	l.Close()
	if slices.Contains(files(disk, ""), name) || (folder{disk, dir}).write(name, beginnings) != nil {
		t.Fatal("the first file is still there, or can't be put back")
	}
	if err := checkRounds(disk, 5); err != nil {
		t.Error(err)
	}
}

func TestDamageToATableIsReportedAndNeverServed(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := openBusy(t, disk)
	playRounds(t, l, 4)
	l.Close()
	sound := map[string][]byte{}
	for _, name := range files(disk, "") {
		sound[name] = contents(disk, name)
	}
	name := tableName(2)
	whole := sound[name]
	harms := [][]byte{nil, whole[:len(whole)/2], whole[:headerBytes]}
	for at := 0; at < len(whole); at += 37 {
		harms = append(harms, slices.Clone(whole))
		harms[len(harms)-1][at] ^= 1
	}
	for i, harmed := range harms {
		if sound[name] = harmed; harmed == nil {
			delete(sound, name)
		}
		l, got := open(t, diskOf(sound))
		for n := range 3 * perRound {
			want := numbered(n, true)
			if ending, found, err := l.Ending(want.ID, 0); found && ending != want || !found && (n/perRound != 1 || err == nil && got.Damage == 0) {
				t.Fatalf("harm %d: story %d is %+v, %v", i, n, ending, err)
			}
		}
		if got.Damage+l.Damage() != 1 {
			t.Errorf("harm %d: damage in %d places at the start, and %d since", i, got.Damage, l.Damage())
		}
	}
}

// Builders can't tell an expired item's story again, so a story that is not found would be a 404.
func TestAFlippedBitInATableHidesNoStory(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := openBusy(t, disk)
	playRounds(t, l, 4)
	l.Close()
	harmed := map[string][]byte{}
	for _, name := range files(disk, "") {
		harmed[name] = contents(disk, name)
	}
	table := harmed[tableName(1)]
	for at := 0; at < len(table); at += 37 {
		table[at] ^= 1
		l, _ := open(t, diskOf(harmed))
		unreadable := 0
		for n := range perRound {
			want := numbered(n, true)
			if ending, _, err := l.Ending(want.ID, 0); err != nil {
				unreadable++
			} else if ending != want {
				t.Fatalf("after a flip in byte %d, story %d is %+v", at, n, ending)
			}
		}
		if unreadable > 2*bucketStories {
			t.Errorf("a flip in byte %d makes %d stories unreadable", at, unreadable)
		}
		table[at] ^= 1
	}
}

func TestAStoryThatStaysOpenOutlivesTheFilesThatTablesReplace(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l, _ := openBusy(t, disk)
	waiting := numbered(10*perRound, false)
	if err := logCheckpoint(l, core.Checkpoint{Stories: []core.Story{waiting}}, fixture.Now); err != nil {
		t.Fatal(err)
	}
	first := files(disk, ".stories")[0]
	playRounds(t, l, 5)
	if slices.Contains(files(disk, ""), first) {
		t.Fatal("the first file is still there")
	}
	if _, got := open(t, disk.CrashClone(vfs.CrashCloneCfg{})); !slices.Contains(got.Stories, waiting) {
		t.Errorf("it is not among the %d stories of the next start", len(got.Stories))
	}
}

// BenchmarkEnding looks for a new item among 13 minutes of tables at 25,000 items a second.
func BenchmarkEnding(b *testing.B) {
	l, _ := open(b, vfs.NewMem())
	stories := make([]filing, tableStories)
	for n := range stories {
		stories[n] = filing{numbered(n, true).ID, packed{final: true}}
	}
	for number := range uint64(300) {
		t := fixture.Must(l.dir.writeTable(1, 0, stories)) // all share a file, and each has its own salt
		t.earliest = item.Time(1 + 2600*number)
		t.latest = t.earliest.Add(item.MaxLifetime)
		l.endings.tables = append(l.endings.tables, t)
	}
	for name, expiry := range map[string]item.Time{"by its ID": 0, "with its expiry": 2600 * 300} {
		b.Run(name, func(b *testing.B) {
			for n := tableStories; b.Loop(); n++ {
				_, _, _ = l.Ending(numbered(n, true).ID, expiry)
			}
		})
	}
}
