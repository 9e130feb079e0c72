//go:build unix

package genesis

import (
	"io/fs"
	"os"
	"syscall"
)

// lentByRoot reports whether a file is root's, and this process another user's.
func lentByRoot(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Uid == 0 && os.Geteuid() != 0
}
