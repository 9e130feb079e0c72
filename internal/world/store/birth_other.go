//go:build !linux && !darwin

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// Birth is known only on Linux and macOS.
func Birth(vfs.FS, string) uint64 { return 0 }
