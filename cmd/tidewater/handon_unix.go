//go:build unix

package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/tidewater-chain/tidewater/internal/node"
)

// handOnSignal passes on a SIGUSR1 that comes with the operator's file, and no other: log rotators send that signal too.
func handOnSignal(ctx context.Context, dir string, log *slog.Logger) <-chan os.Signal {
	signals, meant, file := make(chan os.Signal, 1), make(chan os.Signal, 1), filepath.Join(dir, node.HandOnFile)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case s := <-signals:
				if _, err := os.Stat(file); err != nil {
					log.Warn("SIGUSR1 is ignored; to have the relay hand on its items, make this file first", "file", file)
					continue
				}
				if err := os.Remove(file); err != nil {
					log.Warn("delete this file, or a SIGUSR1 after the next start will count too", "err", err)
				}
				meant <- s
				return
			}
		}
	}()
	return meant
}
