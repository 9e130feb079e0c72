//go:build !realtime

package node

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

// A farHost gets each answer to a piece a round trip late, however many are on their way.
type farHost struct {
	backbone.Host
	roundTrip time.Duration
}

type farConn struct {
	net.Conn
	answers net.Conn
}

func (c farConn) Read(p []byte) (int, error) { return c.answers.Read(p) }

func (c farConn) Close() error { return errors.Join(c.answers.Close(), c.Conn.Close()) }

func (h farHost) Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error) {
	c, err := h.Host.Open(ctx, peer, service)
	if err != nil || service != deposit.Service {
		return c, err
	}
	near, far := net.Pipe()
	arrivals := make(chan func(), 1<<12)
	go func() {
		defer close(arrivals)
		for err := error(nil); err == nil; {
			var n int
			bytes := make([]byte, 4<<10)
			n, err = c.Read(bytes)
			due := time.Now().Add(h.roundTrip)
			arrivals <- func() { time.Sleep(time.Until(due)); _, _ = far.Write(bytes[:n]) }
		}
	}()
	go func() {
		defer far.Close()
		for arrive := range arrivals {
			arrive()
		}
	}()
	return farConn{c, near}, nil
}

func TestFinalKeepsUpWithBlocksThatAreCloserThanARoundTrip(t *testing.T) {
	const interval, roundTrip = 50 * time.Millisecond, 200 * time.Millisecond
	j := &jury{network: networkOf(t, fixture.NewChain(3, 1, interval))}
	j.up(0, 1, 2)
	builder, stop := j.start(juryBuilder, vfs.NewMem(), func(o *Options) {
		o.Services = func(h backbone.Host) backbone.Host { return farHost{h, roundTrip} }
	})
	s := j.awaitStatus("many blocks", builder, func(s client.Status) bool { return s.Height > 300 })
	if behind := time.Duration(s.Height-witnessedBy(s)) * interval; behind > 4*time.Second {
		t.Errorf("batch %d is decided, and only %d is final", s.Height, witnessedBy(s))
	}
	stop()
	time.Sleep(2 * roundTrip) // for the last answers
}

func TestNewRelaysJoinThroughARelayThatWasAwayForOverAHorizon(t *testing.T) {
	j, q := awaitingTwoNewcomers(t, 2*time.Second)
	j.down(0)
	j.request(q)
	time.Sleep(150 * time.Second)
	j.up(0)
	j.joinThroughRelay0(q)
}

func TestABuildersNewKeyDealsToRelaysThatTakeNoCalls(t *testing.T) {
	j := &jury{network: networkOf(t, fixture.NewChain(3, 1, time.Second).With(fixture.NoExitQueue))}
	j.Genesis.Member(juryBuilder).Address = "old:1"
	closedPorts := func(o *Options) {
		o.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("its port is closed") }
	}
	var dealing atomic.Bool
	dealing.Store(true)
	j.up(0, 1, 2)
	builder, stop := j.start(juryBuilder, vfs.Default, closedPorts, withPieces(func(bool) bool { return dealing.Load() }))
	j.awaitLaunch(j.apis[0], j.apis[1], j.apis[2], builder)
	dealing.Store(false)
	q := j.Request(roster.New(j.Genesis), juryBuilder, fixture.Key(100).Builder("old:1"), fixture.Key(juryBuilder))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	last := j.awaitStatus("the old key's end", builder, func(s client.Status) bool { return strings.Contains(s.NotReady, "left the roster") })
	stop()
	builder, _ = j.start(juryBuilder, vfs.Default, closedPorts, func(o *Options) { o.Key = fixture.Key(100) })
	j.awaitStatus("a final batch under the new key", builder, func(s client.Status) bool { return s.Chain != nil && witnessedBy(s) > last.Height })
}
