package test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	appSocketVariable = "TIDEWATER_TEST_APP_SOCKET"
	appRelays         = 2
	appBuilders       = 4
	// An item of this amount is declined, and in a block it makes the application name an item that doesn't exist.
	unlucky = 13
)

// timed also catches an orderer that delays blocks; that gain was not measured. It is off since busy cores delay them too.
// Give it on an idle machine, as CI does. See journal/ordering.md.
var timed = flag.Bool("timed", false, "also fail on a block that is late, which only an idle machine can tell")

// serveApp is the outside program, which this test binary becomes. It puts the lowest fee first.
func serveApp(socket string) {
	_ = os.Remove(socket) // that of a life that was killed
	log.Fatal(http.Serve(fixture.Must(net.Listen("unix", socket)), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var bodies []item.Body
		for rest, _ := io.ReadAll(r.Body); len(rest) > 0; {
			var body item.Body
			body, rest, _ = item.Cut(rest)
			bodies = append(bodies, body)
		}
		cursed := slices.ContainsFunc(bodies, func(b item.Body) bool { return b.Decode().Amount == unlucky })
		switch {
		case r.URL.Path == "/check" && cursed:
			http.Error(w, "thirteen is unlucky", http.StatusUnprocessableEntity)
		case r.URL.Path == "/check":
			w.WriteHeader(http.StatusNoContent)
		case cursed:
			_ = json.NewEncoder(w).Encode(batch.Order{Top: []item.ID{{}}})
		default:
			var order batch.Order
			for _, body := range slices.SortedFunc(slices.Values(bodies), func(a, b item.Body) int { return int(a.Fee()) - int(b.Fee()) }) {
				order.Top = append(order.Top, body.ID())
			}
			_ = json.NewEncoder(w).Encode(order)
		}
	})))
}

// appSite is a network whose builders, and relay 0, share one application.
type appSite struct {
	*site
	socket string
	app    *launch.Process
	fees   sync.Map      // by ID, as text
	amount atomic.Uint64 // of the items that it sends now
}

func (s *appSite) startApp() {
	cmd := exec.Command(fixture.Must(os.Executable()))
	cmd.Env = append(os.Environ(), appSocketVariable+"="+s.socket)
	s.app = fixture.Must(launch.Start(cmd))
	s.Cleanup(s.app.Kill)
}

func (s *appSite) client(n int) *client.Node { return client.NewNode(s.api(n), nil) }

// item has a sender and a fee of its own.
func (s *appSite) item(n int, amount uint64) client.Submission {
	wallet := fixture.Must(client.NewWallet(s.genesis, item.NewKey([32]byte{byte(n), byte(n >> 8)})))
	made := fixture.Must(wallet.Prove(item.Item{Fee: uint64(n * 7919 % 10007), Amount: amount}))
	s.fees.Store(made.Body.ID().String(), made.Body.Fee())
	return made
}

// send keeps relay 1, which asks no application, supplied with items.
func (s *appSite) send(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for n := 1; wait.For(ctx, 50*time.Millisecond); n++ {
		made := s.item(n, s.amount.Load())
		sending.Go(func() { _, _ = s.client(1).Submit(ctx, made.Body, made.Proof) }) // there will be others
	}
}

// save writes a final batch to a file, once there is one.
func (s *appSite) save(height uint64) (name string, b *batch.Batch) {
	for {
		file, err := s.client(appRelays).FinalBatch(s.ctx, height)
		if err == nil {
			return s.write("batch", string(file)), fixture.Must(batch.Decode(file))
		} else if !wait.For(s.ctx, 100*time.Millisecond) {
			s.Fatalf("batch %d: %v", height, err)
		}
	}
}

// awaitOrder reads batches from the next on, until `tidewater verify` has listed so many with their fees rising, or falling.
// Every batch must be one or the other. It returns the last height.
func (s *appSite) awaitOrder(rising bool, batches int) uint64 {
	height := s.awaitReadyAbove(appRelays, 0).Height
	for batches > 0 {
		height++
		name, b := s.save(height)
		var fees []uint64
		for id := range strings.FieldsSeq(s.must("verify", "--list", "--checkpoint", s.must("checkpoint", "--api", s.api(0)), name)) {
			fee, _ := s.fees.Load(id)
			fees = append(fees, fee.(uint64))
		}
		if b.Order.IsDefault() {
			slices.Reverse(fees)
		}
		if !slices.IsSorted(fees) || len(fees) != b.Len() {
			s.Fatalf("batch %d has %d items and the order %+v, and its fees are %v", height, b.Len(), b.Order, fees)
		}
		if len(fees) > 2 && b.Order.IsDefault() != rising {
			batches--
		}
	}
	return height
}

