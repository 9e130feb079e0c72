package client

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// A dater chooses expiries. Equal bytes are one item, which is paid once, so it never gives equal payments the same expiry.
type dater struct {
	mu    sync.Mutex
	now   item.Time
	taken map[item.ID]item.Time // by the ID without an expiry, the last millisecond that a payment's life began in. None is before now
}

// expiry is a lifetime from now, and a millisecond more for each equal payment that has had that.
func (d *dater) expiry(undated item.ID, lifetime time.Duration) item.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := item.TimeOf(time.Now()); now != d.now {
		d.now = now
		maps.DeleteFunc(d.taken, func(_ item.ID, at item.Time) bool { return at < now })
	}
	d.taken[undated] = max(d.now, d.taken[undated]+1)
	return d.taken[undated].Add(lifetime)
}

// A RepeatError says that a list has one item twice. The chain would include it once, and both would be told as included.
type RepeatError struct {
	First, Second int // positions in the list, from 1
}

func (e *RepeatError) Error() string {
	return fmt.Sprintf("items %d and %d are the same item, which would be paid once; give each its own nonce", e.First, e.Second)
}

// checkDistinct counts positions through all the bundles.
func checkDistinct(bundles ...Bundle) error {
	positions := map[item.ID]int{}
	for _, b := range bundles {
		for _, id := range item.IDs(b.Bodies) {
			next := len(positions) + 1
			if first, repeated := positions[id]; repeated {
				return &RepeatError{first, next}
			}
			positions[id] = next
		}
	}
	return nil
}
