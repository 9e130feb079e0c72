//go:build !unix

package main

import "os"

func handOnSignal() <-chan os.Signal { return nil }
