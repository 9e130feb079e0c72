package node

import (
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
)

var garbage []byte

func TestAskingForHugePagesWritesToLittleOfTheHeap(t *testing.T) {
	virtual.Exempt()
	const budget = 1 << 30
	peak := func() int64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	garbage = make([]byte, 64<<20) // so the heap ends in memory that has been used
	garbage = nil
	runtime.GC()
	defer debug.FreeOSMemory()
	before := peak()
	if askForHugePages(budget); peak()-before > budget/4 {
		t.Errorf("it wrote to %d MB", (peak()-before)>>20)
	}
}
