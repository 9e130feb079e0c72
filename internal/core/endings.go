package core

import "github.com/tidewater-chain/tidewater/item"

// Endings is the ended stories on a relay's disk, which are too many to hold in memory.
type Endings interface {
	// Ending finds a Final story of any Checkpoint that has been synced, for as long as the disk keeps it. The expiry
	// is the item's own, or 0 if that is not known. It is called in steps, so the world looks a request's items up beforehand.
	Ending(id item.ID, expiry item.Time) (_ Story, found bool, _ error)
}
