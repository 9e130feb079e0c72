package store

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Birth is the number of a file or a folder, or 0 if it has none. On macOS a copy may keep the time of birth, but APFS never gives a number out twice.
func Birth(disk vfs.FS, path string) uint64 {
	if info, err := disk.Stat(path); err == nil {
		if stat, onDisk := info.Sys().(*syscall.Stat_t); onDisk {
			return stat.Ino
		}
	}
	return 0
}
