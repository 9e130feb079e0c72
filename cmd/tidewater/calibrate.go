package main

import (
	"context"
	"encoding/json"
	"os"
	"runtime/debug"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/calibrate"
)

type calibrateCmd struct{}

func (calibrateCmd) Help() string {
	return `Takes about three minutes, on six or more cores that are otherwise idle. It prints nanoseconds
of CPU for each unit of work, as JSON. Give that to 'tidewater run --simulate --costs', or make
it the built-in table, internal/lab/cost/table.json.`
}

func (calibrateCmd) Run(ctx context.Context, k *kong.Context) error {
	self, err := os.Executable()
	if err != nil {
		return exitError{err, usageStatus}
	}
	debug.SetGCPercent(clientsGCPercent)
	table, err := calibrate.Run(ctx, []string{self, "lab-node"}, k.Stderr)
	if err != nil {
		return err
	}
	out := json.NewEncoder(k.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(table)
}
