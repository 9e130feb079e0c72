package mesh

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// Paced beats go beatsAtOnce at a time, beatGap apart, or more at a time if they would take over mostGaps.
const (
	beatsAtOnce, mostGaps           = 8, 16
	beatGap               set.Ticks = 0.02
)

// beats is those of a tick that have yet to go.
type beats struct {
	unsent []*peers.Peer
	nextAt time.Duration
}

// PaceBeats is for a node that can't afford one long step in each tick. A builder's beats, with the vouchers and pledges that go with them, take up to 40 ms.
func (m *Mesh) PaceBeats() { m.peers.PacesFeeds = true }

// beginBeats is for each tick. Builders get theirs at once, since the tick has more for them.
func (m *Mesh) beginBeats() {
	m.beats.unsent, m.beats.nextAt = nil, m.now.Steady
	for _, p := range m.peers.Linked() {
		if m.peers.PacesFeeds && p.IsRelay() {
			m.beats.unsent = append(m.beats.unsent, p)
		} else {
			m.Beat(p)
		}
	}
	m.sendBeats()
}

// sendBeats sends those that are due.
func (m *Mesh) sendBeats() {
	b := &m.beats
	for ; len(b.unsent) > 0 && b.nextAt <= m.now.Steady; b.nextAt += m.cadence.Of(beatGap) {
		n := min(len(b.unsent), max(beatsAtOnce, len(m.peers.Linked())/mostGaps))
		for _, p := range b.unsent[:n] {
			if p.Link != nil {
				p.Renew()
				m.Beat(p)
			}
		}
		b.unsent = b.unsent[n:]
	}
}
