package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/item"
)

// An operator gives each builder operatorPatience, and tries the next after operatorPause.
const operatorPatience, operatorPause = 2 * time.Second, 250 * time.Millisecond

func (m *machine) moves() map[string]genesis.Node {
	moves := map[string]genesis.Node{}
	for _, c := range m.Plan.PlannedChanges() {
		for _, n := range c.Nodes {
			moves[m.layout.MovedAddress(n, m.Plan.Moves(n, c))] = n
		}
	}
	return moves
}

// enact does what `tidewater roster` does, at each builder in turn, until a request is in force.
func (m *machine) enact(ctx context.Context, turn int, draft func(*roster.Roster) *roster.Request) error {
	commits, err := comet.NewVerifier(m.genesis)
	if err != nil {
		return err
	}
	e := errand{machine: m, draft: draft, commits: commits, trust: chain.TrustIn(roster.New(m.genesis))}
	for done := false; !done; turn++ {
		if done, err = e.press(ctx, m.Plan.Network.Relays+turn%m.Plan.Network.Builders); !done && !wait.For(ctx, operatorPause) {
			return fmt.Errorf("never came into force (%v)", err)
		}
	}
	return nil
}

// change makes one node's change, and returns the spec of its next process.
func (m *machine) change(ctx context.Context, c *scenario.PlannedChange, spec labnode.Spec) (labnode.Spec, error) {
	if err := m.enact(ctx, spec.Node, func(r *roster.Roster) *roster.Request { return m.operator.Request(r, c, spec.Node) }); err != nil {
		return spec, fmt.Errorf("its %s %w", c.Kind, err)
	}
	relays, builders := m.Plan.Network.Relays, m.Plan.Network.Builders
	spec.Key, spec.Listen, spec.Join = m.operator.Key(spec.Node, c), m.listenOn(m.layout.MovedAddress(spec.Node, m.Plan.Moves(spec.Node, c))), nil
	for builder := relays; builder < relays+builders; builder++ {
		if builder != spec.Node {
			spec.Join = append(spec.Join, m.layout.APIAddress(builder))
		}
	}
	return spec, nil
}

// An errand is one request, on its way.
type errand struct {
	*machine
	draft   func(*roster.Roster) *roster.Request
	commits chain.Verifier
	trust   chain.Trust
	request *roster.Request
}

// press reports whether the change is in force at a builder, and submits it there if it has not been granted.
func (e *errand) press(ctx context.Context, builder genesis.Node) (_ bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	api := e.client(builder)
	history := func(after uint32) ([][]byte, error) { return api.History(ctx, after) }
	if e.trust, err = e.trust.CatchUp(chain.Checkpoint{}, e.commits, item.TimeOf(time.Now()), history); err != nil {
		return false, err
	}
	r := e.trust.Roster
	if e.request != nil && r.Granting(e.request) != nil {
		status, err := api.Status(ctx)
		return err == nil && r.InForce(e.request, status.Time, status.Height), err
	}
	e.request = e.draft(r)
	file, err := json.Marshal(e.request)
	if err != nil {
		return false, err
	}
	return false, api.RequestChange(ctx, file)
}
