package usage

import (
	"crypto/sha256"
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/internal/quiet"
)

const (
	// probeBytes is beyond a core's own caches.
	probeBytes  = 32 << 20
	probeRounds = 5
)

// Probe returns the CPU time of a fixed piece of copying and hashing, by which the machines of a run are compared.
// A slow probe excuses a machine for a whole run, so only the quickest round counts: not the first touch of its memory, nor a bad moment.
func Probe() time.Duration {
	memory, quickest := make([]byte, probeBytes), time.Duration(math.MaxInt64)
	for range probeRounds {
		quickest = min(quickest, quiet.CPUTime(func() {
			copy(memory, memory[probeBytes/2:])
			sum := sha256.Sum256(memory)
			copy(memory[probeBytes/2:], sum[:])
		}))
	}
	return quickest
}
