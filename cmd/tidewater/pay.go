package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
)

// undecidedStatus is the exit status if a payment may be made, or may not.
const undecidedStatus = 3

// complaintPause keeps a long halt from filling a log with one error.
const complaintPause = time.Minute

// payFlags are those of submit that make a payment exactly once.
type payFlags struct {
	UntilIncluded bool      `help:"Pay exactly once, through any halt or kill: record each item, and sign another only once it has expired. Needs --name and --sender. Exits with 3 if the payment may or may not be made."`
	Name          string    `help:"The payment's name, such as an invoice's number. A second run with that name pays no second time."`
	Records       string    `placeholder:"DIR" help:"The folder of the payments' records (the key file's name and .payments). Without it, a second run pays again."`
	Builder       addresses `placeholder:"URL" help:"A builder to ask how an item ended. That is believed from a third of the builders, or over a tenth of the relays."`
	Trust         addresses `placeholder:"URL" help:"A node whose word alone is believed, such as your own."`
}

// Validate implements kong.Validatable.
func (c *submitCmd) Validate() error {
	switch {
	case !c.UntilIncluded && (c.Name != "" || c.Records != "" || len(c.Builder)+len(c.Trust) > 0):
		return errors.New("--name, --records, --builder and --trust are for --until-included")
	case c.UntilIncluded && (c.Name == "" || c.Sender == nil):
		return errors.New("--until-included needs --name and --sender, by which a second run knows the payment: say --name invoice-17 --sender sender.key, after `tidewater keygen sender`")
	case strings.ContainsRune(c.Name, utf8.RuneError): // the flags' parser puts that for any byte that is not UTF-8
		return errors.New("--name must be UTF-8 text, or two names could be taken for one")
	case c.UntilIncluded && c.Bundle:
		return errors.New("--until-included pays one item, and takes no --bundle")
	}
	return nil
}

func (c *submitCmd) pay(ctx context.Context, k *kong.Context, wallet *client.Wallet) error {
	it, err := c.item()
	if err != nil {
		return err
	}
	for _, url := range c.Builder {
		wallet.Builders = append(wallet.Builders, client.NewNode(url, nil))
	}
	for _, url := range c.Trust {
		wallet.Trusted = append(wallet.Trusted, client.NewNode(url, nil))
	}
	told, since := map[string]bool{}, time.Now()
	wallet.OnFailure = func(err error) {
		if time.Since(since) > complaintPause {
			told, since = map[string]bool{}, time.Now()
		}
		if !told[err.Error()] {
			told[err.Error()] = true
			fmt.Fprintln(k.Stderr, err)
		}
	}
	fate, err := wallet.Pay(ctx, client.Payment{
		Records: cmp.Or(c.Records, *c.Sender+".payments"), Name: c.Name, Item: it, ZeroNonce: c.Nonce.stated, Lifetime: c.Lifetime,
		OnItem: func(body item.Body) { announce(k.Stdout, body) },
	})
	if errors.Is(err, client.ErrTooFewNodes) {
		err = fmt.Errorf("%w; give --trust, --builder or more of --relay", err)
	}
	if errors.Is(err, client.ErrUndecided) {
		return exitError{fmt.Errorf("%w\nrun this again with the same --name, and don't pay in any other way", err), undecidedStatus}
	}
	if err == nil {
		fmt.Fprintf(k.Stdout, "paid by item %v in batch %d\n", fate.ID, fate.Height)
	}
	return err
}
