package roster

import (
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

// Invariant: the rating never falls, from one tick to the next or from one amendment to the next. So a node or a prover
// that has yet to hear of a raise only takes less than it might, and whatever was within a tick's limits stays so.

// lastTick is over 17,000 years away, and keeps a tick's start within an item.Time.
const lastTick set.Tick = 1 << 40

// Raise is a higher rating, from a tick on. The zero value is none.
type Raise struct {
	ItemsPerS int      `json:"rated_items_per_s"`
	From      set.Tick `json:"from_tick"`
}

// A raising is a Raise that was granted.
type raising struct {
	Raise
	by     *Amendment
	begins set.Tick // no sooner than relays act on that amendment
	rated  *genesis.Genesis
}

func (r *Roster) raisingsAfter(a *Amendment) []raising {
	raisings := slices.Clone(r.raisings)
	for i, was := range raisings {
		raisings[i].begins = max(was.From, min(was.begins, a.From)) // its block may have been falsely dated
	}
	for _, g := range a.Grants {
		if g.Raise != (Raise{}) {
			raisings = append(raisings, raising{g.Raise, a, max(g.Raise.From, a.From), r.g.Raised(min(g.Raise.ItemsPerS, r.g.MostGranted()))})
		}
	}
	return raisings
}

// Rated returns the network with the rating, and so the limits, of a tick. It is the same pointer until those change.
func (r *Roster) Rated(tick set.Tick) *genesis.Genesis {
	rated := r.g
	for _, raised := range r.raisings {
		if raised.begins <= tick && raised.rated.RatedItemsPerS > rated.RatedItemsPerS {
			rated = raised.rated
		}
	}
	return rated
}

// Highest is Rated, once every raise that has been granted has begun.
func (r *Roster) Highest() *genesis.Genesis { return r.Rated(lastTick) }

// Ceiling is a proof.Ceilings.
func (r *Roster) Ceiling(tick set.Tick) int { return r.Rated(tick).SegmentCeiling() }

// MaxBundleBy is the largest bundle that the raises up to a height allow, once they have begun.
func (r *Roster) MaxBundleBy(height uint64) int {
	most := r.g.MaxBundle()
	for _, raised := range r.raisings {
		if raised.by.Height <= height {
			most = max(most, raised.rated.MaxBundle())
		}
	}
	return most
}

// Raising returns the amendment that granted a raise, or nil, and the tick in which that begins.
func (r *Roster) Raising(raise Raise) (*Amendment, set.Tick) {
	for _, raised := range r.raisings {
		if raised.Raise == raise {
			return raised.by, raised.begins
		}
	}
	return nil, 0
}

// Raises lists those that have been granted, each from the tick in which it begins.
func (r *Roster) Raises() (raises []Raise) {
	for _, raised := range r.raisings {
		raises = append(raises, Raise{raised.ItemsPerS, raised.begins})
	}
	return raises
}

// checkRaise turns down one that would change nothing, and so every replay.
func (r *Roster) checkRaise(q *Request) error {
	switch first, most := r.g.RatedItemsPerS, r.g.MostRating(); {
	case len(q.Changes) > 0:
		return fmt.Errorf("%w: a request either raises the rating or changes seats", ErrInvalid)
	case q.Raise.ItemsPerS <= first:
		return fmt.Errorf("%w: the rating began at %d items a second, and can only rise", ErrInvalid, first)
	case q.Raise.ItemsPerS > most:
		return fmt.Errorf("%w: this network's blocks have room for %d items a second at most", ErrInvalid, most)
	case q.Raise.From < 0 || q.Raise.From > lastTick:
		return fmt.Errorf("%w: from_tick: %d, want 0 to %d", ErrInvalid, q.Raise.From, lastTick)
	}
	for _, raised := range r.raisings {
		if raised.ItemsPerS >= q.Raise.ItemsPerS && raised.From <= q.Raise.From {
			return fmt.Errorf("%w: amendment %d has raised the rating to %d items a second by then", ErrInvalid, raised.by.Number, raised.ItemsPerS)
		}
	}
	return nil
}
