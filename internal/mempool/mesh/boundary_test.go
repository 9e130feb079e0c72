package mesh_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// These tests see only events and effects, so that they outlive any design of the parts.

func carriesSet(m wire.Message) bool {
	return m.Kind() == wire.KindOffer || m.Kind() == wire.KindProof
}

func TestARelayTakesNothingOfAnotherShard(t *testing.T) {
	t.Run("with bodies", func(t *testing.T) { smuggle(t, func(m wire.Message) wire.Message { return m }) })
	t.Run("without", func(t *testing.T) { smuggle(t, withoutPushes) })
}

// smuggle has a relay pass on, as its own, the true offers and proofs of another shard.
func smuggle(t *testing.T, as func(wire.Message) wire.Message) {
	n := fixture.NewNetwork(4, "free")
	n.Genesis.Shards = 2
	s := stage.New(n)
	var shards [2][]int
	for relay := range 4 {
		shard := n.Genesis.Seat(relay).Shard
		shards[shard] = append(shards[shard], relay)
	}
	victim, smuggler, origin, itsPeer := shards[0][0], shards[0][1], shards[1][0], shards[1][1]
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		switch {
		case from == smuggler && to == victim && carriesSet(m):
			return nil
		case from == origin && to == itsPeer && carriesSet(m):
			s.Post(victim, core.Received{Peer: smuggler, Message: as(m)})
		}
		return m
	})
	s.Submit(origin, s.Body(1))
	s.Ticks(4)
	wantEverywhere(t, s, 1, victim, smuggler)
	if held, guilty := s.Nodes[victim].Status().Items, convicted(s); held != 0 || !slices.Equal(guilty, []int{smuggler}) {
		t.Errorf("the victim holds %d items, and %v are convicted; want none, and relay %d", held, guilty, smuggler)
	}
}

// billed adds up the price of a prover's folds.
type billed struct {
	proof.System
	profile proof.Profile
	total   *time.Duration
}

func (b billed) Fold(f proof.Fold) (proof.Proof, error) {
	*b.total += b.profile.FoldCost(len(f.Inputs), 0)
	return b.System.Fold(f)
}

// One builder hears the relays, and 39 have only it to ask. Answering each at once would take 5 s of proving.
func TestNoAskingMakesABuilderProveMoreThanItsCoresCan(t *testing.T) {
	const relays, builders, cores = 20, 40, 4 // the stage's
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Prover = "rated*20"
	s := stage.New(n)
	const informed = relays
	var spent time.Duration
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		switch e := effect.(type) {
		case core.Send:
			if from < relays && e.Peer > informed && e.Message.Kind() != wire.KindBeat {
				return nil
			}
		case core.Task:
			if run := e.Run; from == informed {
				e.Run = func(p proof.System) core.Event { return run(billed{p, s.Prover.Profile(), &spent}) }
				return e
			}
		}
		return effect
	}
	s.Submit(0, s.Body(1))
	for tick := range 16 {
		spent = 0
		if s.Ticks(1); spent > cores*set.DefaultTick {
			t.Errorf("in tick %d it began %v of folds, on %d cores", tick, spent, cores)
		}
	}
	wantEverywhere(t, s, 1)
}

func TestAFeedThatKeepsAskingForItsColumnIsAnsweredOnce(t *testing.T) {
	const builder, ticks = 2, 4
	s := newStage(builder)
	s.Submit(0, s.Body(1))
	s.Ticks(4)
	proofs := 0
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		if from == builder && to == 0 && m.Kind() == wire.KindProof {
			proofs++
		}
		return m
	})
	for range ticks {
		for range 8 {
			s.Post(builder, core.Received{Peer: 0, Message: &wire.Want{}})
		}
		s.Ticks(1)
	}
	if proofs != 1 {
		t.Errorf("it was sent %d proofs in %d ticks", proofs, ticks)
	}
}

// The links would hold back the extra proofs, but only after they had been paid for.
func TestABuilderThatKeepsAskingIsProvenToOnceATick(t *testing.T) {
	t.Run("on one link", func(t *testing.T) { keepAsking(t, false) })
	t.Run("on a new link each time", func(t *testing.T) { keepAsking(t, true) })
}

func keepAsking(t *testing.T, redials bool) {
	const relays, informed, asker, ticks = 4, 4, 5, 20
	s := stage.New(fixture.NewChain(relays, 2, 0))
	var want, beat wire.Message
	proofs := 0
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		switch {
		case from < relays && to == asker && m.Kind() != wire.KindBeat:
			return nil
		case from == asker && to == informed && m.Kind() == wire.KindWant:
			want = m
		case from == asker && to == informed && m.Kind() == wire.KindBeat:
			beat = m
		case from == informed && to == asker && m.Kind() == wire.KindProof:
			proofs++
		}
		return m
	})
	s.Submit(0, s.Body(1))
	if s.Ticks(8); want == nil {
		t.Fatal("it never asked")
	}
	proofs = 0
	for range ticks {
		for range 8 {
			if redials {
				s.Post(informed, core.Disconnected{Peer: asker})
				s.Post(informed, core.Connected{Peer: asker})
				s.Post(informed, core.Received{Peer: asker, Message: beat})
			}
			s.Post(informed, core.Received{Peer: asker, Message: want})
			s.Submit(0, s.Body(1)) // a repeat, which only lets the queue settle
		}
		s.Ticks(1)
	}
	if proofs < ticks || proofs > ticks+1 {
		t.Errorf("it was sent %d proofs in %d ticks", proofs, ticks)
	}
}
