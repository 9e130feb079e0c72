package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/dial"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

type fateCmd struct {
	Items      []string      `arg:"" name:"item" help:"An item's bytes in hexadecimal. Or its ID, perhaps with @ and its expiry in Unix milliseconds. Only the bytes can be told never."`
	API        addresses     `env:"TIDEWATER_API" default:"127.0.0.1:7400" placeholder:"URL" help:"Any node's API (${default}). Give several to fail over between them."`
	Wait       bool          `help:"Ask again until no item is pending, unseen or unknown."`
	JSON       bool          `help:"Print each fate as a line of JSON."`
	Timeout    time.Duration `default:"150s" help:"Give up after this long (${default}), which outlasts any item."`
	panelFlags `embed:""`
}

func (fateCmd) Help() string {
	return `Prints each item's ID and its fate: pending, unseen, included with its batch's height, never, or pruned.
It prints unknown if no node can tell for now, and then exits with 1.
Only after "never" is it safe to sign another item in its place. That needs the item's bytes, and the word of
a --trust node, a third of the builders as --builder, or over a tenth of the relays as --api.`
}

// questionOf also returns the item, if it was given whole.
func questionOf(word string) (q client.Question, body item.Body, err error) {
	if encoded, err := text.Hex(word); err == nil && len(encoded) >= item.HeaderSize {
		if body, err = item.Parse(encoded); err != nil {
			return q, nil, err
		}
		return client.About(body)[0], body, nil
	}
	id, expiry, dated := strings.Cut(word, "@")
	if err = q.ID.UnmarshalText([]byte(id)); err != nil || !dated {
		return q, nil, err
	}
	ms, err := strconv.ParseInt(expiry, 10, 64)
	return client.Question{ID: q.ID, Expiry: item.Time(ms)}, nil, err
}

func (c *fateCmd) Run(ctx context.Context, k *kong.Context) error {
	in := inquirer{flags: c}
	for _, word := range c.Items {
		q, body, err := questionOf(word)
		if err != nil {
			return exitError{fmt.Errorf("%.90q is not ID, ID@EXPIRY or an item's bytes: %w", word, err), usageStatus}
		}
		if in.questions = append(in.questions, q); body != nil {
			in.network = body.Network()
		}
	}
	fates, err := in.await(ctx)
	for _, f := range fates {
		switch {
		case c.JSON:
			_ = json.NewEncoder(k.Stdout).Encode(f) // as with any other line that is printed
		case f.Height != 0:
			fmt.Fprintln(k.Stdout, f.ID, f.State, f.Height)
		default:
			fmt.Fprintln(k.Stdout, f.ID, f.State)
		}
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(fates, func(f client.Fate) bool { return f.TooFewNodes }):
		return errors.New("a node says never, and may be lying; to bear it out, give --trust, --builder or more relays as --api")
	case slices.ContainsFunc(fates, func(f client.Fate) bool { return f.State == client.StateUnknown }):
		return errors.New("no node can tell some of these fates for now; ask again, or give another --api")
	case slices.ContainsFunc(fates, func(f client.Fate) bool { return f.NeedsBody }):
		return errors.New("an ID can't show that its item has expired; give the item's bytes")
	}
	return nil
}

// fateHold is short, so that --timeout seldom ends before the first answer.
const fateHold = time.Second

// An inquirer is one run of the command.
type inquirer struct {
	flags     *fateCmd
	questions []client.Question
	network   item.Network   // of those that are whole items
	wallet    *client.Wallet // once some node has said never
}

// await returns the last answer that it had, even if it gives up.
func (in *inquirer) await(ctx context.Context) (last []client.Fate, _ error) {
	c := in.flags
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	open := func(f client.Fate) bool {
		return !f.Final && f.State != client.StatePruned && !f.NeedsBody && !f.TooFewNodes
	}
	for {
		due := time.Now().Add(askPause)
		fates, err := in.ask(ctx)
		if p := client.AsProblem(err); !c.Wait || p != nil && !p.Refused() || err == nil && !slices.ContainsFunc(fates, open) {
			return fates, err
		}
		if err == nil {
			last = fates
		}
		if !wait.For(ctx, time.Until(due)) {
			return last, fmt.Errorf("--timeout: gave up after %v: %w", c.Timeout, cmp.Or(err, ctx.Err()))
		}
	}
}

// ask passes on a never only from a wallet. That needs the number of seats, from a genesis that the items themselves name.
func (in *inquirer) ask(ctx context.Context) ([]client.Fate, error) {
	if in.wallet != nil {
		return in.wallet.Fates(ctx, in.questions)
	}
	c := in.flags
	nodes := slices.Concat(c.API, c.Trust, c.Builder).nodes()
	for i := 0; c.Wait && i < len(nodes); i++ {
		nodes[i] = nodes[i].WithWait(fateHold)
	}
	fates, err := client.FatesAtAny(ctx, nodes, in.questions)
	if !slices.ContainsFunc(fates, func(f client.Fate) bool { return f.State == client.StateNever }) {
		return fates, err
	}
	for _, node := range nodes {
		asking, cancel := dial.WithPatience(ctx, askPatience)
		g, err := node.Genesis(asking)
		if cancel(); err == nil && g.Network() == in.network {
			in.wallet = client.NewWalletWith(nil, g, nil, nodes[:len(c.API)]...)
			in.wallet.Builders, in.wallet.Trusted = c.Builder.nodes(), c.Trust.nodes()
			return in.ask(ctx)
		}
	}
	return nil, errors.New("a node says never, and none serves the genesis of the items' network, which says how many must agree")
}
