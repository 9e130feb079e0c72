package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
)

// lose has the builders start again with no batch, but with the notices if they are tagged.
func (s *saga) lose(tagged bool) {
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

func TestAnItemOfALostBatchNeverEndsAsExpired(t *testing.T) {
	for _, tagged := range []bool{true, false} {
		s := withFourBuilders(t)
		s.blocks(4)
		body := lasting(s.Stage, 10*time.Second)
		accept(t, s.Stage, 1, body)
		s.Kill(0)
		if s.blocks(8); s.included[body.ID()] == 0 {
			t.Fatal("the item was not included")
		}
		s.lose(tagged)
		s.blocks(12)
		found := chain.LookUp(&s.Records, []item.ID{body.ID()}, body.Expiry())
		if len(found.Untagged) > 0 && found.After < body.Expiry() {
			t.Errorf("with the tags: %v, a builder denies it for good", tagged)
		}
	}
}

func TestNoPeerMakesADenialIntoOneForGood(t *testing.T) {
	s := withFourBuilders(t)
	body := s.missed()
	s.lose(false)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 {
			if m, ok := send.Message.(*wire.Verdict); ok {
				forged := &wire.Verdict{Denials: slices.Clone(m.Denials)}
				for i, d := range forged.Denials {
					d.Never, d.After, d.Until = 1, 0, body.Expiry()
					forged.Denials[i] = d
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
