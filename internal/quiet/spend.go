package quiet

import "time"

// longSpend is worth the two wakes that it takes to leave Go's scheduler and to come back.
const longSpend = 2 * time.Millisecond

// SpendUntil computes until ThreadTime has reached until. The caller has locked its thread.
//
// A long computation runs as a call into a native library does: it holds none of Go's processors, and no collection
// waits for it. Go would stop it every 10 ms, and each time two threads would have to find a core before it went on.
// For its leisure, by the wall clock, it takes only cores that nothing else on the machine wants.
func SpendUntil(until, leisure time.Duration) {
	var s scratch
	if until-ThreadTime() > longSpend {
		s.spendAside(until, leisure)
	}
	for ThreadTime() < until {
		s.stir()
	}
}

type scratch [128]uint64

// stir takes about 10 µs.
//
//go:nosplit
func (s *scratch) stir() {
	mixed := s[0] | 1
	for range 32 {
		for i := range s {
			mixed = (mixed ^ mixed>>29 ^ s[i]) * 0x9e3779b97f4a7c15
			s[i] = mixed
		}
	}
}
