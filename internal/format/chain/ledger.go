package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/parallel"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// DraftTime is about how long Draft takes for each item, at a builder that can spare half of its cores. It is part of sealing.
func DraftTime(cores int) time.Duration {
	return 1500 * time.Nanosecond / time.Duration(max(1, min(cores, 8)/2))
}

// Horizon is how far beyond a batch's time its items may expire: the longest
// lifetime, and slack for clocks. Older batches have no bearing on a new one.
const Horizon = item.MaxLifetime + 10*time.Second

// ErrUnfit means that no batch may be made of a set, or at a time.
var ErrUnfit = errors.New("not fit for the next batch")

// Ledger is the chain's whole state: the included items whose expiries are not closed.
// It follows from the batches within Horizon of the tip, so a builder that
// joins needs those, and no snapshot. The zero value is the ledger at genesis.
//
// It may have had to skip a batch. The invariant is that it has every included
// item whose expiry is open and after its own blank, or that item's tag, and drafts no other.
type Ledger struct {
	changing     sync.RWMutex // for Includes, Had and Check; nothing else runs beside a change
	tip          Head
	gaps, blanks lack       // since it last skipped a batch
	recalled     []recalled // the batches between its blank and its gap
	live         inclusions
	taken        taken
	dates        dates
	drafted      *Census // the last draft's, which is most often the next batch's
}

// Tip returns the head of the last batch that was applied.
func (l *Ledger) Tip() Head { return l.tip }

// Draft is the next block, and the batch that it stands for.
type Draft struct {
	Block
	Batch *batch.Batch
}

// Draft derives the next batch from an aggregate, whose cutoff becomes its
// date and its cleared time. It does not check the proof, and does not change what the ledger has.
func (l *Ledger) Draft(network item.Network, limits Limits, builder int, a proof.Aggregate) (*Draft, error) {
	return l.DraftWith(Head{}, nil, network, limits, builder, a)
}

// DraftWith is Draft with another head's idea of what is lost and barred, which it takes if it has had that idea itself.
// It takes that head's cleared time too, if it has one: see [Watch]. A roster, if there is one, says which segments are void.
func (l *Ledger) DraftWith(claimed Head, seats *roster.Roster, network item.Network, limits Limits, builder int, a proof.Aggregate) (*Draft, error) {
	at := cmp.Or(claimed.Cleared(), a.Cutoff)
	items, segments, err := l.measure(seats, limits, at, a)
	if err != nil {
		return nil, err
	}
	head := l.tip.next(at, a.Cutoff)
	head.Lost = l.gaps.choose(l.tip, l.Gap(), l.tip.Lost, claimed.Lost) // its census may close what a run included
	head.Barred = l.blanks.choose(head, l.Blank(), Loss{}, claimed.Barred)
	head.Builder, head.Root, head.Roster = uint32(builder), a.Statement().Root, l.tip.Roster
	if l.tip.Height > 0 {
		head.Parent, head.Amendment = l.tip.Hash(), l.tip.lastAmendment()
	}
	l.drafted = nil // two need not be held at once
	l.drafted = l.census(head)
	head.Census = l.drafted.Root()
	b := &batch.Batch{Network: network, Height: head.Height, Builder: builder, Time: head.Date(), Proof: a.Proof}
	rows := make([]draftedRow, len(a.Set.Rows()))
	b.Parts = slices.Grow(b.Parts, segments)
	for i, row := range a.Set.Rows() {
		from := len(b.Parts)
		b.Parts = b.Parts[:from+len(row.Segments())]
		rows[i] = draftedRow{Row: row, parts: b.Parts[from:]}
	}
	parallel.Each(len(rows), items, func(i int) { l.sift(&head, &rows[i]) })
	b.DropRepeats()
	parallel.Each(len(rows), items, func(i int) { rows[i].tag(head.Root) })
	settler := settler{root: head.Root, printer: printerFor(head.Root), barring: head.bars(), seats: seats}
	for _, row := range rows {
		settler.add(row.Row, row.repeats, row.tags, row.deferred)
		head.Items, head.LastExpiry = head.Items+uint32(len(row.tags)/tagBytes), max(head.LastExpiry, row.lastExpiry)
	}
	encoded, root := settler.finish()
	head.Included, head.Settlement = IncludedIn(b).Root(), root
	settlement, err := ParseSettlement(head, encoded)
	return &Draft{Block{Head: head, Settlement: settlement, Proof: a.Proof}, b}, err
}

// A draftedRow is what one row comes to in a batch.
type draftedRow struct {
	*set.Row
	parts         []batch.Part
	repeats, tags []byte
	deferred      set.Bitmap
	lastExpiry    item.Time
}

// sift fills in a row's parts, with the items that are live and in no earlier batch.
func (l *Ledger) sift(head *Head, row *draftedRow) {
	var lastExpiry item.Time
	for i, s := range row.Segments() {
		position := -1
		row.parts[i] = batch.NewPart(s, func(id item.ID, body item.Body) bool {
			position++
			expiry := body.Expiry()
			if head.tooLateFor(expiry) {
				if expiry > head.Date() && !head.Closed(expiry) {
					row.deferred.Add(s.Name().Origin)
				}
				return false
			}
			if earlier := l.includedAt(id, expiry); earlier != 0 {
				row.repeats = appendRepeat(row.repeats, s.Name().Origin, position, head.Height-earlier)
				return false
			}
			lastExpiry = max(lastExpiry, expiry)
			return true
		})
	}
	row.lastExpiry = lastExpiry
}

