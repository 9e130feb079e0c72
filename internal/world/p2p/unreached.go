package p2p

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// unreachedFor is longer than a peer's restart takes, which is no news.
const unreachedFor = 15 * time.Second

// unreached has the peers whose last dials all failed; at most the roster.
type unreached struct {
	mu     sync.Mutex
	spells map[genesis.Node]spell
}

type spell struct{ first, last time.Time }

// note records the end of a dial. It reports true once in each spell of failures, when that has lasted long enough to tell the operator.
func (u *unreached) note(now time.Time, peer genesis.Node, failed bool) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !failed {
		delete(u.spells, peer)
		return false
	}
	if u.spells == nil {
		u.spells = make(map[genesis.Node]spell)
	}
	s, known := u.spells[peer]
	if !known {
		s = spell{now, now}
	}
	u.spells[peer] = spell{s.first, now}
	return s.last.Sub(s.first) < unreachedFor && now.Sub(s.first) >= unreachedFor
}
