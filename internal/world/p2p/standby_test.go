package p2p

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"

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
