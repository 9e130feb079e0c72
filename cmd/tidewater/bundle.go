package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
)

// bundle makes an item of each line, and folds their proofs into one.
func (f itemFields) bundle(ctx context.Context, wallet *client.Wallet, in io.Reader) (client.Bundle, error) {
	var bundle client.Bundle
	done := make(chan error, 1)
	go func() {
		items, err := f.proveAll(wallet, in)
		if err == nil {
			bundle, err = wallet.Fold(items...)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return bundle, err
	case <-ctx.Done(): // neither a read of standard input nor a fold can be interrupted
		return client.Bundle{}, ctx.Err()
	}
}

func (f itemFields) proveAll(wallet *client.Wallet, in io.Reader) (items []client.Submission, _ error) {
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		if len(items) == item.MaxBundle {
			return nil, fmt.Errorf("a bundle has at most %d items, and there are more lines; split them", item.MaxBundle)
		}
		s, err := f.proveLine(wallet, lines.Bytes())
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(items)+1, err)
		}
		items = append(items, s)
	}
	return items, lines.Err()
}

// submitBundle prints every ID before it sends anything, so that each can be looked up whatever comes of the submission.
func (c *submitCmd) submitBundle(ctx context.Context, k *kong.Context, wallet *client.Wallet) error {
	began := time.Now()
	bundle, err := c.bundle(ctx, wallet, text.Reader(os.Stdin))
	if err != nil {
		return err
	}
	for _, body := range bundle.Bodies {
		fmt.Fprintln(k.Stdout, "item", body.ID())
	}
	fmt.Fprintf(k.Stdout, "%d items signed, proven and folded in %.2fs\n", len(bundle.Bodies), time.Since(began).Seconds())

	sent := time.Now()
	receipt, err := wallet.SubmitBundle(ctx, bundle)
	if err != nil {
		return err
	}
	show := func(which string, story client.Story) {
		fmt.Fprintf(k.Stdout, "%6.2fs  %-8s  %s: %s\n", time.Since(sent).Seconds(), story.State, which, explain(story, receipt.Relay))
	}
	if show("all", client.Story{State: client.StateAccepted, Replicated: c.Ack == client.AckReplicated}); !c.Wait {
		return nil
	}
	stories, err := wallet.WaitBundle(ctx, receipt)
	if errors.Is(err, client.ErrNoChain) {
		return fmt.Errorf("the items are accepted, but --wait has nothing to wait for: %w", err)
	}
	for _, story := range stories {
		show(story.ID.String(), story)
	}
	if errors.Is(err, client.ErrExpired) {
		return errors.New("the items that are listed as expired were never included, and any others were")
	}
	return err
}
