package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// blindSaga has relay 0 wiped, after another shard had Body(500) included.
func blindSaga(t *testing.T) *saga {
	n := fixture.NewChain(3, 1, time.Second)
	n.Genesis.Shards, n.Genesis.RatedItemsPerS = 2, 20_000
	s := sagaOf(t, n)
	accept(t, s.Stage, 1, s.Body(500))
	s.blocks(1)
	s.forgetting(s.Body(5000), true)
	s.blocks(8)
	return s
}

func (s *saga) sendThousand(first int) core.Answer {
	bodies := bodiesFrom(s.Stage, first, item.MaxBundle)
	s.Post(0, core.Submitted{Request: 1 << 40, Bodies: bodies, Proof: s.Prover.VouchAll(item.IDs(bodies))})
	answer, _ := s.Await(0, 1<<40)
	return answer
}

func TestARelayThatHasJustStartedConfirmsAFullBundleInTime(t *testing.T) {
	if a := blindSaga(t).sendThousand(1000); a.Refusal != nil || len(a.Stories) != item.MaxBundle {
		t.Errorf("the answer is %v, with %d stories", a.Refusal, len(a.Stories))
	}
}

func (s *saga) callsPending(body item.Body) bool {
	story, _, refusal := s.Relay(0).Tell(body.ID())
	return refusal == nil && (story.State == core.StateAccepted || story.State == core.StateCovered)
}

func TestOneIncludedItemInABundleHoldsUpNoOther(t *testing.T) {
	s := blindSaga(t)
	a := s.sendThousand(0)
	if a.Refusal != nil {
		t.Fatal(a.Refusal)
	}
	for nonce, story := range a.Stories {
		if (story.State == core.StateCovered) != (nonce != 500) || story.Height != s.included[story.ID] || !story.Replicated {
			t.Fatalf("of item %d it says %+v", nonce, story)
		}
	}
}

func TestNoVoucherClearsAnIncludedItemWhateverItsCourierSays(t *testing.T) {
	for _, forged := range []bool{false, true} {
		s := blindSaga(t)
		rewrite(s.Stage, func(_, _ int, m *wire.Vouchers) wire.Message {
			passed := &wire.Vouchers{List: slices.Clone(m.List)}
			for i := 0; forged && i < len(passed.List); i++ {
				passed.List[i].Check.Repeats = 0
			}
			return passed
		})
		s.starve(new(wire.Verdict)) // so that only vouchers tell anything
		a := s.sendThousand(0)
		if included, other := s.callsPending(s.Body(500)), s.callsPending(s.Body(0)); a.Refusal != core.ErrUnconfirmed || included || other == forged {
			t.Errorf("forged %v: the answer is %v; the included item is pending %v, and a new one %v", forged, a.Refusal, included, other)
		}
	}
}

func TestNoGathererClearsAnIncludedItem(t *testing.T) {
	for _, forged := range []bool{false, true} {
		s := blindSaga(t)
		s.Records.Replaying = true // so that only fates tell anything
		rewrite(s.Stage, func(_, _ int, m *wire.Verdict) wire.Message {
			for i := 0; forged && i < len(m.Denials); i++ {
				m.Denials[i].Fates = slices.Repeat([]chain.Fate{{Outcome: chain.Unseen}}, len(m.Denials[i].Fates))
			}
			return m
		})
		a := s.sendThousand(0)
		if included, other := s.callsPending(s.Body(500)), s.callsPending(s.Body(0)); (a.Refusal == core.ErrUnconfirmed) != forged || included || other == forged {
			t.Errorf("forged %v: the answer is %v; the included item is pending %v, and a new one %v", forged, a.Refusal, included, other)
		}
	}
}

func TestARestartedRelayAsksNothingAboutNewItems(t *testing.T) {
	s, _ := restartedInAShard(t)
	s.Nodes[0].Effects = nil
	for range 10 {
		body := lasting(s.Stage, time.Minute)
		confirm(t, s.Stage, 0, body)
		if s.blocks(1); !s.callsPending(body) {
			t.Fatal("a new item is not pending")
		}
	}
	if asked := sentBy[*wire.Inquiry](s.Nodes[0]); len(asked) > 0 {
		t.Errorf("it asked %+v", asked[0])
	}
}

func TestNoBuilderMakesARelayCallAnIncludedItemNew(t *testing.T) {
	for liar := sagaBuilder; liar < sagaBuilder+4; liar++ {
		s, earlier := restartedInAShard(t)
		s.hide(liar)
		if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{earlier}}); a.Story().Height != s.included[earlier.ID()] {
			t.Errorf("with builder %d hostile, the answer is %+v, %v", liar, a.Story(), a.Refusal)
		}
	}
}

