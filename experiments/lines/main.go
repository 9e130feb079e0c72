//go:build linux

// Lines puts distance and loss under the kernel's own TCP, on one machine. journal/real-lines.md has the results.
//
// It makes network namespaces and joins them by TUN devices, so it needs root:
//
//	lines race --loss 1
//	lines play --loss 1 bin/tidewater experiments/lines/small.toml
package main

import (
	"log"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Race race `cmd:"" help:"Time a proof in each tick, on bare sockets."`
		Play play `cmd:"" help:"Play a scenario on real processes, over several sites."`
	}
	check(kong.Parse(&commands).Run())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
