package node

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func clockOffBy(d time.Duration) func(*Options) {
	return func(o *Options) { o.Wall = func() time.Time { return time.Now().Add(d) } }
}

// replacedAfterASlowWipe wipes one of a final batch's two witnesses. Some nodes then run for a while with clocks that are a minute slow.
// It reports whether the builders, on old disks and with all clocks right, serve another batch while the second witness is away.
func replacedAfterASlowWipe(t *testing.T, slow ...int) bool {
	const first, second = 3, 4 // the builders
	w := networkOf(t, fixture.NewChain(3, 2, 2*time.Second))
	var disks [5]*vfs.MemFS
	var apis [5]*client.Node
	var stops [5]func()
	up := func(off time.Duration, nodes ...int) {
		for _, n := range nodes {
			apis[n], stops[n] = w.start(n, disks[n], clockOffBy(off))
		}
	}
	down := func(nodes ...int) {
		for _, n := range nodes {
			stops[n]()
		}
	}
	for n := range disks {
		disks[n] = vfs.NewCrashableMem()
	}
	up(0, 0, 1, 2, first, second)
	w.awaitLaunch(apis[:]...)
	down(2)
	w.awaitFile(apis[first], w.awaitHeight(apis[first], 0)+2)
	oldFirst, oldSecond := disks[first].CrashClone(vfs.CrashCloneCfg{}), disks[second].CrashClone(vfs.CrashCloneCfg{})
	final := w.awaitHeight(apis[first], 0) + 3
	w.awaitFile(apis[first], final)
	file := fixture.Must(apis[first].BatchFile(t.Context(), final))
	down(first, second, 0, 1)

	disks[1], disks[first], disks[second] = vfs.NewCrashableMem(), oldFirst, oldSecond
	up(-time.Minute, slow...)
	w.awaitHeight(apis[1], 1)
	time.Sleep(10 * time.Second)
	down(slow...)

	up(0, 1, 2, first, second)
	time.Sleep(30 * time.Second)
	if again, err := apis[first].BatchFile(t.Context(), final); err == nil {
		return !bytes.Equal(file, again)
	}
	w.awaitStatus("the survey", apis[first], func(s client.Status) bool { return strings.Contains(s.Chain.NotVoting, "started on empty disks") })
	up(0, 0)
	w.awaitFile(apis[first], w.awaitHeight(apis[0], final)+2)
	return false
}

// By a slow clock an old notice seems to have been sealed after the relay's start, and so to be above all that it has forgotten.
func TestASlowClockDoesNotMakeAWipedRelayAWitness(t *testing.T) {
	if replacedAfterASlowWipe(t, 1, 2) {
		t.Error("two batches were served as final at one height")
	}
}

func TestNorDoesItIfOneBuilderIsAsSlow(t *testing.T) {
	if replacedAfterASlowWipe(t, 1, 2, 3) {
		t.Error("two batches were served as final at one height")
	}
}

// The two relays that confirm its clock are a quorum, and one of them is on an old disk. The relay and the builder that know better are away.
func TestASlowClockDoesNotEndAWipedBuildersDoubt(t *testing.T) {
	const wiped = 3
	w := networkOf(t, fixture.NewChain(3, 2, 2*time.Second))
	var disks [5]*vfs.MemFS
	var apis [5]*client.Node
	var stops [5]func()
	for n := range disks {
		disks[n] = vfs.NewCrashableMem()
		apis[n], stops[n] = w.start(n, disks[n])
	}
	w.awaitLaunch(apis[:]...)
	stops[2]()
	old := disks[1].CrashClone(vfs.CrashCloneCfg{})
	w.awaitFile(apis[wiped], w.awaitHeight(apis[wiped], 0)+3)
	for _, n := range []int{wiped, 4, 0, 1} {
		stops[n]()
	}

	disks[1], disks[wiped] = old, vfs.NewCrashableMem()
	for _, n := range []int{1, 2, wiped} {
		apis[n], _ = w.start(n, disks[n], clockOffBy(-time.Minute))
	}
	time.Sleep(20 * time.Second)
	status := fixture.Must(apis[wiped].Status(t.Context()))
	if status.Height == 0 || !strings.Contains(status.Chain.NotVoting, "started on empty disks") {
		t.Errorf("at height %d, its reason for not voting is %q", status.Height, status.Chain.NotVoting)
	}
}

// Batches with true dates come after the one that has the item, so a search that stops at an old date would miss that.
func TestABuilderStillFindsAnItemOfAFalseDateThatIsSentAgain(t *testing.T) {
	const ahead = 200 * time.Second
	w := networkOf(t, fixture.NewChain(2, 1, 4*time.Second))
	disks := []vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}
	var apis [3]*client.Node
	var stops [3]func()
	restart := func(off time.Duration) {
		for _, stop := range stops {
			if stop != nil {
				stop()
			}
		}
		for n := range apis {
			apis[n], stops[n] = w.start(n, disks[n], clockOffBy(off))
		}
	}
	submit := func(relay *client.Node, body item.Body) {
		w.eventually("submit", func(ctx context.Context) error {
			_, err := relay.WithAck(client.AckLogged).Submit(ctx, body, w.Part(body).Proof)
			return err
		})
	}
	restart(0)
	w.awaitLaunch(apis[:]...)
	restart(ahead)
	it := w.Body(0).Decode()
	it.Expiry = item.TimeOf(time.Now().Add(ahead + 100*time.Second))
	body := fixture.Must(it.Encode())
	submit(apis[0], body)
	w.awaitFinal(apis[theBuilder], body.ID())
	want := fixture.Must(apis[theBuilder].Story(t.Context(), body.ID()))
	restart(0)
	time.Sleep(it.Expiry.Sub(item.TimeOf(time.Now())) - 100*time.Second)

	submit(apis[1], body)
	for range 200 {
		time.Sleep(100 * time.Millisecond)
		if got, err := apis[theBuilder].Story(t.Context(), body.ID()); err == nil && (got.State != want.State || got.Height != want.Height) {
			t.Fatalf("it was final at height %d, and is now %s", want.Height, got.State)
		}
	}
	got, err := apis[1].Story(t.Context(), body.ID())
	if err != nil || got.Height != want.Height {
		t.Errorf("it was final at height %d, and the second relay says %+v, %v", want.Height, got, err)
	}
}
