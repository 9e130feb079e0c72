//go:build !(linux || darwin || freebsd)

package turn

import "os"

func try(*os.File, int64, bool) bool { return true }
