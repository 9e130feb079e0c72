package relay_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// bundleOf folds the proofs of some items, as a client would.
func bundleOf(s *stage.Stage, bodies ...item.Body) core.Submitted {
	var parts []proof.Part
	for _, body := range bodies {
		parts = append(parts, s.Part(body))
	}
	return core.Submitted{Bodies: bodies, Proof: fixture.Must(s.Prover.Bundle(parts)).Proof}
}

func bodiesFrom(s *stage.Stage, first, items int) (bodies []item.Body) {
	for nonce := range items {
		bodies = append(bodies, s.Body(first+nonce))
	}
	return bodies
}

// sendAtOnce returns relay 0's answers to some submissions that come together.
func sendAtOnce(t *testing.T, s *stage.Stage, submissions ...core.Submitted) (answers []core.Answer) {
	t.Helper()
	first := uint64(1e6 + len(s.Nodes[0].Effects))
	for i, submission := range submissions {
		submission.Request = first + uint64(i)
		s.Post(0, submission)
	}
	for i := range submissions {
		a, answered := s.Await(0, first+uint64(i))
		if !answered {
			t.Fatalf("submission %d got no answer", i)
		}
		answers = append(answers, a)
	}
	return answers
}

func sendBundle(t *testing.T, s *stage.Stage, bundle core.Submitted) core.Code {
	t.Helper()
	a := sendAtOnce(t, s, bundle)[0]
	inOrder := slices.EqualFunc(a.Stories, bundle.Bodies, func(story core.Story, body item.Body) bool {
		return story.ID == body.ID() && (story.Replicated || bundle.Ack == core.AckLogged)
	})
	if a.Refusal == nil && !inOrder {
		t.Errorf("the stories are %v", a.Stories)
	}
	return answer(t)(a, true)
}

func writes(s *stage.Stage) int { return len(stage.Effects[core.Log](s.Nodes[0])) }

func TestABundleIsLoggedOnceAndTravelsInOrderInOneSegment(t *testing.T) {
	for _, ack := range []core.Ack{core.AckLogged, core.AckReplicated} {
		s := newStage(3)
		bundle := bundleOf(s, bodiesFrom(s, 1, item.MaxBundle)...)
		if bundle.Ack = ack; sendBundle(t, s, bundle) != "" || writes(s) != 1 {
			t.Fatalf("%v: it was refused, or written %d times", ack, writes(s))
		}
		s.Ticks(4)
		story, _ := s.Relay(0).Story(bundle.Bodies[0].ID())
		if !s.Covered(bundle.Bodies[item.MaxBundle-1]) || !slices.Equal(s.Relay(1).Segment(story.Segment).IDs(), item.IDs(bundle.Bodies)) {
			t.Errorf("%v: the bundle did not arrive as it was sent", ack)
		}
	}
}

func TestABundleWithOneFaultLeavesNoTrace(t *testing.T) {
	s := newStage(3)
	a, b, c := s.Body(1), s.Body(2), s.Body(3)
	foreign := c.Decode()
	foreign.Network[0]++
	good, short, long := bundleOf(s, a, b, c), lasting(s, time.Second), lasting(s, time.Hour)
	under := func(p proof.Proof, bodies ...item.Body) core.Submitted {
		return core.Submitted{Bodies: bodies, Proof: p}
	}
	for i, c := range []struct {
		core.Submitted
		code core.Code
	}{
		{under(good.Proof, b, a, c), core.CodeBadProof},
		{under(good.Proof, a, b), core.CodeBadProof},
		{under(good.Proof, a, b, c, s.Body(4)), core.CodeBadProof},
		{under(s.Part(a).Proof, a, b), core.CodeBadProof},
		{under(good.Proof, a, b, fixture.Must(foreign.Encode())), core.CodeWrongNetwork},
		{bundleOf(s, a, b, short), core.CodeExpiresSoon},
		{bundleOf(s, a, b, long), core.CodeExpiresLate},
	} {
		var got *core.Refusal
		verdict(s, func() core.Code {
			got = sendAtOnce(t, s, c.Submitted)[0].Refusal
			return cmp.Or(got, new(core.Refusal)).Code
		})
		if got == nil || got.Code != c.code || c.code != core.CodeBadProof && got.Item != c.Bodies[2].ID() {
			t.Errorf("case %d: got %+v, want %s", i, got, c.code)
		}
	}
	if code := sendBundle(t, s, bundleOf(s, slices.Repeat(good.Bodies, 334)...)); code != core.CodeOversized {
		t.Errorf("1,002 items got %q", code)
	}
	if _, known := s.Relay(0).Story(a.ID()); known || writes(s) > 0 || sendBundle(t, s, good) != "" {
		t.Error("a rejected bundle left a trace")
	}
}

