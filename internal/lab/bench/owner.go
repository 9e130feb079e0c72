package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// keptBatches keeps a builder's folder to about 300 MB at rated load.
	keptBatches = 16
	// sealMargin is how long the items of a requested batch must still live.
	sealMargin = 3 * set.DefaultTick
)

// owner uses a builder as its owner would: it follows the stream, and asks for a batch.
type owner struct {
	*stage
	api *client.Node

	mu      sync.Mutex
	covered map[set.RowID]set.Bitmap
}

// follow records what the builder announces, until ctx ends. A builder that is not ready yet refuses streams, or ends them.
func (o *owner) follow(ctx context.Context) error {
	for event := range o.api.Follow(ctx, client.FromOldest) {
		switch {
		case event.Gap != nil:
			return errors.New("the builder's stream has a gap")
		case event.Covered != nil:
			if err := o.record(event.Covered); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (o *owner) record(covered *client.Covered) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range covered.Segments {
		made := o.world.segment(s.Name)
		if made == nil || made.Digest() != s.Digest || !slices.Equal(s.Items, alive(made, covered.At)) {
			return fmt.Errorf("the builder announced a segment %v that its origin did not make", s.Name)
		}
		row := o.covered[s.Row()]
		row.Add(s.Origin)
		o.covered[s.Row()] = row
	}
	return nil
}

// alive lists the items that a stream announces of a segment: those that have not expired.
func alive(s *set.Segment, at item.Time) (ids []item.ID) {
	for _, body := range s.Items() {
		if body.Expiry() > at {
			ids = append(ids, body.ID())
		}
	}
	return ids
}

// complete reports whether the builder has announced all that it should have.
func (o *owner) complete() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	at := now()
	maps.DeleteFunc(o.covered, func(id set.RowID, _ set.Bitmap) bool { return id.Tick < o.world.oldest(at) })
	return o.covers(at, func(id set.RowID) set.Bitmap { return o.covered[id] })
}

// seal asks for one batch of up to limit covered items, verifies it, and returns
// its size and the time from the request to the last byte of the file.
func (o *owner) seal(ctx context.Context, limit int) (items int, took time.Duration, err error) {
	ids, asked := o.sealable(limit), time.Now()
	file, err := o.api.Seal(ctx, client.SealRequest{Items: ids})
	if problem := client.AsProblem(err); problem != nil && problem.Refused() { // as an owner would, once; the time counts
		ids = o.sealable(limit)
		file, err = o.api.Seal(ctx, client.SealRequest{Items: ids})
	}
	if err != nil {
		return 0, 0, err
	}
	took = time.Since(asked)
	sealed, err := batch.Read(bytes.NewReader(file))
	if err != nil {
		return 0, 0, err
	}
	if sealed.Len() != len(ids) {
		return 0, 0, fmt.Errorf("the batch has %d of the %d items that were asked for", sealed.Len(), len(ids))
	}
	return len(ids), took, sealed.Verify(o.world.network, o.verifier)
}

// sealable lists items of the rows that are complete, youngest first.
func (o *owner) sealable(limit int) (ids []item.ID) {
	at := now()
	for t := set.DefaultCadence.At(at.Add(-longestRoute)); t >= o.world.oldest(at); t-- {
		rows := slices.DeleteFunc(slices.Clone(o.world.tick(t)), func(r *set.Row) bool { return r == nil })
		for s := range must(set.FromRows(rows)).Segments() {
			for _, body := range s.Items() {
				if len(ids) < limit && body.Expiry() > at.Add(sealMargin) {
					ids = append(ids, body.ID())
				}
			}
		}
	}
	return ids
}
