package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/socket"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestSignAndSubmitSignedSayWhatIsWrong(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "10", "--prover", "free")
	mustExecute(t, "keygen", "sender")
	mustExecute(t, "sign", "--sender", "sender.key", "--deadline", "168h", "--target", shop.String(), "--amount", "250", "--out", "good")
	line := string(fixture.Must(os.ReadFile("good")))
	writeFile(t, "twice", line+line)
	writeFile(t, "damaged", strings.Replace(line, "00fa0000", "00fb0000", 1))
	writeFile(t, "empty", "\n")
	const sign, submit = "sign --sender sender.key ", "submit --relay relay.invalid "
	for command, want := range map[string]string{
		"sign --deadline 1h":                                 "needs --sender or --signer",
		sign + "--deadline 169h":                             "7 days",
		sign + "--deadline 1h --out good":                    "exists",
		sign + "--deadline 1h --signer true":                 "can't be used together",
		"sign --deadline 1h --signer true":                   "ended without an answer",
		"sign --deadline 1h --signer echo":                   "first line",
		submit + "--signed good --amount 5":                  "its own sender, terms and name",
		submit + "--signed good --lifetime 1m":               "its own sender, terms and name",
		submit + "--signed -":                                "needs --records",
		submit + "--unsent-until 2027-01-01T00:00:00Z":       "is for --signed",
		submit + "--signed twice":                            "orders 1 and 2 are the same",
		submit + "--signed damaged":                          "is damaged",
		submit + "--signed empty":                            "no lines",
		submit + "--signed sender.key":                       "line 1",
		submit + "--signed good":                             "give --trust, --builder",
		submit + "--signed good --prover-socket nowhere":     "--prover-socket",
		submit + "--until-included --name 17 --signer true":  "needs --records",
		"prove --relay relay.invalid":                        "is for --serve",
		"prove --serve 127.0.0.1:0 --trust follower.invalid": "with --relay",
	} {
		if _, err := execute(t, strings.Fields(command)...); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestAnOrderThatMayBePaidDecidesTheExitStatus(t *testing.T) {
	unvouched, began := errors.Join(client.ErrUndecided, client.ErrUnvouched), time.Date(2027, 1, 31, 9, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		failures      []error
		vouched       bool
		status        int
		says, suggest string
	}{
		{[]error{nil, client.ErrLapsed}, false, 1, "1 of 2", ""},
		{[]error{nil, client.ErrLapsed, unvouched, client.ErrLapsed}, false, undecidedStatus, "1 of 4", ""}, // a time would be false of the paid one
		{[]error{unvouched, unvouched}, false, undecidedStatus, "0 of 2", "--unsent-until 2027-01-31T09:00:00Z"},
		{[]error{unvouched}, true, undecidedStatus, "don't move that later", ""},
	} {
		err := withPaymentStatus(sumUp(c.failures, c.vouched, began))
		if statusOf(err) != c.status || !strings.Contains(err.Error(), c.says) || regexp.MustCompile(`--unsent-until \d[^,]*`).FindString(err.Error()) != c.suggest {
			t.Errorf("%v: status %d: %v", c.failures, statusOf(err), err)
		}
	}
}

// otherSystem takes the signature cafe of the key beef, and fails to verify any set.
type otherSystem struct{ *proof.StandIn }

func (s otherSystem) ProveItem(signed item.Signed) (proof.Proof, error) {
	if string(signed.Key) != "\xbe\xef" || string(signed.Signature) != "\xca\xfe" {
		return nil, proof.ErrInvalid
	}
	return s.Vouch(signed.Body.ID()), nil
}

func (otherSystem) Verify(set.Statement, proof.Proof) error { return errors.New("out of memory") }

func TestTheCommandsUseTheNetworksOwnProverAndSenders(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "2", "--prover", "free", "--proof-system", "other")
	if _, err := execute(t, "prove"); !strings.Contains(fmt.Sprint(err), "--prover-socket") {
		t.Errorf("with no prover: %v", err)
	}
	g := fixture.Must(genesis.Load("genesis.json"))
	system := otherSystem{fixture.Must(proof.NewModel(g)).Unmetered()}
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() { _ = socket.Serve(ctx, g, "prover.sock", system) })
	for _, err := os.Stat("prover.sock"); err != nil; _, err = os.Stat("prover.sock") {
		time.Sleep(time.Millisecond)
	}

	sender := item.Hash{9}
	out, err := execute(t, "prove", "--prover-socket", "prover.sock", "--signer", fmt.Sprintf("echo %v beef; while read line; do echo cafe; done", sender))
	if body, p, _ := item.Cut([]byte(out)); err != nil || body.Sender() != sender || system.VerifyItem(body.ID(), p) != nil {
		t.Errorf("it proved %x: %v", body, err)
	}
	if _, err := execute(t, "prove", "--prover-socket", "prover.sock"); !proof.Invalid(err) {
		t.Errorf("with a key of the stand-in's scheme: %v", err)
	}

	empty := batch.Batch{Network: g.Network(), Proof: make(proof.Proof, proof.Size)}
	writeFile(t, "batch", string(fixture.Must(empty.MarshalBinary())))
	_, err = execute(t, "verify", "batch", "--proof-only", "--prover-socket", "prover.sock")
	if exit, _ := errors.AsType[exitError](err); exit.status != unknownStatus || !strings.Contains(err.Error(), "out of memory") {
		t.Errorf("a prover that fails must not make a file false: status %d, %v", exit.status, err)
	}
}
