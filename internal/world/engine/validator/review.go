package validator

import (
	"cmp"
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
	// hurriedShare is that of the reading while somebody waits for it.
	hurriedShare = 5
)

// ErrUnread means that some file has not been read since the time that Review was given.
var ErrUnread = errors.New("it is reading all its batches again; try again")

// A reviewing is one call of Review.
type reviewing struct {
	readSince time.Time
	result    chan error
}

// Review returns once Missing counts the batches whose files have been deleted, cut or changed. It fails if some file can't be read.
// Some damage shows only to a read, so it also fails until every file has been read since a time, unless that is zero.
func (v *Validator) Review(ctx context.Context, readSince time.Time) error {
	result := make(chan error, 1)
	select {
	case v.holes.reviews <- reviewing{readSince, result}:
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
	share := time.Duration(reviewShare)
	for due := time.Tick(reviewEvery); ; {
		asked := reviewing{result: make(chan error, 1)}
		select {
		case asked = <-v.holes.reviews:
		case now := <-due:
			read := func(files *store.Batches) func(uint64) error { // the next pass may not be due
				return func(height uint64) error {
					err := v.reader(files)(height)
					failure = cmp.Or(failure, err)
					return err
				}
			}
			notices.Scrub(read(v.Notices), now.Add(reviewEvery/share/2))
			batches.Scrub(read(v.Batches), now.Add(reviewEvery/share))
			share = reviewShare
		case <-ctx.Done():
			return
		}
		if began := time.Now(); !began.Before(rested) {
			failure = errors.Join(batches.Pass(v.reader(v.Batches)), notices.Pass(v.reader(v.Notices)))
			rested = began.Add(reviewShare * time.Since(began))
		}
		if failure == nil && (batches.ReadSince().Before(asked.readSince) || notices.ReadSince().Before(asked.readSince)) {
			share = hurriedShare
			asked.result <- ErrUnread
		} else {
			asked.result <- failure
		}
	}
}

// reader succeeds for a file that is damaged, since that is then no longer stored.
func (v *Validator) reader(files *store.Batches) func(height uint64) error {
	return func(height uint64) error {
		if sound, err := files.Open(height); err == nil { // which holds little of it at a time
			return sound.Close()
		}
		if _, err := v.read(files, height); !errors.Is(err, store.ErrNoBatch) {
			return err
		}
		return nil
	}
}
