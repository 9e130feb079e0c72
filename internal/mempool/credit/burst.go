package credit

// absorbs is for each tick, and reports whether a calm network can go on taking a demand that may be over its rating.
//
// Invariant: no level is set for a burst on top of a full load, if promise 5 has room for the burst. The level would come too late, and refuse the
// ordinary load to repay it. Wallets offer each refused item to several relays, again and again, so those refusals would be an overload of their own.
//
// There is room in an overload's first 5 s, while the window's debt, and what the demand would
// add to it before the gates heard of a level, are within the leeway. Under a delay the debt is unknown.
func (b *Budget) absorbs(demand float64) bool {
	if !b.terms.calm() || b.rating < noisyRating || b.ledgers[0].situation.Delayed || b.now < b.delayedUntil {
		return false
	}
	if b.wasFull() {
		b.graceUntil = b.now + grace
	}
	debt, _ := b.balance(0, b.now)
	return b.now < b.graceUntil && debt+fresh*max(0, demand-target*b.rating) <= leeway*b.rating*b.ledgers[0].judged()/window
}

// wasFull reports whether the window's rows that have been heard add up to no more than the rating, so that any overload is a
// new one, and each was over the floor, so that to repay a debt would be to refuse such a load. Fewer rows can't tell 105% from chance.
func (b *Budget) wasFull() bool {
	var sum float64
	for t := b.now - window; t < b.now-fresh; t++ {
		var row float64
		for _, l := range b.ledgers {
			row += l.charged(t)
		}
		if row <= floor*b.rating {
			return false
		}
		sum += row
	}
	return sum <= (window-fresh)*b.rating
}
