package client

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

var (
	// firstNonce leaves room to count up within 63 bits, which is what a database's integers hold.
	firstNonce  = rand.Uint64N(1 << 62)
	noncesDrawn atomic.Uint64
)

// NewNonce returns a nonce for a sender that counts none. A program's nonces begin at a random number, so that its items are
// no other program's. They rise from there, so that a batch keeps the items in the order in which their nonces were drawn.
func NewNonce() uint64 { return firstNonce + noncesDrawn.Add(1) }

// A dater chooses expiries. Equal bytes are one item, which is paid once, so it never gives equal payments the same expiry.
type dater struct {
	mu    sync.Mutex
	taken map[dating]item.Time // each expiry that was given, until it has passed, and the next one that may be free
	swept int                  // how many the last sweep left
}

// expiries is for all of a program's wallets, since several may have one key.
var expiries = dater{taken: map[dating]item.Time{}}

type dating struct {
	payment [8]byte // the start of its ID without an expiry. If two share that, one just lives a millisecond longer
	expiry  item.Time
}

// expiry is a lifetime from now, or the first millisecond after that which no equal payment has, whatever its lifetime was.
func (d *dater) expiry(undated item.ID, lifetime time.Duration) item.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := item.TimeOf(time.Now())
	if len(d.taken) > 2*d.swept {
		maps.DeleteFunc(d.taken, func(given dating, _ item.Time) bool { return given.expiry < now })
		d.swept = len(d.taken)
	}
	wanted := dating{[8]byte(undated[:]), now.Add(lifetime)}
	free := wanted
	for d.taken[free] != 0 {
		free.expiry = d.taken[free]
	}
	d.taken[wanted], d.taken[free] = free.expiry+1, free.expiry+1
	return free.expiry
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
