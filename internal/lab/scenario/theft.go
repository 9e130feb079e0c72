package scenario

import (
	"iter"
	"slices"
	"time"
)

const (
	// A steal stops a machine for a slice of this length, again and again.
	shortestTheft, longestTheft = 10 * time.Millisecond, 100 * time.Millisecond
	// theftsOutlast is how long after the plan's end a steal that is never undone goes on: longer than any run does.
	theftsOutlast = 5 * time.Minute
)

// A Theft is one slice of a steal, in which a machine gets no CPU.
type Theft struct{ From, Until time.Duration }

// Thefts yields the slices that the plan's steals take from a machine with some nodes, in order
// for each steal. Machines have different draws, so that they don't all stop at once.
func (p *Plan) Thefts(nodes []int) iter.Seq[Theft] {
	return func(yield func(Theft) bool) {
		for o := range p.OutagesOf(Steal) {
			if !slices.ContainsFunc(nodes, o.Hits) {
				continue
			}
			rng, end := p.stream(streamTheft, nodes[0]+int(o.From.Milliseconds())), min(o.Until, p.End()+theftsOutlast)
			for at := o.From; at < end; {
				length := shortestTheft + time.Duration(rng.Int64N(int64(longestTheft-shortestTheft)))
				if !yield(Theft{at, min(at+length, end)}) {
					return
				}
				at += time.Duration(float64(length) / o.Share)
			}
		}
	}
}
