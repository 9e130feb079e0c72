package status

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// restFor outlasts the submission for which a story was read, and the wait of those who want to hear its ending.
const restFor = core.ClientPatience

// archive is the stories that have ended. They stay in memory only for a moment.
//
// Invariant: a story leaves memory only once the disk finds its ending, and none begins without a look there.
// So whatever has an item from outside, or answers for one, first calls recall or find.
type archive struct {
	disk  core.Endings
	ended []*story // that are in memory, and not on the open list
}

// find returns an item's story, or nil. The expiry is the item's own, or 0.
func (ss *stories) find(id item.ID, expiry item.Time) (*story, error) {
	if s := ss.byID[id]; s != nil {
		return s, nil
	}
	ending, found, err := ss.disk.Ending(id, expiry)
	if !found {
		return nil, err
	}
	if s := (&story{Story: ending, onDisk: true, filed: true}); !ss.due(s) {
		return s, nil
	}
	return nil, nil
}

// recall is find, and keeps the story in memory for restFor.
func (ss *stories) recall(id item.ID, expiry item.Time) (*story, error) {
	s, err := ss.find(id, expiry)
	if s == nil {
		return nil, err
	}
	if s.restsUntil = 0; ss.byID[id] == nil {
		ss.byID[id], ss.ended = s, append(ss.ended, s)
	}
	return s, nil
}

// release is for each tick. It also forgets the endings that the disk never took, once their retention is over.
func (ss *stories) release(now time.Duration) {
	ss.ended = slices.DeleteFunc(ss.ended, func(s *story) bool {
		if s.restsUntil == 0 {
			s.restsUntil = now + restFor
		}
		goes := now >= s.restsUntil && (s.filed || ss.due(s))
		if goes {
			delete(ss.byID, s.ID)
		}
		return goes
	})
}

// Recall implements boundary.Standings.
func (t *Tracker) Recall(ids []item.ID, bodies []item.Body) *core.Refusal {
	for i, id := range ids {
		if _, err := t.stories.recall(id, bodies[i].Expiry()); err != nil {
			return errUnreadable
		}
	}
	return nil
}

var errUnreadable = core.Refuse(core.CodeDisk, "this relay may have the end of the item's story, and cannot read it; ask another node. Sending the same bytes there is safe")
