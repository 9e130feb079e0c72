package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

type submitCmd struct {
	senderFlags `embed:""`
	Relay       addresses      `required:"" placeholder:"URL" help:"A relay's API. Give several to fail over between them."`
	Ack         client.Ack     `default:"replicated" enum:"replicated,logged" help:"Succeed once the item is replicated, and so outlives any one disk, or as soon as the relay has logged it."`
	Wait        bool           `help:"Follow the item until it is included or expires."`
	Bundle      bool           `help:"Make an item of each line of JSON on standard input, as prove --stdin does, and submit them all under one proof."`
	Timeout     *time.Duration `placeholder:"DURATION" help:"Give up after this long (150s, which outlasts any item; with --until-included or --signed, never)."`
	UploadTime  time.Duration  `placeholder:"DURATION" help:"How long one upload may take on a slow line, before another relay is tried (3s, and 10s once a try has run out of time)."`
	itemFields  `embed:""`
	payFlags    `embed:""`
}

func (c *submitCmd) Run(ctx context.Context, k *kong.Context) error {
	switch {
	case !c.UntilIncluded && c.Signed == "":
		return c.submitWithin(ctx, k, *cmp.Or(c.Timeout, new(150*time.Second)))
	case c.Timeout == nil:
		return withPaymentStatus(c.submit(ctx, k))
	}
	return withPaymentStatus(c.submitWithin(ctx, k, *c.Timeout))
}

func (c *submitCmd) submitWithin(ctx context.Context, k *kong.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := c.submit(ctx, k)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("--timeout: gave up after %v: %w", timeout, err)
	}
	return err
}

func (c *submitCmd) submit(ctx context.Context, k *kong.Context) error {
	relays := make([]*client.Node, len(c.Relay))
	for i, url := range c.Relay {
		relays[i] = client.NewNode(url, nil).WithAck(c.Ack)
	}
	wallet, err := wait.Interruptibly(ctx, func() (*client.Wallet, error) { return c.wallet(relays...) })
	if err != nil {
		return err
	}
	wallet.UploadTime = c.UploadTime
	c.equip(wallet, k.Stderr)
	if c.Signed != "" {
		return c.payOrders(ctx, k, wallet)
	}
	if c.UntilIncluded {
		return c.pay(ctx, k, wallet)
	}
	wallet.OnFailure = func(err error) { fmt.Fprintln(k.Stderr, err) }
	if c.Bundle {
		return c.submitBundle(ctx, k, wallet)
	}
	submission, err := c.proveOne(ctx, wallet, c.itemFields)
	if err != nil {
		return err
	}
	announce(k.Stdout, submission.Body)

	sent := time.Now()
	receipt, err := wallet.Submit(ctx, submission)
	if err != nil && !c.waitsOut(ctx, k, err) {
		return unresolved(k.Stdout, err, submission.Body)
	}
	show := func(story client.Story) {
		fmt.Fprintf(k.Stdout, "%6.2fs  %-8s  %s\n", time.Since(sent).Seconds(), story.State, explain(story, receipt.Relay))
	}
	if err == nil {
		if show(client.Story{State: client.StateAccepted, Replicated: receipt.Story.Replicated, Halt: receipt.Story.Halt}); receipt.Story.State != client.StateAccepted && receipt.Story.State != client.StateExpired {
			show(receipt.Story)
		}
	}
	if !c.Wait {
		return nil
	}
	_, ending := wallet.Wait(ctx, receipt, show)
	if errors.Is(ending, client.ErrNoChain) {
		return cmp.Or(err, fmt.Errorf("the item is accepted, but --wait has nothing to wait for: %w", ending))
	}
	return unresolved(k.Stdout, ending, submission.Body)
}

// announce comes before anything is sent, so that each item's fate can be asked for even if the command is killed.
func announce(out io.Writer, bodies ...item.Body) {
	for _, body := range bodies {
		fmt.Fprintf(out, "item %v\nexpiry %d\nbytes %x\n", body.ID(), body.Expiry(), []byte(body))
	}
}

// waitsOut reports whether the command goes on to learn the fate of a submission that failed, and says so.
func (c *submitCmd) waitsOut(ctx context.Context, k *kong.Context, failure error) bool {
	if !c.Wait || !errors.Is(failure, client.ErrUndecided) || ctx.Err() != nil {
		return false
	}
	fmt.Fprintf(k.Stderr, "%v\nwaiting until a node can tell\n", failure)
	return true
}

// unresolved adds to ErrUndecided all that it takes to find out. Only an item's bytes show its network and its expiry.
func unresolved(out io.Writer, err error, bodies ...item.Body) error {
	if !errors.Is(err, client.ErrUndecided) {
		return err
	}
	for _, body := range bodies {
		fmt.Fprintf(out, "unknown %x\n", []byte(body))
	}
	return fmt.Errorf("%w\nbefore you sign another, run `tidewater fate --api URL --wait BYTES` with the bytes that are printed after \"unknown\"", withMoreNodes(err))
}

func explain(story client.Story, relay *client.Node) string {
	if story.Halt != nil {
		return fmt.Sprintf("%s; %v", explainState(story, relay), story.Halt)
	}
	return explainState(story, relay)
}

func explainState(story client.Story, relay *client.Node) string {
	switch story.State {
	case client.StateAccepted:
		holder := "a relay" // that took it during the wait
		if relay != nil {
			holder = relay.URL()
		}
		if story.Replicated {
			return "checked, and on the disks of over a third of the builders and of " + holder
		}
		return "checked, and on the disk of " + holder
	case client.StateCovered:
		return fmt.Sprintf("under the relay's proof, in segment %v", story.Segment)
	case client.StateIncluded:
		return fmt.Sprint("in the finalized batch at height ", story.Height)
	case client.StateLost:
		return "a damaged disk lost it, and it could not be sent again"
	case client.StateExpired:
		return "it was never included, and never will be"
	}
	return "the relay doesn't know whether a batch has it, so sign no other in its place yet"
}
