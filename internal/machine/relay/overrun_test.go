package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARelayThatCannotCheckWhatItIsSentRefusesBeforeTheUpload(t *testing.T) {
	s := newStage(2)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && task.Lane == core.LaneItem {
			return nil
		}
		return e
	}
	greedy, other := fair.SourceOf([]byte{10, 0, 0, 1}), fair.SourceOf([]byte{10, 1, 0, 1})
	nonce, unchecked, began := 0, s.Part(s.Body(0)).Proof, s.Time()
	flood := func() {
		for range 2 * core.MostPlaces(4) {
			nonce++
			s.Post(0, core.Submitted{Request: uint64(nonce), Source: greedy, Bodies: []item.Body{s.Body(nonce)}, Proof: unchecked})
		}
		s.Settle()
	}
	screen := func(from fair.Source) *core.Refusal {
		now := core.Now{Steady: s.Time().Sub(fixture.Now), Wall: s.Time()}
		refusal := s.Relay(0).Screen(now, from, 0, []item.Body{s.Body(0)})
		if unseen := s.Relay(0).ScreenUnseen(now, from, 1); unseen != refusal {
			t.Errorf("with the item it says %v, and without it %v", refusal, unseen)
		}
		return refusal
	}
	if flood(); screen(greedy) != nil {
		t.Error("one burst has it refuse")
	}
	for s.Time().Sub(began) < 300*time.Millisecond {
		s.Pass(100 * time.Millisecond)
		flood()
	}
	if screen(greedy) != core.ErrCrowded || screen(other) != nil {
		t.Errorf("in a flood its source gets %v, and another %v", screen(greedy), screen(other))
	}
	for range 40 { // these refusals prolong nothing
		s.Pass(100 * time.Millisecond)
		screen(greedy)
	}
	if flood(); screen(greedy) != nil {
		t.Error("a later burst has it refuse")
	}
}
