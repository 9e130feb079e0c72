//go:build !(linux || darwin || freebsd)

package main

import "os"

func takeTurn(*os.File, int64, bool) bool { return true }