func (r *draftedRow) tag(root item.Hash) {
	included := batch.Batch{Parts: r.parts}
	tags := make([]byte, 0, tagBytes*included.Len())
	for id := range included.Items() {
		t := tagOf(root, id)
		tags = append(tags, t[:]...)
	}
	r.tags = tags
}

// Includes reports whether a batch has a live item; and if not, whether one may whose tags are lacking.
// Unlike the other methods, it may be called at any time.
func (l *Ledger) Includes(id item.ID, expiry item.Time) (does, may bool) {
	l.changing.RLock()
	defer l.changing.RUnlock()
	return l.includedAt(id, expiry) != 0, expiry <= l.Blank().Until
}

// includedAt returns the height of the batch that included a live item, or 0.
func (l *Ledger) includedAt(id item.ID, expiry item.Time) uint64 {
	if height := l.live.height(id, expiry); height != 0 {
		return height
	}
	for _, r := range l.recalled {
		if r.includes(id, expiry) {
			return r.height
		}
	}
	return 0
}

// measure counts an aggregate's items, and checks it against a batch's limits.
func (l *Ledger) measure(seats *roster.Roster, limits Limits, at item.Time, a proof.Aggregate) (items, segments int, err error) {
	if at < l.tip.Cleared().Add(minGap) || at > a.Cutoff {
		return 0, 0, fmt.Errorf("%w: time %d is not after the last batch's, %d, or is after its date, %d", ErrUnfit, at, l.tip.Cleared(), a.Cutoff)
	}
	if fit := l.tip.fit(a.Cutoff); fit != a.Cutoff {
		return 0, 0, fmt.Errorf("%w: date %d is just before the first of a far run, %d", ErrUnfit, a.Cutoff, fit)
	}
	dateOf := func(height uint64) item.Time { return cmp.Or(l.dates.of(height), a.Cutoff) }
	for s := range a.Set.Segments() {
		if !Fits(s, a.Cutoff) {
			return 0, 0, fmt.Errorf("%w: segment %v has no bodies, or outlives the horizon of %v", ErrUnfit, s.Name(), Horizon)
		}
		if seats != nil && seats.Lapsed(s, dateOf) {
			return 0, 0, fmt.Errorf("%w: segment %v is signed by a key that did not have the seat", ErrUnfit, s.Name())
		}
		if err := l.checkLinks(seats, s, a.Set, a.Cutoff, limits.Tick); err != nil {
			return 0, 0, err
		}
		if segments, items = segments+1, items+s.Len(); seats != nil && seats.Void(s) {
			segments++
		}
	}
	if segments > limits.Segments || items > limits.Items {
		return 0, 0, fmt.Errorf("%w: %d items in %d segments, at most %d in %d", ErrUnfit, items, segments, limits.Items, limits.Segments)
	}
	return items, segments, nil
}

// Fits reports whether a segment may be in a batch of that time.
func Fits(s *set.Segment, at item.Time) bool { return !s.IsStub() && s.Expiry() <= at.Add(Horizon) }

func (l *Ledger) census(head Head) *Census {
	count := 0
	for _, b := range l.live.batches {
		for range b.closing(head) {
			count++
		}
	}
	c := &Census{entries: make([]entry, 0, count)}
	for _, b := range l.live.batches {
		if head.Lost.Height < b.height {
			c.add(b.height, b.items, b.closing(head))
		}
	}
	c.close()
	return c
}

// Apply adds the next finalized batch, which must be the head's, and returns
// its census. A ledger that begins in mid-chain cannot make the census until it
// has applied Horizon's worth of batches, and returns nil until then.
func (l *Ledger) Apply(head Head, b *batch.Batch) *Census {
	census := l.drafted
	if census == nil || census.Root() != head.Census {
		census = l.census(head)
	}
	l.live.add(head, b, head, &l.changing) // first, so that no reader finds the tip without its items
	l.changing.Lock()
	defer l.changing.Unlock()
	l.live.close(head)
	l.recalled = slices.DeleteFunc(l.recalled, func(r recalled) bool { return !head.needs(Loss{r.height, r.until}) })
	l.gaps.bound(head)
	l.blanks.bound(head)
	l.dates.note(l.tip, head)
	l.taken.add(l.tip, head, b)
	l.tip, l.drafted = head, nil
	if census.Root() != head.Census {
		return nil
	}
	return census
}

// Open decodes a file, and checks that it is a valid batch and the one that the head stands for. It is
// all that a client checks beside the commit, so builders vote for no other. For hashed, see batch.Open.
func (h Head) Open(file []byte, network item.Network, system proof.System, hashed *batch.Batch) (*batch.Batch, error) {
	b, statement, err := batch.Open(file, network, system, hashed)
	switch {
	case err != nil:
		return nil, err
	case b.Height != h.Height || b.Builder != int(h.Builder):
		return nil, fmt.Errorf("%w: batch %d of builder %d, under the head of batch %d of builder %d", ErrMalformed, b.Height, b.Builder, h.Height, h.Builder)
	case statement != h.Statement():
		return nil, fmt.Errorf("%w: the batch's segments or time are not those of head %d", ErrMalformed, h.Height)
	case b.Len() != int(h.Items) || IncludedIn(b).Root() != h.Included:
		return nil, fmt.Errorf("%w: the batch's %d items are not the %d of head %d", ErrMalformed, b.Len(), h.Items, h.Height)
	case HashOf(b.Order) != h.Order:
		return nil, fmt.Errorf("%w: the batch's order is not that of head %d", ErrMalformed, h.Height)
	}
	return b, nil
}
