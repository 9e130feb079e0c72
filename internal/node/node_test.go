package node

import (
	"bytes"
	"context"
	"flag"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/item"
)

// leastParallel tests run at once unless -parallel says otherwise. They mostly wait for ticks, and two at a time take over ten minutes.
const leastParallel = 4

func TestMain(m *testing.M) {
	if runtime.GOMAXPROCS(0) < leastParallel {
		_ = flag.Set("test.parallel", strconv.Itoa(leastParallel))
	}
	virtual.Main(func() int {
		const wal = "github.com/cometbft/cometbft/libs/autofile." // CometBFT never closes its log's head
		goleak.VerifyTestMain(m, goleak.IgnoreCurrent(), goleak.IgnoreTopFunction(wal+"(*AutoFile).closeFileRoutine"), goleak.IgnoreTopFunction(wal+"OpenAutoFile.func1"))
		return 0
	})
}

// The test network is two relays and a builder, in this process.
const theBuilder = 2

type network struct {
	*fixture.Network
	t   *testing.T
	dir string
	// booted is when its machine started, in virtual time.
	booted time.Time
	// socket, if set, is that of relay 0's prover.
	socket string

	mu        sync.Mutex
	addresses map[string]string // where each roster address listens in its present life
}

func newNetwork(t *testing.T) *network { return networkOf(t, fixture.NewNetwork(2, "free")) }

func networkOf(t *testing.T, n *fixture.Network) *network {
	t.Parallel()
	return serialNetwork(t, n)
}

func serialNetwork(t *testing.T, n *fixture.Network) *network {
	virtual.Time()
	w := &network{Network: n, t: t, dir: t.TempDir(), booted: time.Now(), addresses: make(map[string]string)}
	for n := range w.Genesis.Nodes() {
		if m := w.Genesis.Member(n); !m.Vacant() {
			m.Address = w.Genesis.Describe(n)
		}
	}
	return w
}

func (w *network) listen(name string) (net.Listener, error) {
	l, err := virtual.Listen()
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.addresses[name] = l.Addr().String()
	}
	return l, err
}

func (w *network) dial(ctx context.Context, name string) (net.Conn, error) {
	w.mu.Lock()
	address := w.addresses[name]
	w.mu.Unlock()
	return virtual.Dial(ctx, address)
}

// start runs a node until stop is called, or the test ends.
func (w *network) start(n genesis.Node, disk vfs.FS, changes ...func(*Options)) (api *client.Node, stop func()) {
	clients := fixture.Must(virtual.Listen())
	ctx, cancel := context.WithCancel(context.Background())
	dir := filepath.Join(w.dir, strconv.Itoa(n))
	socket := map[genesis.Node]string{0: w.socket}[n]
	var running sync.WaitGroup
	running.Go(func() {
		opts := Options{
			Genesis: w.Genesis, Key: fixture.Key(n), Dir: dir, ProverSocket: socket, Log: slog.New(slog.NewTextHandler(w.t.Output(), nil)),
			Seams: Seams{Disposable: true, Dial: w.dial, Listen: w.listen, ListenAPI: virtual.ListenAt, APIListener: clients, FS: disk},
		}
		if virtual.Active() {
			opts.Uptime = func() (string, time.Duration, error) { return "virtual", time.Since(w.booted), nil }
		}
		for _, change := range changes {
			change(&opts)
		}
		if err := Run(ctx, opts); err != nil {
			w.t.Errorf("%s: %v", w.Genesis.Describe(n), err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	w.t.Cleanup(stop)
	return client.NewNode("http://"+clients.Addr().String(), nil), stop
}

// eventually repeats try until it succeeds. Its limit only ends a test that has hung.
func (w *network) eventually(what string, try func(context.Context) error) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			w.t.Fatalf("%s: %v", what, err)
		}
	}
}

// liveBody returns an item that expires by the real clock.
func (w *network) liveBody(nonce int) item.Body {
	it := w.Body(nonce).Decode()
	it.Expiry = item.TimeOf(time.Now().Add(100 * time.Second))
	return fixture.Must(it.Encode())
}

func (w *network) submit(relay *client.Node) item.ID {
	w.t.Helper()
	body := w.liveBody(0)
	w.eventually("submit", func(ctx context.Context) error {
		_, err := relay.Submit(ctx, body, w.Part(body).Proof)
		return err
	})
	return body.ID()
}

// awaitSealed requires the builder's first batch to verify, and to be that one item.
func (w *network) awaitSealed(builder *client.Node, id item.ID) {
	w.t.Helper()
	var file []byte
	w.eventually("the first batch", func(ctx context.Context) (err error) {
		file, err = builder.BatchFile(ctx, 1)
		return err
	})
	sealed := fixture.Must(batch.Read(bytes.NewReader(file)))
	if err := sealed.Verify(w.ID, w.Prover); err != nil || sealed.Len() != 1 || sealed.Parts[0].Entries[0].ID != id {
		w.t.Fatalf("batch of %d items, want only %v: %v", sealed.Len(), id, err)
	}
}

func TestAnItemIsSealedAndShowsInTheMetrics(t *testing.T) {
	w := newNetwork(t)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitSealed(builder, w.submit(relay))

	metrics := string(fixture.Must(relay.Metrics(t.Context())))
	for _, want := range []string{"tidewater_pool_items 1\n", "tidewater_pool_bytes 300\n", `tidewater_task_seconds_count{lane="tick"}`} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %q", want)
		}
	}
	if strings.Contains(metrics, `tidewater_peer_bytes_total{direction="out",kind="bodies"} 0`) {
		t.Error("the item's body was not counted")
	}
}

func TestARelayThatIsStoppedHandsItsItemsOn(t *testing.T) {
	w := newNetwork(t)
	relay, stop := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	id := w.submit(relay.WithAck(client.AckLogged))
	stop()
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitSealed(builder, id)
}

func TestAReplicatedItemSurvivesOnTheBuildersDiskAlone(t *testing.T) {
	w := newNetwork(t)
	disk := vfs.NewCrashableMem()
	relay, stop := w.start(0, vfs.NewMem())
	_, stopPeer := w.start(1, vfs.NewMem())
	_, stopBuilder := w.start(theBuilder, disk)
	id := w.submit(relay)
	synced := disk.CrashClone(vfs.CrashCloneCfg{})
	stop()
	stopPeer()
	stopBuilder()

	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, synced)
	w.eventually("the item's coverage", func(ctx context.Context) error {
		_, err := builder.Coverage(ctx, id)
		return err
	})
}

func TestAnAnsweredItemSurvivesPowerLossEverywhere(t *testing.T) {
	w := newNetwork(t)
	disk := vfs.NewCrashableMem()
	relay, stop := w.start(0, disk)
	_, stopPeer := w.start(1, vfs.NewMem())
	id := w.submit(relay.WithAck(client.AckLogged))
	synced := disk.CrashClone(vfs.CrashCloneCfg{})
	stopPeer()
	stop()

	w.start(0, synced)
	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitSealed(builder, id)
}
