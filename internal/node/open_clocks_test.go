//go:build sweeps && !realtime

package node

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// A suspend moves a machine's wall clock and its uptime, and not its steady clock.
type suspend struct{ slept atomic.Int64 }

func (s *suspend) clocks(o *Options) {
	booted := time.Now()
	o.Wall = func() time.Time { return time.Now().Add(time.Duration(s.slept.Load())) }
	o.Uptime = func() (string, time.Duration, error) { return "virtual", o.Wall().Sub(booted), nil }
}

// asleep holds back whatever is written to a suspended machine.
type asleep struct {
	http.ResponseWriter
	*suspend
}

func (a asleep) Write(p []byte) (int, error) {
	if a.slept.Load() > 0 {
		return len(p), nil
	}
	defer a.ResponseWriter.(http.Flusher).Flush()
	return a.ResponseWriter.Write(p)
}

// Virtual time has one steady clock for all nodes. So the blocks of one second stand for those of the whole suspend.
func TestAFollowerThatWakesFromASuspendDeniesNoFinalBatch(t *testing.T) {
	f, s := newFollowed(t), new(suspend)
	line := newLiar(t, f.builder)
	line.answer("^/v1/stream", func(w http.ResponseWriter, r *http.Request) {
		request := fixture.Must(http.NewRequestWithContext(r.Context(), r.Method, f.builder.URL()+r.URL.RequestURI(), nil))
		if answer, err := http.DefaultClient.Do(request); err == nil {
			defer answer.Body.Close()
			w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
			w.WriteHeader(answer.StatusCode)
			_, _ = io.Copy(asleep{w, s}, answer.Body)
		}
	})
	follower, _ := f.startFollower(vfs.NewMem(), from(line.Node), s.clocks)
	f.awaitSynced(follower)
	s.slept.Store(int64(12 * time.Second))
	missed := f.awaitHeight(f.builder, 0) + 4
	f.awaitFile(f.builder, missed)
	_, err := follower.BatchFile(t.Context(), missed)
	knownbug.Expect(t, 2270, isNotFound(err), "it has heard nothing for 12 s of its wall clock, and says %v", err)
}

// unheard is a machine whose line has not come back since its suspend.
type unheard struct {
	core.Machine
	*suspend
}

func (m unheard) Step(now core.Now, event core.Event) []core.Effect {
	if _, ok := event.(core.Received); ok && m.slept.Load() > 0 {
		return nil
	}
	return m.Machine.Step(now, event)
}

func TestABuilderThatWakesFromASuspendSealsNoExpiredItem(t *testing.T) {
	w, s := networkOf(t, fixture.NewChain(2, 4, 0)), new(suspend)
	relay, _ := w.start(0, vfs.NewMem())
	for n := 1; n < w.Genesis.Nodes()-1; n++ {
		w.start(n, vfs.NewMem())
	}
	builder, _ := w.start(w.Genesis.Nodes()-1, vfs.NewMem(), s.clocks, func(o *Options) {
		o.Machine = func(m core.Machine, _ core.Config) core.Machine { return unheard{m, s} }
	})
	w.eventually("readiness", builder.Ready)
	body := w.sendLiving(relay, 0, 10*time.Second)
	w.awaitCovered(builder, body.ID())
	s.slept.Store(int64(20 * time.Second))
	time.Sleep(time.Second)
	sealed := happensWithin(4*time.Second, func() bool {
		file, _ := builder.Seal(t.Context(), client.SealRequest{})
		return bytes.Contains(file, body)
	})
	knownbug.Expect(t, 2272, sealed, "it has sealed an item that expired over 10 s before")
}
