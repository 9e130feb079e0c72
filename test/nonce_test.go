package test

import (
	"path/filepath"
	"testing"

	"github.com/tidewater-chain/tidewater/item"
)

// The expiry is stated, which stands for clocks that are read in the same millisecond.
func TestSignersThatShareNothingMakeDifferentItemsOfEqualPayments(t *testing.T) {
	ctx, key, ids := start(t), filepath.Join(t.TempDir(), "sender.key"), map[item.ID]bool{}
	tidewater(ctx, t, nil, "keygen", "sender", "--key", key)
	for range 5 {
		body, _, err := item.Cut(tidewater(ctx, t, []byte(`{"amount": 5, "expiry_ms": 99}`), "prove", "--stdin", "--sender", key))
		check(t, err)
		ids[body.ID()] = true
	}
	if len(ids) != 5 {
		t.Errorf("5 processes made %d items", len(ids))
	}
}
