package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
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
