package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// returning is a chain that has gone on unwitnessed for longer than notices are kept, and needs relay 0. That starts with the chain's batch 3 on its disk, or with another.
func returning(t *testing.T, rival bool) (s *saga, pledged *chain.Notice) {
	return newSaga(t).returning(rival)
}

func (s *saga) returning(rival bool) (_ *saga, pledged *chain.Notice) {
	s.Kill(0)
	s.Kill(2)
	pledged = s.rival(proof.Aggregate{Set: fixture.Must(set.Of(s.Segment(fixture.Tick, 0, 1))), Cutoff: s.Time()}).Notice
	if s.blocks(int(chain.Horizon/time.Second) + 100); !rival {
		pledged = s.Records.Notice(pledged.Height())
	}
	s.Start(0)
	s.Relay(0).Follower().Recall(pledged)
	s.Relay(0).Tally().NoteSaved(pledged)
	return s, pledged
}

func TestARelayFetchesTheHeadsBackToItsPledge(t *testing.T) {
	t.Parallel()
	s, pledged := returning(t, false)
	if s.blocks(40); s.Builder().Tally().Witnessed().Height() <= pledged.Height() {
		t.Errorf("the chain goes on from its pledge, and only height %d is witnessed", s.Builder().Tally().Witnessed().Height())
	}
}

func TestARelayRefusesARivalThatIsOlderThanAnyNotice(t *testing.T) {
	t.Parallel()
	s, pledged := returning(t, true)
	if s.blocks(60); s.Builder().Tally().Witnessed().Height() >= pledged.Height() || s.Relay(0).Follower().Alarm() == "" {
		t.Errorf("height %d is witnessed, and the relay's alarm is %q", s.Builder().Tally().Witnessed().Height(), s.Relay(0).Follower().Alarm())
	}
}

func TestNoBuilderPassesARivalOffByFalseHeadsOrByNone(t *testing.T) {
	t.Parallel()
	s, pledged := returning(t, true)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindVerdict {
			send.Message.(*wire.Verdict).Trail = childOf(pledged.Head).Append(nil)
		}
		return e
	}
	if s.blocks(60); s.Builder().Tally().Witnessed().Height() >= pledged.Height() {
		t.Errorf("height %d is witnessed", s.Builder().Tally().Witnessed().Height())
	}
}

func TestARelayKeepsTheHeadsThatTookLongerToFetchThanNoticesAreKept(t *testing.T) {
	t.Parallel()
	s, pledged := returning(t, false)
	answers := 0
	s.Intercept = func(_ int, e core.Effect) core.Effect { // a head in four answers stands for a far longer way
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindVerdict {
			v := send.Message.(*wire.Verdict)
			if heads, _ := chain.ParseTrail(v.Trail); len(heads) > 0 {
				if v.Trail, answers = nil, answers+1; answers%4 == 0 {
					v.Trail = heads[0].Append(nil)
				}
			}
		}
		return e
	}
	if s.blocks(int(chain.Horizon/time.Second) + 20); s.Builder().Tally().Witnessed().Height() > pledged.Height() {
		t.Fatal("the heads came too soon to show anything")
	}
	if s.blocks(150); s.Builder().Tally().Witnessed().Height() <= pledged.Height() {
		t.Errorf("after %d answers only height %d is witnessed", answers, s.Builder().Tally().Witnessed().Height())
	}
}

// withholdHeads has the first so many builders that relay 0 asks for heads give it none, or no answer at all. It returns their list.
func (s *saga) withholdHeads(builders int, silently bool) *[]int {
	var first []int
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		switch m := send.Message.(type) {
		case *wire.Inquiry:
			if from == 0 && m.Floor > 0 && len(first) < builders && !slices.Contains(first, send.Peer) {
				first = append(first, send.Peer)
			}
		case *wire.Verdict:
			if send.Peer == 0 && slices.Contains(first, from) {
				if m.Trail = nil; silently {
					return nil
				}
			}
		}
		return e
	}
	return &first
}

// One may be hostile, and the other behind.
func TestARelayAsksOtherBuildersForTheHeadsThatItsOwnWithhold(t *testing.T) {
	t.Parallel()
	for _, silently := range []bool{false, true} {
		s, pledged := withFourBuilders(t).returning(true)
		s.withholdHeads(2, silently)
		if s.blocks(70); s.Relay(0).Tally().Disputed() != pledged || s.Relay(0).Follower().Alarm() == "" {
			t.Errorf("two builders of four give no heads (silently: %v), and it has not found the rival out", silently)
		}
	}
}

func TestARelayPledgesAcrossNoGapThoughEveryBuilderLacksTheHeads(t *testing.T) {
	t.Parallel()
	s, pledged := withFourBuilders(t).returning(false)
	s.Kill(sagaBuilder + 2)
	asked := s.withholdHeads(4, false)
	if s.blocks(50); len(*asked) != 3 {
		t.Errorf("three builders of four are up, and it has asked %v", *asked)
	}
	if r := s.Relay(0); r.Tally().MayPledge(r.Follower().Tip()) {
		t.Error("it has crossed the gap")
	}
	s.Intercept = nil
	if s.blocks(40); s.Builder().Tally().Witnessed().Height() <= pledged.Height() {
		t.Errorf("the heads have turned up, and only height %d is witnessed", s.Builder().Tally().Witnessed().Height())
	}
}

func TestARelayWhoseNoticesKeepHavingHolesKeepsTheHeadsThatItHasFetched(t *testing.T) {
	t.Parallel()
	s, pledged := returning(t, false)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		switch m := send.Message.(type) {
		case *wire.Notice:
			if r := codec.NewReader(m.Encoded); send.Peer == 0 && chain.ReadHead(&r).Height%4 == 0 {
				m.Encoded = nil
			}
		case *wire.Verdict: // eight heads in an answer stand for a longer way
			heads, _ := chain.ParseTrail(m.Trail)
			m.Trail = nil
			for _, head := range heads[:min(len(heads), 8)] {
				m.Trail = head.Append(m.Trail)
			}
		}
		return e
	}
	if s.blocks(60); s.Builder().Tally().Witnessed().Height() <= pledged.Height() {
		t.Errorf("it misses every fourth notice, and only height %d is witnessed", s.Builder().Tally().Witnessed().Height())
	}
}
