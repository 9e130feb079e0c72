package validator

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// Operators wipe one builder on another's word that it has every batch. So that word goes by the folder, and not by what the builder remembers of it.

const (
	// reviewEvery is for when nobody asks.
	reviewEvery = 10 * time.Second
	// However many files there are, and however often anybody asks, reviews take one part in reviewShare of the time. So does reading them all in turn.
	reviewShare = 50
)

// Review returns once Missing counts the batches whose files have been deleted, cut or changed. It fails if some file can't be read.
func (v *Validator) Review(ctx context.Context) error {
	result := make(chan error, 1)
	select {
	case v.holes.reviews <- result:
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// review answers Review until ctx ends.
func (v *Validator) review(ctx context.Context) {
	batches, notices := store.NewReview(v.Batches), store.NewReview(v.Notices)
	var failure error
	var rested time.Time
	for due := time.Tick(reviewEvery); ; {
		result := make(chan error, 1)
		select {
		case result = <-v.holes.reviews:
		case now := <-due:
			notices.Scrub(v.reader(v.Notices), now.Add(reviewEvery/reviewShare/2))
			batches.Scrub(v.reader(v.Batches), now.Add(reviewEvery/reviewShare))
		case <-ctx.Done():
			return
		}
		if began := time.Now(); !began.Before(rested) {
			failure = errors.Join(batches.Pass(v.reader(v.Batches)), notices.Pass(v.reader(v.Notices)))
			rested = began.Add(reviewShare * time.Since(began))
		}
		result <- failure
	}
}

// reader succeeds for a file that is damaged, since that is then no longer stored.
func (v *Validator) reader(files *store.Batches) func(height uint64) error {
	return func(height uint64) error {
		if _, err := v.read(files, height); !errors.Is(err, store.ErrNoBatch) {
			return err
		}
		return nil
	}
}
