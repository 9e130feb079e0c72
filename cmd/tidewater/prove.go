package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/term"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/item"
)

// senderFlags say who sends, on which network.
type senderFlags struct {
	Genesis    string `env:"TIDEWATER_GENESIS" default:"genesis.json" placeholder:"FILE" help:"The network's genesis file (${default})."`
	keyFlags   `embed:""`
	proverFlag `embed:""`

	account  item.Hash           // the sender's, once there is a wallet
	given    map[item.Time]dated // in the last lifetime
	lastTurn time.Time
}

func (f *senderFlags) wallet(relays ...*client.Node) (*client.Wallet, error) {
	g, err := genesis.Load(f.Genesis)
	if err != nil {
		return nil, err
	}
	prover, err := f.prover(g)
	if err != nil {
		return nil, err
	}
	signer, err := f.signer()
	if err != nil {
		return nil, err
	}
	wallet := client.NewWalletWith(prover, g, signer, relays...)
	wallet.ZeroNonce, f.account = true, signer.Sender() // a nonce that is left out has been drawn by then
	return wallet, nil
}

// wide is a number that JSON may give as a string, which is how JavaScript keeps all 64 bits.
type wide uint64

func (w *wide) UnmarshalJSON(text []byte) error {
	n, err := strconv.ParseUint(string(bytes.Trim(text, `" `)), 10, 64)
	if err != nil {
		return fmt.Errorf("%.30s is not a whole number from 0 to 2^64-1", text)
	}
	*w = wide(n)
	return nil
}

// A nonce may be left out, which differs from 0.
type nonce struct {
	value  wide
	stated bool
}

func (n *nonce) UnmarshalJSON(text []byte) error {
	n.stated = true
	return n.value.UnmarshalJSON(text)
}

// termFields describe a payment, as flags or as a line of JSON.
type termFields struct {
	Blob    bool      `json:"blob" help:"Make a blob root, not a transaction."`
	Target  item.Hash `json:"target" placeholder:"HEX" help:"The recipient, or the blob's root: 64 hexadecimal digits."`
	Amount  wide      `json:"amount" placeholder:"N" help:"What the transaction pays, or the blob's length."`
	Fee     wide      `json:"fee" placeholder:"N" help:"What the sender offers for inclusion."`
	Nonce   nonce     `json:"nonce" placeholder:"N" help:"The sender's counter. If it is left out it is random, and rises from line to line."`
	Payload string    `json:"payload" placeholder:"HEX" help:"Up to 405 bytes, in hexadecimal."`
}

// itemFields describe one item of a payment.
type itemFields struct {
	termFields `embed:""`
	Lifetime   time.Duration `json:"-" default:"${lifetime}" help:"How long from now the item expires (${default}). Relays take 3s to 120s by their own clocks; with blocks over 3s apart, 3s more than that at least."`
	Expiry     item.Time     `json:"expiry_ms" kong:"-"`
}

// item has the nonce 0 if none is stated.
func (f termFields) item() (item.Item, error) {
	payload, err := text.Hex(f.Payload)
	if err != nil {
		return item.Item{}, fmt.Errorf("payload: %w", err)
	}
	it := item.Item{Target: f.Target, Amount: uint64(f.Amount), Fee: uint64(f.Fee), Nonce: uint64(f.Nonce.value), Payload: payload}
	if f.Blob {
		it.Kind = item.BlobRoot
	}
	return it, nil
}

// A plannedItem has its nonce, and is signed and proven when it is called. Planning goes line by line, and the calls may overlap.
type plannedItem func() (client.Submission, error)

func proveNow(planned plannedItem, err error) (client.Submission, error) {
	if err != nil {
		return client.Submission{}, err
	}
	return planned()
}

func (f itemFields) plan(w *client.Wallet) (plannedItem, error) {
	it, err := f.item()
	if it.Expiry = f.Expiry; !f.Nonce.stated {
		it.Nonce = client.NewNonce()
	}
	return func() (client.Submission, error) { return w.ProveFor(f.Lifetime, it) }, err
}

