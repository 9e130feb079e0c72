//go:build !unix

package main

func wrapStderr() error { return nil }
