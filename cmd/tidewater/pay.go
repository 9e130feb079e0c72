package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/world/records"
	"github.com/tidewater-chain/tidewater/item"
)

// undecidedStatus is the exit status if a payment may be made, or may not.
const undecidedStatus = 3

// complaintPause keeps a long halt from filling a log with one error.
const complaintPause = time.Minute

// panelFlags name the nodes whose word can end an item, beside the relays.
type panelFlags struct {
	Builder addresses `placeholder:"URL" help:"A builder to ask how an item ended. That is believed from a third of the builders, or over a tenth of the relays."`
	Trust   addresses `placeholder:"URL" help:"A node whose word alone is believed, such as your own."`
}

// payerFlags are for whichever command pays exactly once.
type payerFlags struct {
	Records    string `placeholder:"DIR" help:"The folder of the payments' records: the name of the key's or the order's file and .payments, or orders.payments for --serve. --until-included refuses a folder that is missing or empty, unless the key is new."`
	panelFlags `embed:""`
}

func (f payerFlags) given() bool { return f.Records != "" || len(f.Builder)+len(f.Trust) > 0 }

// equip gives a wallet the nodes to ask, and has it print each failure once in a while.
func (f payerFlags) equip(wallet *client.Wallet, complaints io.Writer) {
	wallet.Builders, wallet.Trusted = f.Builder.nodes(), f.Trust.nodes()
	var mu sync.Mutex
	told, since := map[string]bool{}, time.Now()
	wallet.OnFailure = func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(since) > complaintPause {
			told, since = map[string]bool{}, time.Now()
		}
		kind := err.Error()
		if p := client.AsProblem(err); p != nil && p.Refused() { // its detail has figures that vary
			kind, _, _ = strings.Cut(kind, p.Detail)
		}
		if !told[kind] {
			told[kind] = true
			fmt.Fprintln(complaints, err)
		}
	}
}

func withMoreNodes(err error) error {
	if errors.Is(err, client.ErrTooFewNodes) {
		return fmt.Errorf("%w; give --trust, --builder or more of --relay", err)
	}
	return err
}

// payFlags are those of submit that make a payment exactly once.
type payFlags struct {
	UntilIncluded bool      `help:"Pay exactly once, through any halt or kill: record each item, and sign another only once it has expired. Needs --name and --sender. Exits with 3 if the payment may or may not be made."`
	Name          string    `help:"The payment's name, such as an invoice's number. A second run with that name pays no second time."`
	Signed        string    `placeholder:"FILE" help:"Pay once each order that 'tidewater sign' wrote to this file, or - for standard input. It needs no key. Exits with 3 if any may or may not be paid."`
	UnsentUntil   time.Time `placeholder:"TIME" help:"Your word that nobody had submitted these orders before this time, such as 2027-01-31T09:00:00Z. It is needed once they are older than the nodes' batches. Never move it later."`
	payerFlags    `embed:""`
}

// Validate implements kong.Validatable.
func (c *submitCmd) Validate() error {
	signed := c.Signed != ""
	switch {
	case signed && (c.keepsKey() || c.Name != "" || c.Bundle || c.itemFields != itemFields{Lifetime: client.DefaultLifetime}):
		return errors.New("an order has its own sender, terms and name, so --signed takes no flag that gives those")
	case c.Signed == "-" && c.Records == "":
		return errors.New("--signed - needs --records")
	case signed:
		return nil
	case !c.UnsentUntil.IsZero():
		return errors.New("--unsent-until is for --signed")
	case !c.UntilIncluded && (c.Name != "" || c.Records != ""):
		return errors.New("--name and --records are for --until-included")
	case !c.UntilIncluded && !c.Wait && c.payerFlags.given():
		return errors.New("--builder and --trust are for --wait and --until-included")
	case c.UntilIncluded && c.Signer != "" && c.Records == "":
		return errors.New("--until-included with --signer needs --records")
	case c.UntilIncluded && (c.Name == "" || !c.keepsKey()):
		return errors.New("--until-included needs --name and --sender, by which a second run knows the payment: say --name invoice-17 --sender sender.key, after `tidewater keygen sender`")
	case c.UntilIncluded && c.Bundle:
		return errors.New("--until-included pays one item, and takes no --bundle")
	}
	return nil
}

// An unpaidError comes with the wallet's word that nothing is paid, or on its way.
type unpaidError struct{ error }

func (e unpaidError) Unwrap() error { return e.error }

// asTold takes an error of the wallet's Pay.
func asTold(err error) error {
	if err = withMoreNodes(err); err == nil || errors.Is(err, client.ErrUndecided) {
		return err
	}
	return unpaidError{err}
}

// withPaymentStatus has the rule for a command that pays once. An earlier run may have paid, so every failure is undecided, unless the wallet has shown otherwise.
func withPaymentStatus(err error) error {
	if _, unpaid := errors.AsType[unpaidError](err); err == nil || unpaid {
		return err
	}
	return exitError{fmt.Errorf("%w\nit may be paid: mend what is wrong and run this again, and don't pay under another name or in any other way", err), undecidedStatus}
}

// folder returns that of the payment's record, which a new key may begin.
func (c *submitCmd) folder() (folder string, err error) {
	if folder = c.Records; folder == "" {
		folder, err = records.Beside(*c.Sender, c.Name)
	}
	if err == nil && c.Sender != nil {
		records.BeginIfUnused(folder, *c.Sender, identityOf(*c.Sender, c.account))
	}
	return folder, err
}

func (c *submitCmd) pay(ctx context.Context, k *kong.Context, wallet *client.Wallet) error {
	it, err := c.item()
	if err != nil {
		return err
	}
	folder, err := c.folder()
	if err != nil {
		return err
	}
	fate, err := wallet.Pay(ctx, client.Payment{
		Records: folder, Name: c.Name, Item: it, ZeroNonce: c.Nonce.stated, Lifetime: c.Lifetime,
		OnItem: func(body item.Body) { announce(k.Stdout, body) },
	})
	if err == nil {
		fmt.Fprintf(k.Stdout, "paid by item %v in batch %d\n", fate.ID, fate.Height)
	}
	return asTold(err)
}