func TestCopiesOfABundleShareItsWriteAndOneWithANewItemDoesNot(t *testing.T) {
	s := newStage(3)
	a, b, c := s.Body(1), s.Body(2), s.Body(3)
	answers := sendAtOnce(t, s, bundleOf(s, a, b), bundleOf(s, b, a), bundleOf(s, b), bundleOf(s, a, c, c), bundleOf(s, c, b))
	for i, repeat := range []bool{false, true, true, false, true} {
		if answers[i].Refusal != nil || answers[i].Repeat != repeat {
			t.Errorf("submission %d: %+v", i, answers[i])
		}
	}
	if unproven := (core.Submitted{Bodies: []item.Body{a, s.Body(4)}, Proof: s.Part(a).Proof}); sendBundle(t, s, unproven) != core.CodeBadProof || writes(s) != 2 {
		t.Errorf("an unproven item came in beside a repeat, or there were %d writes", writes(s))
	}
}

func TestABundleThatTheDiskRefusesIsRefusedWhole(t *testing.T) {
	s := newStage(3)
	bundle := bundleOf(s, bodiesFrom(s, 1, 5)...)
	s.Nodes[0].DiskError = errFull
	if code := sendBundle(t, s, bundle); code != core.CodeDisk || !s.Relay(0).Drained() {
		t.Errorf("got %q", code)
	}
}

func TestALoggedBundleOutlivesACrash(t *testing.T) {
	s := newStage(3)
	accept(t, s, 0, s.Body(1)) // so the checkpoint has the bundle's first item
	s.Ticks(14)
	bundle := bundleOf(s, bodiesFrom(s, 1, 50)...)
	if bundle.Ack = core.AckLogged; sendBundle(t, s, bundle) != "" {
		t.Fatal("it was refused")
	}
	s.Kill(0)
	if s.Ticks(4); s.Covered(bundle.Bodies[1]) {
		t.Fatal("it left before the crash")
	}
	s.Start(0)
	if s.Ticks(10); slices.ContainsFunc(bundle.Bodies, func(b item.Body) bool { return !s.Covered(b) }) || s.Nodes[0].Status().Damage > 0 {
		t.Error("it was lost")
	}
}

func TestAGatewaysLogHasNoMoreThanARestartSendsInATick(t *testing.T) {
	n := fixture.NewNetwork(3, "rated")
	n.Genesis.SegmentItems = n.Genesis.AmpleCeiling()
	s := stage.New(n)
	for tick := range 12 {
		first, second := bundleOf(s, bodiesFrom(s, 1200*tick, 600)...), bundleOf(s, bodiesFrom(s, 1200*tick+600, 600)...)
		first.Ack, second.Ack = core.AckLogged, core.AckLogged
		answers := sendAtOnce(t, s, first, second)
		if records := len(s.Nodes[0].Disk.Items); records > 2 || answers[0].Refusal != nil || answers[1].Refusal != nil {
			t.Fatalf("in tick %d the log has %d bundles, after the refusals %v and %v", tick, records, answers[0].Refusal, answers[1].Refusal)
		}
		s.Ticks(1)
	}
}

// quietRelay is one whose own lease has no room for the bundle.
func quietRelay(rewrite func(wire.Loan) wire.Loan) (*stage.Stage, core.Submitted) {
	n := fixture.NewNetwork(40, "free")
	n.Genesis.RatedItemsPerS = 1000
	s := stage.New(n)
	s.Ticks(8)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if loan, ok := send.Message.(*wire.Loan); ok {
			return core.Send{Peer: send.Peer, Message: new(rewrite(*loan))}
		}
		return e
	}
	bundle := bundleOf(s, bodiesFrom(s, 1, 400)...)
	bundle.Ack = core.AckLogged
	return s, bundle
}

func TestAQuietRelayBorrowsForAWholeBundleAndKeepsItsOwnCredit(t *testing.T) {
	s, bundle := quietRelay(func(l wire.Loan) wire.Loan { return l })
	if sent := s.Time(); sendBundle(t, s, bundle) != "" || s.Time().Sub(sent) > 50*time.Millisecond {
		t.Errorf("it was refused, or took %v", s.Time().Sub(sent))
	}
	accept(t, s, 0, s.Body(0))
}

