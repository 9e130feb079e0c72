package p2p

import (
	"bytes"
	"context"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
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

func TestNoStallOfALinkOrACallPutsTooManyProofsInAWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, now := spacing{tick: set.DefaultTick}, time.Unix(1e9, 0)
		var ends []time.Time
		var linking, calling bool
		for range 60 {
			now = now.Add(time.Duration(rapid.IntRange(0, 700).Draw(t, "gap")) * time.Millisecond)
			switch byLink := rapid.Bool().Draw(t, "by the link"); {
			case byLink && !linking:
				linking = s.admit(now)
			case byLink:
				s.left(now)
				linking, ends = false, append(ends, now)
			case !calling:
				_, calling = s.admitCall(now)
			default:
				s.called(now)
				calling, ends = false, append(ends, now)
			}
			for i, end := range ends {
				if proofs, took := len(ends)-i, ends[len(ends)-1].Sub(end); took < time.Duration(proofs-2)*set.DefaultTick {
					t.Fatalf("%d proofs in %v", proofs, took)
				}
			}
		}
	})
}

func TestCallsAndTheLinkShareOneProofATick(t *testing.T) {
	w := newNetwork(t)
	seats, wrote := roster.New(w.genesis), make(chan time.Time, 64)
	giver := w.start(2, func(c *Config) {
		c.Wrote = func(_ genesis.Node, m wire.Message) {
			if m.Kind() == wire.KindProof {
				wrote <- time.Now()
			}
		}
	})
	heir := w.start(3, func(c *Config) {
		c.Roster = func() *roster.Roster { return seats }
		c.Heir = &Heir{MaxBytes: 100, Hear: func(context.Context, item.Hash) func([]byte) ([]byte, error) {
			return func(request []byte) ([]byte, error) { return request, nil }
		}}
	})
	link, _ := w.link(giver, heir)
	link.Send(&wire.Proof{Proof: bytes.Repeat([]byte{1}, proof.Size)})
	const calls = 3
	began := <-wrote
	for range calls {
		giver.Bequeath(3, func(call Call) {
			if answer, err := call([]byte("proof"), proof.Proof("proof")); err != nil || string(answer) != "proof" {
				t.Errorf("a call was answered %q, %v", answer, err)
			}
		})
	}
	if took := time.Since(began); len(wrote) != calls || took < (calls-1)*set.DefaultTick {
		t.Errorf("%d proofs of calls were told of within %v of the link's", len(wrote), took)
	}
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
