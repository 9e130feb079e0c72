package p2p

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// A peer that reads nothing stands in for a firewall, which a test can't set up. To the sender's kernel, neither takes a byte.
func TestACallEndsOnceItsPeerTakesNothing(t *testing.T) {
	w := newNetwork(t)
	caller, deaf := w.start(2), w.start(3)
	deaf.Handle("deaf", func(genesis.Node, net.Conn) {})
	c, err := caller.Open(t.Context(), 3, "deaf")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_ = c.SetWriteDeadline(time.Now().Add(time.Minute))
	for err == nil {
		_, err = c.Write(make([]byte, 1<<20))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the call lasted for a minute")
	}
}
