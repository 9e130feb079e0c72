package p2p

import (
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

func TestAKeyThatLeavesTheRosterLosesItsConnectionsAndItsSuccessorLinks(t *testing.T) {
	w := newNetwork(t)
	old, other := w.start(2), w.start(3)
	accepted := make(chan net.Conn)
	other.Handle("service", func(_ genesis.Node, c net.Conn) { accepted <- c })
	w.link(old, other)
	call, err := old.Open(t.Context(), 3, "service")
	if err != nil {
		t.Fatal(err)
	}
	defer call.Close()
	defer (<-accepted).Close()

	w.listeners[2] = listen(t)
	seats := slices.Concat(w.genesis.Relays, w.genesis.Builders)
	seats[2] = keyOf(9).Builder(w.listeners[2].Addr().String())
	other.Reseat(seats, nil)
	if e := w.expect(other, Down); !errors.Is(e.Err, errUnseated) {
		t.Errorf("the link ended with %v", e.Err)
	}
	w.expect(old, Down)
	giveUp := time.AfterFunc(patience, func() { call.Close() })
	if _, _ = io.Copy(io.Discard, call); !giveUp.Stop() {
		t.Error("the old key's call stayed open")
	}
	old.Dial(3)
	if e := w.expect(old, DialFailed); !strings.Contains(e.Err.Error(), "not in the roster") {
		t.Errorf("the old key's dial ended with %v", e.Err)
	}
	w.link(other, w.start(2, func(cfg *Config) { cfg.Key, cfg.Members = keyOf(9), seats }))
}
