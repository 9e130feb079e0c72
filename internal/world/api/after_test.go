package api

import (
	"bytes"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

func TestAnItemThatOnlyBuildersHoldIsNoneToComeAfter(t *testing.T) {
	r, earlier, later := newRig(t), newBody().ID(), newBody()
	r.change(func() { r.stories[earlier] = core.Story{ID: earlier, State: core.StateCovered} })
	_, err := r.client.After(earlier).Submit(t.Context(), later, proofOf(later))
	wantProblem(t, err, 429, codeOutOfOrder)
}

func TestAnItemThatItsRelayDoesNotLinkToIsNoneToComeAfter(t *testing.T) {
	r, earlier, later := newRig(t), newBody().ID(), newBody()
	for _, replicated := range []bool{false, true} {
		r.change(func() {
			r.stories[earlier] = core.Story{ID: earlier, State: core.StateCovered, Segment: r.segments[0].Name(), Replicated: replicated}
		})
		_, err := r.client.After(earlier).Submit(t.Context(), later, proofOf(later))
		wantProblem(t, err, 429, codeOutOfOrder)
	}
}

func TestASubmissionIsTakenOnlyAfterTheItemThatItNames(t *testing.T) {
	r := newRig(t)
	for state, want := range map[core.State]core.Code{
		core.StateAccepted: "", core.StateCovered: "", core.StateIncluded: "",
		"": codeOutOfOrder, core.StateLost: codeOutOfOrder, core.StateUndecided: codeOutOfOrder, core.StateExpired: codeOrderBroken,
	} {
		earlier, later, before := newBody().ID(), newBody(), r.submits.Load()
		if state != "" {
			r.change(func() {
				r.stories[earlier] = core.Story{ID: earlier, State: state, Segment: r.segments[0].Name(), Followed: true}
			})
		}
		_, err := r.client.After(earlier).Submit(t.Context(), later, proofOf(later))
		p, taken := client.AsProblem(err), r.submits.Load() > before
		if taken != (want == "") || taken != (err == nil) || !taken && (p.Code != string(want) || !p.Conclusive() || p.Refused() != (want == codeOutOfOrder)) {
			t.Errorf("after an item that is %q: taken is %v, with %v; want %q", state, taken, err, want)
		}
	}
	body := newBody()
	resp, answer := r.send("POST", "/v1/items?after=12", bytes.NewReader(append(body, proofOf(body)...)))
	wantAnswer(t, resp, answer, 400, codeBadRequest)
}

func TestASubmissionMayComeAfterAnUndecidedItemThatIsReplicated(t *testing.T) {
	r, earlier, later := newRig(t), newBody().ID(), newBody()
	r.change(func() {
		r.stories[earlier] = core.Story{ID: earlier, State: core.StateUndecided, Replicated: true, Followed: true}
	})
	must(r.client.After(earlier).Submit(t.Context(), later, proofOf(later)))(t)
}

func TestWithNoPromiseOfOrderASubmissionWaitsForTheEarlierItemsBatch(t *testing.T) {
	unordered := *testGenesis()
	unordered.Ordered = false
	r := newRig(t, func(s *Server) { s.Genesis = &unordered })
	earlier, later := newBody(), newBody()
	must(r.client.Submit(t.Context(), earlier, proofOf(earlier)))(t)
	_, err := r.client.After(earlier.ID()).Submit(t.Context(), later, proofOf(later))
	wantProblem(t, err, 429, codeOutOfOrder)
	r.change(func() { r.stories[earlier.ID()] = core.Story{State: core.StateIncluded} })
	must(r.client.After(earlier.ID()).Submit(t.Context(), later, proofOf(later)))(t)
}

func TestTheEarlierItemIsLookedUpOnlyInATurn(t *testing.T) {
	r := newRig(t, func(s *Server) { s.requests = edge.NewTurns(1, maxConnections) })
	earlier, later := newBody().ID(), newBody()
	r.change(func() { r.stories[earlier] = core.Story{State: core.StateIncluded} })
	if err := r.server.requests.Take(t.Context(), fair.Source{}); err != nil {
		t.Fatal(err)
	}
	_, err := r.client.After(earlier).Submit(t.Context(), later, proofOf(later))
	wantProblem(t, err, 429, codeOutOfOrder)
	r.server.requests.Release()
	must(r.client.After(earlier).Submit(t.Context(), later, proofOf(later)))(t)
}

// With no chain no segment has links, and a seal takes whatever has come.
func TestANetworkWithNoChainPromisesNoOrder(t *testing.T) {
	chainless := *testGenesis()
	chainless.BlockIntervalMs = 0
	r := newRig(t, func(s *Server) { s.Genesis = &chainless })
	earlier, later := newBody(), newBody()
	must(r.client.Submit(t.Context(), earlier, proofOf(earlier)))(t)
	_, err := r.client.After(earlier.ID()).Submit(t.Context(), later, proofOf(later))
	wantProblem(t, err, 400, codeBadRequest)
}
