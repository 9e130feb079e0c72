package api

import (
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
)

// Invariant: an answer that lacks an item says what was searched, so that no client takes "not here" for "never included".

// The places that are searched.
const (
	inStories = "stories"
	inRecent  = "recent_batches"
	inPool    = "pool"
	inBatches = "batches"
)

// A miss is a 404 for an item.
type miss struct {
	*core.Refusal
	searched *client.Searched
}

func (m miss) Unwrap() error { return m.Refusal }

// notIn is notFound for an item.
func notIn(searched *client.Searched, err error, format string, args ...any) error {
	if !errors.Is(err, ErrNotFound) {
		return err
	}
	meaning := "That does not show that it was never included"
	if searched.ExpiresBy != 0 {
		meaning = fmt.Sprintf("It was never included if it expires after %d and by %d; otherwise it may be", searched.ExpiresAfter, searched.ExpiresBy)
	}
	return miss{core.Reject(codeNotFound, "%s. %s", fmt.Sprintf(format, args...), meaning), searched}
}

func searchedIn(places ...string) *client.Searched { return &client.Searched{In: places} }

// A run is the consecutive final batches that were stored throughout a search. It is empty if from is 0 or above to.
type run struct{ from, to uint64 }

// searched gives only the heights.
func (r run) searched(places ...string) *client.Searched {
	searched := searchedIn(places...)
	if 0 < r.from && r.from <= r.to {
		searched.FromHeight, searched.ToHeight, searched.All = r.from, r.to, r.from == 1
	}
	return searched
}

// withExpiries adds those that only the searched batches could include, for an answer that has all that was found in them.
func (s *Server) withExpiries(searched *client.Searched) *client.Searched {
	if searched.ToHeight == 0 {
		return searched
	}
	first, hasFirst := s.Builder.Head(searched.FromHeight)
	last, hasLast := s.Builder.Head(searched.ToHeight)
	if hasFirst && hasLast && first.ExpiriesBelow() < last.Cleared() {
		searched.ExpiresAfter, searched.ExpiresBy = first.ExpiriesBelow(), last.Cleared()
	}
	return searched
}
