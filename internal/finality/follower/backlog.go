package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// backlog is for a relay with more to ask than one link carries, as after a halt. It sends extra inquiries through its other peers.
//
// Invariant: those take only what nobody else is using. A relay passes one on only if it has had no other for some ticks, and a
// builder answers one only from the first half of a peer's savings. They go out only while answers are of use, and nothing waits for one.
type backlog struct {
	further     []Doubt // what this tick's inquiry had no room for, in order
	usefulUntil uint64  // in ticks: some verdict has lately been of use
}

// AskFurther is for each tick, after Inquire. It gives each idle peer, builders first, an inquiry about the next few doubts that no peer has been given.
func (a *Asker) AskFurther() {
	doubts, out := a.further, make(map[item.ID]bool)
	if a.further = nil; a.follower.ticks >= a.usefulUntil {
		return
	}
	for _, p := range a.follower.peers {
		if p.inquiry != nil {
			for _, d := range p.inquiry.doubts {
				out[d.ID] = true
			}
		}
	}
	doubts = slices.DeleteFunc(doubts, func(d Doubt) bool { return out[d.ID] })
	for _, p := range slices.Backward(a.follower.peers) {
		if len(doubts) == 0 || p.inquiry != nil || a.follower.ticks < p.sparedUntil {
			continue
		}
		n := a.likelyInOneCensus(doubts[:min(len(doubts), chain.MaxInquiry)])
		m := a.inquiryAbout(doubts[:n])
		m.Extra, p.inquiry, doubts = true, &inquiry{doubts: slices.Clone(doubts[:n]), by: p, extra: true}, doubts[n:]
		a.follower.send(p, m)
	}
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
	case told:
		a.usefulUntil = a.follower.ticks + 2*lateTicks
	case q.extra:
		q.by.sparedUntil = a.follower.ticks + restTicks
	}
}
