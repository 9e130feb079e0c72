package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestGenesisLeavesSpareSeatsIfTheyCanBeFilled(t *testing.T) {
	for flags, want := range map[string][2]int{
		"--relays 1":                {3, 2},
		"--relays 32 --builders 16": {36, 18},
		"--relays 4 --spare-relays 0 --spare-builders 0": {4, 1},
		"--relays 1 --builders 2 --spare-relays 0":       {1, 2},
		"--relays 4 --block-interval 0s":                 {4, 1},
		"--relays 4 --engine mine":                       {4, 1},
	} {
		dir := t.TempDir()
		if _, err := execute(t, append([]string{"genesis", "--dir", dir}, strings.Fields(flags)...)...); err != nil {
			t.Fatalf("%s: %v", flags, err)
		}
		if g := fixture.Must(genesis.Load(filepath.Join(dir, "genesis.json"))); [2]int{len(g.Relays), len(g.Builders)} != want {
			t.Errorf("%s: %d and %d seats, want %v", flags, len(g.Relays), len(g.Builders), want)
		}
	}
}
