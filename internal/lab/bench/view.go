package bench

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// grace is how much later than the timing model says the subject may cover a
// segment. The model is exact but for pulls that just miss a tick.
const grace = 2 * set.DefaultTick

// view is what one peer has been told of a relay's set. It checks all of it
// against the world, and takes nothing on the relay's word.
type view struct {
	*stage
	rows    map[set.RowID]viewRow
	cutoff  item.Time
	pending []int // how many segments each unanswered pull is still owed

	// coveredAt is the cutoff of the latest proof that covered all it should have.
	coveredAt atomic.Int64
}

type viewRow struct {
	root    item.Hash
	origins set.Bitmap
	checked bool
}

func (v *view) origins(id set.RowID) set.Bitmap { return v.rows[id].origins }

func (v *view) offered(offer *wire.Offer) {
	v.cutoff = offer.Cutoff
	for _, change := range offer.Rows {
		if change.Root == (item.Hash{}) {
			delete(v.rows, change.RowID)
		} else {
			v.rows[change.RowID] = viewRow{root: change.Root, origins: v.origins(change.RowID).Or(change.Added).Minus(change.Dropped)}
		}
	}
}

// pull returns the request for the young segments of an offer that the peer
// takes from this relay and was not pushed, or nil if there are none.
func (v *view) pull(offer *wire.Offer, takes func(origin genesis.Node) bool) *wire.Pull {
	pushed := must(set.Of(offer.Pushed...))
	pull, owed := new(wire.Pull), 0
	for _, change := range offer.Rows {
		ask := wire.RowPull{RowID: change.RowID}
		for origin := range change.Added.Minus(pushed.Row(change.RowID).Origins()).All() {
			if takes(v.world.relay(change.Cell(origin))) && offer.Cutoff.Sub(set.DefaultCadence.Start(change.Tick)) < longestRoute {
				ask.Whole.Add(origin)
			}
		}
		if n := ask.Whole.Len(); n > 0 {
			pull.Rows, owed = append(pull.Rows, ask), owed+n
		}
	}
	if owed == 0 {
		return nil
	}
	v.pending = append(v.pending, owed)
	return pull
}

func (v *view) answered(answer *wire.Segments) error {
	if len(v.pending) == 0 {
		return errors.New("the relay answered no pull")
	}
	if left := v.pending[0] - len(answer.Segments); left != 0 && answer.Bytes() < wire.AnswerBytes(v.genesis) {
		return fmt.Errorf("the relay left out %d segments that it had just offered", left)
	}
	v.pending = v.pending[1:]
	return v.delivered(answer.Segments)
}

func (v *view) delivered(segments []*set.Segment) error {
	for _, s := range segments {
		if made := v.world.segment(s.Name()); made == nil || s.IsStub() || made.Digest() != s.Digest() {
			return fmt.Errorf("the relay sent a segment %v that its origin did not make", s.Name())
		}
	}
	return nil
}

// proved checks a proof of the last offer. Being incomplete is no error in
// itself, since a relay starts by catching up; it shows in coveredAt.
func (v *view) proved(p proof.Proof, arrived item.Time) error {
	var heads []set.Head
	for id, row := range v.rows {
		heads = append(heads, set.Head{RowID: id, Root: row.root})
		if !row.checked && !v.hasRoot(id, row) {
			return fmt.Errorf("the root of the relay's row %v is not that of the segments it offered", id)
		}
		row.checked = true
		v.rows[id] = row
	}
	slices.SortFunc(heads, func(a, b set.Head) int { return a.Compare(b.RowID) })
	if err := v.verifier.Verify(set.Statement{Root: set.Root(heads), Cutoff: v.cutoff}, p); err != nil {
		return fmt.Errorf("the relay's proof: %w", err)
	}
	if !v.patient && len(v.pending) > int(longestRoute/set.DefaultTick) {
		return fmt.Errorf("the relay has left %d pulls unanswered", len(v.pending))
	}
	if arrived.Sub(v.cutoff).Abs() < grace && v.covers(v.cutoff, v.origins) {
		v.coveredAt.Store(int64(v.cutoff))
	}
	return nil
}

func (v *view) hasRoot(id set.RowID, offered viewRow) bool {
	made := v.world.row(id)
	if !offered.origins.Within(made.Origins()) {
		return false
	}
	var segments []*set.Segment
	for origin := range offered.origins.All() {
		segments = append(segments, made.Segment(origin))
	}
	row, err := set.NewRow(segments)
	return err == nil && row.Head().Root == offered.root
}

// covers reports whether the subject's rows have every live segment that should
// have reached it by a time.
func (s *stage) covers(at item.Time, held func(set.RowID) set.Bitmap) bool {
	took := func(origin genesis.Node) time.Duration { return s.toSubject[origin].took + grace }
	for t := s.world.oldest(at); t <= set.DefaultCadence.At(at); t++ {
		for _, shard := range shards(s.genesis, s.subject) {
			if id := (set.RowID{Tick: t, Shard: shard}); !s.world.part(id, at, took).Origins().Within(held(id)) {
				return false
			}
		}
	}
	return true
}
