package p2p

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func unspaced(c *Config) { c.Unspaced = func() bool { return true } }

func TestNoStallPutsTooManyProofsInAWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pause := func(what string) time.Duration {
			return time.Duration(rapid.IntRange(0, 1200).Draw(t, what)) * time.Millisecond
		}
		s := spacing{tick: set.DefaultTick}
		var ends []time.Time
		now := time.Unix(1e9, 0)
		for range 30 {
			if now = now.Add(pause("gap")); !s.admit(now) {
				continue
			}
			for i, end := range ends {
				if proofs := len(ends) - i + 1; now.Sub(end) < time.Duration(proofs-2)*set.DefaultTick {
					t.Fatalf("%d proofs in %v", proofs, now.Sub(end))
				}
			}
			now = now.Add(pause("write"))
			s.left(now)
			ends = append(ends, now)
		}
	})
}

func TestProofsOneInEachTickAreNeverHeld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := spacing{tick: set.DefaultTick}
		for tick := range time.Duration(30) {
			fold := time.Duration(rapid.Int64Range(0, int64(set.DefaultTick-spacingMargin)).Draw(t, "fold"))
			if !s.admit(time.Unix(1e9, 0).Add(tick*set.DefaultTick + fold)) {
				t.Fatalf("the proof of tick %d was held", tick)
			}
		}
	})
}

func TestBunchedProofsAreThinnedAndTheLastStillArrives(t *testing.T) {
	w := newNetwork(t)
	const rounds = 12
	wrote := make(chan wire.Message, 2*rounds)
	a, b := w.start(0, func(c *Config) { c.Wrote = func(_ genesis.Node, m wire.Message) { wrote <- m } }), w.start(1)
	link, _ := w.link(a, b)
	began := time.Now()
	for i := range byte(rounds) {
		link.Send(&wire.Offer{})
		link.Send(&wire.Proof{Proof: bytes.Repeat([]byte{i + 1}, proof.Size)})
	}
	for offers, proofs, proven := 0, 0, 0; proven < rounds; {
		m := w.expect(b, Received).Message
		if told := <-wrote; told.Kind() != m.Kind() {
			t.Fatalf("the link told of writing a %v, and a %v arrived", told.Kind(), m.Kind())
		}
		p, isProof := m.(*wire.Proof)
		if !isProof {
			offers++
			continue
		}
		if proven = int(p.Proof[0]); proven != offers {
			t.Fatalf("the proof of offer %d followed offer %d", proven, offers)
		}
		if proofs++; time.Since(began) < time.Duration(proofs-2)*set.DefaultTick {
			t.Fatalf("%d proofs in %v", proofs, time.Since(began))
		}
	}
}
