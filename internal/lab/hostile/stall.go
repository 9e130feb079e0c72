package hostile

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// None of these does anything for which it could be convicted.
var stallAttacks = []*attack{
	{name: "held-pulls", intrude: func(in *intrusion) intruder { return &holder{intrusion: in} }},
	{name: "huge-offer", intrude: func(in *intrusion) intruder { return &boaster{idler: idler{in}} }},
	{name: "unproven-bodies", intrude: func(in *intrusion) intruder { return &stuffer{intrusion: in, offerer: in.cfg.newOfferer(set.Salt{})} }},
	{name: "leeching", intrude: func(in *intrusion) intruder { return &leech{intrusion: in} }},
	{name: "planted-rivals", intrude: func(in *intrusion) intruder { return &planter{idler: idler{in}} }},
	{name: "flapping", intrude: func(in *intrusion) intruder { return flapper{idler{in}} }},
	{name: "private-cells", intrude: newConfider},
}

var stallVariants = []*attack{{name: "private-blocks", intrude: newBallaster}}

// A builder keeps its feeds' places and takes nothing from them. It has the other builders wait for it, and proves nothing.
var builderStallAttacks = []*attack{
	falseHaves,
	{name: "unproven-bodies", towards: builders, compose: func(a *author) []proof.Aggregate { return a.stuffing(2) }},
	{name: "leeching", towards: relays, intrude: func(in *intrusion) intruder { return &leech{intrusion: in} }},
}

// stuffing is a full export of large segments, so many ticks ahead.
func (a *author) stuffing(ahead set.Tick) []proof.Aggregate {
	return []proof.Aggregate{a.madeUp(a.cfg.tick().At(a.now)+ahead, firstCells(origins(a.cfg.Node)), a.largest(), wire.MaxSegmentsBytes(a.cfg.Node.Genesis))}
}

// firstCells is the bitmap of the first n origins.
func firstCells(n int) (b set.Bitmap) {
	for origin := range n {
		b.Add(origin)
	}
	return b
}

const (
	// holdFor is about the longest that an answer can take without seeming late.
	holdFor = 350 * time.Millisecond
	// A holder claims so many cells of each row that is spreading: one missing cell holds up its whole row.
	heldCells = 11
	heldRows  = 16
	// decoyRows are full, and long gone. They fill the peer's window, so that one pull is all that it has out.
	decoyRows = 56
)

// A holder keeps a peer's asks on itself. It claims cells before their origins have
// filled them. Just before the answer is late it takes the claim back, "delivers" what
// is now of no use, and claims the cells anew, so that it is the first to be asked again.
// In between it proves the empty set, and so is trusted as a peer whose offers get proven.
type holder struct {
	*intrusion
	claim    *wire.Offer
	claims   int
	pulls    []*wire.Pull
	answerAt time.Duration
}

func (h *holder) hear(message wire.Message) {
	if pull, ok := message.(*wire.Pull); ok {
		if h.pulls = append(h.pulls, pull); len(h.pulls) == 1 {
			h.answerAt = h.now.Steady + holdFor
		}
	}
}

func (h *holder) move() {
	if h.claim != nil && (len(h.pulls) == 0 || h.now.Steady < h.answerAt) {
		return
	}
	anew := h.mayOffer(2)
	if anew {
		h.proveNothing(h.claim)
	}
	for _, pull := range h.pulls {
		h.say(h.cfg.answer(pull, h.worthless))
	}
	if h.pulls = nil; anew {
		h.claimAnew()
	}
}

// proveNothing takes back a claim, if there is one, and proves the empty set that is left.
func (in *intrusion) proveNothing(claim *wire.Offer) {
	offer := &wire.Offer{Reset: true, Cutoff: in.now.Wall}
	if claim != nil {
		offer = retraction(claim)
	}
	in.say(offer)
	in.say(&wire.Proof{Proof: in.authors[0].fold(set.Set{}, offer.Cutoff, nil).Proof})
}

