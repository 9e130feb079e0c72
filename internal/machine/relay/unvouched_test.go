package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestLostVouchersComeAgainThoughTheItemsBatchIsDecided(t *testing.T) {
	for _, decided := range []bool{false, true} {
		s := withFourBuilders(t)
		s.blocks(6)
		s.unsaved = true // so no further batch is witnessed
		rewrite(s.Stage, func(_, _ genesis.Node, _ *wire.Vouchers) wire.Message { return nil })
		body := lasting(s.Stage, time.Minute)
		accept(t, s.Stage, 0, body)
		if s.Ticks(6); decided {
			if s.blocks(2); s.included[body.ID()] == 0 {
				t.Fatal("the item was not included")
			}
		}
		if replicated(s.Stage, body) {
			t.Fatal("the vouchers were not lost")
		}
		s.Intercept = nil
		s.Ticks(10)
		if story, _, _ := s.Relay(0).Tell(body.ID()); !story.Replicated || !story.Followed || story.Final {
			t.Errorf("the vouchers did not come again: with its batch decided (%v), the story is %+v", decided, story)
		}
	}
}

func TestADecidedBatchMakesNoBuilderVouchForWhatItHasNotSynced(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(6)
	s.unsaved = true
	failDisks(s.Stage, 1, 2, sagaBuilder)
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	if s.blocks(5); s.included[body.ID()] == 0 {
		t.Fatal("the item was not included")
	}
	if s.Ticks(10); replicated(s.Stage, body) {
		t.Error("one builder of four has synced the item, and the story says replicated")
	}
}

// A relay that is passing on another inquiry gives such an answer.
func TestAFewEmptyAnswersCostARestartedRelayNoReplicated(t *testing.T) {
	unconfirmed := func(empty int) (count int) {
		s, _ := restartedInAShard(t)
		s.Records.Replaying = true // so that only fates tell anything
		for range 5 {              // each at another point of the relay's tick
			left := empty
			rewrite(s.Stage, func(_, to genesis.Node, m *wire.Verdict) wire.Message {
				if to != 0 || left == 0 {
					return m
				}
				left--
				return &wire.Verdict{ForFates: m.ForFates}
			})
			body, next := lasting(s.Stage, 10*time.Second), s.Time().Add(5100*time.Millisecond)
			if told(t, s.Stage, 0, body) == core.CodeUnconfirmed {
				count++
			}
			if s.Pass(next.Sub(s.Time())); !replicated(s.Stage, body) {
				t.Error("the story never says replicated")
			}
		}
		return count
	}
	if count := unconfirmed(0); count > 0 {
		t.Errorf("with no fault, %d requests are unconfirmed", count)
	}
	if count := unconfirmed(3); count > 0 {
		t.Errorf("every builder has vouched, and %d requests of 5 are unconfirmed", count)
	}
}

func TestABuilderInTheExitQueueCountsForAnItemThatExpiresBeforeItLeaves(t *testing.T) {
	const leaver = 3
	s := stage.New(fixture.NewChain(3, 4, time.Second).With(fixture.Dated))
	s.Relay(0).Follower().Adopt(chain.TrustIn(throughTheQueue(s, leaver, genesis.Member{})[0]))
	failDisks(s, leaver, leaver+1)
	if code := told(t, s, 0, lasting(s, 10*time.Second)); code != "" {
		t.Errorf("half of the builders have vouched, neither can leave for minutes, and the answer is %q", code)
	}
}
