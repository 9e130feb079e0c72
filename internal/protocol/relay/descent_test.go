package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// returning is a chain that has gone on unwitnessed for longer than notices are kept, and needs relay 0. That starts with the chain's batch 3 on its disk, or with another.
func returning(t *testing.T, rival bool) (s *saga, pledged *chain.Notice) {
	s = newSaga(t)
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
