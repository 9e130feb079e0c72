package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const relays, builder = 5, 5

// nonces verifies the batches that answered a request, and lists their items' nonces.
func nonces(t *testing.T, s *stage.Stage, request uint64) (nonces []uint64) {
	t.Helper()
	for _, sealed := range stage.Effects[core.Sealed](s.Nodes[builder]) {
		if sealed.Request != request {
			continue
		}
		if sealed.Refusal != nil {
			t.Fatal(sealed.Refusal)
		}
		if err := sealed.Batch.Verify(s.ID, s.Prover); err != nil {
			t.Fatal(err)
		}
		for _, body := range sealed.Batch.Items() {
			nonces = append(nonces, body.Decode().Nonce)
		}
	}
	slices.Sort(nonces)
	return nonces
}

func TestEveryItemIsSealedOnceThoughTwoRelaysAcceptedIt(t *testing.T) {
	s := stage.New(fixture.NewNetwork(relays, "free"))
	for i := range 4 {
		s.Submit(i, s.Body(i))
		s.Ticks(2)
		s.Submit(i+1, s.Body(i))
	}
	s.Ticks(10)
	if got := nonces(t, s, 0); !slices.Equal(got, []uint64{0, 1, 2, 3}) {
		t.Errorf("sealed %v", got)
	}
}

func TestAFalselyDatedBatchMakesARestartedBuilderSealNothingTwice(t *testing.T) {
	s := stage.New(fixture.NewNetwork(relays, "free"))
	restartAll := func(skew time.Duration) {
		for i := range s.Nodes {
			s.Kill(i)
		}
		for i, n := range s.Nodes {
			n.Skew = skew
			s.Start(i)
		}
		for _, sealed := range slices.Backward(stage.Effects[core.Sealed](s.Nodes[builder])) {
			s.Builder().Recall(sealed.Batch)
		}
		s.Ticks(16)
	}
	submit := func(nonce int) {
		it := s.Body(nonce).Decode()
		it.Expiry = s.Time().Add(100 * time.Second)
		s.Submit(0, fixture.Must(it.Encode()))
		s.Ticks(8)
	}
	submit(0)
	restartAll(time.Hour)
	s.Post(builder, core.Seal{Request: 1})
	s.Ticks(1)
	restartAll(0)
	s.Ticks(int(item.MaxLifetime / set.DefaultTick))
	submit(1)
	if got := nonces(t, s, 0); !slices.Equal(got, []uint64{0, 1}) {
		t.Errorf("sealed %v", got)
	}
}

func TestCoverageOutlivesTheFeeds(t *testing.T) {
	s := stage.New(fixture.NewNetwork(relays, "free"))
	s.Submit(0, s.Body(0))
	s.Ticks(1)
	for r := range relays {
		s.Kill(r)
	}
	for tick := range 10 {
		if s.Ticks(1); !s.Covered(s.Body(0)) {
			t.Fatalf("coverage was lost %d ticks after the feeds", tick)
		}
	}
}

func TestSealingByChoice(t *testing.T) {
	for name, c := range map[string]struct {
		choice core.Choice
		listed []int
		want   []uint64
	}{
		"oldest":   {choice: core.Choice{MaxItems: 2}, want: []uint64{0, 1}},
		"by bytes": {choice: core.Choice{MaxBytes: 899}, want: []uint64{0, 1}},
		"by fee":   {choice: core.Choice{MaxItems: 2, ByFee: true}, want: []uint64{2, 3}},
		"listed":   {listed: []int{3, 1}, want: []uint64{1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			s := stage.New(fixture.NewNetwork(relays, "free"))
			var ids []item.ID
			for i := range 4 {
				it := s.Body(i).Decode()
				it.Fee = uint64(i)
				body := fixture.Must(it.Encode())
				s.Submit(0, body)
				ids = append(ids, body.ID())
			}
			for _, i := range c.listed {
				c.choice.IDs = append(c.choice.IDs, ids[i])
			}
			s.Ticks(1)
			s.Post(builder, core.Seal{Request: 1, Choice: c.choice})
			s.Ticks(8)
			if got := nonces(t, s, 1); !slices.Equal(got, c.want) {
				t.Errorf("sealed %v, want %v", got, c.want)
			}
			if rest := nonces(t, s, 0); len(rest) != 2 {
				t.Errorf("the next batches have %v, want the other two", rest)
			}
		})
	}
}

func TestAListIsSealedWholeOrNotAtAll(t *testing.T) {
	s := stage.New(fixture.NewNetwork(relays, "free"))
	var ids []item.ID
	for i := range 4 {
		s.Submit(0, s.Body(i))
		ids = append(ids, s.Body(i).ID())
	}
	s.Ticks(2)
	for _, c := range []struct {
		limits core.Choice
		fits   bool
	}{{core.Choice{MaxItems: 2}, false}, {core.Choice{MaxBytes: 500}, false}, {core.Choice{MaxItems: 4}, true}} {
		c.limits.IDs, s.Nodes[builder].Effects = ids, nil
		s.Post(builder, core.Seal{Request: 1, Choice: c.limits})
		s.Ticks(1)
		answers := slices.DeleteFunc(stage.Effects[core.Sealed](s.Nodes[builder]), func(e core.Sealed) bool { return e.Request == 0 })
		if got := answers[0]; (got.Refusal == nil) != c.fits || got.Refusal == nil && got.Batch.Len() != len(ids) {
			t.Errorf("with %d items and %d bytes at most, the refusal is %v", c.limits.MaxItems, c.limits.MaxBytes, got.Refusal)
		}
	}
}

