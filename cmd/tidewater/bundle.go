package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// bundle makes an item of each line, and folds their proofs into one.
func (f *senderFlags) bundle(ctx context.Context, wallet *client.Wallet, fields itemFields, in io.Reader) (client.Bundle, error) {
	return wait.Interruptibly(ctx, func() (client.Bundle, error) {
		defer f.finishTurns()
		return f.foldLines(wallet, fields, in)
	})
}

// foldLines proves on every core, since a real prover takes far longer over the items than the stand-in.
func (f *senderFlags) foldLines(wallet *client.Wallet, fields itemFields, in io.Reader) (client.Bundle, error) {
	items := make([]client.Submission, item.MaxBundle)
	var numbers []int // of their lines
	proving, failed := errgroup.WithContext(context.Background())
	proving.SetLimit(runtime.GOMAXPROCS(0))
	unread := eachLine(in, func(n int, line []byte) error {
		at := len(numbers)
		if at == item.MaxBundle {
			return fmt.Errorf("a bundle has at most %d items; split the lines", item.MaxBundle)
		}
		planned, err := f.planLine(wallet, fields, line)
		if err = cmp.Or(err, failed.Err()); err != nil {
			return err
		}
		numbers = append(numbers, n)
		proving.Go(func() (err error) {
			if items[at], err = planned(); err != nil {
				return fmt.Errorf("line %d: %w", n, err)
			}
			return nil
		})
		return nil
	})
	if err := cmp.Or(proving.Wait(), unread); err != nil {
		return client.Bundle{}, err
	}
	items = items[:len(numbers)]
	bundle, err := wallet.Fold(items...)
	if repeat, ok := errors.AsType[*client.RepeatError](err); ok {
		err = fmt.Errorf("line %d makes the same item as line %d, which would be paid once; give each its own nonce", numbers[repeat.Second-1], numbers[repeat.First-1])
	}
	return bundle, err
}

func (c *submitCmd) submitBundle(ctx context.Context, k *kong.Context, wallet *client.Wallet) error {
	began := time.Now()
	bundle, err := c.bundle(ctx, wallet, c.itemFields, text.Reader(os.Stdin))
	if err != nil {
		return err
	}
	announce(k.Stdout, bundle.Bodies...)
	fmt.Fprintf(k.Stdout, "%d items signed, proven and folded in %.2fs\n", len(bundle.Bodies), time.Since(began).Seconds())

	sent := time.Now()
	receipt, err := wallet.SubmitBundle(ctx, bundle)
	if err != nil && !c.waitsOut(ctx, k, err) {
		return unresolved(k.Stdout, err, bundle.Bodies...)
	}
	show := func(which string, story client.Story) {
		fmt.Fprintf(k.Stdout, "%6.2fs  %-8s  %s: %s\n", time.Since(sent).Seconds(), story.State, which, explain(story, receipt.Relay))
	}
	if err == nil {
		show("all", client.Story{State: client.StateAccepted, Replicated: c.Ack == client.AckReplicated, Halt: receipt.Stories[0].Halt})
	}
	if !c.Wait {
		return nil
	}
	stories, ending := wallet.WaitBundle(ctx, receipt)
	if errors.Is(ending, client.ErrNoChain) {
		return cmp.Or(err, fmt.Errorf("the items are accepted, but --wait has nothing to wait for: %w", ending))
	}
	var open []item.Body
	for i, story := range stories {
		if show(story.ID.String(), story); !story.Final {
			open = append(open, bundle.Bodies[i])
		}
	}
	if errors.Is(ending, client.ErrExpired) {
		return errors.New("the items that are listed as expired were never included, and any others were")
	}
	return unresolved(k.Stdout, ending, open...)
}
