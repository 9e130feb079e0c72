package proof

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Profile is what a prover costs, in CPU time on one core.
type Profile struct {
	Name     string
	Check    time.Duration // to verify any proof
	Base     time.Duration // of every fold
	PerInput time.Duration // for each proof folded
	PerHash  time.Duration // for each 64-byte hash in the circuit
	Floor    time.Duration // the least that a fold of two or more inputs takes

	ProofBytes int // what a genesis should name as the size of its proofs
}

// ProfileNamed returns one of the six profiles. "core", "laptop", "flock" and "leanvm" are
// published timings; for the last three, a core is a whole laptop. "rated" is "core" with
// proving 200 times and checking 10 times faster, which no real prover is. "free" is for tests.
//
// It also knows the provers between "rated" and "laptop": "rated*4" proves four
// times more slowly than "rated", and checks in proportion between the two.
func ProfileNamed(name string) (Profile, error) {
	const ms = time.Millisecond
	switch name {
	case "core":
		return Profile{name, 10 * ms, 250 * ms, 1000 * ms, 15 * time.Microsecond, 0, Size}, nil
	case "laptop":
		return Profile{name, 9 * ms, 26 * ms, 108 * ms, 1700 * time.Nanosecond, 303 * ms, Size}, nil
	case "flock":
		return Profile{name, 8500 * time.Microsecond, 0, 89 * ms, 1700 * time.Nanosecond, 0, 255 << 10}, nil
	case "leanvm":
		return Profile{name, 13100 * time.Microsecond, 76 * ms, 29 * ms, 1150 * time.Nanosecond, 0, 296 << 10}, nil
	case "rated":
		return Profile{name, ms, 1250 * time.Microsecond, 5 * ms, 75 * time.Nanosecond, 0, Size}, nil
	case "free":
		return Profile{Name: name, ProofBytes: Size}, nil
	}
	if factor, ok := strings.CutPrefix(name, "rated*"); ok {
		if n, err := strconv.Atoi(factor); err == nil && 1 < n && n <= maxFactor {
			return slower(name, time.Duration(n)), nil
		}
	}
	return Profile{}, fmt.Errorf("prover: %q is none of free, rated, leanvm, flock, laptop, core and rated*2 to rated*%d", name, maxFactor)
}

// maxFactor is the last whole multiple of "rated" that is faster than "laptop".
const maxFactor = 21

func slower(name string, factor time.Duration) Profile {
	rated, _ := ProfileNamed("rated")
	laptop, _ := ProfileNamed("laptop")
	p := Profile{Name: name, Base: factor * rated.Base, PerInput: factor * rated.PerInput, PerHash: factor * rated.PerHash, ProofBytes: Size}
	p.Check = rated.Check + (laptop.Check-rated.Check)*(p.PerInput-rated.PerInput)/(laptop.PerInput-rated.PerInput)
	return p
}

// FoldCost is the cost of folding so many proofs with so many in-circuit hashes.
func (p Profile) FoldCost(inputs, hashes int) time.Duration {
	cost := p.Base + time.Duration(inputs)*p.PerInput + time.Duration(hashes)*p.PerHash
	if inputs >= 2 {
		cost = max(cost, p.Floor)
	}
	return cost
}
