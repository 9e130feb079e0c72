package hostile

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// These are stalls that cost the attacker almost no bytes. They turn a node's own machinery against it.

// A planter pushes a tiny false version of every cell of a row, just before its origins
// fill it. A node that is not told which version a peer has will assume the false one.
type planter struct {
	idler
	next set.Tick
}

func (p *planter) hear(message wire.Message) {
	if _, ok := message.(*wire.Pull); ok {
		p.say(new(wire.Segments))
	}
}

func (p *planter) move() {
	tick, width := p.cfg.tick().At(p.now.Wall)+1, origins(p.cfg.Node)
	if tick < p.next || !p.mayOffer(1) {
		return
	}
	p.next = tick + 1
	offer := &wire.Offer{Reset: true, Cutoff: p.now.Wall, Rows: []wire.RowChange{bluff(rowOf(p.cfg.Node, tick), firstCells(width))}}
	body := p.authors[0].body(p.now.Wall.Add(time.Minute), 0, 0)
	var planted []*set.Segment
	for origin := range width {
		planted = append(planted, declaring(cellOf(p.cfg.Node, tick, origin), 0, body))
	}
	p.say(p.cfg.push(offer, planted))
}

// A flapper hangs up as soon as it has been given a place as an input, and comes back for it again.
type flapper struct{ idler }

func (f flapper) move() {
	if f.heard != nil && f.heard.Subscribed {
		f.hangUp()
	}
}

// confidedPerTick is more cells than an honest origin can have waiting, and leaves a column enough for a run.
const confidedPerTick = 6

// A confider proves small segments of its own, in old rows, to the first victim's builders and to
// nobody else. Each proof is then the only one of its cells, and the other builders want them all.
type confider struct {
	*intrusion
	offerer *offerer
	next    set.Tick
	secrets func(item.Time) proof.Aggregate
}

func newConfider(in *intrusion) intruder {
	victims := in.cfg.Plan.Victims(0)
	switch {
	case in.cfg.Plan.IsBuilder(in.peer) && len(victims) > 0 && slices.Contains(overlay.Peers(in.cfg.Node.Genesis, victims[0]), in.peer):
		return &confider{intrusion: in, offerer: in.cfg.newOfferer(set.Salt{}), secrets: in.authors[0].secrets}
	case in.attacks[1] != none: // a relay that has other attacks wastes no link
		return &holder{intrusion: in}
	}
	return idler{in}
}

func (c *confider) hear(message wire.Message) {
	if pull, ok := message.(*wire.Pull); ok {
		c.say(c.cfg.answer(pull, c.offerer.last.Segment))
	}
}

func (c *confider) move() {
	if now := c.cfg.tick().At(c.now.Wall); now >= c.next && c.mayOffer(1) {
		c.next = now + 1
		offer, proven := c.offerer.tell(c.secrets(c.now.Wall))
		c.say(offer)
		c.say(&wire.Proof{Proof: proven})
	}
}

// secrets returns the relay's column, with a few more cells in each tick. They are in rows from
// before it turned, the same for all colluders, so that one request has room to name them all.
func (a *author) secrets(now item.Time) proof.Aggregate {
	row := a.cfg.tick().At(now)
	if row == a.cfg.tick().At(a.now) {
		return a.column
	}
	a.now = now
	var owns []*proof.Own
	for i := range set.Tick(confidedPerTick) {
		tick := row - 2*spreadRows - (row*(confidedPerTick+1)+i)%(a.cfg.oldestRow()*3/4)
		if a.take(tick) {
			owns = append(owns, a.own(a.invent(a.cell(tick), shape{items: 1, lifetime: 8 * time.Second})))
		}
	}
	a.extend(owns...)
	return a.column
}

// newBallaster gives each builder its own version of a column of large segments, which whoever votes on that one's blocks must fetch.
func newBallaster(in *intrusion) intruder {
	if !in.cfg.Plan.IsBuilder(in.peer) {
		return idler{in}
	}
	if in.versions[in.peer] == nil {
		in.versions[in.peer] = newAuthor(in.cfg, uint64(in.peer))
	}
	return &confider{intrusion: in, offerer: in.cfg.newOfferer(set.Salt{}), secrets: in.versions[in.peer].ballast}
}

// ballast returns the relay's column, with 512 KiB more in each tick, in rows that are no longer fresh.
func (a *author) ballast(now item.Time) proof.Aggregate {
	a.now = now
	var owns []*proof.Own
	for _, age := range []set.Tick{10, 70} {
		if tick := a.cfg.tick().At(now) - age; a.take(tick) {
			owns = append(owns, a.filler(a.cell(tick), now.Add(80*time.Second), min(512, a.cfg.Node.Genesis.SegmentCeiling())))
		}
	}
	a.extend(owns...)
	return a.column
}
