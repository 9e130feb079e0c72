package calibrate

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/cost"
)

// An observation is some work, and the CPU time that it took.
type observation struct {
	work cost.Work
	took time.Duration
}

// sweeps is far more than the fit needs to settle, and takes milliseconds.
const sweeps = 20_000

// fit sets the prices of some terms so that, with the table's other prices, they best
// explain the observations. It is least squares on the relative error, with no price
// below 0, by coordinate descent. It returns the mean relative error that is left.
func fit(table *cost.Table, terms []cost.Term, observations []observation) float64 {
	// Normal equations, over all the terms.
	var gram [cost.Terms][cost.Terms]float64
	var moment [cost.Terms]float64
	for _, o := range observations {
		for i, x := range o.work {
			moment[i] += float64(x) / float64(o.took)
			for j, y := range o.work {
				gram[i][j] += float64(x) / float64(o.took) * float64(y) / float64(o.took)
			}
		}
	}
	for range sweeps {
		for _, i := range terms {
			unexplained := moment[i]
			for j, price := range table {
				unexplained -= gram[i][j] * price
			}
			if gram[i][i] > 0 {
				table[i] = max(0, table[i]+unexplained/gram[i][i])
			}
		}
	}
	var miss float64
	for _, o := range observations {
		var explained time.Duration
		for term, count := range o.work {
			explained += table.Of(cost.Term(term), count)
		}
		miss += math.Abs(float64(explained)/float64(o.took) - 1)
	}
	return miss / float64(len(observations))
}

// add adds to w the counts of some terms in other.
func add(w *cost.Work, other cost.Work, terms ...cost.Term) {
	for _, term := range terms {
		w[term] += other[term]
	}
}
