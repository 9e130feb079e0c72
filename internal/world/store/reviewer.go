package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Operators wipe one node on another's word that it has every batch. So that word goes by the folder, and not by what the node remembers of it.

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

// A Reviewer keeps a Review of each of a node's folders going. It is safe for concurrent use.
type Reviewer struct{ asked chan reviewing }

// NewReviewer returns one that answers while it is Run.
func NewReviewer() *Reviewer { return &Reviewer{make(chan reviewing)} }

// Review returns once no file is listed that has been deleted, cut or changed. It fails if some file can't be read.
// Some damage shows only to a read, so it also fails until every file has been read since a time, unless that is zero.
func (r *Reviewer) Review(ctx context.Context, readSince time.Time) error {
	result := make(chan error, 1)
	select {
	case r.asked <- reviewing{readSince, result}:
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A Loader is how an owner calls Load.
type Loader func(files *Batches, height uint64) ([]byte, error)

// Run answers Review until ctx ends. The folders with the smallest files come first.
func (r *Reviewer) Run(ctx context.Context, load Loader, folders ...*Batches) {
	var reviews []*Review
	for _, files := range folders {
		reviews = append(reviews, NewReview(files))
	}
	var failure error
	var rested time.Time
	share := time.Duration(reviewShare)
	for due := time.Tick(reviewEvery); ; {
		asked := reviewing{result: make(chan error, 1)}
		select {
		case asked = <-r.asked:
		case now := <-due:
			for i, review := range reviews {
				review.Scrub(func(height uint64) error { // the next pass may not be due
					err := review.files.Check(load, height)
					failure = cmp.Or(failure, err)
					return err
				}, now.Add(reviewEvery/share*time.Duration(i+1)/time.Duration(len(reviews))))
			}
			share = reviewShare
		case <-ctx.Done():
			return
		}
		if began := time.Now(); !began.Before(rested) {
			failure = nil
			for _, review := range reviews {
				failure = errors.Join(failure, review.Pass(func(height uint64) error { return review.files.Check(load, height) }))
			}
			rested = began.Add(reviewShare * time.Since(began))
		}
		if failure == nil && slices.ContainsFunc(reviews, func(r *Review) bool { return r.ReadSince().Before(asked.readSince) }) {
			share = hurriedShare
			asked.result <- ErrUnread
		} else {
			asked.result <- failure
		}
	}
}

// Check reads a height's file. It succeeds for one that is damaged only if that is then no longer listed.
func (b *Batches) Check(load Loader, height uint64) error {
	if sound, err := b.Open(height); err == nil { // which holds little of it at a time
		return sound.Close()
	}
	placedAt := b.PlacedAt(height)
	if _, err := load(b, height); !errors.Is(err, ErrNoBatch) {
		return err
	} else if b.Has(height) && b.PlacedAt(height) == placedAt {
		return fmt.Errorf("batch %d is damaged, and the disk won't set it aside", height)
	}
	return nil
}
