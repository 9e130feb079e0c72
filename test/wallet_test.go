package test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestSubmitFailsOverAndWaitsForABatchThatHoldsTheItem(t *testing.T) {
	ctx := start(t)
	const nobody = "http://127.0.0.1:1"
	out := tidewater(ctx, t, nil, "submit", "--relay", nobody, "--relay", devnet.Relays[1], "--wait")
	match := regexp.MustCompile(`(?s)^item (\w+)\n.*accepted.*included .* height (\d+)\n$`).FindStringSubmatch(string(out))
	if match == nil {
		t.Fatalf("submit printed:\n%s", out)
	}
	for event := range builder(0).Follow(ctx, client.FromOldest) {
		if event.Batch == nil || fmt.Sprint(event.Batch.Height) != match[2] {
			continue
		}
		file, err := builder(0).FinalBatch(ctx, event.Batch.Height)
		check(t, err)
		tidewater(ctx, t, file, "verify", "-", "--signed-only")
		if !slices.ContainsFunc(idsIn(t, file), func(id item.ID) bool { return id.String() == match[1] }) {
			t.Errorf("batch %s lacks item %s", match[2], match[1])
		}
		return
	}
	t.Errorf("batch %s was never announced", match[2])
}

func idsIn(t *testing.T, file []byte) (ids []item.ID) {
	var b batch.Batch
	check(t, b.UnmarshalBinary(file))
	for id := range b.Items() {
		ids = append(ids, id)
	}
	return ids
}

func TestARelayJudgesWhatProveMakes(t *testing.T) {
	ctx := start(t)
	expiring := func(in time.Duration) string {
		return fmt.Sprintf(`{"expiry_ms": %d}`, time.Now().Add(in).UnixMilli())
	}
	lines := []string{`{"blob": true, "payload": "cafe", "nonce": "18446744073709551615", "amount": 7}`, `{"seed": "` + strings.Repeat("1", 64) + `"}`, expiring(-time.Second), expiring(time.Hour)}
	rest := tidewater(ctx, t, []byte(strings.Join(lines, "\n")), "prove", "--stdin", "--fee", "9")

	for i, want := range []string{"", "", "expires_too_soon", "expires_too_late"} {
		body, after, err := item.Cut(rest)
		check(t, err)
		good := after[:proof.Size]
		rest = after[proof.Size:]
		if want == "" {
			_, err = relay(0).Submit(ctx, body, make([]byte, proof.Size))
			wantCode(t, err, "bad_proof")
		}
		// The relay's own judgement comes first. The builders' word may take longer than a request does.
		_, err = relay(0).WithAck(client.AckLogged).Submit(ctx, body, good)
		wantCode(t, err, want)
		for again := true; again; again = isUnconfirmed(err) {
			_, err = relay(0).Submit(ctx, body, good)
		}
		wantCode(t, err, want)
		if body.Fee() != 9 {
			t.Errorf("line %d: the fee is %d, want the flag's 9", i+1, body.Fee())
		}
	}
}

func isUnconfirmed(err error) bool {
	p := client.AsProblem(err)
	return p != nil && p.Code == "unconfirmed"
}

// wantCode takes "" for success.
func wantCode(t *testing.T, err error, want string) {
	t.Helper()
	if p := client.AsProblem(err); (err != nil || want != "") && (p == nil || p.Code != want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestTheOwnerSealsByFeeWithinLimits(t *testing.T) {
	ctx := start(t)
	file, err := builder(1).Seal(ctx, client.SealRequest{MaxItems: 1, Order: client.ByFee})
	check(t, err)
	tidewater(ctx, t, file, "verify", "-", "--proof-only")
	if n := len(idsIn(t, file)); n > 1 {
		t.Errorf("the batch has %d items, want at most 1", n)
	}
	_, err = builder(1).Seal(ctx, client.SealRequest{Items: []item.ID{{1}}})
	wantCode(t, err, "unknown_item")
}