// wantTold looks for a reason in the builders' logs, and an outcome in their metrics.
func (s *appSite) wantTold(reason, outcome string) {
	var logs, metrics string
	for n := appRelays; n < appRelays+appBuilders; n++ {
		logs, metrics = logs+s.log(n), metrics+string(fixture.Must(s.client(n).Metrics(s.ctx)))
	}
	if !regexp.MustCompile(`has the default order.*` + reason).MatchString(logs) {
		s.Errorf("no builder's log says %q", reason)
	}
	if !regexp.MustCompile(`app_calls_total{outcome="` + outcome + `"} [1-9]`).MatchString(metrics) {
		s.Errorf("no builder has counted a call as %s", outcome)
	}
}

// wantAnswer sends relay 0 an item until it gives a code, or "" for success, and fails on any other answer that is final.
func (s *appSite) wantAnswer(made client.Submission, code, detail string) {
	s.Helper()
	for {
		_, err := s.client(0).Submit(s.ctx, made.Body, made.Proof)
		p := client.AsProblem(err)
		if err == nil && code == "" || p != nil && p.Code == code && strings.Contains(p.Detail, detail) {
			return
		} else if p == nil || !p.Refused() || !wait.For(s.ctx, 100*time.Millisecond) {
			s.Fatalf("got %v, want %q", err, code)
		}
	}
}

// wantOnTime fails if a builder lost its turn, or a block came over half a tick after its interval.
func (s *appSite) wantOnTime(first, last uint64) {
	var blocks []*batch.Batch
	var longest time.Duration
	for height := first; height <= last; height++ {
		_, b := s.save(height)
		if n := len(blocks); n > 0 {
			longest = max(longest, b.Time.Sub(blocks[n-1].Time))
		}
		if first := chain.Turns(roster.New(s.genesis), height)[0]; b.Builder != first {
			s.Errorf("batch %d is builder %d's, in the turn of builder %d", height, b.Builder, first)
		}
		blocks = append(blocks, b)
	}
	if s.Logf("the longest of %d intervals was %v", len(blocks)-1, longest); longest > s.genesis.BlockInterval()+s.genesis.Tick().Of(0.5) {
		s.Error("a block was late")
	}
}

func TestAnOutsideProgramOrdersBlocksAndCannotHoldThemUp(t *testing.T) {
	s := &appSite{site: newSite(t, "--relays", fmt.Sprint(appRelays), "--builders", fmt.Sprint(appBuilders), "--block-interval", "750ms")}
	short := fixture.Must(os.MkdirTemp("", "app")) // as a socket's path must be
	t.Cleanup(func() { os.RemoveAll(short) })
	s.socket = filepath.Join(short, "s")
	s.startApp()
	for n := range s.genesis.Nodes() {
		if n == 1 {
			s.start(n)
		} else {
			s.start(n, "--app-socket", s.socket)
		}
	}
	for n := appRelays; n < s.genesis.Nodes(); n++ {
		s.awaitVoting(n)
	}
	sending, stop := context.WithCancel(s.ctx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stop()
	sender.Go(func() { s.send(sending) })

	first := s.awaitOrder(true, 1)
	accepted, fresh := s.item(10_001, 0), s.item(10_002, 0)
	s.wantAnswer(accepted, "", "")
	s.wantAnswer(s.item(10_003, unlucky), "declined", "thirteen is unlucky")

	s.app.Pause()
	s.app.AwaitFrozen()
	s.wantAnswer(fresh, "checker_failing", "")
	s.wantAnswer(accepted, "", "")
	s.awaitOrder(false, appBuilders)
	s.wantTold("deadline exceeded", "late")

	s.app.Kill()
	s.wantAnswer(fresh, "checker_failing", "")
	s.awaitOrder(false, 2)
	s.wantTold("connection refused", "failed")

	s.startApp()
	s.wantAnswer(fresh, "", "")
	s.awaitOrder(true, 1)

	s.amount.Store(unlucky)
	last := s.awaitOrder(false, 2)
	if *timed { // a busy machine may make the application late before it is wrong
		s.wantTold("is not in the batch", "failed")
		s.wantOnTime(first, last)
	}
}
