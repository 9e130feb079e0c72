// Package resubmit finds another relay for the items of a segment that no batch may have, since its key had left the roster.
//
// A relay that is cut off accepts items until it hears of its removal, and nobody can tell it from a thief with its key. So whoever holds
// such a segment is only a client: it folds the items into a bundle, and a relay with a seat judges that like any stranger's.
//
// Invariant: a key that has left the roster gets no more than a stranger would. Its items are sent until they are too near their expiry.
package resubmit

import (
	"math"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// maxParts segments go into one bundle, which the prover must fold within a tick.
	maxParts = 8
	// callsInTick leaves a turn for others while some bundle is being turned down.
	callsInTick = 2
	// answerTicks after a call, its items go to another relay, unless it has been answered.
	answerTicks = 4
	// A relay may lie, and the sender can't see the chain. So an item that has been taken is sent again after
	// againTicks, and then twice as late each time. The ledger includes it once.
	againTicks = 8
)

// A Sender submits one node's items.
type Sender struct {
	cfg          core.Config
	emit         func(core.Effect)
	ticks, calls int
	items        map[item.ID]*progress // of the last tick's segments
}

type progress struct {
	dueAt, taken int
	alone        bool // a relay has turned a bundle down for it
}

// New returns a sender that has sent nothing.
func New(cfg core.Config, emit func(core.Effect)) *Sender { return &Sender{cfg: cfg, emit: emit} }

// Tick takes all the segments whose items need another relay, oldest first.
func (s *Sender) Tick(segments []bequest.Asset, seats *roster.Roster, now item.Time) {
	known := s.items
	if s.ticks, s.items = s.ticks+1, nil; len(segments) == 0 {
		return
	}
	g := s.cfg.Genesis
	s.items = map[item.ID]*progress{}
	for _, segment := range segments {
		ids := segment.IDs()
		for i, body := range segment.Items() {
			if body.Expiry() <= now.Add(g.MinLifetime()+g.Tick().Length()) {
				continue
			}
			if s.items[ids[i]] = known[ids[i]]; known[ids[i]] == nil {
				s.items[ids[i]] = new(progress)
			}
		}
	}
	for turn := range callsInTick {
		call := s.gather(segments, turn > 0)
		if call.Bodies == nil {
			call = s.gather(segments, turn == 0)
		}
		if call.Bodies != nil && s.address(&call, seats) {
			s.emit(call)
		}
	}
}

// gather makes a bundle of the first items that are due, or takes one that goes alone. A bundle is taken whole, so it is a small part of the rating.
func (s *Sender) gather(segments []bequest.Asset, alone bool) (call Call) {
	most := max(1, min(s.cfg.Genesis.MaxBundle(), int(s.cfg.Genesis.RatedPerTick()/4)))
	if alone {
		most = 1
	}
	for _, segment := range segments {
		part := segment.Under.Excerpt(segment.Segment)
		part.IDs = nil
		for i, body := range segment.Items() {
			id := part.From.IDs[i]
			if p := s.items[id]; p != nil && p.dueAt <= s.ticks && p.alone == alone && len(call.Bodies) < most {
				p.dueAt, part.IDs, call.Bodies = s.ticks+answerTicks, append(part.IDs, id), append(call.Bodies, body)
			}
		}
		if part.IDs != nil {
			call.Parts = append(call.Parts, part)
		}
		if len(call.Parts) == maxParts || len(call.Bodies) == most {
			break
		}
	}
	return call
}

// address chooses a relay, far from the last few by its number. It reports false if no other has a seat.
func (s *Sender) address(call *Call, seats *roster.Roster) bool {
	var seated []genesis.Node
	for relay := range s.cfg.Genesis.Relays {
		if holder := seats.Latest(relay); !holder.Vacant() && relay != s.cfg.Self {
			seated = append(seated, relay)
		}
	}
	if s.calls++; seated != nil {
		call.Relay = seated[int(math.Mod(float64(s.cfg.Self+s.calls)*math.Phi, 1)*float64(len(seated)))]
	}
	return seated != nil
}

// Answered ends a call.
func (s *Sender) Answered(a Answered) {
	for _, part := range a.Parts {
		for _, id := range part.IDs {
			switch p := s.items[id]; {
			case p == nil:
			case a.Taken:
				p.dueAt, p.taken = s.ticks+againTicks<<p.taken, p.taken+1
			case a.Cause == id || p.alone:
				p.alone, p.dueAt = true, s.ticks+againTicks
			default:
				p.dueAt = s.ticks
			}
		}
	}
}
