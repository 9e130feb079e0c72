package usage

import (
	"crypto/sha256"
	"time"

	"github.com/tidewater-chain/tidewater/internal/quiet"
)

const (
	// probeBytes is beyond a core's own caches.
	probeBytes  = 32 << 20
	probeRounds = 2
)

// Probe returns the CPU time of a fixed piece of work, by which the machines of a run are compared.
// It does what nodes do beside proving: it touches new memory, copies, and hashes.
func Probe() time.Duration {
	return quiet.CPUTime(func() {
		memory := make([]byte, probeBytes)
		for range probeRounds {
			copy(memory, memory[probeBytes/2:])
			sum := sha256.Sum256(memory)
			copy(memory[probeBytes/2:], sum[:])
		}
	})
}
