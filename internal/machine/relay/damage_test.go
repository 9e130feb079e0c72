package relay_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const folder = "relay"

// onFiles keeps relay 0's disk in a real store, on files that a test can damage.
type onFiles struct {
	*stage.Stage
	t     *testing.T
	files *vfs.MemFS
	log   *store.Log
}

func newOnFiles(t *testing.T, n *fixture.Network) *onFiles {
	d := &onFiles{Stage: stage.New(n), t: t, files: vfs.NewMem()}
	d.open()
	t.Cleanup(func() { d.log.Close() })
	d.Intercept = func(from int, effect core.Effect) core.Effect {
		written := make(chan error)
		done := func(err error) { written <- err }
		if e, ok := effect.(core.Log); ok && from == 0 {
			d.log.Append(e, done)
		} else if e, ok := effect.(core.Checkpoint); ok && from == 0 {
			d.log.Checkpoint(e, d.Time().Sub(fixture.Now), done)
		} else {
			return effect
		}
		if err := <-written; err != nil {
			t.Fatal(err)
		}
		return effect
	}
	return d
}

func (d *onFiles) open() {
	var err error
	if d.log, d.Nodes[0].Disk, err = store.OpenLog(d.files, folder, d.ID, slog.New(slog.DiscardHandler)); err != nil {
		d.t.Fatal(err)
	}
}

// restart damages the files of relay 0 while it is down. If the others are down too, they forget its column.
func (d *onFiles) restart(all bool, damage func(names []string)) {
	meanwhile := func() {
		d.log.Close()
		damage(slices.DeleteFunc(slices.Sorted(slices.Values(fixture.Must(d.files.List(folder)))), func(n string) bool { return n == "LOCK" }))
		d.open()
	}
	if all {
		restartAll(d.Stage, meanwhile)
		return
	}
	d.Kill(0)
	meanwhile()
	d.Start(0)
}

type harm int

const (
	unharmed harm = iota
	flipped
	truncated
	deleted
	harms
)

func (d *onFiles) harm(name string, h harm, random *rand.Rand) {
	path := d.files.PathJoin(folder, name)
	data := fixture.Must(d.files.UnsafeGetFileDataBuffer(path))
	switch h {
	case flipped:
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	case truncated:
		d.rewrite(path, data[:random.IntN(2)*random.IntN(len(data))])
	case deleted:
		d.files.Remove(path)
	}
}

