package app

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
)

var network = fixture.NewChain(1, 1, time.Second)

func watch(log io.Writer) Watch {
	return Watch{slog.New(slog.NewTextHandler(log, nil)), prometheus.NewCounterVec(prometheus.CounterOpts{Name: "calls"}, []string{"outcome"})}
}

func draft() *chain.Draft {
	return fixture.Must(new(chain.Ledger).Draft(network.ID, chain.LimitsOf(network.Genesis), 0, network.Aggregate(network.Segment(fixture.Tick, 0, 1, 2))))
}

func host(n byte) fair.Source { return edge.SourceOf(&net.TCPAddr{IP: net.IPv4(n, 0, 0, 1)}) }

func TestOnlyAReasonIsFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			check func() (string, error)
			want  core.Code
		}{
			"content":  {func() (string, error) { return "", nil }, ""},
			"a reason": {func() (string, error) { return "%d" + strings.Repeat("€", 100), nil }, core.CodeDeclined},
			"an error": {func() (string, error) { return "no", errors.New("secret") }, core.CodeChecker},
			"a panic":  {func() (string, error) { panic("secret") }, core.CodeChecker},
			"an exit":  {func() (string, error) { runtime.Goexit(); return "", nil }, core.CodeChecker},
			"slow":     {func() (string, error) { time.Sleep(time.Hour); return "", nil }, core.CodeChecker},
		} {
			checker, began := NewChecker(func(context.Context, item.Body) (string, error) { return c.check() }, watch(io.Discard)), time.Now()
			switch r := checker.Check(t.Context(), host(1), network.Body(1)); {
			case time.Since(began) > checkTime:
				t.Errorf("%s: it took %v", name, time.Since(began))
			case r == nil && c.want == "":
			case r == nil || r.Code != c.want || (r.RetryAfter > 0) != (c.want == core.CodeChecker) || strings.Contains(r.Detail, "secret"):
				t.Errorf("%s: got %+v", name, r)
			case r.Code == core.CodeDeclined && r.Detail != "%d"+strings.Repeat("€", 66):
				t.Errorf("%s: the client is told %q", name, r.Detail)
			}
		}
		time.Sleep(time.Hour)
	})
}

func TestAFloodGetsItsShareOfAChecker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		checker := NewChecker(func(context.Context, item.Body) (string, error) { time.Sleep(60 * time.Millisecond); return "", nil }, watch(&log))
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() { checker.Check(t.Context(), host(1), network.Body(1)) })
		}
		synctest.Wait()
		if refusal := checker.Check(t.Context(), host(2), network.Body(2)); refusal != nil {
			t.Errorf("behind a flood: %v", refusal)
		}
		if flood.Wait(); strings.Count(log.String(), "\n") != 1 {
			t.Errorf("it logged:\n%s", &log)
		}
		time.Sleep(time.Second)
	})
}

func TestAnOrdererThatHangsIsNotCalledAgainUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		orderer := NewOrderer(func(context.Context, *batch.Batch) (batch.Order, error) {
			if calls.Add(1) == 1 {
				time.Sleep(2500 * time.Millisecond)
			}
			return batch.Order{Rest: batch.ByAge}, nil
		}, watch(io.Discard))
		var ordered []bool
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			d := draft()
			orderer.Order(ctx, d)
			cancel()
			ordered = append(ordered, d.Head.Ordered())
		}
		if !slices.Equal(ordered, []bool{false, false, true}) || calls.Load() != 2 {
			t.Errorf("%d calls ordered %v", calls.Load(), ordered)
		}
	})
}

func TestOnlyAClearAnswerAtTheSocketCounts(t *testing.T) {
	dir := fixture.Must(os.MkdirTemp("", "app")) // a socket's path must be short
	defer os.RemoveAll(dir)
	type answer struct {
		status int
		text   string
	}
	answers := make(chan answer, 1)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		want := map[string][]byte{"/check": network.Body(1), "/order": slices.Concat(network.Body(1), network.Body(2))}[r.URL.Path]
		if got, _ := io.ReadAll(r.Body); !slices.Equal(got, want) || r.ContentLength != int64(len(want)) {
			t.Errorf("%v had %d bytes, and said %d", r.URL, len(got), r.ContentLength)
		}
		a := <-answers
		w.WriteHeader(a.status)
		fmt.Fprint(w, a.text)
	})}
	go server.Serve(fixture.Must(net.Listen("unix", filepath.Join(dir, "s"))))
	defer server.Close()
	socket := NewSocket(filepath.Join(dir, "s"))
	defer socket.Close()

	for a, want := range map[answer]string{{204, ""}: "", {422, "broke\n"}: "broke", {422, ""}: "error", {200, "ok"}: "error", {500, "oops"}: "error"} {
		answers <- a
		if reason, err := socket.Check(t.Context(), network.Body(1)); (err != nil) != (want == "error") || err == nil && reason != want {
			t.Errorf("%v: %q, %v", a, reason, err)
		}
	}
	top := fmt.Sprintf(`{"top": ["%v"]`, network.Body(2).ID())
	for a, want := range map[answer]bool{
		{200, top + `}`}: true, {200, `{"rest": "age"}`}: true,
		{500, top + `}`}: false, {200, top}: false, {200, top + `, "rest": "luck"}`}: false, {200, top + `, "drop": []}`}: false,
		{200, fmt.Sprintf(`{"top": ["%v"]}`, network.Body(3).ID())}: false,
	} {
		answers <- a
		var log strings.Builder
		d := draft()
		NewOrderer(socket.Order, watch(&log)).Order(t.Context(), d)
		if d.Head.Ordered() != want || d.Batch.Order.IsDefault() == want || strings.Contains(log.String(), "default order") == want {
			t.Errorf("%v: the order is %+v, and the log says %q", a, d.Order, &log)
		}
	}
}
