package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/set"
)

// These two are as in package node.
const drainPoll, pullTime set.Ticks = 0.1, 1

func address(node, moves int) string { return fmt.Sprintf("node%d:%d", node, moves) }

// tenure is who a host's processes are, and what they know of the roster.
type tenure struct {
	identity genesis.Member
	term     set.Term
	changing int // changes that have begun, and are not in force

	joined        *roster.Roster // what it was given with its identity, as by --join
	kept          *roster.Roster // on its disk, or nil
	rosterBackups map[*scenario.Outage]*roster.Roster
}

func newTenure(g *genesis.Genesis, node genesis.Node) tenure {
	return tenure{identity: *g.Member(node), joined: roster.New(g), rosterBackups: map[*scenario.Outage]*roster.Roster{}}
}

func (t *tenure) rosterAtStart() *roster.Roster {
	if t.kept != nil && t.kept.Number() > t.joined.Number() {
		return t.kept
	}
	return t.joined
}

func (p *process) memberAt(seat genesis.Node) genesis.Member {
	return p.seats.Roster.Holder(seat, p.seats.Epoch).Member
}

// admits is the answering end's part of the hellos.
func (p *process) admits(s *socket) bool {
	return s.to.MemberKey == p.member.MemberKey && s.from.MemberKey == p.memberAt(s.peer()).MemberKey
}

// stopFor ends the process as SIGTERM would, or as SIGKILL would for a removal.
func (h *host) stopFor(change *scenario.PlannedChange) {
	h.changing++
	p, tick := h.process, h.genesis.Tick()
	if p == nil {
		return
	}
	end := func() {
		if !p.ended {
			p.end("")
		}
	}
	if p.relay == nil || change.Kind == scenario.Remove {
		end()
		return
	}
	var drain func()
	drain = func() {
		if p.relay.Drain(); p.relay.Delivered() {
			p.after(tick.Of(pullTime), end)
		} else {
			p.later(tick.Of(drainPoll), drain)
		}
	}
	p.do(drain)
	p.after(tick.Of(scenario.StopTicks-1), end)
}

// seated is called when a change has come into force.
func (h *host) seated(change *scenario.PlannedChange, r *roster.Roster) {
	holder := r.Latest(h.node)
	h.identity, h.term, h.joined, h.changing = holder.Member, holder.Term, r, h.changing-1
	if change.Kind == scenario.Replace {
		h.wipe()
	}
	h.restart()
}

// registry is the chain's part in the roster, with the operators who ask it for changes.
type registry struct {
	roster  *roster.Roster
	queue   roster.Queue
	errands []*errand // that are not in force yet, in the plan's order
}

// An errand is one request's way.
type errand struct {
	change  *scenario.PlannedChange
	nodes   []int
	due     time.Duration // when its nodes have stopped
	request *roster.Request
}

func (c *consensus) planErrands() {
	c.roster = roster.New(c.genesis)
	for _, change := range c.plan.PlannedChanges() {
		each, due := 1, change.At+c.genesis.Tick().Of(scenario.StopTicks)
		if change.Kind.ByBuilders() {
			each = roster.MaxNewcomers // one set of signatures serves for all that fit in an amendment
		}
		for nodes := range slices.Chunk(change.Nodes, each) {
			c.errands = append(c.errands, &errand{change: change, nodes: nodes, due: due})
		}
	}
	for _, raise := range c.plan.Raises {
		c.after(raise.At.Duration-c.now, func() { c.raise(raise) })
	}
	if c.errands != nil {
		c.after(0, c.runErrands)
	}
}

// runErrands submits each request once the earlier ones about its seats are in force, and again after each amendment without it.
func (c *consensus) runErrands() {
	busy := map[int]bool{}
	c.errands = slices.DeleteFunc(c.errands, func(e *errand) bool {
		free := !slices.ContainsFunc(e.nodes, func(n int) bool { return busy[n] })
		switch r := c.roster; {
		case !free || c.now < e.due:
		case e.request == nil || e.request.Since < r.Number() && r.Granting(e.request) == nil:
			e.request = c.operator.Request(r, e.change, e.nodes...)
			if _, err := c.queue.Add(r, c.network, e.request); err != nil {
				c.recorder.Problem(fmt.Sprintf("the %s of nodes %v: %v", e.change.Kind, e.nodes, err))
			}
		case r.InForce(e.request, wallAt(c.now), c.ledger.Tip().Height):
			for _, n := range e.nodes {
				c.post(c.hosts[n].actor, 0, func() { c.hosts[n].seated(e.change, r) })
			}
			return true
		}
		for _, n := range e.nodes {
			busy[n] = true
		}
		return false
	})
	if len(c.errands) > 0 {
		c.after(lookAgain, c.runErrands)
	}
}

// raise submits a request until it is granted, since its signers may change their keys meanwhile.
func (c *consensus) raise(raise scenario.Raise) {
	q := c.operator.RequestRaise(c.roster, raise, wallAt(0))
	if c.roster.Granting(q) != nil {
		return
	}
	if _, err := c.queue.Add(c.roster, c.network, q); err != nil {
		c.recorder.Problem(fmt.Sprintf("the raise to %d items a second: %v", raise.RatedItemsPerS, err))
		return
	}
	c.after(c.genesis.BlockInterval(), func() { c.raise(raise) })
}

// unseated reports whether a builder is down for a change.
func (c *consensus) unseated(builder genesis.Node) bool {
	return slices.ContainsFunc(c.errands, func(e *errand) bool { return e.change.At <= c.now && slices.Contains(e.nodes, builder) })
}

// grant does what validators do with the roster.
func (c *consensus) grant(draft *chain.Draft) error {
	return draft.Grant(c.roster, c.network, roster.AppendRequests(nil, c.queue.Next(c.roster, c.network, draft.Head.Date())...))
}

func (c *consensus) reportErrands() {
	if granted := len(c.roster.Raises()); granted < len(c.plan.Raises) {
		c.recorder.Problem(fmt.Sprintf("only %d of %d raises were granted", granted, len(c.plan.Raises)))
	}
	for _, e := range c.errands {
		c.recorder.Problem(fmt.Sprintf("the %s of nodes %v never came into force", e.change.Kind, e.nodes))
	}
}
