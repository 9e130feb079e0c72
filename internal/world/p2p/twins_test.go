package p2p

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARestartIsNoTwinButARunThatComesBackIs(t *testing.T) {
	w := newNetwork(t)
	h := w.start(0)
	var builders []*Host
	for range 3 {
		builders = append(builders, w.start(2, func(c *Config) { c.Listener = listen(t) }))
	}
	for i, from := range []int{0, 0, 1, 2, 2, 1} {
		c, err := builders[from].connect(t.Context(), 0, linkService, wire.Column{})
		if err != nil {
			t.Fatal(err)
		}
		w.expect(h, Up)
		c.close()
		w.expect(h, Down)
		if twins := h.Twins(time.Time{}); slices.Equal(twins, []genesis.Node{2}) != (i == 5) {
			t.Fatalf("after link %d the twins are %v", i, twins)
		}
	}
	if twins := h.Twins(time.Now()); twins != nil {
		t.Errorf("%v are twins for ever", twins)
	}
}

func TestANodeThatCallsItsOwnAddressFindsItsTwin(t *testing.T) {
	w := newNetwork(t)
	listed := w.start(2)
	if c, err := listed.connect(t.Context(), 2, linkService, wire.Column{}); err == nil {
		c.close()
	}
	if listed.Twins(time.Time{}) != nil {
		t.Fatal("a node took itself for its twin")
	}
	other := w.start(2, func(c *Config) { c.Listener = listen(t) })
	other.SeekTwin()
	for deadline := time.Now().Add(patience); listed.Twins(time.Time{}) == nil || other.Twins(time.Time{}) == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("they did not both notice")
		}
	}
}

func TestAnotherKeyOfANodesSeatIsNotItsTwin(t *testing.T) {
	w := newNetwork(t)
	old := w.start(2)
	next := w.start(2, func(c *Config) { c.Key, c.Listener = keyOf(9), listen(t) })
	successors := map[item.Hash]genesis.Node{keyOf(9).Builder("").MemberKey: 2}
	for _, h := range []*Host{old, next} {
		h.Reseat(slices.Concat(w.genesis.Relays, w.genesis.Builders), successors)
	}
	c, err := next.connect(t.Context(), 2, linkService, wire.Column{})
	if err != nil {
		t.Fatal(err)
	}
	c.close()
	if twins := next.Twins(time.Time{}); twins != nil {
		t.Errorf("the next key takes %v for twins", twins)
	}
}

func TestNoPeerMakesARelayThatTakesNoCallsBelieveInATwin(t *testing.T) {
	w := newNetwork(t)
	h := w.start(0, func(c *Config) {
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == w.genesis.Member(0).Address {
				return nil, errors.New("no route")
			}
			return DialTCP(ctx, address)
		}
	})
	replayed := sighting{Run: run{1}} // as an earlier run would have signed it, for another challenge
	copy(replayed.Signature[:], h.handshaker.signer.Sign(genesis.ContextRun, challenge{}.signedBy(replayed.Run)))
	liar := w.start(1, func(c *Config) { c.Listener = listen(t) })
	go func() {
		for raw, err := w.listeners[1].Accept(); err == nil; raw, err = w.listeners[1].Accept() {
			defer raw.Close()
			go func() {
				if c, err := liar.handshaker.inbound(t.Context(), raw, func(string) error { return nil }, liar.offers); err == nil && c.service == callBackService {
					_ = binary.Write(c.stream, binary.BigEndian, replayed)
				}
			}()
		}
	}()
	h.Dial(1)
	w.expect(h, Up)
	h.SeekTwin()
	for deadline := time.Now().Add(patience); h.Place() == Unsure; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it came to no finding")
		}
	}
	if h.Place() == Displaced {
		t.Error("one peer's lie has it refuse every item")
	}
}
