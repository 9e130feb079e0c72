package sim

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/set"
)

// spotCheckEvery is how many of a builder's announcements go by for each whose proof is checked.
const spotCheckEvery = 64

// lapsePoll is how often a builder that has been ready is asked whether it still is.
const lapsePoll = 200 * time.Millisecond

// watchReady records a builder's lapses, for the rest of its life.
func (p *process) watchReady() {
	if p.builder == nil {
		return
	}
	p.later(lapsePoll, func() {
		if status := p.machine.Status(); status.Ready {
			p.recorder.Ready(p.node, record.At(p.now))
		} else {
			p.recorder.NotReady(p.node, record.At(p.now), status.NotReady)
		}
		p.watchReady()
	})
}

// watchLoss has a relay's pool looked into when others lose their disks, and again
// once what they had already sent has arrived.
func (h *host) watchLoss(o *scenario.Outage) {
	for _, at := range []time.Duration{o.From, o.From + h.plan.Tick().Of(2)} {
		h.after(at-h.now, func() {
			if p := h.process; p != nil && p.relay != nil {
				p.recordHolding(o)
			}
		})
	}
}

func (p *process) recordHolding(o *scenario.Outage) {
	lost, shard := map[int]bool{}, p.plan.Seat(p.node).Shard
	for _, node := range o.Nodes {
		if !p.plan.IsBuilder(node) && p.plan.Seat(node).Shard == shard {
			lost[p.plan.Seat(node).Origin] = true
		}
	}
	if len(lost) == 0 {
		return
	}
	holding := record.Holding{Relay: p.node, At: record.At(p.now)}
	for _, s := range p.relay.Mesh().Page(set.Name{}, math.MaxInt) {
		if lost[s.Name().Origin] {
			holding.Items = append(holding.Items, p.numbersOf(s)...)
		}
	}
	slices.Sort(holding.Items)
	p.recorder.Holding(holding)
}

// covered records a builder's announcement.
func (p *process) covered(segments []*set.Segment) {
	if p.coverage == nil {
		p.coverage = &record.Coverage{Builder: p.node, Started: record.At(p.started)}
		p.recorder.With(func(r *record.Record) { r.Coverage = append(r.Coverage, p.coverage) })
	}
	p.background.start(p.charge(cost.BuilderItem, itemsIn(segments)), nothing)
	p.chargeLab(cost.ObservedItem, itemsIn(segments), nothing)
	for _, s := range segments {
		for _, number := range p.numbersOf(s) {
			p.coverage.Mark(number, record.At(p.now))
		}
	}
	if p.announced++; p.announced%spotCheckEvery == 1 && len(segments) > 0 {
		p.spotCheck(segments[len(segments)-1])
	}
}

func itemsIn(segments []*set.Segment) (items int) {
	for _, s := range segments {
		items += s.Len()
	}
	return items
}

// numbersOf lists the plan's items in a segment. Every builder asks about the same segments.
func (w *world) numbersOf(s *set.Segment) []int32 {
	if s.IsStub() {
		return nil
	}
	if known, ok := w.numbers.Load(s.Digest()); ok {
		return known.([]int32)
	}
	var numbers []int32
	for _, id := range s.IDs() {
		if number, ok := w.index.Lookup(id); ok {
			numbers = append(numbers, number)
		}
	}
	w.numbers.Store(s.Digest(), numbers)
	return numbers
}

// spotCheck asks for the evidence behind a segment's longest-lived item, and verifies it.
func (p *process) spotCheck(s *set.Segment) {
	if s.Expiry() <= wallAt(p.now+p.genesis.Tick().Of(genesis.Delivery)) {
		return
	}
	for _, body := range s.Items() {
		number, ours := p.index.Lookup(body.ID())
		if !ours || body.Expiry() != s.Expiry() {
			continue
		}
		check := record.SpotCheck{Builder: p.node, Item: number, At: record.At(p.now)}
		if evidence, ok := p.builder.Coverage(body.ID()); !ok {
			check.Failure = "the builder has no evidence for it"
		} else if err := evidence.Verify(body.ID(), p.standIn); err != nil {
			check.Failure = err.Error()
		}
		p.recorder.SpotCheck(check)
		return
	}
}

// sealed records a batch that a builder with no chain made.
func (p *process) sealed(e core.Sealed) {
	if e.Batch == nil {
		return
	}
	p.batches++
	p.shelve(e.Batch)
	entry := p.open(e.Batch)
	entry.Builder, entry.Height = p.node, p.batches
	entry.Sealed, entry.Seen = record.At(p.now), record.At(p.now)
	p.recorder.Batch(entry)
}

// open verifies a batch, and describes its contents.
func (w *world) open(b *batch.Batch) record.Batch {
	entry := record.Batch{Opened: true, Proposer: w.plan.Network.Relays + b.Builder, Timestamp: record.At(b.Time.Sub(wallAt(0)))}
	if err := b.Verify(w.network, w.standIn); err != nil {
		entry.Failure = err.Error()
	} else {
		entry.Digest = binary.BigEndian.Uint64(b.Proof)
	}
	for id := range b.Items() {
		if number, ours := w.index.Lookup(id); ours {
			entry.Items = append(entry.Items, number)
		} else {
			entry.Foreign++
		}
	}
	return entry
}

// wellFormed reports whether a real peer would read a message.
func (p *process) wellFormed(m wire.Message) bool {
	if m, ok := m.(*wire.Proof); ok {
		return p.genesis.ProofSizes().Has(m.Proof.Size()) && m.Proof.Size() != len(m.Proof)
	}
	p.encoded = wire.Append(p.encoded[:0], m)
	_, err := p.decoder.Decode(p.encoded)
	return err == nil && len(p.encoded) <= p.decoder.MaxSize()
}

// putInOrder removes the trace that threads left on the order of a record's
// lists. Entries with one key come from one host, and are in order already.
func putInOrder(r *record.Record) {
	sortBy(r.Answers, func(a record.Answer) int { return int(a.Seq)<<16 | int(a.Try) })
	sortBy(r.Stories, func(s record.Story) int { return int(s.Seq)<<16 | int(s.Try) })
	sortBy(r.Finals, func(f record.Final) int { return int(f.Item)<<32 | int(f.Heard) })
	sortBy(r.Lives, func(l record.Life) int { return l.Node })
	sortBy(r.Coverage, func(c *record.Coverage) int { return c.Builder })
	sortBy(r.SpotChecks, func(c record.SpotCheck) int { return c.Builder })
	sortBy(r.Batches, func(b record.Batch) int { return b.Builder })
	sortBy(r.Links, func(l record.Link) int { return l.Node })
	sortBy(r.Samples, func(s record.Sample) int { return s.Node })
	sortBy(r.Amendments, func(a record.Amendment) int { return int(a.Number) })
	sortBy(r.Lapses, func(l record.Lapse) int { return l.Builder })
	sortBy(r.Holdings, func(h record.Holding) int { return h.Relay })
}

func sortBy[T any](list []T, key func(T) int) {
	slices.SortStableFunc(list, func(a, b T) int { return cmp.Compare(key(a), key(b)) })
}