func TestASealThatEndsLateIsThrownAway(t *testing.T) {
	s := stage.New(fixture.NewNetwork(relays, "free"))
	s.Submit(0, s.Body(0))
	var late core.Event
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == builder && task.Lane == core.LaneSpare && s.Covered(s.Body(0)) && late == nil {
			late = task.Run(s.Prover)
			return nil
		}
		return e
	}
	s.Ticks(10)
	s.Post(builder, late)
	before := s.Time()
	s.Ticks(6)
	sealed := stage.Effects[core.Sealed](s.Nodes[builder])
	if len(sealed) != 1 || sealed[0].Batch.Time < before {
		t.Errorf("want the item in one batch of a fresh time, got %+v", sealed)
	}
}

func TestAProofWithAFutureCutoffCoversNothing(t *testing.T) {
	s := stage.New(fixture.NewNetwork(1, "free"))
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok {
			if _, ok := send.Message.(*wire.Beat); !ok {
				return nil
			}
		}
		return e
	}
	whole := s.Aggregate(s.Segment(set.DefaultCadence.At(s.Time()), 0, 1))
	cutoff := s.Time().Add(time.Hour)
	denial := fixture.Must(s.Prover.Fold(proof.Fold{Inputs: []proof.Input{whole.Input()}, Output: whole.Set, Cutoff: cutoff}))
	s.Kill(1)
	s.Start(1)
	s.Ticks(4)

	feed := publish.NewSender(set.Salt{})
	claim := func(cutoff item.Time, p proof.Proof) (covered int) {
		offer := feed.Whole(whole.Set, cutoff)
		offer.Pushed = slices.Collect(whole.Set.Segments())
		s.Post(1, core.Received{Peer: 0, Message: offer})
		s.Post(1, core.Received{Peer: 0, Message: &wire.Proof{Proof: p}})
		s.Ticks(1)
		return len(stage.Effects[core.Covered](s.Nodes[1]))
	}
	if claim(cutoff, denial) != 0 {
		t.Error("an item was announced under a proof that says nothing of it")
	}
	if claim(whole.Cutoff, whole.Proof) != 1 {
		t.Error("the same set was not announced under an honest cutoff")
	}
}

func TestNoEvidenceIsServedThatTheCutoffHasPassed(t *testing.T) {
	s := stage.New(fixture.NewNetwork(relays, "free"))
	it := s.Body(0).Decode()
	it.Expiry = s.Time().Add(4 * time.Second)
	brief := fixture.Must(it.Encode())
	s.Submit(0, brief)
	s.Submit(0, s.Body(1)) // keeps their segment alive
	s.Ticks(10)
	s.Submit(0, s.Body(2)) // moves the cutoffs on
	s.Ticks(2)

	s.Kill(builder)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == builder {
			if _, ok := send.Message.(*wire.Beat); ok {
				return nil // so its clock stays unconfirmed
			}
		}
		return e
	}
	s.Start(builder)
	s.Ticks(2)
	if _, served := s.Builder().Coverage(brief.ID()); served || !s.Covered(s.Body(1)) {
		t.Errorf("evidence for the expired item: %v; for the live one beside it: %v", served, s.Covered(s.Body(1)))
	}
	if story, _ := s.Builder().Story(brief.ID()); story.State == core.StateCovered {
		t.Errorf("the expired item's story is %+v", story)
	}
}

func TestBuildersSettleOnTheirFeeds(t *testing.T) {
	const builders = 4
	for _, relays := range []int{4, 8, 14} {
		network := fixture.NewChain(relays, builders, time.Second)
		network.AcceptsBehind = true
		s, dials := stage.New(network), 0
		s.Intercept = func(from int, e core.Effect) core.Effect {
			if _, ok := e.(core.Dial); ok && from >= relays {
				dials++
			}
			return e
		}
		s.Ticks(20)
		dials = 0
		if s.Ticks(28); dials > builders*relays {
			t.Errorf("%d idle relays were dialled %d times in 14 s, over once each by each builder", relays, dials)
		}
		for tick := range 80 {
			if tick == 60 { // its need has lapsed after 24 ticks, and its backoff after 29 more
				dials = 0
			}
			s.Submit(tick%relays, s.Body(30_000+tick))
			s.Ticks(1)
		}
		if dials > 0 {
			t.Errorf("%d relays with news were still dialled %d times in 10 s", relays, dials)
		}
	}
}
