package main

import (
	"fmt"
	"runtime"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/version"
)

type versionCmd struct{}

func (versionCmd) Run(k *kong.Context) error {
	_, err := fmt.Fprintln(k.Stdout, versionLine())
	return err
}

func versionLine() string {
	return fmt.Sprintf("tidewater %s %s %s/%s", version.Commit(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