// Otherwise a third of the builders could have every item of the network asked about.
func TestNoBuilderMakesARelayAskAboutANewItem(t *testing.T) {
	for liar := sagaBuilder; liar < sagaBuilder+4; liar++ {
		s := inTwoShards(t)
		s.blocks(8)
		fresh, framing := lasting(s.Stage, time.Minute), &chaintest.Records{Batches: slices.Clone(s.Records.Batches)}
		part := batch.NewPart(fixture.Must(set.NewSegment(set.Name{}, 0, fresh)), func(item.ID, item.Body) bool { return true })
		framing.Batches[0].Batch = &batch.Batch{Parts: []batch.Part{part}}
		s.Kill(liar)
		s.Nodes[liar].Records = framing
		s.Start(liar)
		s.Ticks(12)
		s.Nodes[0].Effects = nil
		began := s.Time()
		a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{fresh}})
		if took, asked := s.Time().Sub(began), sentBy[*wire.Inquiry](s.Nodes[0]); !takenAsNew(a) || len(asked) > 0 || took > s.Genesis.Tick().Of(3) {
			t.Errorf("with builder %d hostile, after %v and %d inquiries the answer is %+v, %v", liar, took, len(asked), a.Story(), a.Refusal)
		}
	}
}

func TestBuildersThatAreBehindTheRelayClearNoItem(t *testing.T) {
	s, earlier := restartedInAShard(t)
	for builder := sagaBuilder; builder < sagaBuilder+4; builder++ { // they take themselves for current, at a height below the item's
		s.Kill(builder)
		s.Nodes[builder].Records = &chaintest.Records{Batches: s.Records.Batches[:s.included[earlier.ID()]-1]}
		s.Start(builder)
	}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from >= sagaBuilder && send.Message.Kind() == wire.KindNoticePull {
			return nil
		}
		return e
	}
	s.Ticks(20)
	if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{earlier}}); a.Refusal != core.ErrUnconfirmed || s.callsPending(earlier) {
		t.Errorf("to an item in batch %d the answer is %+v, %v", s.included[earlier.ID()], a.Story(), a.Refusal)
	}
}

// A peer has kept the segment in which an earlier life had the item, and its vouchers.
func TestTheVouchersOfAnEarlierLifeClearNoItem(t *testing.T) {
	s := newSaga(t)
	s.blocks(4)
	body := lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, body)
	s.Ticks(4)
	old, vouchers := s.segmentOf(body), sentBy[*wire.Vouchers](s.Nodes[sagaBuilder])
	apart := true
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if dial, ok := e.(core.Dial); ok && apart && from+dial.Peer == 1 {
			s.Post(from, core.DialFailed{Peer: dial.Peer})
			return nil
		} else if send, ok := e.(core.Send); ok && send.Peer < 2 && send.Message.Kind() == wire.KindNotice {
			return core.Send{Peer: send.Peer, Message: new(wire.Notice)}
		} else if ok && send.Message.Kind() == wire.KindVouchers {
			return nil
		}
		return e
	}
	s.Kill(0)
	s.blocks(4)
	s.Nodes[0].Disk = core.Recovered{}
	s.silence()
	s.Start(0)
	s.Ticks(20)
	accept(t, s.Stage, 0, body)
	apart = false
	if s.Ticks(20); s.Relay(0).Segment(old.Name()) == nil || len(vouchers) == 0 {
		t.Fatal("the old segment has not come back")
	}
	for _, m := range vouchers {
		s.Post(0, core.Received{Peer: 1, Message: m})
	}
	if s.Ticks(1); s.included[body.ID()] == 0 || s.callsPending(body) {
		t.Errorf("it calls an item of batch %d pending", s.included[body.ID()])
	}
}

// Half of the builders vouch that the item is new: a liar, and one that missed its batch and doesn't yet know that it is behind.
func TestNoVoucherClearsAnItemByWhatItsBuilderKnewBeforeTheRelaysStart(t *testing.T) {
	const liar, behind = sagaBuilder + 2, sagaBuilder + 3
	s, old := sagaOf(t, fixture.NewChain(3, 4, time.Second).With(fixture.Dated)), new(chaintest.Records)
	s.Kill(behind)
	s.Nodes[behind].Records = old
	s.Start(behind)
	s.hide(liar)
	old.Batches, s.deaf = slices.Clone(s.Records.Batches), behind
	_, last, _ := old.Span()
	hide, wiped := s.Intercept, false
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := hide(from, e).(core.Send)
		switch m := send.Message.(type) {
		case *wire.Beat:
			if beat := *m; send.Peer == behind || send.Peer == 0 && wiped {
				beat.Height = min(beat.Height, last)
				return core.Send{Peer: send.Peer, Message: &beat}
			}
		case *wire.NoticePull:
			if m.Height > last && (from == behind || from == 0 && wiped) {
				return nil
			}
		case *wire.Vouchers:
			if send.Peer == 0 && wiped {
				return core.Send{Peer: 0, Message: &wire.Vouchers{List: slices.DeleteFunc(slices.Clone(m.List), func(v wire.Voucher) bool { return v.Builder < liar })}}
			}
		}
		return e
	}
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	if _, story := s.hear(body, 6); !story.Final {
		t.Fatalf("the story is %+v", story)
	}
	s.Kill(0)
	s.Nodes[0].Disk, wiped = core.Recovered{}, true
	s.starve(new(wire.Verdict))
	s.Start(0)
	s.Ticks(3)
	if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}}); a.Refusal != nil || s.callsPending(body) {
		t.Errorf("to an item that it told as included the answer is %+v, %v", a.Story(), a.Refusal)
	}
}
