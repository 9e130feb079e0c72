package status

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// maxShelved stories take 12 MB, and 3 MB of writes in each retention.
const maxShelved = 1 << 16

// shelf is the stories that no builder has decided within their retention. Perhaps none ever will, since builders prune.
//
// Invariant: a story with no ending never becomes a 404. It is kept, and written again before the disk would delete it; or,
// if there are too many, the relay denies no item. They hold up no others: builders are asked about them only when
// a client is, and when there is nothing else to ask.
type shelf struct {
	shelved  []*story  // oldest first
	wanted   []item.ID // those that clients have asked about since the relay last asked for their fates
	overflow bool      // it has been full, so some may be gone
}

func (s *story) onShelf() bool { return s.Renewed != 0 && !s.Final }

func (ss *stories) shelve(s *story, now item.Time) {
	s.decidedBy = nil
	ss.renew(s, now)
	ss.putOnShelf(s)
}

func (ss *stories) putOnShelf(s *story) {
	if len(ss.shelved) == maxShelved {
		delete(ss.byID, ss.shelved[0].ID)
		ss.shelved[0], ss.shelved = nil, ss.shelved[1:]
	}
	ss.shelved = append(ss.shelved, s)
	ss.overflow = ss.overflow || len(ss.shelved) == maxShelved // so a later life knows it too
}

func (ss *stories) renew(s *story, now item.Time) {
	s.Renewed = now
	ss.touch(s)
}

// sweepShelf gives a story that has ended a whole retention in which to be heard.
func (ss *stories) sweepShelf(now item.Time) {
	ss.shelved = slices.DeleteFunc(ss.shelved, func(s *story) bool {
		if s.Final || ss.due(s) {
			ss.renew(s, now)
		}
		if s.Final {
			ss.ended = append(ss.ended, s)
		}
		return s.Final
	})
	ss.wanted = slices.DeleteFunc(ss.wanted, func(id item.ID) bool { return ss.byID[id] == nil || ss.byID[id].Final })
}

// want is for any item that a client asks about.
func (ss *stories) want(id item.ID) {
	if s := ss.byID[id]; s != nil && s.onShelf() && len(ss.wanted) < chain.MaxInquiry && !slices.Contains(ss.wanted, id) {
		ss.wanted = append(ss.wanted, id)
	}
}

func (ss *stories) wantedDoubts() (doubts []follower.Doubt) {
	for _, id := range ss.wanted {
		if s := ss.byID[id]; s != nil && !s.Final {
			doubts = append(doubts, follower.Doubt{ID: id, Expiry: s.Expiry})
		}
	}
	return doubts
}

var errOverflow = core.Refuse(core.CodeNotReady, "this relay has had more stories that no builder could decide than it can keep, and this item's may have been one; ask a builder. Sending the same bytes again is safe")
