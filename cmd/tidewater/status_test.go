package main

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
)

func TestStatusGivesNoCountOfWhatARestoredRelayCannotKnow(t *testing.T) {
	var out strings.Builder
	printStatus(&out, "x", client.Status{Role: "relay", Ready: true, Damage: 1}, nil)
	if said := out.String(); strings.Contains(said, "0 items") || !strings.Contains(said, "can't tell") {
		t.Error(said)
	}
}

func TestStatusSaysWhyANodeIsBannedAndUntilWhen(t *testing.T) {
	var out strings.Builder
	printStatus(&out, "x", client.Status{BannedBy: []client.Ban{{Reason: "a forged proof", Until: 1_800_000_000_000}}}, nil)
	if said := out.String(); !strings.Contains(said, "a forged proof") || !strings.Contains(said, "2027-01-15") {
		t.Error(said)
	}
}
