// Package resubmit finds another relay for the items of a segment that no batch may have, since its key had left the roster.
//
// A relay that is cut off accepts items until it hears of its removal, and nobody can tell it from a thief with its key. So whoever holds
// such a segment is only a client: it folds the items into a bundle, and a relay with a seat judges that like any stranger's.
//
// Invariant: a key that has left the roster gets no more than a stranger would. Its items are sent until they are too near their expiry.
// An item that no relay has judged waits neither for one that has been taken, nor for one that has been turned down.
package resubmit

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// maxParts segments go into one bundle, which the prover must fold within a tick.
	maxParts = 8
	// workInTick is two such bundles. A bundle counts as one more than its parts.
	workInTick = 2 * (1 + maxParts)
	// A bundle is taken whole, so it is at most one part in bundlesInRating of a tick's rating. No more than that rating is sent in a tick.
	bundlesInRating = 4
	// repeatsInTick is the most calls of a tick that has any for items which a relay has judged before.
	repeatsInTick = 2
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
	size         int                   // of the next bundles, at most. Each that is turned down halves it, and each that is taken doubles it
}

// A source is a segment, with the progress of each of its items that is still to be sent.
type source struct {
	bequest.Asset
	progress []*progress
}

type progress struct {
	dueAt, taken int
	class
}

// A class is the items that may share a bundle.
type class struct {
	judged int  // how often a relay has taken them, or turned a bundle down for one
	alone  bool // the latter has happened
}

func (c class) before(d class) bool {
	return c.judged < d.judged || c.judged == d.judged && d.alone && !c.alone
}

// New returns a sender that has sent nothing.
func New(cfg core.Config, emit func(core.Effect)) *Sender {
	return &Sender{cfg: cfg, emit: emit, size: mostItems(cfg.Genesis)}
}

func mostItems(g *genesis.Genesis) int {
	return max(1, min(g.MaxBundle(), int(g.RatedPerTick()/bundlesInRating)))
}

// Tick takes all the segments whose items need another relay, oldest first.
func (s *Sender) Tick(segments []bequest.Asset, seats *roster.Roster, now item.Time) {
	known := s.items
	if s.ticks, s.items = s.ticks+1, nil; len(segments) == 0 {
		return
	}
	g := s.cfg.Genesis
	s.items = map[item.ID]*progress{}
	sources := make([]source, len(segments))
	for n, segment := range segments {
		ids := segment.IDs()
		sources[n] = source{segment, make([]*progress, len(ids))}
		for i, body := range segment.Items() {
			if id := ids[i]; body.Expiry() > now.Add(g.MinLifetime()+g.Tick().Length()) && s.items[id] == nil {
				s.items[id] = cmp.Or(known[id], new(progress))
				sources[n].progress[i] = s.items[id]
			}
		}
	}
	for calls, work, room := 0, workInTick, bundlesInRating*mostItems(g); work > 1 && room > 0; calls++ {
		next, due := s.nextClass()
		if !due || next.judged > 0 && calls >= repeatsInTick {
			return
		}
		call := s.gather(sources, next, min(maxParts, work-1), min(s.size, room))
		if work, room = work-1-len(call.Parts), room-len(call.Bodies); s.address(&call, seats) {
			s.emit(call)
		}
	}
}

// nextClass returns the first that has an item which is due.
func (s *Sender) nextClass() (next class, due bool) {
	for _, p := range s.items {
		if p.dueAt <= s.ticks && (!due || p.before(next)) {
			next, due = p.class, true
		}
	}
	return next, due
}

// gather makes a bundle of the first items of a class that are due.
func (s *Sender) gather(sources []source, of class, parts, most int) (call Call) {
	if of.alone {
		most = 1
	}
	due := func(p *progress) bool { return p != nil && p.dueAt <= s.ticks && p.class == of }
	for _, from := range sources {
		if !slices.ContainsFunc(from.progress, due) {
			continue
		}
		part := from.Under.Excerpt(from.Segment)
		part.IDs = nil
		for i, body := range from.Items() {
			if p := from.progress[i]; due(p) && len(call.Bodies) < most {
				p.dueAt, part.IDs, call.Bodies = s.ticks+answerTicks, append(part.IDs, part.From.IDs[i]), append(call.Bodies, body)
			}
		}
		call.Parts = append(call.Parts, part)
		if len(call.Parts) == parts || len(call.Bodies) == most {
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
	if a.Taken {
		s.size = min(2*s.size, mostItems(s.cfg.Genesis))
	} else if a.Refused && len(a.Bodies) > 1 {
		s.size = min(s.size, len(a.Bodies)/2)
	}
	for _, part := range a.Parts {
		for _, id := range part.IDs {
			switch p := s.items[id]; {
			case p == nil:
			case a.Taken:
				p.dueAt, p.judged, p.taken = s.ticks+againTicks<<p.taken, p.judged+1, p.taken+1
			case a.Cause == id || p.alone:
				p.dueAt, p.judged, p.alone = s.ticks+againTicks, p.judged+1, true
			case a.Refused && len(a.Bodies) == 1: // no cause is named, so the relay may only be busy
				p.dueAt, p.judged = s.ticks+answerTicks, p.judged+1
			default:
				p.dueAt = s.ticks
			}
		}
	}
}
