package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// cutPledges takes some pledges out of every message that carries any.
func cutPledges(s *stage.Stage, cuts func(from, to int, p wire.Pledge) bool) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		rest := func(all []wire.Pledge) []wire.Pledge {
			return slices.DeleteFunc(slices.Clone(all), func(p wire.Pledge) bool { return cuts(from, send.Peer, p) })
		}
		switch m := send.Message.(type) {
		case *wire.Beat:
			cut := *m
			cut.Pledges = rest(m.Pledges)
			return core.Send{Peer: send.Peer, Message: &cut}
		case *wire.News:
			return core.Send{Peer: send.Peer, Message: &wire.News{Witnessed: m.Witnessed, Pledges: rest(m.Pledges)}}
		}
		return e
	}
}

// decide has the builders finalize an item, and lets no time pass after that.
func (s *saga) decide() item.Body {
	s.blocks(4)
	body := lasting(s.Stage, time.Minute)
	accept(s.t, s.Stage, 0, body)
	s.Ticks(6)
	for _, n := range s.Nodes {
		n.Effects = nil
	}
	s.Post(sagaBuilder, core.Propose{Request: 1})
	s.Settle()
	s.finalize(stage.Effects[core.Proposed](s.Nodes[sagaBuilder])[0].Aggregate)
	s.Settle()
	return body
}

// untilFinal returns how long relay 0 takes to say that, if relays sync their notices at once.
func (s *saga) untilFinal(body item.Body) (took time.Duration) {
	const step = 5 * time.Millisecond
	for ; took < 10*time.Second; took += step {
		if story, _, _ := s.Relay(0).Tell(body.ID()); story.Final {
			break
		}
		s.noteSaved()
		for relay := range sagaBuilder {
			s.Post(relay, core.Nudge{})
		}
		s.Pass(step)
	}
	return took
}

func TestADecidedBatchBecomesFinalWithNoBeat(t *testing.T) {
	s := withFourBuilders(t)
	body := s.decide()
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindBeat {
			return nil
		}
		return e
	}
	if took := s.untilFinal(body); took > 100*time.Millisecond {
		t.Errorf("with no distance between the nodes, the item is final after %v", took)
	}
	for relay := range sagaBuilder {
		notices := 0
		for _, n := range s.Nodes {
			for _, send := range stage.Effects[core.Send](n) {
				if m, ok := send.Message.(*wire.Notice); ok && send.Peer == relay && len(m.Encoded) > 0 {
					notices++
				}
			}
		}
		if notices != 1 {
			t.Errorf("relay %d was sent the notice %d times", relay, notices)
		}
	}
}

func TestABatchBecomesFinalThoughBuildersSitOnARelaysPullsAndNoNewsArrives(t *testing.T) {
	s := withFourBuilders(t)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && (send.Message.Kind() == wire.KindNews || from == 0 && send.Peer >= sagaBuilder && send.Message.Kind() == wire.KindNoticePull) {
			return nil
		}
		return e
	}
	if took := s.untilFinal(s.decide()); took > 5*time.Second {
		t.Errorf("the item is final after %v", took)
	}
}

// A slow builder's feed hears the others' word first.
func TestARelayCountsPledgesAsSoonAsItHasTheirNotice(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	var late []func()
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 && send.Message.Kind() == wire.KindNotice {
			late = append(late, func() { s.Post(0, core.Received{Peer: from, Message: send.Message}) })
			return nil
		}
		return e
	}
	s.blocks(1)
	s.Ticks(1)
	height := s.ledger.Tip().Height
	if s.Builder().Tally().Witnessed().Height() != height || s.Relay(0).Follower().Tip().Height() == height {
		t.Fatalf("batch %d should be witnessed without relay 0", height)
	}
	for _, deliver := range late {
		deliver()
	}
	if s.Settle(); s.Relay(0).Tally().Witnessed().Height() != height {
		t.Errorf("it has notice %d and a quorum's word of it, and takes %d as witnessed", height, s.Relay(0).Tally().Witnessed().Height())
	}
}

func TestALyingBuilderCannotKeepAnotherCounting(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	s.Ticks(1)
	tally := s.Builder().Tally()
	for lie := range uint64(100) {
		if tally.HeardNews(sagaBuilder, wire.News{Witnessed: wire.Mark{Height: s.ledger.Tip().Height + lie%3}}); tally.Stirred() {
			t.Fatalf("lie %d has the builder count its jury again", lie)
		}
	}
}
