package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// finalBatch waits for a finalized batch that has an item, and returns its file.
// It passes over the first: a builder that has just served that says 503 of its items, until the other has heard of it too.
func finalBatch(ctx context.Context, t *testing.T) []byte {
	for event := range builder(0).Follow(ctx, client.FromOldest) {
		if event.Batch != nil && event.Batch.Items > 0 && event.Batch.Height > 1 {
			file, err := builder(0).FinalBatch(ctx, event.Batch.Height)
			check(t, err)
			return file
		}
	}
	t.Fatal("no batch had an item")
	return nil
}

func wantSaid(t *testing.T, out []byte, want string) {
	t.Helper()
	if !strings.Contains(string(out), want) {
		t.Errorf("got %q, want %q in it", out, want)
	}
}

func wantInvalid(ctx context.Context, t *testing.T, what string, file []byte, flags ...string) {
	t.Helper()
	if status, out := verifyFile(ctx, file, flags...); status != 1 || len(out) > 0 {
		t.Errorf("%s: verify exited with %d, and said %q", what, status, out)
	}
}

func verifyFile(ctx context.Context, file []byte, flags ...string) (status int, out []byte) {
	cmd := exec.CommandContext(ctx, devnet.program, append([]string{"verify", "-"}, flags...)...)
	cmd.Dir, cmd.Stdin = devnet.dir, bytes.NewReader(file)
	out, _ = cmd.Output()
	return cmd.ProcessState.ExitCode(), out
}

func TestVerifyFailsAFinalBatchThatWasChanged(t *testing.T) {
	ctx := start(t)
	file := finalBatch(ctx, t)
	if status, out := verifyFile(ctx, file); status != 3 {
		t.Errorf("with no checkpoint, verify exited with %d, and said %q", status, out)
	}
	wantSaid(t, tidewater(ctx, t, file, "verify", "-", "--signed-only"), "\nNot shown to be final: without a checkpoint")
	checkpoint := tidewater(ctx, t, nil, "checkpoint", "--api", devnet.Relays[0])
	wantSaid(t, tidewater(ctx, t, file, "verify", "-", "--checkpoint", string(bytes.TrimSpace(checkpoint))), "\nFinal: ")
	certificate, _, err := batch.CutCertificate(file)
	check(t, err)

	for name, alter := range map[string]func(*batch.Batch){
		"another height":  func(b *batch.Batch) { b.Height++ },
		"another builder": func(b *batch.Batch) { b.Builder++ },
		"another order":   func(b *batch.Batch) { b.Order.Rest = batch.ByAge },
		"an item taken out": func(b *batch.Batch) {
			for _, p := range b.Parts {
				p.Entries[0].Body = nil
			}
		},
	} {
		b, err := batch.Read(bytes.NewReader(file))
		check(t, err)
		alter(b)
		bare, err := b.MarshalBinary()
		check(t, err)
		wantInvalid(ctx, t, name, slices.Concat(batch.Certify(certificate), bare))
		wantInvalid(ctx, t, name+", and no commit", bare)
	}
	file[bytes.Index(file, certificate)+len(certificate)-100] ^= 1
	wantInvalid(ctx, t, "a forged signature", file)
}

func TestWithACheckpointOnlyAFinalFileExitsWithZero(t *testing.T) {
	ctx := start(t)
	early := string(bytes.TrimSpace(tidewater(ctx, t, nil, "checkpoint", "--api", devnet.Relays[0])))
	file := finalBatch(ctx, t)
	b, err := batch.Read(bytes.NewReader(file))
	check(t, err)
	id := idsIn(t, file)[0]
	var evidence []byte
	for evidence == nil && wait.For(ctx, 100*time.Millisecond) {
		evidence, _ = client.NewNode(devnet.Relays[0], nil).Inclusion(ctx, b.Height, id)
	}
	var late verify.Checkpoint
	for late.Height <= b.Height && wait.For(ctx, 100*time.Millisecond) {
		check(t, late.UnmarshalText(bytes.TrimSpace(tidewater(ctx, t, nil, "checkpoint", "--api", devnet.Builders[0]))))
	}
	for name, attested := range map[string][]byte{"a batch": file, "a relay's evidence": evidence} {
		_, plain, err := batch.CutAttestation(attested)
		check(t, err)
		for i, c := range []struct {
			file   []byte
			flags  []string
			status int
			word   string
		}{
			{attested, []string{"--checkpoint", early}, 0, "Final: "},
			{attested, []string{"--checkpoint", late.String()}, 0, "Final: "},
			{attested, nil, 3, "Signed: "},
			{plain, nil, 3, "Signed: "},
			{plain, []string{"--signed-only"}, 0, "Signed: "},
			{plain, []string{"--checkpoint", late.String()}, 3, "Signed: "},
			{plain, []string{"--checkpoint", late.String(), "--signed-only"}, 0, "Signed: "},
			{plain, []string{"--checkpoint", late.String(), "--heads-from", devnet.Builders[0]}, 0, "Final: "},
		} {
			if status, out := verifyFile(ctx, c.file, append(c.flags, "--item", id.String())...); status != c.status || !strings.Contains(string(out), c.word) {
				t.Errorf("%s, case %d: verify exited with %d, and said %q", name, i, status, out)
			}
		}
	}
	_, plain, _ := batch.CutAttestation(file)
	if status, out := verifyFile(ctx, plain, "--checkpoint", late.String(), "--list"); status != 3 || len(out) > 0 {
		t.Errorf("with no attestation, verify exited with %d, and listed %q", status, out)
	}
}

