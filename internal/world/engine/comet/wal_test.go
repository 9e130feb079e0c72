package comet

import (
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
)

// It is not parallel: the signal is the whole process's.
func TestSIGHUPAfterALogWasClosedKillsNobody(t *testing.T) {
	if err := alignLog(filepath.Join(t.TempDir(), "wal"), 1); err != nil {
		t.Fatal(err)
	}
	delivered := make(chan os.Signal, 1)
	signal.Notify(delivered, syscall.SIGHUP)
	defer signal.Stop(delivered) // which waits until every other channel has been sent it too
	if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	<-delivered
}