type proveCmd struct {
	senderFlags `embed:""`
	itemFields  `embed:""`
	Stdin       bool      `help:"Make one item for each line of JSON on standard input." xor:"mode"`
	Bundle      bool      `help:"Make those items into one bundle, under one proof." xor:"mode"`
	Serve       string    `placeholder:"HOST:PORT" help:"Instead, prove the items that wallets have signed themselves, over HTTP." xor:"mode"`
	AllowOrigin []string  `placeholder:"ORIGIN" help:"With --serve, let the pages of these origins call it, or * for all."`
	Relay       addresses `placeholder:"URL" help:"With --serve, also submit items and pay orders, through this relay. Give several to fail over between them."`
	payerFlags  `embed:""`
}

// Help implements kong.HelpProvider.
func (*proveCmd) Help() string {
	return `Writes the body of POST /v1/items to standard output: the item, and then its proof.

    tidewater prove --genesis genesis.json | curl --data-binary @- RELAY/v1/items

With --stdin, each line is answered at once with one such body. To split them, read 107 bytes, whose last two are the payload's length (big-endian), and then that many and a proof's 131072 more, or the genesis file's max_proof_bytes. (Where proofs vary in size, run this once for each item.) A line may set blob, target, amount, fee, nonce, payload, expiry_ms, and seed (another sender's key, 64 hexadecimal digits). The flags fill in what it leaves out, and null is an error. Equal lines make different items, unless they set both nonce and expiry_ms. A bad line is answered in the same shape, with 0 as the first byte and the reason as the payload.

    {"nonce": 7, "fee": 30, "payload": "cafe"}

With --bundle it reads such lines to their end, up to 1000, and writes the body of POST /v1/bundles?items=LINES. It skips blank lines. If any line is bad, or two make the same item, it writes nothing.

With --serve it holds no key. POST /prove takes an item, its sender's ML-DSA-44 public key and its signature, joined, and answers with the body of POST /v1/items. POST /bundle takes several such, joined, and answers with the body of POST /v1/bundles. For another scheme, add ?key_bytes=N&signature_bytes=N.

With --relay too, the proof never goes back to the wallet. POST /submit takes what /prove does, and answers as a relay. POST /pay?start_ms=N takes an order, and pays it once. docs/paying.md has both.`
}

func (c *proveCmd) Validate() error {
	switch {
	case c.Serve == "" && len(c.Relay) > 0:
		return errors.New("--relay is for --serve; to send an item, use `tidewater submit`")
	case len(c.Relay) == 0 && c.payerFlags.given():
		return errors.New("--records, --builder and --trust are for --serve with --relay")
	}
	return nil
}

func (c *proveCmd) Run(ctx context.Context, k *kong.Context) error {
	if c.Serve != "" {
		return c.serve(ctx, k)
	}
	wallet, err := wait.Interruptibly(ctx, func() (*client.Wallet, error) { return c.wallet() })
	if err != nil {
		return err
	}
	if f, ok := k.Stdout.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		return errors.New("the output is binary: pipe it to a program, or redirect it to a file")
	}
	if c.Bundle {
		bundle, err := c.bundle(ctx, wallet, c.itemFields, text.Reader(os.Stdin))
		if err == nil {
			_, err = bundle.WriteTo(k.Stdout)
		}
		return err
	}
	if !c.Stdin {
		s, err := c.proveOne(ctx, wallet, c.itemFields)
		if err != nil {
			return err
		}
		return write(k.Stdout, s)
	}
	lines, done := text.Reader(os.Stdin), make(chan error, 1)
	go func() { done <- c.proveLines(wallet, lines, k.Stdout, k.Stderr) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done(): // a read of standard input can't be interrupted
		return fmt.Errorf("stopped before the end of the input: %w", context.Cause(ctx))
	}
}

