package mesh

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/internal/protocol/keep"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Keeper has the node's copies of its peers' segments.
func (m *Mesh) Keeper() *keep.Keeper { return m.keeper }

// Needed reports whether a segment may still be needed.
func (m *Mesh) Needed(s *set.Segment) bool { return s.Expiry() > m.Time() && !keeping{m}.Gone(s) }

// Orphaned reports whether it may be, and its key has left the roster.
func (m *Mesh) Orphaned(s *set.Segment) bool { return m.Roster().Former(s) && m.Needed(s) }

// keeping is the mesh as its keeper sees it.
type keeping struct{ *Mesh }

func (m keeping) Ended(s *set.Segment) bool {
	return m.Roster().Void(s) || m.follower.Settling(s) != nil
}

// Gone is never true of a void segment. The amendment may yet be replaced, or this node may lack the one that began the term.
func (m keeping) Gone(s *set.Segment) bool { return m.tally.Firm(m.follower.Settling(s)) }

func (m keeping) Life(s *set.Segment) time.Duration {
	if !m.clock.Trusted() || m.InDoubt() {
		return item.MaxLifetime
	}
	return s.Expiry().Sub(m.Time())
}

func (m keeping) Admits(s *set.Segment) bool {
	return m.ledgers[s.Name().Shard] != nil && !owner(m).Expired(s) && !m.Ended(s)
}

func (m keeping) Revived(c fold.Claim, segments []*set.Segment) { m.Proven(c, segments) }

func (m *Mesh) tendCopies() {
	if m.keeper.Tick(); !m.behind && m.clock.Confirmed() {
		m.keeper.Revive()
	}
}
