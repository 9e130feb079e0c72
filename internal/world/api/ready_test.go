package api

import (
	"context"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// silent is a builder that is ready, and has a reason not to vote.
type silent struct {
	Node
	why string
}

func (s silent) Status(context.Context) (core.Status, error) {
	return core.Status{Ready: true, Chain: &core.ChainStatus{NotVoting: s.why}}, nil
}

func TestABalancerIsToldToAvoidABuilderWhoseDiskFails(t *testing.T) {
	ready := func(why string) error {
		return newRig(t, func(s *Server) { s.Node = silent{s.Node, why} }).client.Ready(t.Context())
	}
	wantProblem(t, ready(core.DiskFailing+": cannot record a vote"), 503, core.CodeDisk)
	if err := ready("1 of 2 relays have confirmed"); err != nil {
		t.Errorf("at a launch: %v", err)
	}
}
