package follower

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// archiveBytes bounds a builder's censuses: about 100 s of them at rated load.
// At any load well below it, archiveBlocks bounds the notices that they keep alive.
const archiveBytes, archiveBlocks = 96 << 20, 250

// archive is the censuses that a builder has in memory, in the order that they are to go.
type archive struct {
	censuses []core.Finalized
	bytes    int
}

func (a *archive) add(f core.Finalized) { a.insert(len(a.censuses), f) }

// addOld keeps one that was made again, while there is room beside the latest.
func (a *archive) addOld(f core.Finalized) { a.insert(0, f) }

func (a *archive) insert(at int, f core.Finalized) {
	a.censuses, a.bytes = slices.Insert(a.censuses, at, f), a.bytes+f.Census.Size()
	for a.bytes > archiveBytes && len(a.censuses) > 1 || len(a.censuses) > archiveBlocks {
		a.bytes -= a.censuses[0].Census.Size()
		a.censuses = slices.Delete(a.censuses, 0, 1)
	}
}

// censusFor returns the zero value if the archive can't answer an inquiry.
func (a *archive) censusFor(m *wire.Inquiry) core.Finalized {
	for _, f := range a.censuses {
		if !m.Search && m.Floor == 0 && f.Notice.Head.Closes(m.Expiry) {
			return f
		}
	}
	return core.Finalized{}
}

// Doubt is an item that expired with its segment unsettled. It may still have
// been included, if its sender gave it to another relay too.
type Doubt struct {
	ID     item.ID
	Expiry item.Time
}

// passedOnTicks is how long a relay waits for the answer to another's inquiry. It leaves a builder the time for its canvass.
const passedOnTicks = 2 * canvassTicks

// inquiries is where a relay has got to in asking about its doubts.
type inquiries struct {
	turn      int       // whom to ask next
	after     item.Time // doubts up to here got no verdict in this pass
	idleUntil uint64
}

type inquiry struct {
	client  *peer // on whose behalf; nil for this node's own
	givenUp bool  // the client has been told that there is no answer
	doubts  []Doubt
	extra   bool     // see backlog
	descent *descent // in place of doubts

	search       *wire.Inquiry // in place of doubts
	by           *peer         // who was asked for that
	tip, askedAt uint64        // when that began
}

// Inquire asks about the earliest doubts that a finalized batch has closed,
// unless an inquiry is under way. A relay calls it once a tick.
func (h *Follower) Inquire(doubts func(closedBy chain.Head) []Doubt) {
	if h.tip == nil || h.ticks < h.idleUntil {
		return
	}
	open := slices.DeleteFunc(doubts(h.tip.Head), func(d Doubt) bool { return d.Expiry <= h.after })
	if len(open) == 0 {
		h.after, h.idleUntil = 0, h.ticks+restTicks
		return
	}
	witness := h.idleWitness(&h.turn)
	if witness == nil {
		return
	}
	slices.SortFunc(open, func(a, b Doubt) int { // IDs that begin alike share a leaf, and one would do for all
		return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), slices.Compare(a.ID[16:], b.ID[16:]), slices.Compare(a.ID[:], b.ID[:]))
	})
	n := min(len(open), chain.MaxInquiry)
	witness.inquiry, h.idleUntil, h.further = &inquiry{doubts: slices.Clone(open[:n])}, h.ticks+lateTicks, open[n:]
	h.send(witness, h.inquiryAbout(open[:n]))
}

func (h *Follower) inquiryAbout(doubts []Doubt) *wire.Inquiry {
	m := &wire.Inquiry{Expiry: doubts[0].Expiry, Anchor: h.trace()}
	for _, d := range doubts {
		m.Expiry, m.IDs = min(m.Expiry, d.Expiry), append(m.IDs, d.ID)
	}
	return m
}

// idleWitness moves a turn on to a peer that has no inquiry to answer, or returns nil.
// Builders come last, so it tries them first, and then relays that may have one.
func (h *Follower) idleWitness(turn *int) *peer {
	for range h.peers {
		if p := h.peers[len(h.peers)-1-*turn%len(h.peers)]; p.inquiry == nil {
			return p
		}
		*turn++
	}
	return nil
}

// passOver is for an inquiry, or nil, whose link has ended. The peer's next link would be idle, and have the turn again.
func (h *Follower) passOver(q *inquiry) {
	switch {
	case q == nil || q.extra:
	case q.search != nil:
		h.searchTurn++
	case q.doubts != nil:
		h.turn++
	}
}

