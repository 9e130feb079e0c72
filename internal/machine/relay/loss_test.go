package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// lose has the builders start again with no batch, but with the notices if they are tagged. It returns the batches.
func (s *saga) lose(tagged bool) []chaintest.Record {
	gone := s.Records.Batches
	for _, r := range s.Records.Batches {
		if tagged {
			s.Records.Tags = append(s.Records.Tags, r.Notice)
		}
	}
	s.Records.Batches = nil
	newestFirst := slices.Clone(s.Records.Tags)
	slices.Reverse(newestFirst)
	s.ledger.Skip(s.ledger.Tip(), newestFirst...)
	for builder := sagaBuilder; builder < len(s.Nodes); builder++ {
		s.Kill(builder)
		s.Start(builder)
	}
	return gone
}

// wantIncludedOnceBack requires relay 0 to end an item's story when its batch turns up, and no sooner.
func (s *saga) wantIncludedOnceBack(body item.Body, gone []chaintest.Record) {
	s.t.Helper()
	if said, _ := s.hear(body, 25); slices.ContainsFunc(said, func(state core.State) bool { return state != core.StateUndecided }) {
		s.t.Errorf("without the batch it said %q", said)
	}
	s.Records.Batches = slices.Concat(gone, s.Records.Batches)
	if said, last := s.hear(body, 25); !last.Final || last.Height == 0 || last.Height != s.included[body.ID()] || last.Expiry != body.Expiry() {
		s.t.Errorf("the item is in batch %d. The relay said %q, and in the end %+v", s.included[body.ID()], said, last)
	}
}

// missed returns an item of relay 0's that expires while the chain stands still, and before one that is included.
func (s *saga) missed() item.Body {
	accept(s.t, s.Stage, 1, lasting(s.Stage, time.Minute))
	s.blocks(5)
	body := lasting(s.Stage, 4*time.Second)
	accept(s.t, s.Stage, 0, body)
	s.Ticks(12)
	return body
}

func (s *saga) ending(body item.Body) core.Story {
	s.blocks(40)
	story, _ := s.Relay(0).Story(body.ID())
	return story
}

func TestAfterALossAnItemThatNoBatchHadEndsAsExpired(t *testing.T) {
	for _, tagged := range []bool{true, false} {
		s := withFourBuilders(t)
		body := s.missed()
		s.lose(tagged)
		story := s.ending(body)
		if !tagged {
			knownbug.Expect(t, 26, story.State == core.StateUndecided, "with the lost batches' tags gone too, the story stays open")
		} else if story.State != core.StateExpired || !story.Final {
			t.Errorf("builders have the tags of all that is lost, and the story is %+v", story)
		}
	}
}

// No head names such a loss, since the batches had no item that is still alive.
func TestAStoryEndsThoughTheBatchWithItsCensusIsGone(t *testing.T) {
	s := withFourBuilders(t)
	body := lasting(s.Stage, 4*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(12)
	s.unsaved = true // so no verdict counts yet
	s.blocks(3)
	s.lose(true)
	s.unsaved = false
	if story := s.ending(body); story.State != core.StateExpired || !story.Final {
		t.Errorf("the story is %+v", story)
	}
}

// Its sender gave it to two relays, and this one comes back when no node keeps that batch's notice for it.
func TestAnItemOfALostBatchEndsAsIncludedThoughItsRelayNeverHadTheNotice(t *testing.T) {
	for _, tagged := range []bool{true, false} {
		s := withFourBuilders(t)
		body := lasting(s.Stage, 10*time.Second)
		accept(t, s.Stage, 0, body)
		accept(t, s.Stage, 1, body)
		s.Kill(0)
		s.blocks(int(chain.Horizon/time.Second) + 20)
		gone := s.lose(tagged)
		s.Start(0)
		s.blocks(15)
		s.wantIncludedOnceBack(body, gone)
	}
}

func TestNoPeerMakesADenialIntoOneForGood(t *testing.T) {
	s := withFourBuilders(t)
	body := s.missed()
	s.lose(false)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 {
			if m, ok := send.Message.(*wire.Verdict); ok {
				forged := &wire.Verdict{ForFates: m.ForFates, Denials: slices.Clone(m.Denials)}
				for i := range forged.Denials {
					d := &forged.Denials[i]
					d.Fates = slices.Repeat([]chain.Fate{{Outcome: chain.Never, Expiry: body.Expiry()}}, len(d.Fates))
				}
				return core.Send{Peer: 0, Message: forged}
			}
		}
		return e
	}
	if story := s.ending(body); story.Final {
		t.Errorf("the story is %+v", story)
	}
}

