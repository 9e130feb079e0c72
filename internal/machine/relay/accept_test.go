package relay_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAFloodPutsOneCheckAheadOfAnHonestClientBesideThoseUnderWay(t *testing.T) {
	const honest = 1 << 20 // its request
	home := fair.SourceOf([]byte{192, 0, 2, 1})
	for name, c := range map[string]struct {
		from   func(i int) fair.Source
		replay bool
	}{
		"bad proofs from next door":    {func(int) fair.Source { return fair.SourceOf([]byte{192, 0, 2, 2}) }, false},
		"bad proofs from its address":  {func(int) fair.Source { return home.In(core.Wasteful) }, false},
		"replays from many a newcomer": {func(i int) fair.Source { return fair.Source{0, uint32(i)} }, true},
	} {
		s := newStage(3)
		confirm(t, s, 0, s.Body(0))
		s.Nodes[0].Effects = nil
		junk := core.Submitted{Bodies: []item.Body{s.Body(1)}, Proof: s.Part(s.Body(0)).Proof}
		if c.replay {
			junk.Bodies = []item.Body{s.Body(0)}
		}
		for i := range 1000 {
			if i == 500 {
				s.Post(0, core.Submitted{Request: honest, Source: home, Bodies: []item.Body{s.Body(2)}, Proof: s.Part(s.Body(2)).Proof})
			}
			junk.Request, junk.Source = uint64(100+i), c.from(i)
			s.Post(0, junk)
		}
		s.Ticks(1)
		underWay, ahead, logged := checksBeforeTheLog(s.Nodes[0].Effects)
		if answers := len(stage.Outcomes(s.Nodes[0])); !logged || ahead > underWay+1 || c.replay && underWay > 1 || answers != 1001 {
			t.Errorf("%s: logged is %v after %d checks, of which %d were under way; %d answers", name, logged, ahead, underWay, answers)
		}
	}
}

// checksBeforeTheLog counts the checks that started before any had ended, and those that ended before an item was logged.
func checksBeforeTheLog(effects []core.Effect) (underWay, ended int, logged bool) {
	for _, effect := range effects {
		switch e := effect.(type) {
		case core.Task:
			if e.Lane == core.LaneItem && ended == 0 {
				underWay++
			}
		case core.Answer:
			if e.Refusal != nil && e.Refusal.Code == core.CodeBadProof {
				ended++
			}
		case core.Log:
			return underWay, ended, true
		}
	}
	return underWay, ended, false
}

func TestAStuckDiskRefusesBeforeQueueingUntilItMoves(t *testing.T) {
	s := newStage(3)
	holdBack[core.Log](s, 0)
	for i := range 20 {
		s.Submit(0, s.Body(i))
	}
	s.Ticks(1)
	if got := answer(t)(s.Submit(0, s.Body(20))); got != core.CodeDisk {
		t.Fatalf("got %q", got)
	}
	logs := stage.Effects[core.Log](s.Nodes[0])
	if len(logs) != 20 {
		t.Errorf("%d items were queued, want only the 20 from before the disk was known to be slow", len(logs))
	}
	s.Intercept = nil
	for _, l := range logs {
		s.Post(0, core.Logged{Seq: l.Seq})
	}
	s.Ticks(1)
	accept(t, s, 0, s.Body(20))
}