func TestAFileCannotChooseAnEasierQuestion(t *testing.T) {
	ctx := start(t)
	file := finalBatch(ctx, t)
	checkpoint := string(bytes.TrimSpace(tidewater(ctx, t, nil, "checkpoint", "--api", devnet.Relays[0])))
	b, err := batch.Read(bytes.NewReader(file))
	check(t, err)
	height, id := b.Height, idsIn(t, file)[0]
	evidence, err := builder(0).Inclusion(ctx, height, id)
	check(t, err)
	b.Height, b.Order.Rest = 0, batch.ByAge // as if it had been sealed for an owner
	reordered, err := b.MarshalBinary()
	check(t, err)

	for _, flags := range [][]string{{"--list"}, {"--list", "--checkpoint", checkpoint}} {
		if status, out := verifyFile(ctx, reordered, flags...); status != 3 || len(out) > 0 {
			t.Errorf("with %q and no commit, verify exited with %d, and listed %q", flags, status, out)
		}
		wantInvalid(ctx, t, "one item's evidence in place of its batch", evidence, flags...)
	}
	tidewater(ctx, t, file, "verify", "-", "--signed-only", "--height", fmt.Sprint(height))
	wantInvalid(ctx, t, "another batch", file, "--height", fmt.Sprint(height+1))

	verifier, err := verify.New(devnet.genesis)
	check(t, err)
	if _, err := verifier.Batch(reordered); !errors.Is(err, verify.ErrUnknown) {
		t.Errorf("a batch with no commit gave %v", err)
	}
	if _, err := verifier.Inclusion(evidence, item.ID{1}); err == nil {
		t.Error("another item's evidence passed")
	}
}

func TestEvidenceOfInclusionVouchesForItsItemAlone(t *testing.T) {
	ctx := start(t)
	verifier, err := verify.New(devnet.genesis)
	check(t, err)
	file := finalBatch(ctx, t)
	verifier = verifier.SignedOnly()
	b, err := verifier.Batch(file)
	check(t, err)
	id := idsIn(t, file)[0]
	evidence, err := builder(0).Inclusion(ctx, b.Height, id)
	check(t, err)
	if got, err := verifier.Inclusion(evidence, id); err != nil || got != (verify.Inclusion{ID: id, Height: b.Height, Time: b.Time, Finality: b.Finality}) {
		t.Errorf("got %+v, %v", got, err)
	}
	wantSaid(t, tidewater(ctx, t, evidence, "verify", "-", "--signed-only", "--item", id.String()), "includes item "+id.String())
	wantInvalid(ctx, t, "another item", evidence, "--item", item.ID{1}.String())
	_, err = builder(0).Inclusion(ctx, b.Height, item.ID{1})
	wantCode(t, err, "not_found")
}

func TestVerifyClaimsNoFinalityForCoverageOrAnOwnersBatch(t *testing.T) {
	ctx := start(t)
	file, err := builder(0).Seal(ctx, client.SealRequest{})
	check(t, err)
	wantSaid(t, tidewater(ctx, t, file, "verify", "-", "--proof-only"), "\nNot final: ")

	for event := range builder(0).Follow(ctx, client.FromNow) {
		if event.Covered == nil {
			continue
		}
		id := event.Covered.Segments[0].Items[0]
		if file, err = builder(0).Coverage(ctx, id); err != nil {
			continue // it was included meanwhile
		}
		wantSaid(t, tidewater(ctx, t, file, "verify", "-", "--proof-only", "--item", id.String()), "\nNot final: ")
		if status, _ := verifyFile(ctx, file, "--item", id.String()); status != 3 {
			t.Errorf("with coverage in place of evidence, verify exited with %d, want 3", status)
		}
		file[len(file)-1] ^= 1
		wantInvalid(ctx, t, "a changed item", file, "--proof-only", "--item", id.String())
		return
	}
	t.Error("no coverage was served")
}
