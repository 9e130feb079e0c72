//go:build !linux

package main

import "os"

func takeTurn(*os.File, int64) bool { return true }
