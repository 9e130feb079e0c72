package relay_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// restartUnable restarts every node. Relay 0 can't read some of its files for this one life.
func (d *onFiles) restartUnable(suffixes ...string) {
	d.restartOn(fixture.Unreadable(d.files, suffixes...))
}

func (d *onFiles) restartOn(disk vfs.FS) {
	restartAll(d.Stage, func() {
		d.log.Close()
		var err error
		if d.log, d.Nodes[0].Disk, err = store.OpenLog(disk, folder, d.ID, slog.New(slog.DiscardHandler)); err != nil {
			d.t.Fatal(err)
		}
	})
}

func (d *onFiles) named(suffix string) []string {
	return slices.DeleteFunc(fixture.Must(d.files.List(folder)), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// withEveryKindOfFile leaves an item in a file of segments, one in the checkpoint, and one in the log.
func withEveryKindOfFile(t *testing.T) (d *onFiles, filed, inline, logged item.Body) {
	d = newOnFiles(t, fixture.NewNetwork(2, "free"))
	var bundle []item.Body
	for i := range item.MaxBundle {
		it := d.Body(1000 + i).Decode()
		it.Expiry = d.Time().Add(100 * time.Second)
		bundle = append(bundle, fixture.Must(it.Encode()))
	}
	if code := sendBundle(t, d.Stage, bundleOf(d.Stage, bundle...)); code != "" {
		t.Fatal(code)
	}
	d.Ticks(14)
	inline = lasting(d.Stage, 100*time.Second)
	accept(t, d.Stage, 0, inline)
	if d.Ticks(14); len(d.named(".segments")) != 1 || len(d.named(".items")) != 0 {
		t.Fatalf("the relay has %v", d.named(""))
	}
	logged = lasting(d.Stage, 100*time.Second)
	accept(t, d.Stage, 0, logged)
	return d, bundle[0], inline, logged
}

func TestAReadErrorThatPassesLosesNoItem(t *testing.T) {
	for _, files := range []string{"checkpoint", ".segments", ".items", ".stories", "manifest", "checkpoint manifest"} {
		for when, ticks := range map[string]int{"at once": 0, "after a checkpoint": 14} {
			t.Run(files+", and a crash "+when, func(t *testing.T) {
				t.Parallel()
				d, filed, inline, logged := withEveryKindOfFile(t)
				bodies := []item.Body{filed, inline, logged}
				for range 2 {
					d.restartUnable(strings.Fields(files)...)
					d.Ticks(4)
					bodies = append(bodies, lasting(d.Stage, 100*time.Second))
					accept(t, d.Stage, 0, bodies[len(bodies)-1])
					d.Ticks(ticks)
				}
				for life := range 2 {
					d.restartUnable()
					d.Ticks(14)
					for i, body := range bodies {
						if story, _ := d.Relay(0).Story(body.ID()); story.State != core.StateCovered || !d.Covered(body) {
							t.Fatalf("in sound life %d, item %d is %q", life, i, story.State)
						}
					}
				}
				if status := d.Relay(0).Status(); status.Damage+status.Lost > 0 || len(d.named("checkpoint")) != 1 {
					t.Errorf("the relay has %v, and its status is %+v", d.named(""), status)
				}
			})
		}
	}
}

func TestADamagedFileOfSegmentsCostsOnlyItsOwnItems(t *testing.T) {
	d, filed, inline, logged := withEveryKindOfFile(t)
	d.restart(true, func([]string) { d.harm(d.named(".segments")[0], flipped, rand.New(rand.NewPCG(1, 1))) })
	for life := range 2 {
		d.Ticks(14)
		if story, _ := d.Relay(0).Story(filed.ID()); story.State != core.StateLost || !d.Covered(inline) || !d.Covered(logged) {
			t.Fatalf("in life %d the damaged item is %q; the others are covered: %v and %v", life, story.State, d.Covered(inline), d.Covered(logged))
		}
		d.restartUnable()
	}
}

func TestACheckpointThatComesBackHidesNoLaterItem(t *testing.T) {
	d, _, _, _ := withEveryKindOfFile(t)
	d.Ticks(14) // so that the checkpoint alone says how far the numbers went
	d.restartUnable("checkpoint")
	d.Ticks(4)
	body := lasting(d.Stage, 100*time.Second)
	accept(t, d.Stage, 0, body)
	d.restartUnable()
	if d.Ticks(6); !d.Covered(body) {
		t.Error("the item is lost")
	}
}
