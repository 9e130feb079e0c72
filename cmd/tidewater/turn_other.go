//go:build !(linux || darwin || freebsd)

package main

import "os"

func takeTurn(*os.File) bool { return true }
