package test

import (
	"crypto/sha256"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestAWalletWithOnlyAnAddressWaitsForItsItemAndFindsItAtEveryBuilder(t *testing.T) {
	ctx := start(t)
	g, err := relay(3).Genesis(ctx)
	check(t, err)
	key, recipient := item.NewKey(sha256.Sum256([]byte(t.Name()))), item.Hash{8}
	wallet, err := client.NewWallet(g, key)
	check(t, err)
	s, err := wallet.Prove(item.Item{Target: recipient, Amount: 1<<64 - 1, Payload: []byte("hi")})
	check(t, err)
	id, want := s.Body.ID(), *client.ContentsOf(s.Body)

	story, err := relay(3).SubmitAndWait(ctx, s.Body, s.Proof, client.StateCovered)
	for isUnconfirmed(err) { // as on starved cores
		story, err = relay(3).SubmitAndWait(ctx, s.Body, s.Proof, client.StateCovered)
	}
	if check(t, err); story.State == client.StateAccepted {
		t.Errorf("wait=covered gave %+v", story)
	}
	for !story.Final && ctx.Err() == nil { // a wait is for 30 s at most
		story, err = relay(3).SubmitAndWait(ctx, s.Body, s.Proof, client.StateIncluded)
		check(t, err)
	}
	for i := range devnet.Builders {
		told, err := builder(i).Story(ctx, id)
		for !told.Final && wait.For(ctx, 100*time.Millisecond) {
			told, err = builder(i).Story(ctx, id)
		}
		if check(t, err); told.State != client.StateIncluded || told.Height != story.Height || *told.Item != want {
			t.Fatalf("builder %d tells %+v, and the relay %+v", i, told, story)
		}
		for _, account := range []client.Account{client.From(key.Sender()), client.To(recipient)} {
			page, err := builder(i).Included(ctx, account, "", 0)
			if check(t, err); len(page.Items) != 1 || page.Items[0].ID != id {
				t.Errorf("builder %d lists %+v for %v", i, page, account)
			}
		}
		contents, err := builder(i).BatchContents(ctx, story.Height, 0, 0)
		if check(t, err); !slices.ContainsFunc(contents.Items, func(b client.BatchItem) bool { return b.ID == id && *b.Item == want }) {
			t.Errorf("builder %d leaves the item out of batch %d", i, story.Height)
		}
		latest, err := builder(i).BatchContents(ctx, 0, 0, 1)
		if check(t, err); latest.Batch.Height < story.Height {
			t.Errorf("builder %d has %+v as its latest batch", i, latest.Batch)
		}
	}
}

func TestProveAnswersABadLineAndGoesOn(t *testing.T) {
	ctx := start(t)
	lines := []string{`{"nonce": 0}`, `nonsense`, ``, `{"fee": 1} {}`, `{"payload": "` + strings.Repeat("00", 50_000) + `"}`, `{"nonce": 5}`}
	cmd := exec.CommandContext(ctx, devnet.program, "prove", "--stdin")
	cmd.Dir, cmd.Stdin = devnet.dir, strings.NewReader(strings.Join(lines, "\n"))
	rest, _ := cmd.Output()
	var got []string
	for len(rest) > 0 {
		size := item.HeaderSize + int(rest[item.HeaderSize-2])<<8 + int(rest[item.HeaderSize-1])
		if body, err := item.Parse(rest[:size]); err == nil {
			got = append(got, fmt.Sprint(body.Decode().Nonce))
		} else {
			got = append(got, "bad")
		}
		rest = rest[size+proof.Size:]
	}
	if want := []string{"0", "bad", "bad", "bad", "bad", "5"}; !slices.Equal(got, want) || cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("got %q and exit status %d, want %q and 1", got, cmd.ProcessState.ExitCode(), want)
	}
}
