//go:build !linux

package dial

import (
	"syscall"
	"time"
)

// EndAfterSilence does nothing, since only Linux has a setting for it.
func EndAfterSilence(syscall.Conn, time.Duration) error { return nil }
