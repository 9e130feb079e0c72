//go:build !unix

package genesis

import "io/fs"

func lentByRoot(fs.FileInfo) bool { return false }
