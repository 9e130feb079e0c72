package backfill

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
)

// A builder that lags can deliver nothing in time, and may be short of bandwidth. But it may be the only one that has a cell.
//
// Invariant: builders that lag are asked for a cell one at a time, and never keep a live builder from being asked.

// longestTrip is that of the slowest link that can come up, and some slack: its handshake takes two in 8 s.
const longestTrip = 2 * peers.DeadAfter

// AskFar asks some builders that lag for the old cells that are not about to come from another.
func (b *Backfill) AskFar(builders []*peers.Peer, pace Pace) {
	tick := b.g.Tick()
	byFailures := func(p, q *peers.Peer) int { return b.member(p).failures - b.member(q).failures }
	for _, peer := range slices.SortedStableFunc(slices.Values(builders), byFailures) {
		m := b.member(peer)
		if b.review(m, pace.Patient); b.now < m.oldAt || len(m.asks) > 0 {
			continue
		}
		b.age(m)
		room, patience := peer.Room()-wire.MessageBytes, tick.Of(oldPatience)+min(max(peer.RoundTrip, 0), tick.Of(longestTrip))
		if rows := b.choose(m, b.unexpected(b.dueOld(m)), ask{old: true, until: b.now + patience}, &room); len(rows) > 0 {
			peer.Send(&wire.Want{Rows: rows})
		}
		m.oldAt = b.now + tick.Length()
	}
}

// unexpected leaves out of some cells those that a builder which lags has been asked for, and those that a live one has which owes nothing.
func (b *Backfill) unexpected(due []wire.Cells) []wire.Cells {
	leaveOut := func(expected cells) {
		for i, row := range due {
			due[i].Origins = row.Origins.Minus(expected[row.RowID])
		}
	}
	for peer, m := range b.members {
		switch {
		case m.link == nil:
		case !peer.Live():
			for _, a := range m.asks {
				leaveOut(a.rows)
			}
		case m.failures == 0:
			leaveOut(m.fresh)
			leaveOut(m.old)
		}
	}
	return due
}