func (d *onFiles) rewrite(path string, data []byte) {
	file := fixture.Must(d.files.Create(path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	fixture.Must(file.Write(data))
}

func (d *onFiles) stories(bodies []item.Body) map[item.ID]core.Story {
	stories := make(map[item.ID]core.Story)
	for _, body := range bodies {
		if story, known := d.Relay(0).Story(body.ID()); known {
			stories[body.ID()] = story
		}
	}
	return stories
}

func (d *onFiles) checkStories(bodies []item.Body, before map[item.ID]core.Story) {
	after, status := d.stories(bodies), d.Relay(0).Status()
	lost := 0
	for i, body := range bodies {
		was, is := before[body.ID()], after[body.ID()]
		alive, claimed := body.Expiry() > d.Time(), is.State == core.StateAccepted || is.State == core.StateCovered
		switch {
		case alive && claimed != d.Covered(body):
			d.t.Errorf("item %d is %q, and covered is %v", i, is.State, d.Covered(body))
		case status.Damage == 0 && (alive && !claimed || is.State == ""):
			d.t.Errorf("item %d is %q, and no damage is reported", i, is.State)
		case was.Final && is.Final && is.State != was.State:
			d.t.Errorf("item %d ended as %s, and now as %s", i, was.State, is.State)
		case is.State == core.StateLost:
			lost++
		}
	}
	if status.Lost != lost || !status.Ready {
		d.t.Errorf("%d items are lost, and the status is %+v", lost, status)
	}
}

func (d *onFiles) checkSendingAgain(bodies []item.Body) {
	bodies = slices.DeleteFunc(bodies, func(b item.Body) bool { return b.Expiry() < d.Time().Add(10*time.Second) })
	for _, body := range bodies {
		accept(d.t, d.Stage, 0, body)
	}
	d.restart(true, func([]string) {})
	d.Ticks(6)
	for i, body := range bodies {
		if story, _ := d.Relay(0).Story(body.ID()); story.State != core.StateCovered || !d.Covered(body) {
			d.t.Errorf("item %d was sent again, and is %q", i, story.State)
		}
	}
}

func TestAWipedRelayGetsItsColumnBackAndReportsTheLoss(t *testing.T) {
	s := newStage(3)
	accept(t, s, 0, s.Body(1))
	s.Ticks(2)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	s.Ticks(14)
	if status := s.Relay(0).Status(); status.Damage != 1 || status.Lost != 0 {
		t.Errorf("the status is %+v", status)
	}
	restartAll(s, func() {})
	s.Ticks(6)
	if story, _ := s.Relay(0).Story(s.Body(1).ID()); story.State != core.StateCovered || !s.Covered(s.Body(1)) {
		t.Errorf("the item did not reach the new disk: %+v", story)
	}
}

func TestAnItemThatOnlyPeersGaveBackIsLoggedAgainBeforeSuccess(t *testing.T) {
	s := newStage(3)
	accept(t, s, 0, s.Body(1))
	s.Ticks(2)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	s.Ticks(4) // ready, and before its first checkpoint
	accept(t, s, 0, s.Body(1))
	restartAll(s, func() {})
	if s.Ticks(6); !s.Covered(s.Body(1)) {
		t.Error("an item was accepted that was only in memory")
	}
}

func TestAnInvalidProofOnDiskIsALostItem(t *testing.T) {
	s := newStage(3)
	accept(t, s, 0, s.Body(1))
	restartAll(s, func() { s.Nodes[0].Disk.Items[0].Proof = s.Part(s.Body(2)).Proof })
	s.Ticks(6)
	if story, _ := s.Relay(0).Story(s.Body(1).ID()); story.State != core.StateLost || s.Relay(0).Status().Damage != 1 {
		t.Errorf("the story is %+v, and the status %+v", story, s.Relay(0).Status())
	}
}

// unknown is what a relay should say of an item that it has lost. It notices an expiry at its next tick.
func unknown(s *stage.Stage, story core.Story) core.State {
	if story.Expiry <= s.Time().Add(-set.DefaultTick) || story.Expiry <= s.Time() && story.State == core.StateUndecided {
		return core.StateUndecided
	}
	return core.StateLost
}

// The record that the item was included is cut off, and the one before it is not.
// No builder speaks here, so nothing can tell the relay the ending again.
func TestAnItemThatWasToldAsIncludedIsNeverToldAsExpired(t *testing.T) {
	for _, inColumn := range []bool{false, true} {
		d := newOnFiles(t, fixture.NewChain(2, 1, time.Second))
		body := lasting(d.Stage, 15*time.Second)
		accept(t, d.Stage, 0, body)
		d.Ticks(7)
		included := d.Nodes[0].Disk.Checkpoint // as the relay would write it on a notice
		included.Stories = []core.Story{d.stories([]item.Body{body})[body.ID()]}
		included.Stories[0].State, included.Stories[0].Height, included.Stories[0].Final = core.StateIncluded, 1, true
		if !inColumn {
			included.Column = core.Checkpoint{}.Column
		}
		stories := d.files.PathJoin(folder, slices.Min(fixture.Must(d.files.List(folder))))
		earlier := slices.Clone(fixture.Must(d.files.UnsafeGetFileDataBuffer(stories)))
		d.Intercept(0, included)
		d.restart(true, func([]string) { d.rewrite(stories, earlier) })
		for tick := range 40 {
			if d.Ticks(1); tick == 0 || tick == 15 { // before the doubt is on disk, and after
				d.restart(true, func([]string) {})
			} else if story, _ := d.Relay(0).Story(body.ID()); story.State == core.StateExpired || !inColumn && story.State != unknown(d.Stage, story) {
				t.Fatalf("in the column: %v; after %d ticks the story is %+v", inColumn, tick, story)
			}
		}
	}
}

// The copy has one item's beginning, and not its ending. A later item, which peers give back, shows that it is old.
func TestARelayThatFindsItsDiskOldDoesNotSayThatItsItemsExpired(t *testing.T) {
	d := newOnFiles(t, fixture.NewChain(2, 1, time.Second))
	early := lasting(d.Stage, 15*time.Second)
	accept(t, d.Stage, 0, early)
	d.Ticks(7)
	old := vfs.NewMem()
	fixture.Must(vfs.Clone(d.files, old, folder, folder))
	accept(t, d.Stage, 0, d.Body(1))
	d.Ticks(2)
	d.restart(false, func([]string) { d.files = old })
	d.Ticks(30)
	if story, _ := d.Relay(0).Story(early.ID()); story.State != core.StateUndecided {
		t.Errorf("it can't know what became of the item, and says %+v", story)
	}
}
