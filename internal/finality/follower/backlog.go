package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// backlog is for a relay with more to ask than one link carries, as after a halt. It sends extra inquiries through its other peers.
//
// Invariant: those take only what nobody else is using. A relay passes one on only if it has had no other for some ticks, and a
// builder answers one only from the first half of a peer's savings. They go out only while answers are of use, and nothing waits for one.
type backlog struct {
	further                      []Doubt // what this tick's inquiry had no room for, in order
	verdictsUntil, findingsUntil uint64  // in ticks: some have lately been of use
}

// MaxFurther is as many items as extra searches take in a tick.
const MaxFurther = 8 * chain.MaxInquiry

// AskFurther is for each tick, after Inquire and Search. It takes the items that wait for a search.
func (a *Asker) AskFurther(unsearched func() []Doubt) {
	doubts := a.further
	if a.further = nil; a.follower.ticks < a.findingsUntil {
		a.spread(unsearched(), wire.Inquiry{Search: true})
	}
	if a.follower.ticks < a.verdictsUntil {
		a.spread(doubts, wire.Inquiry{})
	}
}

// SearchFurther is AskFurther for undated items. It returns those that no peer has been given.
func (a *Asker) SearchFurther(undated []Doubt) []Doubt {
	if a.follower.ticks >= a.findingsUntil {
		return undated
	}
	return a.spread(undated, wire.Inquiry{Search: true, Undated: true})
}

// spread gives each idle peer, builders first, an inquiry of some kind about the next few items that no peer has been given. It returns the rest.
func (a *Asker) spread(doubts []Doubt, kind wire.Inquiry) []Doubt {
	out, search := make(map[item.ID]bool), kind.Search
	for _, p := range a.follower.peers {
		if q := p.inquiry; q != nil && (q.search != nil) == search {
			for _, d := range q.doubts {
				out[d.ID] = true
			}
			if search {
				for _, id := range q.search.IDs {
					out[id] = true
				}
			}
		}
	}
	doubts = slices.DeleteFunc(doubts, func(d Doubt) bool { return out[d.ID] })
	for _, p := range slices.Backward(a.follower.peers) {
		if len(doubts) == 0 || p.inquiry != nil || a.follower.ticks < p.sparedUntil {
			continue
		}
		n := min(len(doubts), chain.MaxInquiry)
		if !search {
			n = a.likelyInOneCensus(doubts[:n])
		}
		m := a.inquiryAbout(doubts[:n])
		if m.Extra, m.Undated = true, kind.Undated; search {
			a.sendSearch(p, m)
		} else {
			p.inquiry = &inquiry{doubts: slices.Clone(doubts[:n]), by: p}
			a.follower.send(p, m)
		}
		p.inquiry.extra, doubts = true, doubts[n:]
	}
	return doubts
}

// likelyInOneCensus counts the first doubts that expire within a block's interval.
func (a *Asker) likelyInOneCensus(doubts []Doubt) int {
	until := doubts[0].Expiry.Add(a.follower.genesis.BlockInterval())
	if n := slices.IndexFunc(doubts, func(d Doubt) bool { return d.Expiry >= until }); n > 0 {
		return n
	}
	return len(doubts)
}

// noteUse takes whether the answer to an inquiry of the relay's own has told anything.
func (a *Asker) noteUse(q *inquiry, told bool) {
	switch {
	case told && q.search != nil:
		a.findingsUntil = a.follower.ticks + 2*lateTicks
	case told:
		a.verdictsUntil = a.follower.ticks + 2*lateTicks
	case q.extra:
		q.by.sparedUntil = a.follower.ticks + restTicks
	}
}
