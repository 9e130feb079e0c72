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
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

type fateCmd struct {
	Items   []string      `arg:"" name:"item" help:"An item's bytes in hexadecimal. Or its ID, then @ and its expiry in Unix milliseconds. Without the expiry, an item that is not found stays unseen."`
	API     addresses     `env:"TIDEWATER_API" default:"127.0.0.1:7400" placeholder:"URL" help:"Any node's API (${default}). Give several to fail over between them."`
	Wait    bool          `help:"Ask again until no item is pending, unseen or unknown."`
	JSON    bool          `help:"Print each fate as a line of JSON."`
	Timeout time.Duration `default:"150s" help:"Give up after this long (${default}), which outlasts any item."`
}

func (fateCmd) Help() string {
	return `Prints each item's ID and its fate: pending, unseen, included with its batch's height, never, or pruned.
It prints unknown if no node can tell for now, and then exits with 1.
Only after "never" is it safe to sign another item in its place. Give the item's bytes if you have them:
an ID can't show that the expiry is the item's own, or that the node is of the item's network.`
}

// questionOf also reports whether it was given the whole item.
func questionOf(word string) (q client.Question, whole bool, err error) {
	if encoded, err := text.Hex(word); err == nil && len(encoded) >= item.HeaderSize {
		body, err := item.Parse(encoded)
		if err != nil {
			return q, false, err
		}
		return client.About(body)[0], true, nil
	}
	id, expiry, dated := strings.Cut(word, "@")
	if err = q.ID.UnmarshalText([]byte(id)); err != nil || !dated {
		return q, false, err
	}
	ms, err := strconv.ParseInt(expiry, 10, 64)
	return client.Question{ID: q.ID, Expiry: item.Time(ms)}, false, err
}

func (c *fateCmd) Run(ctx context.Context, k *kong.Context) (err error) {
	questions, whole := make([]client.Question, len(c.Items)), make([]bool, len(c.Items))
	for i, word := range c.Items {
		if questions[i], whole[i], err = questionOf(word); err != nil {
			return exitError{fmt.Errorf("%.90q is not ID, ID@EXPIRY or an item's bytes: %w", word, err), usageStatus}
		}
	}
	fates, err := c.ask(ctx, questions)
	unchecked := false
	for i, f := range fates {
		unchecked = unchecked || f.State == client.StateNever && !whole[i]
		switch {
		case c.JSON:
			_ = json.NewEncoder(k.Stdout).Encode(f) // as with any other line that is printed
		case f.Height != 0:
			fmt.Fprintln(k.Stdout, f.ID, f.State, f.Height)
		default:
			fmt.Fprintln(k.Stdout, f.ID, f.State)
		}
	}
	if err == nil && slices.ContainsFunc(fates, func(f client.Fate) bool { return f.State == client.StateUnknown }) {
		err = errors.New("no node can tell some of these fates for now; ask again, or give another --api")
	}
	if unchecked {
		fmt.Fprintln(k.Stderr, `"never" holds only if the expiry is the item's own, and --api is of its network; give the item's bytes to have both checked`)
	}
	return err
}

// fateHold is short, so that --timeout seldom ends before the first answer.
const fateHold = time.Second

// ask returns the last answer that it had, even if it gives up.
func (c *fateCmd) ask(ctx context.Context, questions []client.Question) (last []client.Fate, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var nodes []*client.Node
	for _, url := range c.API {
		node := client.NewNode(url, nil)
		if c.Wait {
			node = node.WithWait(fateHold)
		}
		nodes = append(nodes, node)
	}
	open := func(f client.Fate) bool { return !f.Final && f.State != client.StatePruned }
	for {
		due := time.Now().Add(askPause)
		fates, err := client.FatesAtAny(ctx, nodes, questions)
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
