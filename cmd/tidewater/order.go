package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// maxOrderLine holds an order with the largest key and signature that the proving service takes.
const maxOrderLine = 256 << 10

type signCmd struct {
	Genesis    string `env:"TIDEWATER_GENESIS" default:"genesis.json" placeholder:"FILE" help:"The network's genesis file (${default})."`
	keyFlags   `embed:""`
	termFields `embed:""`
	Deadline   time.Duration `required:"" placeholder:"DURATION" help:"How long from its start the order can be paid: 100s to 168h."`
	Start      time.Time     `placeholder:"TIME" help:"When it starts, such as 2027-01-31T09:00:00Z (now, by this machine's clock)."`
	Stdin      bool          `help:"Sign one order for each line of JSON on standard input, as prove --stdin reads them."`
	Out        string        `placeholder:"FILE" help:"Write a new file that only you can read, in place of standard output."`
}

// Help implements kong.HelpProvider.
func (*signCmd) Help() string {
	return `It needs no network and no prover. Carry the order to another machine, and pay it there:

    tidewater sign --sender sender.key --target HEX --amount 250 --deadline 72h --out rent.order
    tidewater submit --relay URL --signed rent.order

Keep the order secret until its deadline. This wallet pays it once, but a thief could pay it every 100 s.

If it is first submitted over about 17 minutes after its start, submit needs --unsent-until, or a trusted node that keeps every batch. If you know when it will be submitted, give that as --start.`
}

func (c *signCmd) Validate() error {
	switch {
	case c.Deadline < item.OrderStep || c.Deadline > item.MaxTerm:
		return fmt.Errorf("--deadline: want %v to 168h, which is 7 days", item.OrderStep)
	case !c.keepsKey():
		return errors.New("an order needs --sender or --signer")
	}
	return nil
}

func (c *signCmd) Run(ctx context.Context, k *kong.Context) error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	signer, err := wait.Interruptibly(ctx, c.signer)
	if err != nil {
		return err
	}
	start := item.TimeOf(cmp.Or(c.Start, time.Now()))
	term := item.Term{Start: start, Deadline: start.Add(c.Deadline)}
	payments, err := wait.Interruptibly(ctx, c.payments)
	if err != nil {
		return err
	}
	drafts, err := c.draft(g.Network(), signer.Sender(), payments, term)
	if err != nil {
		return err
	}
	orders, err := wait.Interruptibly(ctx, func() ([]item.Order, error) { return signAll(signer, drafts) })
	if err != nil {
		return err
	}
	var file bytes.Buffer
	for _, o := range orders {
		_ = json.NewEncoder(&file).Encode(o) // it has been checked
	}
	if c.Out == "" {
		_, err = file.WriteTo(k.Stdout)
	} else {
		err = text.OnDisk().Create(c.Out, file.Bytes(), 0o600)
	}
	if err == nil {
		fmt.Fprintf(k.Stderr, "Signed %d from %v, to be paid between %s and %s.\n", len(orders), signer.Sender(), utc(term.Start), utc(term.Deadline))
	}
	return err
}

func (c *signCmd) payments() (all []termFields, _ error) {
	if !c.Stdin {
		return []termFields{c.termFields}, nil
	}
	err := eachLine(text.Reader(os.Stdin), func(_ int, line []byte) error {
		all = append(all, c.termFields)
		return decodeLine(line, &all[len(all)-1])
	})
	return all, err
}

// draft returns the orders without their signatures. No two share an item, and none shares one with an order that was signed here before.
func (c *signCmd) draft(network item.Network, sender item.Hash, payments []termFields, term item.Term) ([]item.Order, error) {
	drafts := make([]item.Order, len(payments))
	for i, p := range payments {
		it, err := p.item()
		if !p.Nonce.stated {
			it.Nonce = client.NewNonce()
		}
		if drafts[i].Start = term.Start; err == nil {
			drafts[i].Last, err = client.LastItem(network, sender, it, term)
		}
		if err != nil {
			return nil, fmt.Errorf("order %d: %w", i+1, err)
		}
	}
	err := checkDistinctOrders(drafts)
	for i := 0; err == nil && i < len(drafts); i++ {
		if payments[i].Nonce.stated {
			drafts[i], err = c.setApart(drafts[i])
		}
	}
	return drafts, err
}

