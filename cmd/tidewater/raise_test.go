package main

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
)

func TestARaiseIsRefusedIfItsBacklogCouldOutlastAnItem(t *testing.T) {
	g := &genesis.Genesis{RatedItemsPerS: 20_000, BlockIntervalMs: 1000, Prover: "rated", SegmentItems: 1024, Builders: make([]genesis.Member, 40)}
	if err := checkWait(g, 58_000); err != nil {
		t.Error(err)
	}
	if err := checkWait(g, 60_000); err == nil || !strings.Contains(err.Error(), "no higher than 58523") {
		t.Errorf("a raise to 60,000: %v", err)
	}
	if g.Builders = g.Builders[:3]; checkWait(g, 80_000) != nil {
		t.Error("a raise is refused where no builder may be hostile")
	}
}
