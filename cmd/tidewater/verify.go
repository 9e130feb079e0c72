package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

type verifyCmd struct {
	File    *os.File  `arg:"" help:"A batch, or evidence of inclusion or of coverage, as a builder serves it; - for standard input."`
	Item    []item.ID `placeholder:"ID" help:"Fail unless the file vouches for this item."`
	Genesis string    `env:"TIDEWATER_GENESIS" default:"genesis.json" placeholder:"FILE" help:"The network's genesis file (${default})."`
	Roster  string    `type:"existingfile" placeholder:"FILE" help:"What 'tidewater roster history' printed. It is needed once the roster has changed, and may come from anybody."`
	List    bool      `help:"Print only the IDs that the file vouches for, one to a line: a batch's in its order. What it says of them goes to standard error."`
	checkpointFlag
}

// unknownStatus is the exit status for a file that may be true or false.
const unknownStatus = 3

func (verifyCmd) Help() string {
	return `Only with --checkpoint does it call anything final, since builders who have left can sign whatever they like.
It exits with 0 if a light client would believe the file, with 1 if the file is false, and with 3 if it can't tell.`
}

func (c *verifyCmd) verifier(g *genesis.Genesis) (*verify.Verifier, error) {
	verifier, err := verify.New(g)
	if err != nil || c.Roster == "" && c.Checkpoint == (verify.Checkpoint{}) {
		return verifier, err
	}
	var history client.RosterPage
	if c.Roster != "" {
		file, err := os.ReadFile(c.Roster)
		if err == nil {
			err = json.Unmarshal(file, &history)
		}
		if err != nil {
			return nil, fmt.Errorf("--roster: %w", err)
		}
	}
	verifier, err = verifier.Trusting(c.Checkpoint, func(after uint32) ([][]byte, error) { return history.After(after), nil })
	if err != nil {
		return nil, fmt.Errorf("--roster and --checkpoint: %w", withRemedy(err))
	}
	return verifier, nil
}

// A finding is what a file has shown, in words, and of which items.
type finding struct {
	words string
	items []item.ID
}

func (c *verifyCmd) Run(k *kong.Context) error {
	defer c.File.Close()
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return exitError{fmt.Errorf("--genesis: %w", err), usageStatus}
	}
	verifier, err := c.verifier(g)
	if errors.Is(err, verify.ErrUnknown) {
		return exitError{err, unknownStatus}
	}
	if err != nil {
		return exitError{err, usageStatus}
	}
	file, err := io.ReadAll(io.LimitReader(c.File, batch.MaxFileBytes))
	if err != nil {
		return err
	}
	check := checkBatch
	switch {
	case bytes.HasPrefix(file, []byte(batch.InclusionMagic)):
		check = checkInclusion
	case bytes.HasPrefix(file, []byte(batch.CoverageMagic)):
		check = checkCoverage
	}
	words := k.Stdout
	if c.List {
		words = k.Stderr
	}
	found, err := check(verifier, file)
	if errors.Is(err, verify.ErrUnknown) {
		fmt.Fprint(words, found.words)
		return exitError{fmt.Errorf("%s is %w", c.File.Name(), withRemedy(err)), unknownStatus}
	}
	if err != nil {
		return fmt.Errorf("%s is not valid: %w", c.File.Name(), err)
	}
	for _, id := range c.Item {
		if !slices.Contains(found.items, id) {
			return fmt.Errorf("%s does not vouch for item %v", c.File.Name(), id)
		}
	}
	if _, err = fmt.Fprintln(words, found.words); err != nil || !c.List {
		return err
	}
	list := bufio.NewWriter(k.Stdout)
	for _, id := range found.items {
		fmt.Fprintln(list, id)
	}
	return list.Flush()
}

func checkBatch(v *verify.Verifier, file []byte) (f finding, err error) {
	b, err := v.Batch(file)
	if b.Batch == nil {
		return f, err
	}
	for _, e := range b.Ordered() {
		f.items = append(f.items, e.ID)
	}
	f.words = fmt.Sprintf("Proven: one proof covers these %d items, none of them expired at %s.\n", len(f.items), utc(b.Time))
	f.words += fmt.Sprintf("Ordered: %d named at the top, and the rest by %v.\n", len(b.Order.Top), b.Order.Rest)
	switch {
	case err != nil:
	case b.Finality == verify.Finality{}:
		f.words += "Not final: there is no commit, so nothing shows its height, its builder, its order, or that no item was taken out."
	default:
		f.words += sayFinality(b.Finality, fmt.Sprintf("them, and no others, in that order, as batch %d", b.Height))
	}
	return f, err
}

func sayFinality(f verify.Finality, signed string) string {
	if f.Final {
		return fmt.Sprintf("Final: a quorum of the builders signed %s.", signed)
	}
	return fmt.Sprintf("Signed: a quorum of the builders signed %s.\nNot shown to be final: %s.", signed, f.Caveat)
}

func checkInclusion(v *verify.Verifier, file []byte) (finding, error) {
	in, err := v.Inclusion(file)
	if err != nil {
		return finding{}, err
	}
	return finding{sayFinality(in.Finality, fmt.Sprintf("batch %d, of %s, and it includes item %v", in.Height, utc(in.Time), in.ID)), []item.ID{in.ID}}, nil
}

func checkCoverage(v *verify.Verifier, file []byte) (f finding, err error) {
	f.items, err = v.Coverage(file)
	for _, id := range f.items {
		f.words += fmt.Sprintf("Proven: an aggregate proof covers item %v.\n", id)
	}
	f.words += "Not final: coverage does not show inclusion."
	return f, err
}

func utc(t item.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339Nano) }