func (c *proveCmd) serve(ctx context.Context, k *kong.Context) error {
	wallet, err := c.wallet(c.Relay.nodes()...)
	if err != nil {
		return err
	}
	service := api.ProofService{Wallet: wallet, Origins: c.AllowOrigin}
	if len(c.Relay) > 0 {
		c.equip(wallet, k.Stderr)
		service.Records = cmp.Or(c.Records, "orders.payments")
	}
	listener, err := net.Listen("tcp", c.Serve)
	if err != nil {
		return fmt.Errorf("--serve: %w", err)
	}
	fmt.Fprintf(k.Stdout, "Proving at http://%s\n", listener.Addr())
	return service.Serve(ctx, listener)
}

// proveLines answers every line, so that a program that waits for each answer stays in step.
func (c *proveCmd) proveLines(wallet *client.Wallet, in io.Reader, out, complaints io.Writer) error {
	defer c.finishTurns()
	sample, err := wallet.Prove(item.Item{}) // a failure must be as long as this network's proofs
	if err != nil {
		return err
	}
	lines, bad := bufio.NewReader(in), 0
	for n := 1; ; n++ {
		line, err := lines.ReadBytes('\n')
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case len(line) == 0 && bad > 0:
			return fmt.Errorf("%d of %d lines were bad", bad, n-1)
		case len(line) == 0:
			return nil
		}
		s, err := c.proveLine(wallet, c.itemFields, line)
		if err != nil {
			fmt.Fprintf(complaints, "line %d: %v\n", n, err)
			s, bad = failure(err, len(sample.Proof)), bad+1
		}
		if err := write(out, s); err != nil {
			return err
		}
	}
}

// failure has the shape of a submission, with kind 0, which no item has, and the reason as its payload.
func failure(reason error, proofBytes int) client.Submission {
	text := reason.Error()[:min(len(reason.Error()), item.MaxPayload)]
	header := binary.BigEndian.AppendUint16(make([]byte, item.HeaderSize-2), uint16(len(text)))
	return client.Submission{Body: append(header, text...), Proof: make([]byte, proofBytes)}
}

func write(out io.Writer, s client.Submission) error {
	_, err := (&net.Buffers{s.Body, s.Proof}).WriteTo(out)
	return err
}

// checkFields refuses what package json would pass over in silence: a null, which leaves the default in place, and a field's second value.
func checkFields(line []byte) error {
	decoder, seen := json.NewDecoder(bytes.NewReader(line)), map[string]bool{}
	if open, _ := decoder.Token(); open != json.Delim('{') {
		return fmt.Errorf("want one JSON object, got %.20q", bytes.TrimSpace(line))
	}
	for decoder.More() {
		key, _ := decoder.Token() // the line has been decoded, and no field has parts
		name := strings.ToLower(fmt.Sprint(key))
		if value, _ := decoder.Token(); value == nil {
			return fmt.Errorf("%s is null: give it a value, or leave it out", name)
		}
		if seen[name] {
			return fmt.Errorf("%s is given twice", name)
		}
		seen[name] = true
	}
	return nil
}

// decodeLine leaves alone the fields that a line does not have.
func decodeLine(line []byte, fields any) error {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(fields); err != nil {
		return fmt.Errorf("want one JSON object: %w", err)
	}
	if rest := bytes.TrimSpace(line[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("want one JSON object, but %.20q follows it", rest)
	}
	return checkFields(line)
}

// proveLine makes the item that a line of JSON describes. The fields fill in what it leaves out.
func (f *senderFlags) proveLine(wallet *client.Wallet, fields itemFields, line []byte) (client.Submission, error) {
	return proveNow(f.planLine(wallet, fields, line))
}

func (f *senderFlags) planLine(wallet *client.Wallet, fields itemFields, line []byte) (plannedItem, error) {
	request := struct {
		itemFields
		Seed *item.Hash `json:"seed"`
	}{itemFields: fields}
	if err := decodeLine(line, &request); err != nil {
		return nil, err
	}
	if request.Seed != nil && (f.Signer != "" || genesis.Key(*request.Seed) != f.seed) { // another sender's, so the key file has no turn for it
		return request.plan(wallet.WithKey(item.NewKey(*request.Seed)))
	}
	return f.planInTurn(wallet, request.itemFields)
}
