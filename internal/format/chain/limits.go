package chain

import (
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// quickSegments is how many a builder derives a batch from in about a tick.
	quickSegments = 160_000

	// signatureBytes is one ML-DSA-65 precommit in a commit, rounded up.
	signatureBytes = 3400
	// settledBytes is the most that a segment adds to a settlement: its print, its check, and a row of its own.
	settledBytes = 17
	// segmentBytes is what one adds to a batch's file, beside its items.
	segmentBytes = 80
)

// Limits bounds a network's blocks.
type Limits struct {
	// Items counts those in a batch's segments, included or not. A void segment counts as two of the Segments, since a settlement has its digest.
	Items, Segments int
	// NoticeBytes holds the largest batch's settlement, with a tag or a repeat for each of its items, its commit and an amendment.
	// The engine's headers bind it, so it must never change for an existing genesis.
	NoticeBytes int
	// CommitBytes is the part of that for the commit.
	CommitBytes int
	// BatchBytes holds its file, or its segments in any encoding.
	BatchBytes int
	// Tick dates the segments' links.
	Tick set.Cadence
}

// LimitsOf gives a block the room that genesis does, but never more than a client will read. A raise of the rating changes none of it.
func LimitsOf(g *genesis.Genesis) (l Limits) {
	cells := len(g.Relays) * int(2*g.BlockInterval()/g.Tick().Length())
	l.Items = g.BlockItems()
	l.Segments = min(l.Items, max(cells, quickSegments))
	l.CommitBytes = signatureBytes*len(g.Builders) + 4<<10
	l.NoticeBytes = settledBytes*l.Segments + max(tagBytes, repeatBytes)*l.Items + l.CertificateBytes()
	// This comes after NoticeBytes, which each commit binds and so may not change for a genesis.
	readable := (batch.MaxFileBytes - frameBytes(min(l.Segments, batch.MaxFileBytes/item.MaxSize))) / (item.MaxSize + 1)
	l.Items, l.Segments = min(l.Items, readable), min(l.Segments, readable)
	l.BatchBytes = (item.MaxSize+1)*l.Items + frameBytes(l.Segments)
	l.Tick = g.Tick()
	return l
}

// frameBytes holds all of a batch's file but its items.
func frameBytes(segments int) int { return segmentBytes*segments + 1<<20 }

// RatedBytes holds the file and the notice of a batch that has the rated load of some time, in the largest items.
func RatedBytes(g *genesis.Genesis, span time.Duration) int {
	items := 1 + int(span.Seconds()*float64(g.RatedItemsPerS))
	segments := min(items, len(g.Relays)*int(1+span/g.Tick().Length()))
	return (item.MaxSize+1+tagBytes)*items + (segmentBytes+settledBytes)*segments + g.ProofSizes().Most + LimitsOf(g).CertificateBytes()
}

// ForRating scales up a budget that suits 20,000 items a second. A lower rating keeps it, since proofs and commits are no smaller there.
func ForRating(g *genesis.Genesis, budget int) int {
	return max(budget, budget*g.RatedItemsPerS/20_000)
}

// CertificateBytes holds a head, with an amendment, and its commit.
func (l Limits) CertificateBytes() int { return l.CommitBytes + roster.MaxGrantBytes + 4<<10 }

// Interval is how long after a block the next is due. One that holds more than admission lets in between two may
// have left a backlog, behind which new items would expire. So the next follows it at once.
//
// Copies and expired items take room too, and only its batch shows those. That is nil for a builder that does not have it at hand.
func Interval(g *genesis.Genesis, last *Notice, b *batch.Batch) time.Duration {
	l, items := LimitsOf(g), int(last.Head.Items)
	if b != nil {
		items = 0
		for _, p := range b.Parts {
			items += len(p.Entries)
		}
	}
	if 8*items > 5*l.Items || last.Settlement.Len() >= l.Segments { // 125% of one interval, of the two that fit
		return 0
	}
	return g.BlockInterval()
}

// leastGap is the longest time between blocks that an item of the least life can wait out, after its usual way.
const leastGap set.Ticks = 4

// Leeway is how long before it is due a block is proposed, if its proposer holds an item that can't wait. Any client can cause
// that, so it is at most a third of the interval. With a longer interval, the least lifetime allows for the wait instead.
func Leeway(g *genesis.Genesis) time.Duration {
	if g.MinLifetime() > g.Tick().Of(genesis.Delivery) {
		return 0
	}
	return max(0, g.BlockInterval()-g.Tick().Of(leastGap))
}

// PressedPoll is how often a proposer looks for such an item meanwhile.
const PressedPoll set.Ticks = 0.25
