package follower

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// Doubt is an item that expired with its segment unsettled. It may still have
// been included, if its sender gave it to another relay too.
type Doubt struct {
	ID     item.ID
	Expiry item.Time
}

// Asker puts a relay's questions about items to the builders, and checks their answers against the witnessed chain.
type Asker struct {
	follower *Follower

	turn      int       // whom to ask next about doubts
	after     item.Time // doubts up to here got no verdict in this pass
	idleUntil uint64

	evidenceTurn int    // whom to ask next for that
	evidenceAt   uint64 // in ticks: when the inquiry for it that is under way is late

	random [32]byte
	sent   uint64 // inquiries for fates, so that no two have one nonce
	way    *peer  // by which one last reached builders, unless one has failed there since

	timing
	backlog
	lineage
}

// Asker is for a relay.
func (h *Follower) Asker() *Asker { return &h.asker }

type inquiry struct {
	client  *peer // on whose behalf; nil for this node's own
	givenUp bool  // the client has been told that there is no answer
	doubts  []Doubt
	extra   bool     // see backlog
	descent *descent // in place of doubts

	asked        *wire.Inquiry // for fates or evidence, in place of doubts
	by           *peer         // who was asked for that
	tip, askedAt uint64        // when that began
	firm         chain.Head    // likewise
	steady       time.Duration // likewise, if it is for the time; or else 0
}

// Inquire asks about the earliest doubts that a finalized batch has closed,
// unless an inquiry is under way. A relay calls it once a tick.
func (a *Asker) Inquire(doubts func(closedBy chain.Head) []Doubt) {
	if a.follower.tip == nil || a.follower.ticks < a.idleUntil {
		return
	}
	open := slices.DeleteFunc(doubts(a.follower.tip.Head), func(d Doubt) bool { return d.Expiry <= a.after })
	if len(open) == 0 {
		a.after, a.idleUntil = 0, a.follower.ticks+restTicks
		return
	}
	witness := a.idleWitness(&a.turn)
	if witness == nil {
		return
	}
	slices.SortFunc(open, func(x, y Doubt) int { // IDs that begin alike share a leaf, and one would do for all
		return cmp.Or(cmp.Compare(x.Expiry, y.Expiry), slices.Compare(x.ID[16:], y.ID[16:]), slices.Compare(x.ID[:], y.ID[:]))
	})
	n := min(len(open), chain.MaxInquiry)
	witness.inquiry, a.idleUntil, a.further = &inquiry{doubts: slices.Clone(open[:n])}, a.follower.ticks+lateTicks, open[n:]
	a.follower.send(witness, a.inquiryAbout(open[:n]))
}

func (a *Asker) inquiryAbout(doubts []Doubt) *wire.Inquiry {
	m := &wire.Inquiry{Expiry: doubts[0].Expiry, Anchor: a.trace()}
	for _, d := range doubts {
		m.Expiry, m.IDs = min(m.Expiry, d.Expiry), append(m.IDs, d.ID)
	}
	return m
}

// idleWitness moves a turn on to a peer that has no inquiry to answer, or returns nil.
// Builders come last, so it tries them first, and then relays that may have one.
func (a *Asker) idleWitness(turn *int) *peer {
	for range a.follower.peers {
		if p := a.follower.peers[len(a.follower.peers)-1-*turn%len(a.follower.peers)]; p.inquiry == nil {
			return p
		}
		*turn++
	}
	return nil
}

// passOver is for an inquiry, or nil, whose link has ended. The peer's next link would be idle, and have the turn again.
func (a *Asker) passOver(q *inquiry) {
	if q != nil && !q.extra && q.doubts != nil {
		a.turn++
	}
}

// onward is where a relay passes an inquiry, or nil: to a builder that it feeds, or else the way that its own go.
// A relay's link carries one at a time, so none can go round in a circle.
func (a *Asker) onward() *peer {
	switch last := a.follower.peers[len(a.follower.peers)-1]; {
	case !a.follower.relay:
	case !a.follower.genesis.IsRelay(last.node):
		return last
	case a.way != nil && a.follower.linked(a.way):
		return a.way
	}
	return nil
}

func (h *Follower) receiveVerdict(from *peer, m *wire.Verdict) error {
	if m.ForFates && len(from.seconds) > 0 {
		from.seconded(m.Denials)
		h.teller.poll()
		return nil
	}
	desk := h.deskFor(m.ForFates)
	q := desk.line(from).inquiry
	if q == nil {
		return errors.New("a verdict that was not asked for")
	}
	desk.passOn(from, m)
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
		if q.asked != nil {
			c.findings, _ = chain.OpenFindings(m.Encoded, commits)
		} else {
			c.verdict, _ = chain.OpenVerdict(m.Encoded, commits)
		}
		c.trail, _ = chain.ParseTrail(m.Trail)
		return c
	}})
	return nil
}

// checked takes the answer to an inquiry of the relay's own.
func (a *Asker) checked(c Checked) Outcome {
	if c.inquiry.steady != 0 {
		a.timed(c.inquiry, c.denials)
		return Outcome{}
	}
	if c.inquiry.asked != nil && c.inquiry.asked.ForFates() {
		return Outcome{Told: a.told(c.inquiry, c.denials)}
	}
	if a.trace(c.trail...); c.inquiry.asked != nil {
		return Outcome{Found: a.found(c.inquiry, c.findings)}
	}
	if c.verdict != nil && !a.inLineage(c.verdict.Head()) {
		c.verdict = nil
	}
	a.conclude(c.inquiry, c.verdict)
	return Outcome{Verdict: c.verdict}
}

// conclude goes on with the same witness if it told all that it could. If it was of no use, it tries
// another, on later doubts, so that one that nobody can answer blocks no others.
// It passes over one block's worth at most, since the rest are in other censuses.
func (a *Asker) conclude(q *inquiry, verdict *chain.Verdict) {
	known := false
	if verdict != nil {
		_, known = verdict.Fate(q.doubts[0].ID, q.doubts[0].Expiry)
	}
	if a.noteUse(q, known); q.extra {
		return
	}
	if known {
		if slices.ContainsFunc(q.doubts, func(d Doubt) bool { return verdict.Omits(d.ID, d.Expiry) }) {
			a.turn++ // or it could dole them out one by one
		}
		a.idleUntil = 0
		return
	}
	a.after = min(q.doubts[len(q.doubts)-1].Expiry, q.doubts[0].Expiry.Add(a.follower.genesis.BlockInterval()))
	// A doubt that a loss leaves open is there at every pass, and must not take with it any that can be answered.
	if first := q.doubts[0].Expiry; verdict != nil && verdict.Head().Closes(first) {
		a.after = min(a.after, max(first, verdict.Head().Settled()))
	} else if until := a.follower.tip.Head.Lost.Until; first <= until {
		a.after = min(a.after, until)
	}
	a.turn, a.idleUntil = a.turn+1, 0
}
