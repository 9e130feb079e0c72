package estimator

const (
	// waryTicks is how long after its last tick an overload may be back unannounced.
	waryTicks = 3
	// A fall in demand to steepFall of what it was shows about two ticks late. It is
	// doubted for doubtTicks, which leaves one of the six within which refusals must end.
	steepFall  = 0.7
	doubtTicks = 3
	// Doubt holds the level at the largest demand. If that is over evenSpread times the mean,
	// it would refuse the busiest relay's clients, and hardly slow a wave at the others.
	evenSpread = 2.5
)

// lull keeps a gate from taking a trough for the end of an overload. The first rows
// after a fall are too few to tell them apart, and a gate that is wide open when the
// next wave comes lets in all of it until there is news.
type lull struct {
	wary    int // ticks still to go
	doubt   int // likewise
	falling int // ticks until a fall counts as a new one
}

// doubts takes in a tick, and reports whether an overload may only seem to be over.
func (l *lull) doubts(overloaded, overTarget bool, fall float64) bool {
	l.wary, l.doubt, l.falling = max(0, l.wary-1), max(0, l.doubt-1), max(0, l.falling-1)
	if fall < steepFall {
		if l.wary > 0 && l.falling == 0 {
			l.doubt = doubtTicks
		}
		l.falling = doubtTicks
	}
	if overloaded || l.wary > 0 && overTarget {
		l.wary = waryTicks
	}
	return !overloaded && (l.doubt > 0 || l.wary > 0 && overTarget)
}
