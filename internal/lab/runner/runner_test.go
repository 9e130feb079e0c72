package runner

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/place"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// These tests check that the lab does what a scenario says and records it. Whether
// the nodes keep their deadlines depends on the machine, and is for the scenarios.

const (
	asNode  = "be-a-lab-node"
	asCheat = "prove-for-nothing"
	asMiser = "check-peers-for-nothing"
)

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, asNode) {
		os.Exit(m.Run())
	}
	cheat := func(o *node.Options) {
		if slices.Contains(os.Args, asCheat) {
			o.Prover = fixture.Must(proof.NewStandIn(o.Genesis)).Unmetered()
		}
		if slices.Contains(os.Args, asMiser) {
			o.Prover = miser{o.Prover, fixture.Must(proof.NewStandIn(o.Genesis)).Unmetered()}
		}
	}
	if err := labnode.Run(context.Background(), os.Stdin, os.Stdout, slog.New(slog.NewTextHandler(os.Stderr, nil)), cheat, plantDelay); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// A miser pays for all but the checks of its peers' proofs.
type miser struct {
	proof.System
	free proof.System
}

func (m miser) Verify(s set.Statement, p proof.Proof) error { return m.free.Verify(s, p) }

const small = `
name = "small"
network = {relays = 4, builders = 1, prover = "free", rated_items_per_s = 100}
[[load]]
from = "0s"
until = "4s"
items_per_s = 40
lifetime = ["60s", "60s"]
`

func fault(kind scenario.FaultKind, relay int, at, length string) string {
	return fmt.Sprintf("[[fault]]\nkind = %q\nrelays = \"%d\"\nat = %q\nfor = %q\n", kind, relay, at, length)
}

func config(t *testing.T, text string) Config {
	t.Helper()
	plan, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return Config{Plan: plan, Dir: t.TempDir(), NodeCommand: []string{os.Args[0], asNode}, Progress: io.Discard, Overcommit: true}
}

// run also checks that nothing is left on the disk.
func run(t *testing.T, ctx context.Context, c Config) (saved *record.Record, err error) {
	err = Run(ctx, c, func(r *record.Record) error {
		saved = r
		return nil
	})
	if left, _ := os.ReadDir(c.Dir); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
	return saved, err
}

// wantSound fails unless the audit finds the records complete, and every answer in them right.
func wantSound(t *testing.T, records ...*record.Record) {
	t.Helper()
	result, err := audit.Check(records)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range result.Violations {
		if v.Subject == audit.Soundness || v.Subject == audit.OnlyProven || v.Subject == audit.Durable {
			t.Errorf("%s: %v", v.What, v.Examples)
		}
	}
	if result.Accepted == 0 || result.SpotChecks == 0 || result.BatchesVerified == 0 || result.ProofsSent == 0 {
		t.Errorf("%d items were accepted, %d proofs checked, %d batches verified and %d proofs tapped",
			result.Accepted, result.SpotChecks, result.BatchesVerified, result.ProofsSent)
	}
}

func TestAStarveThatCannotBeAppliedStopsTheRunBeforeItStarts(t *testing.T) {
	starve := small + "[[fault]]\nkind = \"starve\"\nrelays = \"all\"\nat = \"1s\"\ncores = "
	tooFew, apart := config(t, starve+"99999"), config(t, starve+"1")
	apart.Hosts = []place.Host{{Name: "a", Cores: 1}, {Name: "b", Cores: 1}}
	for _, c := range []Config{tooFew, apart} {
		if r, err := run(t, t.Context(), c); r != nil || err == nil || !strings.Contains(err.Error(), "starve") {
			t.Errorf("on hosts %v: %v", c.Hosts, err)
		}
	}
}

func TestWhatCannotBeRunIsRefusedBeforeTheStart(t *testing.T) {
	tooBig := config(t, strings.Replace(small, `"free"`, `"core"`, 1))
	tooBig.Hosts, tooBig.Overcommit = []place.Host{{Name: "127.0.0.1", Port: place.DefaultPort, Cores: 1}}, false
	cutOff := config(t, small+fault(scenario.PowerLoss, 0, "1s", "1s")+fault(scenario.Partition, 0, "3s", "1s"))
	cutOff.Hosts = slices.Repeat(tooBig.Hosts, 2)
	cutOff.Outside = labnode.Outside{string(scenario.PowerLoss), string(scenario.Partition)}
	for want, c := range map[string]Config{
		"nowhere to run":       cutOff,
		"does not fit":         tooBig,
		"--outside power-loss": config(t, small+fault(scenario.PowerLoss, 0, "1s", "1s")),
	} {
		if r, err := run(t, t.Context(), c); r != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q and no run", err, want)
		}
	}
}

func TestClientsStayOffMachinesThatLosePower(t *testing.T) {
	c := config(t, small+fault(scenario.PowerLoss, 3, "1s", "1s"))
	c.Outside = labnode.Outside{string(scenario.PowerLoss)}
	c.Hosts = []place.Host{{Name: "safe", Port: place.DefaultPort, Cores: 2}, {Name: "doomed", Port: place.DefaultPort, Cores: 2}}
	for index, want := range []int{c.Plan.Network.Relays, 0} {
		c.Index = index
		m, err := newMachine(c)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(m.clientsHere()); got != want || len(m.powerLosses()) != index {
			t.Errorf("%s has the clients of %d relays, want %d; it loses power %d times", m.here.Name, got, want, len(m.powerLosses()))
		}
	}
}
