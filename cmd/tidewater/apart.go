package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
)

// setApart sees to it that an order shares no item with another that was signed here.
//
// Equal orders that state one nonce differ only in their terms, and an item shows only its expiry. So their terms are noted in numbered
// files, each of which only one signer can make. A term that starts now is moved back by the fewest milliseconds that set it apart.
// A stated start is never moved: the same command must make the same order on any machine, or both would be paid.
func (c *signCmd) setApart(draft item.Order) (item.Order, error) {
	folder, err := c.claims()
	if err != nil {
		return draft, fmt.Errorf("an order that states its nonce needs a folder, where it is kept apart from equal orders: %w", err)
	}
	it, term := draft.Last.Decode(), draft.Term()
	it.Expiry = 0
	undated, _ := it.Encode() // it has been encoded before
	var earlier []item.Term
	for {
		path := filepath.Join(folder, fmt.Sprintf("%v.%d", undated.ID(), len(earlier)+1))
		noted, err := readTerm(path)
		if err == nil {
			earlier = append(earlier, noted)
			continue
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return draft, fmt.Errorf("%s: %w", path, err)
		}
		if !c.Start.IsZero() && slices.Contains(earlier, term) {
			return draft, nil
		}
		if term, err = c.freeTerm(term, earlier); err != nil {
			return draft, err
		}
		if err = text.OnDisk().Create(path, fmt.Appendln(nil, int64(term.Start), int64(term.Deadline)), 0o600); !errors.Is(err, fs.ErrExist) {
			it.Expiry, draft.Start = term.Deadline, term.Start
			draft.Last, _ = it.Encode()
			return draft, err
		}
	}
}

func (c *signCmd) freeTerm(term item.Term, earlier []item.Term) (item.Term, error) {
	for range item.OrderStep.Milliseconds() {
		i := slices.IndexFunc(earlier, func(other item.Term) bool { return meets(term, other) || meets(other, term) })
		if i < 0 {
			return term, nil
		}
		if !c.Start.IsZero() {
			return term, fmt.Errorf("an equal order with this nonce runs from %s to %s, and one item would pay both; if this is another payment, give it its own nonce",
				utc(earlier[i].Start), utc(earlier[i].Deadline))
		}
		term.Start, term.Deadline = term.Start-1, term.Deadline-1
	}
	return term, errors.New("too many equal orders have had that nonce; give each its own")
}

// meets reports whether a term's first or last item is also another's. Terms that share any item meet, one way or the other.
func meets(term, other item.Term) bool {
	return slices.ContainsFunc([]item.Time{term.Expiry(0), term.Deadline}, func(expiry item.Time) bool {
		return other.Start < expiry && expiry <= other.Deadline && other.Expiry(other.Index(expiry)) == expiry
	})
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

func readTerm(path string) (term item.Term, _ error) {
	written, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(written), &term.Start, &term.Deadline)
	}
	return term, err
}
