package credit

import "github.com/tidewater-chain/tidewater/set"

// At a small rating, the three rows that can show that an overload hasn't ended hold too few items to tell it from chance.
// A gate that opens whenever they fail to lets in far more than 125%. So a relay looks at older rows too, and pays for their age
// with its clients' patience. In shards it doesn't, since the terms are the builders' and an answer is due within a tick.
//
// Invariant: under a level that only the older rows support, an item is refused only once it has waited for as long as those are older.
// So it was sent within six ticks of the overload's end, like one that is refused at once.

const (
	// waited is how many whole ticks fit in an item's wait for room.
	waited = 2
	// lingerRows is how many rows can show that an overload had not been over for six ticks when such an item came.
	lingerRows = current - 1 + waited
	// mostOfRating and leastOfRating are promise 5's.
	mostOfRating, leastOfRating = 1.25, 0.9
	// Chance passes so many deviations in about one window of 1,000, in any run of its rows.
	windowDeviations = 3.5
)

// blurred reports whether three rows of half as much again as a rating are too few to keep an overload going.
func blurred(rating float64) bool { return deviations(1.5*rating, rating, current-1) < still }

// lingers reports whether the older rows are over 125% of the rating, and more than chance has shown an overload of late. A wait
// has its price, so the rows that promise 5 judges must be in debt too. And demand that has halved is only the echo of a greater overload.
func (b *Budget) lingers() bool {
	goesOn := b.ledgers[0].lately > max(mostOfRating*b.rating, b.crest/2)
	return goesOn && b.spent() >= b.rating/2 && (b.onset != 0 && b.quiet <= maxLag || b.overspent())
}

// overspent reports whether some run of rows up to now has had more than rated load can explain.
func (b *Budget) overspent() bool {
	var used float64
	for age := range window {
		used += b.ledgers[0].charged(b.now - set.Tick(age))
		if rows := float64(age + 1); deviations(used/rows, b.rating, rows) > windowDeviations {
			return true
		}
	}
	return false
}

// least is the part of the rating that is accepted whatever the debt. With few items, any less would hide the demand, and open the gates.
func (b *Budget) least() float64 {
	if b.ledgers[0].patient {
		return leastOfRating
	}
	return floor
}
