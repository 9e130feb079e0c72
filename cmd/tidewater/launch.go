package main

import (
	"fmt"
	"os"

	"github.com/alecthomas/kong"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/world/store"
)

type launchCmd struct {
	Dir string `env:"TIDEWATER_DIR" default:"data" placeholder:"DIR" help:"The builder's own folder (${default})."`
}

func (launchCmd) Help() string {
	return `Builders on empty folders can't tell a launch from the loss of every disk, so they wait for this word.
Give it at each builder, which may be running, and only if the network has never had a final batch.
It serves once. Never put it in a script that runs at every start: after a loss, that would begin a second chain.`
}

func (c *launchCmd) Run(k *kong.Context) error {
	if info, err := os.Stat(c.Dir); err != nil || !info.IsDir() {
		return exitError{fmt.Errorf("--dir: there is no folder %s; start the builder first", c.Dir), usageStatus}
	}
	if err := store.GiveLaunch(vfs.Default, c.Dir); err != nil {
		return err
	}
	_, err := fmt.Fprintf(k.Stdout, "The builder of %s may now launch the chain.\n", c.Dir)
	return err
}
