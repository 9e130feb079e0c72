package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// Every search goes to every builder, and relays that have restarted each send one in a tick. A message for each would fill all the builders' loops.
//
// Invariant: once a builder has sent mostUnjoined messages, further searches wait for its next wake, and go joined. Those for fates never wait.
const mostUnjoined = 32

// maxSeconding searches may be unanswered on a link between builders, and as many be sent in a tick, which its reader's quota has room for.
const maxSeconding = wire.MaxPullsPerTick

// seconding is another builder's part in this one's canvasses. It answers in the order that it was asked.
type seconding struct {
	seconds      []*consultation // unanswered
	messages     []int           // how many of those each message had
	polledAt     uint64          // in ticks
	polledInTick int
}

// take reports whether the line has room for another search, and if so notes it. Clients cause those for fates, which get half as many.
func (s *seconding) take(c *consultation, tick uint64) bool {
	if s.polledAt != tick {
		s.polledAt, s.polledInTick = tick, 0
	}
	if max(len(s.seconds), s.polledInTick) >= maxSeconding || c.asked.ForFates() && s.polledInTick >= maxSeconding/2 {
		return false
	}
	s.seconds, s.polledInTick = append(s.seconds, c), s.polledInTick+1
	return true
}

// Wake is for a few times in a tick.
func (h *Follower) Wake() {
	if h.desk.unjoined = 0; len(h.desk.canvassing) > 0 {
		h.desk.poll()
	}
}

// askToSecond sends a builder the searches that it has not had. No message has more items than one search may, since each gets one turn at that builder's disk.
func (d *desk) askToSecond(p *peer) {
	var joined []*wire.Inquiry
	line, items := d.line(p), 0
	send := func() {
		d.follower.send(p, join(joined))
		line.messages, d.unjoined, joined, items = append(line.messages, len(joined)), d.unjoined+1, nil, 0
	}
	for _, c := range d.canvassing {
		if c.polled[p] || !line.take(c, d.follower.ticks) {
			continue
		}
		if len(joined) > 0 && (d.forFates || len(joined) == wire.MaxJoined || items+len(c.asked.IDs) > chain.MaxInquiry) {
			send()
		}
		c.polled[p], c.awaited = true, c.awaited+1
		joined, items = append(joined, c.asked), items+len(c.asked.IDs)
	}
	if len(joined) > 0 {
		send()
	}
}

func join(searches []*wire.Inquiry) *wire.Inquiry {
	if len(searches) == 1 {
		return searches[0]
	}
	m := &wire.Inquiry{Search: true}
	for _, s := range searches {
		m.Joined = append(m.Joined, wire.JoinedSearch{Expiry: s.Expiry, IDs: s.IDs, Undated: s.Undated, Asker: s.Asker, Nonce: s.Nonce})
	}
	return m
}

// split returns a consultation for each of the searches that are joined in this one, or else this one.
func (c *consultation) split() []*consultation {
	if len(c.asked.Joined) == 0 {
		return []*consultation{c}
	}
	for _, s := range c.asked.Joined {
		asked := &wire.Inquiry{Search: true, Expiry: s.Expiry, IDs: s.IDs, Undated: s.Undated, Asker: s.Asker, Nonce: s.Nonce}
		c.joined = append(c.joined, &consultation{from: c.from, asked: asked})
	}
	return c.joined
}

// seconded takes another builder's answer to the oldest message. It is empty if the link has ended.
func (d *desk) seconded(from *peer, m *wire.Verdict) {
	line, by := d.line(from), from.node
	searches := line.messages[0]
	for i, c := range line.seconds[:searches] {
		again := slices.ContainsFunc(c.reply.Denials, func(denial wire.Denial) bool { return denial.Builder == by })
		if c.awaited--; len(m.Denials) == searches && m.Denials[i].Builder == by && len(m.Denials[i].Fates) <= len(c.asked.IDs)+len(c.asked.Questions) && !again {
			c.add(m.Denials[i])
		}
	}
	line.seconds, line.messages = slices.Delete(line.seconds, 0, searches), slices.Delete(line.messages, 0, 1)
}

// denyEach fills in the reply to joined searches.
func (d *desk) denyEach(c *consultation) {
	for _, part := range c.joined {
		var denial wire.Denial
		if d.deny(part); len(part.reply.Denials) > 0 {
			denial = part.reply.Denials[0]
		}
		c.reply.Denials = append(c.reply.Denials, denial)
	}
}
