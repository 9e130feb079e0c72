package node

import (
	"log/slog"
	"runtime/debug"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestAHeapFitsItsContainer(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer func() { memoryLimit = memlimit.FromCgroup }()
	t.Setenv("GOMEMLIMIT", "")
	const limit = 100e9 // so large that it hinders no other test
	memoryLimit = memlimit.Limit(limit)
	log := slog.New(slog.DiscardHandler)
	if small, large := fitMemory(relayHeapBytes, log), fitMemory(2*limit, log); small != relayHeapBytes || large >= limit || debug.SetMemoryLimit(-1) >= limit {
		t.Errorf("the budgets are %v and %v, and Go's limit is %v", small, large, debug.SetMemoryLimit(-1))
	}
}
