package audit

import (
	"fmt"
	"slices"
)

// Subject is a promise, or something else that a run can fail on.
type Subject string

// The subjects.
const (
	OnlyProven   Subject = "promise 1: only proven items are sealed"
	Durable      Subject = "promise 2: accepted means durable"
	SixTicks     Subject = "promise 3: six ticks"
	OneProof     Subject = "promise 4: one proof per peer per tick"
	NeverDrop    Subject = "promise 5: refuse, never drop"
	Inclusion    Subject = "inclusion: once, and told truly"
	Recovery     Subject = "recovery: the chain comes back after a fault"
	Bounds       Subject = "bounds: time, bytes, links and cost"
	Expectations Subject = "the scenario's expectations"
	Soundness    Subject = "the run itself: no crash, nothing unobserved"
)

// Subjects lists every subject, in the order of a report.
var Subjects = []Subject{OnlyProven, Durable, SixTicks, OneProof, NeverDrop, Inclusion, Recovery, Bounds, Expectations, Soundness}

// Violation is every failure of one kind.
type Violation struct {
	Subject  Subject  `json:"subject"`
	What     string   `json:"what"`
	Count    int      `json:"count"`
	Worst    float64  `json:"worst,omitempty"` // how far beyond its bound: in ticks for a time, in percent for a share, or else in the bound's unit
	Examples []string `json:"examples"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s (%d): %s", v.Subject, v.What, v.Count, v.Examples[0])
}

// maxExamples keeps a report small when millions of pairs fail in one way.
const maxExamples = 5

// findings gathers failures by kind.
type findings []Violation

func (f *findings) kind(subject Subject, what string) *Violation {
	i := slices.IndexFunc(*f, func(v Violation) bool { return v.What == what && v.Subject == subject })
	if i < 0 {
		i, *f = len(*f), append(*f, Violation{Subject: subject, What: what})
	}
	return &(*f)[i]
}

func (f *findings) add(subject Subject, what, format string, args ...any) *Violation {
	v := f.kind(subject, what)
	if v.Count++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
	return v
}

// by notes how far one failure was beyond its bound.
func (v *Violation) by(excess float64) { v.Worst = max(v.Worst, excess) }

func (f *findings) merge(other findings) {
	for _, o := range other {
		v := f.kind(o.Subject, o.What)
		v.Count += o.Count
		v.by(o.Worst)
		v.Examples = append(v.Examples, o.Examples[:min(len(o.Examples), maxExamples-len(v.Examples))]...)
	}
}