// wipedInALoss has relay 0 accept an item that is included and one that is not, and then lose its disk with the builders.
func wipedInALoss(t *testing.T, tagged bool) (_ *saga, included, missed item.Body, gone []chaintest.Record) {
	s := withFourBuilders(t)
	included = lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, included)
	missed = s.missed()
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	gone = s.lose(tagged)
	s.Start(0)
	s.blocks(10)
	return s, included, missed, gone
}

func TestAWipedRelayOnlyDeniesByTheTagsOfLostBatches(t *testing.T) {
	s, included, missed, gone := wipedInALoss(t, true)
	if a := s.resend(included); a.Refusal != core.ErrCatchingUp {
		t.Errorf("to the same bytes again it answers %+v", a)
	}
	if said, _ := s.hear(missed, 10); !slices.Equal(said, []core.State{"not found"}) {
		t.Errorf("of an item that no batch had it said %q", said)
	}
	s.wantIncludedOnceBack(included, gone)
	if a := s.resend(included); a.Story().State != core.StateIncluded || a.Story().Expiry != included.Expiry() {
		t.Errorf("to the same bytes again it answers %+v", a)
	}
}

func TestAWipedRelaySaysNothingIfTheTagsAreGoneToo(t *testing.T) {
	s, included, missed, _ := wipedInALoss(t, false)
	for _, body := range []item.Body{included, missed} {
		if said, _ := s.hear(body, 10); len(said) > 0 {
			t.Errorf("it said %q", said)
		}
	}
}

// restoredInALoss has relay 0 tell an item as final, and go back to an earlier disk while its batch and tags are lost.
func restoredInALoss(t *testing.T, wiped, hearsOfIt bool) (*saga, item.Body) {
	s := withFourBuilders(t)
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	old := core.Recovered{Items: slices.Clone(s.Nodes[0].Disk.Items)}
	if _, last := s.hear(body, 12); !last.Final {
		t.Fatalf("the story is %+v", last)
	}
	for relay := range sagaBuilder {
		s.Kill(relay)
	}
	if s.Nodes[0].Disk = old; wiped {
		s.Nodes[0].Disk = core.Recovered{}
	}
	s.lose(false)
	if !hearsOfIt {
		s.Intercept = func(from int, e core.Effect) core.Effect {
			if send, ok := e.(core.Send); ok && from == 0 && send.Message.Kind() == wire.KindNoticePull {
				return core.Send{Peer: send.Peer, Message: &wire.NoticePull{Height: 1 << 30}}
			}
			return e
		}
	}
	s.Start(1)
	s.Start(2)
	s.blocks(10) // the fixture's builders take themselves for current even with no batch
	s.Start(0)
	s.blocks(10)
	return s, body
}

func TestAWipedRelayDeniesNoItemOfALostBatchBeforeItHearsOfTheLoss(t *testing.T) {
	s, body := restoredInALoss(t, true, false)
	if said, _ := s.hear(body, 10); len(said) > 0 {
		t.Errorf("it said %q", said)
	}
	if a := s.resend(body); takenAsNew(a) {
		t.Errorf("to the same bytes again it answers %+v", a)
	}
}

func TestARelayOnAnOldDiskCallsNoItemOfALostBatchPending(t *testing.T) {
	for _, hearsOfIt := range []bool{true, false} {
		s, body := restoredInALoss(t, false, hearsOfIt)
		if said, _ := s.hear(body, 10); len(said) > 0 {
			t.Errorf("it hears of the loss: %v, and said %q", hearsOfIt, said)
		}
		if a := s.resend(body); takenAsNew(a) {
			t.Errorf("it hears of the loss: %v, and to the same bytes again it answers %+v", hearsOfIt, a)
		}
		s.blocks(30)
		if said, _ := s.hear(body, 1); !slices.Equal(said, []core.State{core.StateUndecided}) {
			t.Errorf("it hears of the loss: %v, and after the expiry said %q", hearsOfIt, said)
		}
	}
}
