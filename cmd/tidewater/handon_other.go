//go:build !unix

package main

import (
	"context"
	"log/slog"
	"os"
)

func handOnSignal(context.Context, string, *slog.Logger) <-chan os.Signal { return nil }
