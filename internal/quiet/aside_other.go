//go:build !linux || race

package quiet

import "time"

// spendAside leaves it all to its caller. The race detector's calls need one of Go's processors.
func (*scratch) spendAside(until, leisure time.Duration) {}
