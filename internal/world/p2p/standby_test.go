package p2p

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

func TestABuilderThatNobodyCanDialTakesCallsAndDialsItsFeeds(t *testing.T) {
	w := newNetwork(t)
	w.genesis.Builders[1].Address = "127.0.0.1:9"
	relay, caller, astray := w.start(0), w.start(2), w.start(3)
	astray.Handle("echo", func(peer genesis.Node, c net.Conn) {
		defer c.Close()
		if peer == 2 {
			_, _ = io.Copy(c, c)
		}
	})
	caller.StandBy(func() []genesis.Node { return nil })
	astray.StandBy(func() []genesis.Node { return []genesis.Node{0} })
	w.expect(relay, Up)

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range byte(4) {
		calls.Go(func() {
			c, err := caller.Open(ctx, 3, "echo")
			for err != nil && wait.For(ctx, linkPause) {
				c, err = caller.Open(ctx, 3, "echo")
			}
			if err != nil {
				t.Error(err)
				return
			}
			defer c.Close()
			echo := []byte{i}
			_, _ = c.Write(echo)
			if _, err := io.ReadFull(c, echo); err != nil || echo[0] != i {
				t.Errorf("call %d got %v, %v", i, echo, err)
			}
		})
	}
}

func TestARelayThatNobodyCanDialTakesItsDealersCallsAndSaysSo(t *testing.T) {
	for _, closed := range []bool{true, false} {
		w := newNetwork(t)
		if closed {
			w.genesis.Relays[0].Address = "127.0.0.1:9"
		}
		relay, dealer := w.start(0), w.start(2)
		relay.Handle("echo", func(_ genesis.Node, c net.Conn) {
			defer c.Close()
			_, _ = io.Copy(c, c)
		})
		dealer.StandBy(func() []genesis.Node { return nil })
		relay.StandByDealers(func() []genesis.Node { return []genesis.Node{2} })

		ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
		defer cancel()
		for range 2 { // the second is after a restart of the dealer's, say
			c, err := dealer.Open(ctx, 0, "echo")
			for err != nil && wait.For(ctx, linkPause) {
				c, err = dealer.Open(ctx, 0, "echo")
			}
			if err != nil {
				t.Fatal(err)
			}
			echo := []byte{7}
			_, _ = c.Write(echo)
			if _, err := io.ReadFull(c, echo); err != nil || echo[0] != 7 {
				t.Errorf("the call got %v, %v", echo, err)
			}
			_ = c.Close()
		}
		if says := relay.Unreachable(); strings.Contains(says, "127.0.0.1:9") != closed {
			t.Errorf("closed: %v; it says %q", closed, says)
		}
	}
}

func TestANodeWhoseHandshakesNeverEndSaysSo(t *testing.T) {
	h := newNetwork(t).start(0)
	h.unreached.note(time.Now().Add(-unreachedFor), 1, errEndless)
	if says := h.Unreachable(); says != "" {
		t.Errorf("after one try it says %q", says)
	}
	h.unreached.note(time.Now(), 1, errEndless)
	if says := h.Unreachable(); !strings.Contains(says, "no handshake ends") {
		t.Errorf("it says %q", says)
	}
}