func TestABundleNeedsCreditForEachOfItsItems(t *testing.T) {
	s, bundle := quietRelay(func(l wire.Loan) wire.Loan { l.Lent /= 2; return l })
	if code := sendBundle(t, s, bundle); code != core.CodeNoCredit || writes(s) > 0 {
		t.Errorf("got %q, after %d writes", code, writes(s))
	}
	if code := sendBundle(t, s, bundleOf(s, bundle.Bodies[:10]...)); code != "" {
		t.Errorf("a bundle within the lease got %q", code)
	}
}

func (s *saga) wantEachIncluded(bodies []item.Body) {
	s.t.Helper()
	for i, id := range item.IDs(bodies) {
		if story, _, _ := s.Relay(0).Tell(id); story.State != core.StateIncluded || story.Height != s.included[id] {
			s.t.Errorf("item %d is in batch %d, and its story is %+v", i, s.included[id], story)
		}
	}
}

func TestEachOfABundlesRepeatsIsIncludedOnceAndToldAtItsOwnHeight(t *testing.T) {
	for blocks := range 5 {
		s := newSaga(t)
		here, elsewhere, twice := s.Body(1), s.Body(2), s.Body(3)
		accept(t, s.Stage, 0, here)
		accept(t, s.Stage, 1, elsewhere)
		s.blocks(blocks)
		before := maps.Clone(s.included)
		bundle := bundleOf(s.Stage, twice, here, elsewhere, twice)
		if bundle.Ack = core.AckLogged; sendBundle(t, s.Stage, bundle) != "" {
			t.Fatal("it was refused")
		}
		s.blocks(14)
		s.wantEachIncluded(bundle.Bodies)
		for id, height := range before {
			if s.included[id] != height {
				t.Errorf("after %d blocks, an item of batch %d is in batch %d too", blocks, height, s.included[id])
			}
		}
	}
}

func TestARelayThatHasForgottenAnIncludedItemDoesNotCallItPendingInABundle(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		s := newSaga(t)
		s.forgetting(s.Body(2), wiped)
		s.blocks(6)
		bundle := bundleOf(s.Stage, bodiesFrom(s.Stage, 1, 3)...)
		bundle.Ack = core.AckLogged
		a := sendAtOnce(t, s.Stage, bundle)[0]
		if a.Refusal != nil || a.Stories[0].State != core.StateAccepted || a.Stories[1].State != core.StateIncluded {
			t.Fatalf("wiped: %v; the answer is %+v", wiped, a)
		}
		s.blocks(14)
		s.wantEachIncluded(bundle.Bodies)
	}
}

func TestABundleIsNeverCalledExpired(t *testing.T) {
	s := newSaga(t)
	bundle := bundleOf(s.Stage, lasting(s.Stage, 4*time.Second), lasting(s.Stage, 100*time.Second))
	if code := sendBundle(t, s.Stage, bundle); code != "" {
		t.Fatal(code)
	}
	s.Ticks(20) // the chain stands still
	s.blocks(14)
	s.wantEachIncluded(bundle.Bodies[1:])
	if story, _ := s.Relay(0).Story(bundle.Bodies[0].ID()); story.State != core.StateExpired || sendBundle(t, s.Stage, bundle) != core.CodeExpiresSoon {
		t.Errorf("the first item's story is %+v; or the answer to a copy says that it is safe to sign both again", story)
	}
}

func TestAWrongClockLosesNoItemOfALoggedBundle(t *testing.T) {
	for _, skew := range []time.Duration{time.Minute, time.Hour} { // past one of its expiries, and past both
		s := newTimed(4, 4)
		bundle := bundleOf(s.Stage, lasting(s.Stage, 100*time.Second), lasting(s.Stage, 50*time.Second))
		if bundle.Ack = core.AckLogged; sendBundle(t, s.Stage, bundle) != "" {
			t.Fatal("it was refused")
		}
		skewAll(s.Stage, skew)
		s.restartAll()
		s.Ticks(16)
		skewAll(s.Stage, 0)
		s.restartAll()
		if s.seconds(12); !s.included[bundle.Bodies[0].ID()] || !s.included[bundle.Bodies[1].ID()] {
			t.Errorf("with clocks %v ahead, an item is in no batch", skew)
		}
	}
}
