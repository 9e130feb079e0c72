package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// execute runs a command line in this process, and returns what it printed.
func execute(t *testing.T, args ...string) (string, error) {
	t.Helper()
	var out bytes.Buffer
	command, err := newParser(t.Context(), kong.Writers(&out, &out)).Parse(args)
	if err == nil {
		err = command.Run()
	}
	return out.String(), err
}

func mustExecute(t *testing.T, args ...string) string {
	t.Helper()
	out, err := execute(t, args...)
	if err != nil {
		t.Fatalf("tidewater %s: %v", strings.Join(args, " "), err)
	}
	return out
}

func writeFile(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestGenesisFromPublicHalves(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, role := range map[string]string{"a": "builder", "b": "relay", "c": "relay"} {
		writeFile(t, name+".json", mustExecute(t, "keygen", role, "--key", name+".key", "--address", name+":1"))
	}
	mustExecute(t, "genesis", "--spare-relays=0", "--spare-builders=0", "a.json", "b.json", "c.json")
	g, err := genesis.Load("genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	for name, node := range map[string]genesis.Node{"b": 0, "c": 1, "a": 2} {
		key, err := genesis.LoadKey(name + ".key")
		if err != nil {
			t.Fatal(err)
		}
		if got, want := g.Member(node), key.Relay(name+":1"); got.MemberKey != want.MemberKey || got.Address != want.Address {
			t.Errorf("%s is %+v, want the holder of %s.key", g.Describe(node), got, name)
		}
	}
}

func TestVerifyTellsAGoodBatchFromAnAlteredOne(t *testing.T) {
	t.Chdir(t.TempDir())
	n := fixture.NewNetwork(1, "core")
	if err := n.Genesis.Save("genesis.json"); err != nil {
		t.Fatal(err)
	}
	segment := n.Segment(fixture.Tick, 0, 1, 2)
	sealed := batch.Batch{
		Network: n.ID, Time: fixture.Now, Proof: n.Aggregate(segment).Proof,
		Parts: []batch.Part{batch.NewPart(segment, func(item.ID, item.Body) bool { return true })},
	}
	writeFile(t, "good", string(fixture.Must(sealed.MarshalBinary())))
	if out := mustExecute(t, "verify", "good"); !strings.Contains(out, "these 2 items") || !strings.Contains(out, "Not final") {
		t.Errorf("printed %q", out)
	}
	sealed.Parts[0].Entries[1].Body = n.Body(3)
	writeFile(t, "altered", string(fixture.Must(sealed.MarshalBinary())))
	if _, err := execute(t, "verify", "good", "--item", ""); err == nil {
		t.Error("a script whose ID is empty is told that the batch has its item")
	}
	if _, err := execute(t, "verify", "altered"); !errors.Is(err, proof.ErrInvalid) {
		t.Errorf("an altered batch gave %v", err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1")
	writeFile(t, "stranger.json", mustExecute(t, "keygen", "relay", "--key", "stranger.key", "--address", "x:1"))
	mustExecute(t, "genesis", "--relays", "1", "--dir", "foreign", "--proof-system", "mine")
	writeFile(t, "open.key", strings.Repeat("0", 64))
	writeFile(t, "typo.toml", "lisen = ':1'")
	writeFile(t, "broken.toml", "cores = 1\napi =")
	writeFile(t, "type.toml", "cores = 'many'")
	for line, want := range map[string]string{
		"relay --config typo.toml":                                                  `unknown setting "lisen"`,
		"relay --config broken.toml":                                                "broken.toml:2",
		"relay --config type.toml":                                                  "--cores",
		"relay --config relay0.toml --api 7400":                                     "--api",
		"relay --config relay0.toml --log-level loud":                               "--log-level",
		"relay --config relay0.toml --genesis none":                                 "--genesis",
		"relay --config relay0.toml --key open.key":                                 "chmod 600",
		"relay --config relay0.toml --key stranger.key":                             "--key: no node",
		"relay --config relay0.toml --allow-origin a.example":                       "not an origin",
		"relay --config relay0.toml --tls-cert none":                                "--tls-key",
		"relay --config foreign/relay0.toml --api 127.0.0.1:0 --listen 127.0.0.1:0": "--prover-socket",

		"keygen relay":                                "--address",
		"relay --config builder0.toml":                "belongs to builder 0",
		"keygen relay --address x:1 --key relay0.key": "exists",
		"genesis --relays 1":                          "exists",
		"genesis --dir other relay0.key":              "not what `tidewater keygen` prints",
		"genesis --dir other stranger.json":           "builders: 0",
		"verify relay0.toml":                          "not valid: batch is malformed",
		"status --timeout 1ns":                        "0 of 1 nodes are ready",
	} {
		if _, err := execute(t, strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("tidewater %s: got %v, want an error with %q", line, err, want)
		}
	}
}

func TestFlagBeatsEnvironmentBeatsFile(t *testing.T) {
	config := filepath.Join(t.TempDir(), "node.toml")
	writeFile(t, config, "dir = 'file'\nkey = 'file'\ngenesis = 'file'\nkeep_batches = 3\npprof = true")
	t.Setenv("TIDEWATER_CONFIG", config)
	t.Setenv("TIDEWATER_DIR", "environment")
	t.Setenv("TIDEWATER_KEY", "environment")
	parser := newParser(t.Context())
	if _, err := parser.Parse([]string{"builder", "--dir", "flag"}); err != nil {
		t.Fatal(err)
	}
	got := parser.Model.Target.Interface().(cli).Builder
	if got.Dir != "flag" || got.Key != "environment" || got.Genesis != "file" || got.KeepBatches != 3 || !got.Pprof {
		t.Errorf("got %+v", got)
	}
}

func TestHelpIsACommandToo(t *testing.T) {
	for line, want := range map[string]string{"help": "Running a node", "help roster sign": "--folder-lost", "": "Running a node"} {
		var out bytes.Buffer
		status := -1
		_, _ = newParser(t.Context(), kong.Writers(&out, &out), kong.Exit(func(s int) { status = s })).Parse(withHelp(strings.Fields(line)))
		if status != 0 || !strings.Contains(out.String(), want) {
			t.Errorf("tidewater %s ended with %d, after %s", line, status, &out)
		}
	}
}

func TestTheDefaultDevnetsChainOutlivesAnyOneBuilder(t *testing.T) {
	parser := newParser(t.Context())
	fixture.Must(parser.Parse([]string{"devnet"}))
	if builders := parser.Model.Target.Interface().(cli).Devnet.Builders; roster.Quorum(builders) == builders {
		t.Errorf("it needs all of its %d", builders)
	}
}

func TestNewNetworksHaveABlockEverySecond(t *testing.T) {
	dir, parser := t.TempDir(), newParser(t.Context())
	mustExecute(t, "genesis", "--relays", "1", "--dir", dir)
	fixture.Must(parser.Parse([]string{"devnet"}))
	made := fixture.Must(genesis.Load(filepath.Join(dir, "genesis.json"))).BlockInterval()
	if devnet := parser.Model.Target.Interface().(cli).Devnet.BlockInterval; made != time.Second || devnet != time.Second {
		t.Errorf("genesis has %v, and the devnet %v", made, devnet)
	}
}

func TestGenesisRefusesSettingsThatNoNetworkCouldRunWith(t *testing.T) {
	for _, flags := range []string{
		"--rating 20000 --block-interval 10m", "--rating 1000000 --block-interval 50s", "--rating 100000000",
		"--rating 9223372036854775807", "--block-interval 900us",
	} {
		if _, err := execute(t, append([]string{"genesis", "--relays", "1", "--dir", t.TempDir()}, strings.Fields(flags)...)...); err == nil {
			t.Errorf("%s made a genesis", flags)
		}
	}
}

func TestGenesisRefusesSoManyBuildersThatAMinorityCouldOutlastAnItem(t *testing.T) {
	for flags, refused := range map[string]bool{
		"--builders 40 --block-interval 10s":                    false,
		"--builders 40 --block-interval 10s --spare-builders 6": true,
		"--builders 40 --block-interval 20s":                    true,
		"--builders 2 --block-interval 50s":                     false,
	} {
		_, err := execute(t, append([]string{"genesis", "--relays", "24", "--dir", t.TempDir()}, strings.Fields(flags)...)...)
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "shorten the --block-interval") {
			t.Errorf("%s: %v", flags, err)
		}
	}
}
