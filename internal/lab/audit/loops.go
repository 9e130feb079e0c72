package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// Loops describes the loops of one role's honest nodes. Each Max is the worst
// node's over any 10 s, in a catch-up too: that is when a loop fills.
type Loops struct {
	Cores   Usage  `json:"cores"`
	Busy    Usage  `json:"busy_share"` // of the time, waiting for a core included
	Busiest string `json:"busiest"`    // the node with the most cores
	Longest Step   `json:"longest_step"`
	// UsualLongestMs is the median node's longest step, which no stray delay can move.
	UsualLongestMs float64 `json:"usual_longest_step_ms"`
}

// Step is one turn of a node's loop.
type Step struct {
	Ms     float64 `json:"ms"` // of CPU time
	Event  string  `json:"event"`
	Node   string  `json:"node"`
	Second int     `json:"second"`
}

// Split says where the mean node's cores go.
type Split struct {
	Folds  float64 `json:"folds"`
	Checks float64 `json:"checks"`
	Loop   float64 `json:"loop"`
	Rest   float64 `json:"rest"`
}

// loops summarizes the seconds of some nodes, which are numbered from first.
func (a *audit) loops(samples [][]*record.Sample, first int) (l Loops) {
	var cpu, busy average
	var longest []float64
	for i, own := range samples {
		most := cpu.addAll(own, loopCores)
		if most > l.Cores.Max {
			l.Cores.Max, l.Busiest = most, a.name(first+i)
		}
		l.Busy.Max = max(l.Busy.Max, busy.addAll(own, func(s *record.Sample) float64 { return float64(s.Loop.Busy) / 1e6 }))
		step := longestStep(own)
		if longest = append(longest, step.Ms); step.Ms > l.Longest.Ms {
			l.Longest, l.Longest.Node = step, a.name(first+i)
		}
	}
	slices.Sort(longest)
	l.Cores.Mean, l.Busy.Mean, l.UsualLongestMs = cpu.value(), busy.value(), longest[len(longest)/2]
	return l
}

func loopCores(s *record.Sample) float64 { return float64(s.Loop.CPU) / 1e6 }

func longestStep(seconds []*record.Sample) (step Step) {
	for _, s := range seconds {
		if s != nil && float64(s.Loop.Longest)/1000 > step.Ms {
			step = Step{Ms: float64(s.Loop.Longest) / 1000, Event: s.Loop.Event, Second: s.Second}
		}
	}
	return step
}

// addAll adds a reading of each of a node's seconds, and returns the highest mean of any window.
func (m *average) addAll(seconds []*record.Sample, read func(*record.Sample) float64) (most float64) {
	length, sum := min(len(seconds), int(window/second)), 0.0
	for i, s := range seconds {
		if s != nil {
			m.add(read(s))
			sum += read(s)
		}
		if i >= length && seconds[i-length] != nil {
			sum -= read(seconds[i-length])
		}
		most = max(most, sum/float64(length))
	}
	return most
}

func split(samples [][]*record.Sample) Split {
	mean := func(read func(*record.Sample) float64) float64 {
		var all average
		for _, own := range samples {
			all.addAll(own, read)
		}
		return all.value()
	}
	return Split{
		Folds:  mean(func(s *record.Sample) float64 { return float64(s.ProverMs-s.ChecksMs) / 1000 }),
		Checks: mean(func(s *record.Sample) float64 { return float64(s.ChecksMs) / 1000 }),
		Loop:   mean(loopCores),
		Rest:   mean(coresWithoutProver) - mean(loopCores),
	}
}
