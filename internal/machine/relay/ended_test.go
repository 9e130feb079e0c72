package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// ended returns an item whose story relay 0 has ended, and has had the time to leave to its disk. No builder is left to tell it again.
func ended(t *testing.T) (*saga, item.Body, core.Story) {
	s := newSaga(t)
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	s.untilWitnessed(body.ID())
	s.Ticks(1)
	story, _, _ := s.Relay(0).Tell(body.ID())
	if s.blocks(4); !story.Final {
		t.Fatalf("the story is %+v", story)
	}
	s.Kill(sagaBuilder)
	story.Followed = false
	return s, body, story
}

func TestAnEndedStoryLeavesMemoryAndIsNeverDenied(t *testing.T) {
	s, body, _ := ended(t)
	s.Nodes[0].ReadError = errors.New("a bad sector")
	if story, known, refusal := s.Relay(0).Tell(body.ID()); known || refusal == nil {
		t.Errorf("the disk can't be read, and the relay says %+v, %v", story, refusal)
	}
	if a, _ := s.Submit(0, body); a.Refusal == nil || a.Refusal.Code != core.CodeDisk {
		t.Errorf("the disk can't be read, and a copy gets %+v", a)
	}
}

func TestAnEndingStaysInMemoryUntilTheDiskTakesIt(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	s.Nodes[0].DiskError = errors.New("full")
	s.untilWitnessed(body.ID())
	s.blocks(5)
	s.Kill(sagaBuilder)
	s.Nodes[0].DiskError = nil
	s.Ticks(14)
	if story, _, refusal := s.Relay(0).Tell(body.ID()); !story.Final {
		t.Errorf("the story is %+v, %v", story, refusal)
	}
}

func TestAnEndedStoryIsToldFromTheDiskAlone(t *testing.T) {
	ways := map[string]func(*saga, item.Body) core.Story{
		"story": func(s *saga, body item.Body) core.Story {
			story, _, _ := s.Relay(0).Tell(body.ID())
			return story
		},
		"copy": func(s *saga, body item.Body) core.Story {
			a, _ := s.Submit(0, body)
			return a.Story()
		},
		"fate": func(s *saga, body item.Body) core.Story {
			s.Post(0, core.AskFates{Request: 1, Questions: []chain.Question{{ID: body.ID(), Expiry: 1}}})
			s.Settle()
			fate := stage.Effects[core.ToldFates](s.Nodes[0])[0].Fates[0]
			return core.Story{State: core.StateIncluded, Final: fate.Outcome == chain.Final, Height: fate.Height}
		},
	}
	for name, ask := range ways {
		for _, restarts := range []bool{false, true} {
			s, body, want := ended(t)
			if restarts {
				s.Kill(0)
				s.Start(0)
				s.Ticks(6)
			}
			s.Nodes[0].Effects = nil
			if got := ask(s, body); !got.Final || got.State != want.State || got.Height != want.Height {
				t.Errorf("%s, after a restart: %v: got %+v, want %+v", name, restarts, got, want)
			}
			s.Ticks(14)
			reopens := func(c core.Checkpoint) bool {
				return slices.ContainsFunc(c.Stories, func(w core.Story) bool { return !w.Final })
			}
			if len(stage.Effects[core.Log](s.Nodes[0])) > 0 || slices.ContainsFunc(stage.Effects[core.Checkpoint](s.Nodes[0]), reopens) {
				t.Errorf("%s, after a restart: %v: the item was logged, or its story began again", name, restarts)
			}
		}
	}
}