func (h *holder) claimAnew() {
	now, width := h.cfg.tick().At(h.now.Wall), origins(h.cfg.Node)
	h.claim, h.claims = &wire.Offer{Cutoff: h.now.Wall}, h.claims+1
	decoys := now - h.cfg.oldestRow() + 10 + set.Tick(h.claims%2)*(decoyRows+14) // other rows than last time
	for tick := now - heldRows; tick <= now+2; tick++ {
		h.claim.Rows = append(h.claim.Rows, bluff(rowOf(h.cfg.Node, tick), firstCells(min(heldCells, width))))
	}
	for tick := decoys; tick < min(decoys+decoyRows, now-heldRows); tick++ {
		h.claim.Rows = append(h.claim.Rows, bluff(rowOf(h.cfg.Node, tick), firstCells(width)))
	}
	h.claim.Rows = fitting(h.cfg.room(), h.claim.Rows, changeBytes)
	sortRows(h.claim)
	h.say(h.claim)
}

func (h *holder) worthless(name set.Name) *set.Segment {
	if name.Tick < h.cfg.tick().At(h.now.Wall)-2*heldRows {
		return nil
	}
	return declaring(name, 1, h.authors[0].body(h.cfg.tick().Start(name.Tick).Add(time.Minute), 0, 0))
}

// A boaster claims every cell of the grid, as fast as it may, and then each tick the next row. It answers nothing.
type boaster struct {
	idler
	next set.Tick
}

func (b *boaster) move() {
	if !b.mayOffer(1) {
		return
	}
	now := b.cfg.tick().At(b.now.Wall)
	offer, all := &wire.Offer{Reset: b.next == 0, Cutoff: b.now.Wall}, firstCells(origins(b.cfg.Node))
	// The rows that it adds in linkLife must not take it over wire.MaxRows.
	for b.next = max(b.next, now-b.cfg.oldestRow()+4); b.next <= now+2; b.next++ {
		offer.Rows = append(offer.Rows, bluff(rowOf(b.cfg.Node, b.next), all))
	}
	if offer.Rows = fitting(b.cfg.room(), offer.Rows, changeBytes); len(offer.Rows) > 0 {
		b.next = offer.Rows[len(offer.Rows)-1].Tick + 1
		b.say(offer)
	}
}

// stuffedBytes is what a stuffer offers in a tick: a fair part of what a fast line carries.
const stuffedBytes = 512 << 10

// A stuffer pushes large segments into cells that honest origins are about to fill, and
// answers faithfully. They take the peer's memory and its asks, and no proof ever comes.
type stuffer struct {
	*intrusion
	offerer *offerer
	next    set.Tick
}

func (s *stuffer) hear(message wire.Message) {
	if pull, ok := message.(*wire.Pull); ok {
		s.say(s.cfg.answer(pull, s.offerer.last.Segment))
	}
}

func (s *stuffer) move() {
	tick, width := s.cfg.tick().At(s.now.Wall)+2, origins(s.cfg.Node)
	if tick < s.next || !s.mayOffer(1) {
		return
	}
	s.next = tick + 1
	cells := min(width, 64)
	items := min(stuffedBytes/cells/item.MaxSize, s.cfg.Node.Genesis.SegmentCeiling()/2)
	bodies := slices.Repeat(s.authors[0].body(s.now.Wall.Add(item.MaxLifetime), 0, item.MaxPayload), items)
	segments := slices.Collect(s.offerer.last.Segments())
	for i := range cells {
		segments = append(segments, declaring(cellOf(s.cfg.Node, tick, i*width/cells), math.MaxUint16, bodies))
	}
	offer := s.offerer.offer(must(set.Of(segments...)), s.now.Wall)
	s.say(s.cfg.push(offer, segments[len(segments)-cells:])) // a peer is slow to ask those that it doesn't trust
}

// leechFor is long enough for a whole set to be offered, asked for and sent.
const leechFor set.Ticks = 3

// A leech pulls all that it is offered, twice whole and twice as digests, which count
// as set encoding. Then it comes back as a peer that has nothing.
type leech struct{ *intrusion }

func (l *leech) hear(message wire.Message) {
	if offer, ok := message.(*wire.Offer); ok {
		whole, stubs := l.cfg.pull(additions(offer)), l.cfg.pull(additions(offer))
		for i, row := range stubs.Rows {
			stubs.Rows[i] = wire.RowPull{RowID: row.RowID, Stubs: row.Whole}
		}
		for _, pull := range []*wire.Pull{stubs, stubs, whole, whole} {
			l.say(pull)
		}
	}
}

func (l *leech) move() {
	if l.age() > l.cfg.tick().Of(leechFor) {
		l.hangUp()
	}
}
