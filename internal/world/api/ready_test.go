package api

import (
	"context"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// launching is a builder that is ready, and does not vote yet.
type launching struct{ Node }

func (launching) Status(context.Context) (core.Status, error) {
	return core.Status{Ready: true, Chain: &core.ChainStatus{NotVoting: "1 of 2 relays have confirmed"}}, nil
}

func TestTheProbePassesAReadyBuilderThatIsNotVotingYet(t *testing.T) {
	if err := newRig(t, func(s *Server) { s.Node = launching{s.Node} }).client.Ready(t.Context()); err != nil {
		t.Errorf("/readyz says %v", err)
	}
}
