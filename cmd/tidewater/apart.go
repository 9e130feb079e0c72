package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
)

// setApart moves an order's term back by the fewest milliseconds that give it items of its own.
//
// Equal orders that state one nonce differ only in their terms, and an item shows only its expiry. So each such order claims the
// milliseconds within a step at which its items expire, by files that only one signer can make.
func (c *signCmd) setApart(draft item.Order) (item.Order, error) {
	folder, err := c.claims()
	if err != nil {
		return draft, fmt.Errorf("an order that states its nonce needs a folder, where it is kept apart from equal orders: %w", err)
	}
	claimant := draft.ID().String() // so a stated --start gives the same order again
	if c.Start.IsZero() {
		claimant = rand.Text()
	}
	it, step := draft.Last.Decode(), item.Time(item.OrderStep.Milliseconds())
	deadline := it.Expiry
	it.Expiry = 0
	undated, _ := it.Encode() // it has been encoded before
	for back := range step {
		free := true
		for _, expiry := range []item.Time{draft.Start - back, deadline - back} {
			if free && err == nil {
				free, err = claim(filepath.Join(folder, fmt.Sprintf("%v.%d", undated.ID(), expiry%step)), claimant)
			}
		}
		if free || err != nil {
			it.Expiry, draft.Start = deadline-back, draft.Start-back
			draft.Last, _ = it.Encode()
			return draft, err
		}
	}
	return draft, errors.New("too many equal orders have had that nonce; give each its own")
}

// claims is beside the key's file, or in the user's cache if there is no such file, or its folder can't be written.
func (c *signCmd) claims() (string, error) {
	if c.sharesKey() {
		if file, err := filepath.EvalSymlinks(*c.Sender); err == nil && os.MkdirAll(file+".orders", 0o700) == nil {
			return file + ".orders", nil
		}
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	folder := filepath.Join(cache, "tidewater", "orders")
	return folder, os.MkdirAll(folder, 0o700)
}

func claim(path, claimant string) (own bool, _ error) {
	if err := text.OnDisk().Create(path, []byte(claimant), 0o600); !errors.Is(err, fs.ErrExist) {
		return err == nil, err
	}
	holder, err := os.ReadFile(path)
	return string(holder) == claimant, err
}
