package main

import (
	"bufio"
	"bytes"
	"context"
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
	"github.com/tidewater-chain/tidewater/internal/dial"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

type verifyCmd struct {
	File   *os.File  `arg:"" help:"A batch, or evidence of inclusion or of coverage, as a builder serves it; - for standard input."`
	Item   []item.ID `placeholder:"ID" sep:"none" help:"Fail unless the file vouches for this item. Repeat the flag for several."`
	Height uint64    `placeholder:"N" help:"Fail unless the file is of the batch at this height."`
	// ProofOnly checks files that no quorum signs; there is no gain to measure. It is off since exit 0 would be taken for
	// inclusion. Give it for coverage, or an owner's batch. See journal/bugs/bug-20-verify-asks-one-question.md.
	ProofOnly bool `help:"Ask only whether a proof covers the items, of coverage or a batch that was sealed for its owner. That shows no inclusion."`
	// SignedOnly passes files that were saved with no attestation; there is no gain to measure. It is off since exit 0 would
	// be taken for finality. Give it where the file's source is trusted. See journal/attestations.md.
	SignedOnly bool   `help:"Ask only whether a quorum signed the batch. It may have been replaced since."`
	Genesis    string `env:"TIDEWATER_GENESIS" default:"genesis.json" placeholder:"FILE" help:"The network's genesis file (${default})."`
	Roster     string `type:"existingfile" placeholder:"FILE" help:"What 'tidewater roster history' printed. It is needed once the roster has changed, and may come from anybody."`
	HeadsFrom  string `placeholder:"URL" help:"A builder's API address, for a file from before the checkpoint. It supplies the heads that link the two, and need not be trusted."`
	List       bool   `help:"Print only a batch's IDs, one to a line, in its order. What it says of them goes to standard error."`
	checkpointFlag
	proverFlag
}

// unknownStatus is the exit status for a file that may be true or false.
const unknownStatus = 3

const remedyForSigned = `give a --checkpoint, fetch it with the header "Prefer: attestation", and give the newest --roster; or give a later --checkpoint and --heads-from a builder; or ask less, with --signed-only`

func (verifyCmd) Help() string {
	return `It asks whether the file is a whole batch of the chain; with --item, whether it shows that item to be in one.
Only --proof-only, or a network with no chain, asks less.

It also asks whether that batch is final, unless you give --signed-only. That needs a --checkpoint, since builders who have left
can sign whatever they like. Fetch the file with the header "Prefer: attestation", or give --heads-from.

It exits with 0 if the answer is yes, with 1 if the file is false, and with 3 if it can't tell.`
}

func (c *verifyCmd) Validate() error {
	if c.ProofOnly && (c.Height != 0 || c.Checkpoint != verify.Checkpoint{}) {
		return errors.New("--proof-only shows nothing about a --height or a --checkpoint")
	}
	return nil
}

func (c *verifyCmd) verifier(g *genesis.Genesis) (*verify.Verifier, error) {
	prover, err := c.prover(g)
	if err != nil {
		return nil, err
	}
	if standIn, ok := prover.(*proof.StandIn); ok {
		prover = standIn.Unmetered()
	}
	verifier, err := verify.NewWith(prover, g)
	if err != nil || c.Roster == "" && c.Checkpoint == (verify.Checkpoint{}) {
		return verifier, err
	}
	var history client.RosterPage
	if c.Roster != "" {
		file, err := text.ReadFile(c.Roster)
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
	words  string
	items  []item.ID
	height uint64 // if a commit binds it
	// committed is true if a quorum signed, and final if the batch is also shown to stay.
	committed, final bool
}

func (c *verifyCmd) Run(ctx context.Context, k *kong.Context) error {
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
	if c.HeadsFrom != "" {
		builder := client.NewNode(c.HeadsFrom, nil)
		verifier = verifier.Tracing(func(from uint64, most int) ([]byte, error) {
			ctx, cancel := dial.WithPatience(ctx, askPatience)
			defer cancel()
			return builder.Heads(ctx, from, most)
		})
	}
	file, err := io.ReadAll(io.LimitReader(c.File, batch.MaxFileBytes))
	if err != nil {
		return err
	}
	words := k.Stdout
	if c.List {
		words = k.Stderr
	}
	if store.IsStored(file) {
		return exitError{fmt.Errorf("%s is from a node's folder, where a batch is kept without its commit, so it may be true or false: get the batch from a builder's /v1/batches/HEIGHT", c.File.Name()), unknownStatus}
	}
	found, err := c.check(verifier.SignedOnly(), file, c.ProofOnly || g.BlockInterval() == 0)
	if errors.Is(err, verify.ErrProver) {
		return exitError{fmt.Errorf("%s may be true or false: %w", c.File.Name(), err), unknownStatus}
	}
	if errors.Is(err, verify.ErrUnknown) {
		fmt.Fprint(words, found.words)
		return exitError{fmt.Errorf("%s is %w", c.File.Name(), withRemedy(err)), unknownStatus}
	}
	if err != nil {
		return fmt.Errorf("%s is not valid: %w", c.File.Name(), err)
	}
	if c.Height != 0 && found.height != c.Height {
		return fmt.Errorf("%s does not vouch for height %d", c.File.Name(), c.Height)
	}
	for _, id := range c.Item {
		if !slices.Contains(found.items, id) {
			return fmt.Errorf("%s does not vouch for item %v", c.File.Name(), id)
		}
	}
	if _, err = fmt.Fprintln(words, found.words); err != nil {
		return err
	}
	if found.committed && !found.final && !c.SignedOnly && !c.ProofOnly {
		return exitError{fmt.Errorf("%s is %w: %s", c.File.Name(), verify.ErrUnknown, remedyForSigned), unknownStatus}
	}
	if !c.List {
		return nil
	}
	list := bufio.NewWriter(k.Stdout)
	for _, id := range found.items {
		fmt.Fprintln(list, id)
	}
	return list.Flush()
}

// check takes the question from the flags alone. Whoever serves a file chooses its kind, and so must not get an easier one by that.
func (c *verifyCmd) check(v *verify.Verifier, file []byte, proofOnly bool) (finding, error) {
	_, rest, _ := batch.CutAttestation(file) // a malformed file fails below
	certificate, _, _ := batch.CutCertificate(file)
	evidence, coverage := bytes.HasPrefix(rest, []byte(batch.InclusionMagic)), bytes.HasPrefix(file, []byte(batch.CoverageMagic))
	switch {
	case (evidence || coverage) && (c.List || len(c.Item) == 0):
		return finding{}, errors.New("it is not a whole batch; to check evidence, name its --item, and leave out --list")
	case evidence:
		return checkInclusion(v, file, c.Item[0])
	case coverage:
		f, err := checkCoverage(v, file)
		if err == nil && !proofOnly {
			return finding{}, fmt.Errorf("%w: %w", verify.ErrUnknown, verify.ErrUncommitted)
		}
		return f, err
	case proofOnly && certificate == nil:
		return checkSealed(v, file)
	}
	return checkBatch(v, file)
}

func proven(b *batch.Batch) (f finding) {
	for _, e := range b.Ordered() {
		f.items = append(f.items, e.ID)
	}
	f.words = fmt.Sprintf("Proven: one proof covers these %d items, none of them expired at %s.\n", len(f.items), utc(b.Time))
	f.words += fmt.Sprintf("Ordered: %d named at the top, and the rest by %v.\n", len(b.Order.Top), b.Order.Rest)
	return f
}

func checkSealed(v *verify.Verifier, file []byte) (finding, error) {
	b, err := v.Sealed(file)
	if err != nil {
		return finding{}, err
	}
	f := proven(b)
	f.words += "Not final: there is no commit, so nothing shows its height, its builder, its order, or that no item was taken out."
	return f, nil
}

func checkBatch(v *verify.Verifier, file []byte) (finding, error) {
	b, err := v.Batch(file)
	if b.Batch == nil {
		return finding{}, err
	}
	f := proven(b.Batch)
	if err == nil {
		f.height, f.committed, f.final = b.Height, true, b.Final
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

func checkInclusion(v *verify.Verifier, file []byte, id item.ID) (finding, error) {
	in, err := v.Inclusion(file, id)
	if err != nil {
		return finding{}, err
	}
	return finding{sayFinality(in.Finality, fmt.Sprintf("batch %d, of %s, and it includes item %v", in.Height, utc(in.Time), in.ID)), []item.ID{in.ID}, in.Height, true, in.Final}, nil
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
