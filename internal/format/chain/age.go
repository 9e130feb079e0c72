package chain

import "time"

// The end of a far run closes its expiries at once, so batches of a minute ago can be Bygone for an hour. What is kept for clients goes by the dates as well.

// Outlives reports whether an earlier batch, with all below it, is Bygone for some time, and is also that much older than any item can get.
func (h Head) Outlives(earlier Head, since time.Duration) bool {
	return h.Bygone(earlier, since) && earlier.Time.Add(Horizon+since) <= h.Time
}

// OutlivesBelow is Outlives for the batches below an earlier one, as far as its head tells.
func (h Head) OutlivesBelow(earlier Head, since time.Duration) bool {
	return h.BygoneBelow(earlier, since) && earlier.Previous.Add(Horizon+since) <= h.Time
}
