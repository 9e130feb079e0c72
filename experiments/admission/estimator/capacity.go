package estimator

import "math"

const (
	// An overloaded network makes up for what it has lately carried above or below
	// its target, but only within these multiples of the rating, which keep the promise by themselves.
	leastBudget, mostBudget = 0.95, 1.15

	carriedMemory = 8 // rows
	usualMemory   = 6

	// These are in standard deviations of a window's demand, for a load at just the
	// rating. They matter below about 200 items a tick; journal/admission.md has the trade.
	chanceDeviations  = 4   // above the rating, what chance alone hardly ever reaches
	plainDeviations   = 5   // likewise, an overload that one window is enough to show
	lastingDeviations = 2   // likewise, what the usual demand hardly ever reaches
	strictDeviations  = 1.7 // above the target
)

// capacity says when the network as a whole is overloaded, and how much it may then accept.
type capacity struct {
	rated   float64
	carried float64 // a running mean of the items in a row
	usual   float64 // a running mean of the total demand, plain overloads apart
}

// weigh takes in a row's items. A surge counts only up to a point, so that it is soon forgotten.
func (c *capacity) weigh(items float64) {
	c.carried += (min(items, surgeAt*c.rated) - c.carried) / carriedMemory
}

// budget is what an overloaded network shares out. Whatever misled the gates a
// moment ago, be it relays that stopped or came back or news that was late, it shows in what was carried.
func (c *capacity) budget() float64 {
	aim := target * c.rated
	return min(max(aim+(aim-c.carried), leastBudget*c.rated), mostBudget*c.rated)
}

// follow takes in a window's total demand, and the factor by which it has since fallen.
// A plain overload is left out: it must leave no suspicion behind when it ends.
func (c *capacity) follow(total, fall float64) {
	if total <= c.rated+plainDeviations*c.noise() {
		c.usual += (total*fall - c.usual) / usualMemory
	}
}

// limit is the total demand above which the network is overloaded. In a small network one
// window can't tell a mild overload from chance, so it is believed only when it has lasted,
// or by a gate that is wary of the next wave.
func (c *capacity) limit(wary bool) float64 {
	if wary || c.usual > c.rated+lastingDeviations*c.noise() {
		return c.strictLimit()
	}
	return c.beyondChance()
}

func (c *capacity) strictLimit() float64 { return target*c.rated + strictDeviations*c.noise() }

func (c *capacity) beyondChance() float64 {
	return max(c.strictLimit(), c.rated+chanceDeviations*c.noise())
}

func (c *capacity) noise() float64 { return math.Sqrt(c.rated / window) }