// answer takes up one inquiry a tick from each peer. A relay has no census, and
// passes the inquiry towards a builder: not every relay has one.
// A builder asks another for all of its relays, so only the queue at the disk paces those.
func (h *Follower) answer(from *peer, m *wire.Inquiry) {
	reply := new(wire.Verdict)
	if from.answeredAt < h.ticks && h.hasRoomFor(m, from.node) || m.Search && !h.relay && !h.genesis.IsRelay(from.node) {
		from.answeredAt = h.ticks
		if next := h.onward(); next != nil && next != from && next.inquiry == nil {
			next.inquiry = &inquiry{client: from, askedAt: h.ticks}
			h.send(next, m)
			return
		}
		f := h.archive.censusFor(m)
		if (f.Census == nil || f.Notice.Height() < m.Anchor) && h.consult(from, m) {
			return
		}
		if f.Census != nil && h.affords(from) {
			reply.Encoded = f.Census.Verdict(f.Notice, m.IDs)
		}
	}
	h.sendVerdict(from, reply)
}

// sendVerdict sends an empty one in its place if the peer has had its share.
func (h *Follower) sendVerdict(to *peer, m *wire.Verdict) {
	if !h.affords(to) {
		m = new(wire.Verdict)
	}
	h.spend(to, wire.Size(m))
	h.send(to, m)
}

// giveUp is for each tick. A link carries one inquiry at a time, so a peer that never answers would block the client's link too.
func (h *Follower) giveUp() {
	for _, p := range h.peers {
		if q := p.inquiry; q != nil && q.client != nil && !q.givenUp && h.ticks-q.askedAt > passedOnTicks && h.linked(q.client) {
			q.givenUp = true
			h.sendVerdict(q.client, new(wire.Verdict))
		}
	}
}

// passOn ends the inquiry at a peer, and sends the verdict to the relay that it was for, if any.
func (h *Follower) passOn(witness *peer, m *wire.Verdict) {
	if q := witness.inquiry; q != nil && q.client != nil && !q.givenUp && h.linked(q.client) {
		h.sendVerdict(q.client, m)
	}
	witness.inquiry = nil
}

func (h *Follower) receiveVerdict(from *peer, m *wire.Verdict) error {
	if len(from.seconds) > 0 {
		h.seconded(from, m)
		h.poll()
		return nil
	}
	q := from.inquiry
	if q == nil {
		return errors.New("a verdict that was not asked for")
	}
	h.passOn(from, m)
	if q.client != nil {
		return nil
	}
	if q.descent != nil {
		q.descent.take(from.node, m.Trail)
		return nil
	}
	commits := h.commits.Under(h.Roster())
	h.emit(core.Task{Lane: core.LanePeer, Run: func(proof.System) core.Event {
		// A bad verdict is no offence: a relay passes on a builder's unread.
		c := Checked{inquiry: q, denials: m.Denials}
		if q.search != nil {
			c.findings, _ = chain.OpenFindings(m.Encoded, commits)
		} else {
			c.verdict, _ = chain.OpenVerdict(m.Encoded, commits)
		}
		c.trail, _ = chain.ParseTrail(m.Trail)
		return c
	}})
	return nil
}

// conclude goes on with the same witness if it told all that it could. If it was of no use, it tries
// another, on later doubts, so that one that nobody can answer blocks no others.
// It passes over one block's worth at most, since the rest are in other censuses.
func (h *Follower) conclude(q *inquiry, verdict *chain.Verdict) {
	known := false
	if verdict != nil {
		_, known = verdict.Fate(q.doubts[0].ID, q.doubts[0].Expiry)
	}
	if h.noteUse(q, known); q.extra {
		return
	}
	if known {
		if slices.ContainsFunc(q.doubts, func(d Doubt) bool { return verdict.Omits(d.ID, d.Expiry) }) {
			h.turn++ // or it could dole them out one by one
		}
		h.idleUntil = 0
		return
	}
	h.after = min(q.doubts[len(q.doubts)-1].Expiry, q.doubts[0].Expiry.Add(h.genesis.BlockInterval()))
	// A doubt that a loss leaves open is there at every pass, and must not take with it any that can be answered.
	if first := q.doubts[0].Expiry; verdict != nil && verdict.Head().Closes(first) {
		h.after = min(h.after, max(first, verdict.Head().Settled()))
	} else if until := h.tip.Head.Lost.Until; first <= until {
		h.after = min(h.after, until)
	}
	h.turn, h.idleUntil = h.turn+1, 0
}
