package store

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Birth is when the file system made a file or a folder, in nanoseconds, or 0 if it doesn't say. No tool that copies files can set it.
func Birth(disk vfs.FS, path string) uint64 {
	info, err := disk.Stat(path)
	if err != nil {
		return 0
	}
	var stat unix.Statx_t
	if _, onDisk := info.Sys().(*syscall.Stat_t); !onDisk || unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)
}