func signAll(signer item.Signer, drafts []item.Order) ([]item.Order, error) {
	orders := make([]item.Order, len(drafts))
	var signing errgroup.Group
	signing.SetLimit(runtime.GOMAXPROCS(0))
	for i, draft := range drafts {
		signing.Go(func() (err error) {
			if orders[i], err = item.SignOrder(signer, draft.Last, draft.Start); err != nil {
				return fmt.Errorf("order %d: %w", i+1, err)
			}
			return nil
		})
	}
	if err := signing.Wait(); err != nil {
		return nil, err
	}
	return orders, nil
}

// eachLine passes over blank lines, and fails if there is no other.
func eachLine(in io.Reader, take func(number int, line []byte) error) error {
	lines, n, empty := bufio.NewScanner(in), 1, true
	for lines.Buffer(nil, maxOrderLine); lines.Scan(); n++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if err := take(n, lines.Bytes()); err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
		empty = false
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", n, err)
	} else if empty {
		return errors.New("the input has no lines")
	}
	return nil
}

func checkDistinctOrders(orders []item.Order) error {
	places := map[item.Hash]int{}
	for i, o := range orders {
		if first := places[o.ID()]; first != 0 {
			return fmt.Errorf("orders %d and %d are the same order, which would be paid once; give each its own nonce", first, i+1)
		}
		places[o.ID()] = i + 1
	}
	return nil
}

func readOrders(path string) (orders []item.Order, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	err = eachLine(text.Reader(file), func(_ int, line []byte) error {
		orders = append(orders, item.Order{})
		return orders[len(orders)-1].UnmarshalJSON(line)
	})
	if err != nil {
		return nil, err
	}
	return orders, checkDistinctOrders(orders)
}

// payOrders prints a line of JSON for each order as it ends.
func (c *submitCmd) payOrders(ctx context.Context, k *kong.Context, wallet *client.Wallet) error {
	began := time.Now()
	orders, err := wait.Interruptibly(ctx, func() ([]item.Order, error) { return readOrders(c.Signed) })
	if err != nil {
		return fmt.Errorf("--signed: %w", err)
	}
	var mu sync.Mutex
	var paying errgroup.Group
	paying.SetLimit(client.MaxOrders)
	failures := make([]error, len(orders))
	for i := range orders {
		paying.Go(func() error {
			fate, err := wallet.Pay(ctx, client.Payment{Records: cmp.Or(c.Records, c.Signed+".payments"), Order: &orders[i], UnsentUntil: c.UnsentUntil})
			mu.Lock()
			defer mu.Unlock()
			failures[i] = err
			return json.NewEncoder(k.Stdout).Encode(client.OutcomeOf(orders[i].ID(), fate, err))
		})
	}
	if err := paying.Wait(); err != nil {
		return err
	}
	return sumUp(failures, !c.UnsentUntil.IsZero(), began)
}

// sumUp gives the gravest of the orders' errors, with what to do about it.
func sumUp(failures []error, vouched bool, began time.Time) error {
	var gravest error
	unpaid, unvouched := 0, 0
	for _, err := range failures {
		if err == nil {
			continue
		}
		if errors.Is(err, client.ErrUnvouched) {
			unvouched++
		}
		if unpaid++; gravest == nil || errors.Is(err, client.ErrUndecided) && !errors.Is(gravest, client.ErrUndecided) {
			gravest = err
		}
	}
	if gravest == nil {
		return nil
	}
	err := fmt.Errorf("%d of %d orders are known to be paid: %w", len(failures)-unpaid, len(failures), asTold(gravest))
	switch {
	case !errors.Is(err, client.ErrUnvouched):
		return err
	case vouched: // as on a restored disk, where a later time would pay again
		return fmt.Errorf("%w\nit may have been paid since --unsent-until, so don't move that later; --trust a node that has kept every batch since", err)
	case unvouched < len(failures): // the word is about the whole file, and this run or an earlier one may have sent the others
		return fmt.Errorf("%w\nother orders of this file may have been sent, so give it no --unsent-until; --trust a node that has kept every batch, or put the unvouched orders in a file of their own", err)
	}
	return fmt.Errorf("%w\nif you know that nobody has ever submitted any of these orders, add --unsent-until %s, and keep that same time for any later run\nif one was paid, that pays it again; to be sure, --trust a node that has kept every batch", err, began.UTC().Format(time.RFC3339))
}
