package sim

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// knockMessages prices a dial up to its knock, as so many small messages. That is the seventh of a handshake that experiments/dials measures.
const knockMessages = 16

// A door holds dials back as package p2p does, by the same quota. A node has one
// dial at a time to each peer, so those that wait for a spare turn simply queue.
type door struct {
	quota   *p2p.DialQuota
	spare   int
	waiting fifo[*caller]
}

// A caller is a dial that waits. It has no shake once that has begun.
type caller struct {
	*socket
	shake func()
}

func (c *caller) waits() bool { return c.shake != nil && !c.closed }

func (c *caller) enter() {
	shake := c.shake
	c.shake = nil
	shake()
}

func newDoor(p *process) door {
	linked := func(peer genesis.Node) bool { return p.conns[peer] != nil }
	return door{quota: p2p.NewDialQuota(p.genesis, p.node, linked), spare: p2p.SpareTurns}
}

// knock calls shake when a dial has its turn.
func (p *process) knock(s *socket, shake func()) {
	p.background.start(p.charge(cost.Message, knockMessages), nothing)
	c := &caller{s, shake}
	if p.admits(s) { // or else the two have no secret in common
		wait := p.door.quota.Take(epoch.Add(p.now), s.peer())
		if wait == 0 {
			c.enter()
			return
		}
		p.timer(min(wait, handshakeTimeout), func() {
			if c.waits() && p.door.quota.Take(epoch.Add(p.now), s.peer()) == 0 {
				c.enter()
			}
		})
	}
	p.door.waiting.push(c)
	p.giveSpareTurns()
}

func (p *process) giveSpareTurns() {
	for d := &p.door; d.spare > 0 && d.waiting.len() > 0; {
		if c := d.waiting.pop(); c.waits() {
			d.spare--
			c.enter()
			p.timer(p2p.SpareTurnTime, func() {
				d.spare++
				p.giveSpareTurns()
			})
		}
	}
}
