package scenario

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Change is a change to the roster, as the file states it. The lab makes it as docs/operations.md
// says to: it stops the node at At, and then submits the request. The seat's next
// process starts For after At, or when the change is in force if that is later.
type Change struct {
	At       Duration   `toml:"at"`
	For      Duration   `toml:"for"`
	Kind     ChangeKind `toml:"kind"`
	Relays   Selection  `toml:"relays"`
	Builders Selection  `toml:"builders"`
}

// ChangeKind says what becomes of a seat.
type ChangeKind string

// The kinds of change.
const (
	Join    ChangeKind = "join"    // the seat is spare until the builders admit a relay to it
	Leave   ChangeKind = "leave"   // the relay hands on, and gives up its seat
	Remove  ChangeKind = "remove"  // it is killed, and the builders vacate its seat
	Move    ChangeKind = "move"    // the node goes to another address, with its disk
	Rekey   ChangeKind = "rekey"   // it changes its key, and keeps its disk
	Replace ChangeKind = "replace" // the builders give its seat to a new key, at another address, with an empty disk
)

// ChangeKinds lists them all.
var ChangeKinds = []ChangeKind{Join, Leave, Remove, Move, Rekey, Replace}

// StopTicks is how long a node that is told to stop may take.
const StopTicks set.Ticks = 8

// Vacates reports whether the change leaves the seat to nobody.
func (k ChangeKind) Vacates() bool { return k == Leave || k == Remove }

// ByBuilders reports whether the builders sign the request, and not the seat's holder.
func (k ChangeKind) ByBuilders() bool { return k == Join || k == Remove || k == Replace }

// PlannedChange is a change with its nodes chosen.
type PlannedChange struct {
	Kind    ChangeKind
	At, For time.Duration
	Nodes   []int // in order

	index int
}

func (c *checker) checkChange(key string, change Change, n Network) {
	oneOf(c, key+".kind", change.Kind, ChangeKinds)
	c.require(n.HasChain(), key, "needs a chain to finalize it, and network.block_interval is 0")
	within(c, key+".at", change.At.Duration, 0, maxTime)
	within(c, key+".for", change.For.Duration, time.Millisecond, maxTime)
	c.require(change.Relays.isSet() || change.Builders.isSet(), key, "needs relays, builders or both")
	if change.Builders.isSet() {
		oneOf(c, key+".kind", change.Kind, []ChangeKind{Move, Rekey, Replace})
		c.require(roster.Quorum(n.Builders) < n.Builders, key+".builders", "can't be stopped for a change, since the chain needs all %d", n.Builders)
	}
}

// planChanges gives each change an outage, which is all that the audit need know of it.
// A draw passes over hostile nodes, and those that an earlier change took.
func (p *Plan) planChanges(c *checker) {
	taken := map[int]bool{}
	for node := range p.turns {
		taken[node] = true
	}
	for i, change := range p.Changes {
		key, rng := tableKey("change", i), p.stream(streamChange, i)
		builders := p.selectBuilders(c, key, change.Builders, taken, rng)
		planned := &PlannedChange{change.Kind, change.At.Duration, change.For.Duration, append(p.selectRelays(c, key, change.Relays, taken, rng), builders...), i}
		for _, node := range planned.Nodes {
			p.checkSequence(c, key, planned, node)
			taken[node] = true
		}
		p.changes, p.Outages = append(p.changes, planned), append(p.Outages, planned.outage())
	}
}

func (p *Plan) checkSequence(c *checker, key string, change *PlannedChange, node int) {
	_, hostile := p.turns[node]
	role, index := p.role(node)
	c.require(!hostile, key+"."+role+"s", "names %s %d, which is hostile", role, index)
	if last := p.Before(change, node); last != nil {
		c.require(change.Kind != Join && !last.Kind.Vacates(), key, "can't follow the %s of node %d", last.Kind, node)
		c.require(change.At >= last.At+last.For, key+".at", "is before the %s of node %d is over", last.Kind, node)
	}
}

