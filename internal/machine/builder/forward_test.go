package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// latecomer is a network in which relay 0's proofs reach only its own builder, and one of them only after that builder's export has left.
type latecomer struct {
	*stage.Stage
	home      genesis.Node
	proof     wire.Message // that is being held up
	holding   bool
	forwarder genesis.Node                 // or 0
	proofs    map[genesis.Node][]item.Time // that the home has sent to each builder
	censors   bool                         // the forwarder's exports are lost
}

const latecomerRelays, latecomerBuilders = 24, 12

func newLatecomer(t *testing.T) *latecomer {
	n := fixture.NewChain(latecomerRelays, latecomerBuilders, 0)
	n.Genesis.Shards = 2
	l := &latecomer{Stage: stage.New(n), home: overlay.NewLayout(n.Genesis).Home(0), proofs: map[genesis.Node][]item.Time{}}
	l.Ticks(8) // for the relays to align
	l.Intercept = l.intercept
	var punctual genesis.Node
	for punctual = 1; overlay.NewLayout(n.Genesis).Home(punctual) != l.home; {
		punctual++
	}
	l.Submit(0, l.Body(0))
	for i := range 40 { // or the cut would wait long for relay 0's share
		l.Submit(punctual, l.Body(1+i))
	}
	l.holding = true
	if !l.within(3, func() bool { return len(l.proofs) > 0 }) || l.proof == nil {
		t.Fatal("no export left while the proof was held up")
	}
	return l
}

func (l *latecomer) intercept(from int, effect core.Effect) core.Effect {
	send, _ := effect.(core.Send)
	switch m := send.Message.(type) {
	case *wire.Have: // so that nobody asks
		return nil
	case *wire.Offer:
		if from == 0 && send.Peer != l.home {
			return nil
		}
	case *wire.Export:
		if len(m.Late) > 0 {
			l.forwarder = send.Peer
		}
		if l.censors && from == l.forwarder {
			return nil
		}
	case *wire.Proof:
		if from == l.home {
			l.proofs[send.Peer] = append(l.proofs[send.Peer], l.Time())
		}
		if from == 0 && send.Peer == l.home && l.holding {
			l.proof = m
		}
		if from == 0 && (send.Peer != l.home || l.holding) || l.censors && from == l.forwarder {
			return nil
		}
	}
	return effect
}

func (l *latecomer) land() {
	l.holding = false
	l.Post(l.home, core.Received{Peer: 0, Message: l.proof})
}

func (l *latecomer) within(ticks set.Ticks, done func() bool) bool {
	for end := l.Time().Add(l.Genesis.Tick().Of(ticks)); l.Time() < end && !done(); {
		l.Pass(5 * time.Millisecond)
	}
	return done()
}

func (l *latecomer) everywhere(body item.Body) func() bool {
	return func() bool {
		return !slices.ContainsFunc(l.Nodes[latecomerRelays:], func(n *stage.Node) bool {
			return !slices.ContainsFunc(stage.Effects[core.Covered](n), func(e core.Covered) bool {
				return slices.ContainsFunc(e.Segments, func(s *set.Segment) bool { return slices.Contains(s.IDs(), body.ID()) })
			})
		})
	}
}

func TestAProofThatMissesTheCutGoesInAnotherBuildersExport(t *testing.T) {
	l := newLatecomer(t)
	if l.land(); !l.within(0.5, l.everywhere(l.Body(0))) {
		t.Error("half a tick later, some builder still lacks it")
	}
	for peer, times := range l.proofs {
		if len(times) != 1 {
			t.Errorf("its builder has sent %d proofs to node %d", len(times), peer)
		}
	}
}

func TestALatecomerWhoseForwarderFailsGoesInTheNextExport(t *testing.T) {
	l := newLatecomer(t)
	l.censors = true
	if l.land(); !l.within(1, l.everywhere(l.Body(0))) || l.forwarder == 0 {
		t.Errorf("a tick later, some builder still lacks it; the forwarder was %d", l.forwarder)
	}
}

func TestAFeedThatNeverProvesHoldsUpOneCopyForUnderHalfATick(t *testing.T) {
	l := newLatecomer(t)
	if l.Pass(20 * time.Millisecond); len(l.proofs) != latecomerBuilders-2 {
		t.Errorf("%d of %d copies have left", len(l.proofs), latecomerBuilders-1)
	}
	if !l.within(0.4, l.everywhere(l.Body(1))) {
		t.Error("the held copy has not come")
	}
}
