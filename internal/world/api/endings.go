package api

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// Endings cost a node nothing until a subscriber asks for them: an event has a batch's height, and the items that may have expired.
//
// Invariant: `included` comes from a final batch's file, and `expired` from the fate `never`. Where either can't be had, a gap comes in its place.

const (
	// chunkItems endings are in a frame, and have their fates looked up together.
	chunkItems = chain.MaxQuestions
	// Batches whose items were lately sent stay in memory for subscribers that lag or resume, for about as long as the feed lasts at rated load.
	includedBytes, includedFor = feedBytes, 15 * time.Second
	// MaxClosing items that may have expired, or 40 MB, wait for their batch's event. Only a halt leaves more.
	MaxClosing = 1 << 17
	// fatesPatience is for a node that can't tell fates just then.
	fatesPatience = 5 * time.Second
)

// closing is items that a batch lacks, and that no later one can include. An earlier batch may have any of them.
type closing struct {
	height     uint64
	bodies     []item.Body
	incomplete bool
}

// Closing adds some to the event of the first final batch from a height on. They are incomplete if the caller has had no room for others.
func (f *Feed) Closing(height uint64, bodies []item.Body, incomplete bool) {
	if len(bodies) == 0 && !incomplete {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	room := MaxClosing
	for _, c := range f.closings {
		room -= len(c.bodies)
	}
	c := closing{height: height, incomplete: incomplete || len(bodies) > room}
	for _, body := range bodies[:min(room, len(bodies))] {
		c.bodies = append(c.bodies, slices.Clone(body)) // so that it keeps no segment in memory
	}
	if last := len(f.closings) - 1; last >= 0 && len(c.bodies) == 0 {
		f.closings[last].incomplete = true
	} else {
		f.closings = append(f.closings, c)
	}
}

// closedBy takes out the closings up to a height, as one.
func (f *Feed) closedBy(height uint64) closing {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := closing{height: height}
	f.closings = slices.DeleteFunc(f.closings, func(c closing) bool {
		if c.height <= height {
			all.bodies, all.incomplete = append(all.bodies, c.bodies...), all.incomplete || c.incomplete
		}
		return c.height <= height
	})
	return all
}

// final sends a batch's endings and then its event. The endings have the cursor from before it, so a reader that is cut off among them gets them all again.
func (s *subscriber) final(e *event) error {
	whole, sent := true, s.sent
	for _, part := range []struct {
		wanted bool
		send   func(*event) (bool, error)
	}{{s.wants.included, s.included}, {s.wants.expired, s.expired}} {
		if part.wanted {
			all, err := part.send(e)
			if whole = whole && all; err != nil {
				return err
			}
		}
	}
	if !whole {
		data, _ := json.Marshal(client.Gap{Reason: client.GapInEndings, Missed: 1}) // plain data, which always encodes
		if err := s.write(append(s.header("gap", e.cursorBefore(), len(data)), data...)); err != nil {
			return err
		}
	}
	switch {
	case s.wants.batch:
		return s.plain(e)
	case s.sent != sent:
		return s.alive(e.cursor())
	}
	return nil
}

func (s *subscriber) included(e *event) (whole bool, _ error) {
	if e.batch.Items == 0 {
		return true, nil
	}
	read := 0
	items, err := s.server.included.get(e.batch.Height, func() (*listing, int, error) {
		b, file, err := s.server.readBatch(e.batch.Height)
		if read = len(file); err != nil {
			return nil, 0, err
		}
		return listingIn(b, read), read + listingBytes*b.Len(), nil
	})
	if err != nil {
		return false, nil
	}
	picked, price := s.filter.pick(items, anyExpiry)
	if err := s.charge(read + price); err != nil || picked == nil {
		return true, err
	}
	return true, s.inFrames("included", e.cursorBefore(), e.batch.Height, picked)
}

func listingIn(b *batch.Batch, bytes int) *listing {
	bodies := make([]item.Body, 0, b.Len())
	for _, body := range b.Items() {
		bodies = append(bodies, body)
	}
	return newListing(slices.Values(bodies), len(bodies), bytes)
}

func (s *subscriber) expired(e *event) (whole bool, _ error) {
	if whole = !e.incomplete; e.items == nil {
		return whole, nil
	}
	picked, price := s.filter.pick(e.items, anyExpiry)
	if err := s.charge(price); err != nil || picked == nil {
		return whole, err
	}
	for bodies := range slices.Chunk(slices.Collect(picked), chunkItems) {
		fates := s.endingsOf(bodies)
		var never []item.Body
		for i, f := range fates {
			if whole = whole && f.Ends(); f.Outcome == chain.Never {
				never = append(never, bodies[i])
			}
		}
		if fates == nil {
			return false, nil
		}
		if err := s.items("expired", e.cursorBefore(), e.batch.Height, slices.Values(never)); err != nil {
			return false, err
		}
	}
	return whole, nil
}

// endingsOf returns nil if the node can't tell some of the fates in time.
func (s *subscriber) endingsOf(bodies []item.Body) []chain.Reply {
	questions := make([]chain.Question, len(bodies))
	for i, body := range bodies {
		questions[i] = chain.Question{ID: body.ID(), Expiry: body.Expiry()}
	}
	ctx, cancel := context.WithTimeout(s.request.Context(), fatesPatience)
	defer cancel()
	for {
		fates, err := s.server.fates(s.request.WithContext(ctx), questions)
		if err == nil && !slices.ContainsFunc(fates, func(f chain.Reply) bool { return !f.Told() }) {
			return fates
		}
		if !wait.For(ctx, lookInterval) {
			return nil
		}
	}
}
