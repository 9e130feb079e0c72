package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARelayThatCannotTellWhatIsFinalTakesNoBuildersWordOfAFate(t *testing.T) {
	for name, unsettle := range map[string]func(*saga){
		"past its trusting period": func(s *saga) { s.Genesis.TrustingPeriodMs = 1 },
		"below its checkpoint": func(s *saga) {
			s.Relay(1).Follower().Rely(chain.Checkpoint{Height: 100, Time: s.Time().Add(time.Minute)})
		},
		"after a fork": func(s *saga) { s.Relay(1).Follower().Halt("two branches are witnessed") },
	} {
		t.Run(name, func(t *testing.T) {
			s := withFourBuilders(t)
			s.blocks(4)
			sent, unsent := lasting(s.Stage, 9*time.Second), lasting(s.Stage, 10*time.Second)
			accept(t, s.Stage, 0, sent)
			s.blocks(20)
			unsettle(s)
			for _, q := range []chain.Question{about(sent), about(unsent)} {
				if fate := s.fate(1, q); fate.Told() {
					t.Errorf("it says %+v, though %s", fate, s.Relay(1).Follower().NotReady())
				}
			}
		})
	}
}

func TestARelayTellsNoFateOfAnotherBranchThanItsCheckpoints(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	sent, unsent := lasting(s.Stage, 9*time.Second), lasting(s.Stage, 10*time.Second)
	accept(t, s.Stage, 0, sent)
	other := s.Relay(1).Follower().Tip().Head.Checkpoint()
	other.Head[0]++
	s.blocks(20)
	s.Relay(1).Follower().Rely(other)
	for _, q := range []chain.Question{about(sent), about(unsent)} {
		if fate := s.fate(1, q); fate.Told() {
			t.Errorf("it says %+v, though no hashes lead from its checkpoint to the builders' batches", fate)
		}
	}
}

func TestARelayTakesNoFateFromBuildersWhoseMarksItsCheckpointExcludes(t *testing.T) {
	s := withFourBuilders(t)
	unsent := lasting(s.Stage, 10*time.Second)
	s.blocks(24)
	other := s.Relay(1).Follower().Tip().Head.Checkpoint()
	other.Head[0]++
	s.Relay(1).Follower().Rely(other)
	if fate := s.fate(1, about(unsent)); fate.Told() {
		t.Errorf("it says %+v", fate)
	}
}

// The notice after the relay's checkpoint is nowhere to be had, as after a loss.
func TestARelayThatLacksTheWayFromItsCheckpointStillTellsItsStories(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	sent, unsent := lasting(s.Stage, time.Minute), lasting(s.Stage, 4*time.Second)
	accept(t, s.Stage, 0, sent)
	s.blocks(6)
	relied := s.Relay(0).Follower().Tip().Head.Checkpoint()
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{Checkpoint: core.Checkpoint{Stories: []core.Story{{ID: unsent.ID(), State: core.StateUndecided, Expiry: unsent.Expiry()}}}}
	s.blocks(4)
	rewrite(s.Stage, func(from, _ int, m *wire.NoticePull) wire.Message {
		if from == 0 && m.Height == relied.Height+1 {
			return &wire.NoticePull{Height: 1 << 30}
		}
		return m
	})
	s.withOnlyFates()
	s.Start(0)
	s.Relay(0).Follower().Rely(relied)
	s.blocks(8)
	s.wantFate(0, about(s.Body(1)), chain.Untold, 0)
	s.wantIncluded(sent, 4)
	for body, want := range map[*item.Body]core.State{&unsent: core.StateExpired, new(s.Body(1)): "not found"} {
		if said, _ := s.hear(*body, 4); len(said) == 0 || said[len(said)-1] != want {
			t.Errorf("it says %q, want %q", said, want)
		}
	}
}