func (c *PlannedChange) outage() Outage {
	o := Outage{Kind: Kill, From: c.At, Until: c.At + c.For, Nodes: c.Nodes, Change: c}
	switch {
	case c.Kind == Join:
		o.From = 0
	case c.Kind == Replace:
		o.Kind = Wipe
	case c.Kind.Vacates():
		o.Until = Never
	}
	return o
}

// PlannedChanges lists the changes in the order of the file, which for each node is that of time.
func (p *Plan) PlannedChanges() []*PlannedChange { return p.changes }

// Before returns the node's last change before another, or nil.
func (p *Plan) Before(change *PlannedChange, node int) *PlannedChange {
	for _, c := range slices.Backward(p.changes[:change.index]) {
		if slices.Contains(c.Nodes, node) {
			return c
		}
	}
	return nil
}

// Joins reports whether the node's seat is spare at the start.
func (p *Plan) Joins(node int) bool {
	return slices.ContainsFunc(p.changes, func(c *PlannedChange) bool { return c.Kind == Join && slices.Contains(c.Nodes, node) })
}

// count counts a node's changes of some kinds, up to and including one.
func (p *Plan) count(node int, through *PlannedChange, kinds ...ChangeKind) (n int) {
	for c := through; c != nil; c = p.Before(c, node) {
		if slices.Contains(kinds, c.Kind) {
			n++
		}
	}
	return n
}

// Moves counts a node's changes of address, up to and including one change.
func (p *Plan) Moves(node int, through *PlannedChange) int {
	return p.count(node, through, Move, Replace)
}

// MostMoves is the most that any node makes.
func (p *Plan) MostMoves() (most int) {
	for _, c := range p.changes {
		for _, node := range c.Nodes {
			most = max(most, p.Moves(node, c))
		}
	}
	return most
}

func keyOf(secret [32]byte, node, generation int) genesis.Key {
	if generation == 0 {
		return sha256.Sum256(fmt.Append(secret[:], "key", node))
	}
	return sha256.Sum256(fmt.Append(secret[:], "later key", node, generation))
}

// An Operator has every key of a run, and makes the requests for its changes.
type Operator struct {
	Plan    *Plan
	Secret  [32]byte // as given to Genesis
	Network item.Network
	// Address is where a node is after it has moved so many times.
	Address func(node, moves int) string
}

// Key is a node's after one of its changes, or at the start for nil.
func (o Operator) Key(node int, after *PlannedChange) genesis.Key {
	return keyOf(o.Secret, node, o.Plan.count(node, after, Rekey, Replace))
}

// Member is a seat's entry after one of its changes.
func (o Operator) Member(node int, after *PlannedChange) genesis.Member {
	key, address := o.Key(node, after), o.Address(node, o.Plan.Moves(node, after))
	switch {
	case after.Kind.Vacates():
		return genesis.Member{}
	case o.Plan.IsBuilder(node):
		return key.Builder(address)
	}
	return key.Relay(address)
}

// Request returns the signed request for a change to some of its nodes.
func (o Operator) Request(r *roster.Roster, change *PlannedChange, nodes ...int) *roster.Request {
	q := &roster.Request{Network: o.Network, Since: r.Number()}
	for _, node := range nodes {
		q.Changes = append(q.Changes, roster.Change{Node: node, Member: o.Member(node, change)})
	}
	for _, c := range r.Newcomers(q) {
		q.Accept(o.Key(c.Node, change))
	}
	if change.Kind.ByBuilders() {
		nodes = o.quorum()
	}
	return o.sign(r, q, nodes)
}

func (o Operator) quorum() []int {
	return span(o.Plan.Network.Relays, o.Plan.Network.Nodes())[:roster.Quorum(o.Plan.Network.Builders)]
}

func (o Operator) sign(r *roster.Roster, q *roster.Request, signers []int) *roster.Request {
	for _, node := range signers {
		generation := int(r.Latest(node).Term)
		if o.Plan.Joins(node) {
			generation-- // its first key is that of term 1
		}
		q.Sign(keyOf(o.Secret, node, generation).Signer())
	}
	return q
}
