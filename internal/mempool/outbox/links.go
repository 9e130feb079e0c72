package outbox

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A new segment links to the relay's replicated ones, so that no batch has it before them (set.Link).
//
// Invariant: a link names only a segment that the relay holds, and that over a third of the builders have vouched for.
// So no item waits for a segment that is late in a backlog, or that is lost while the item is not.

// tieWithin is the age in ticks at which a segment counts as backlog. A backlog's segments
// don't link to each other, so each would need a link of its own, and there is no room for that.
const tieWithin = 6

// ties is what the relay's next segment links to, which is at most set.MaxLinks.
type ties []tie

type tie struct {
	core.Tie
	implied item.Time // until then a later replicated segment waits for this one, so a link to that would do
}

// gain is for how long nothing else does the tie's work.
func (t tie) gain() item.Time { return t.Until - t.implied }

// add ties a replicated segment, in place of those that it waits for and outlives. If there is no room, the tie that gains least goes.
func (ts *ties) add(s *set.Segment, cadence set.Cadence) {
	for _, link := range s.Links() {
		name, _ := link.Target(s.Name(), cadence)
		if i := ts.index(name.Tick); i >= 0 {
			(*ts)[i].implied = max((*ts)[i].implied, s.Expiry())
		}
	}
	*ts = slices.DeleteFunc(*ts, func(t tie) bool { return t.gain() <= 0 || t.Tick == s.Name().Tick })
	if len(*ts) == set.MaxLinks {
		i := slices.Index(*ts, slices.MinFunc(*ts, func(a, b tie) int { return cmp.Compare(a.gain(), b.gain()) }))
		*ts = slices.Delete(*ts, i, i+1)
	}
	*ts = append(*ts, tie{Tie: core.Tie{Tick: s.Name().Tick, Until: s.Expiry()}})
}

func (ts ties) index(tick set.Tick) int {
	return slices.IndexFunc(ts, func(t tie) bool { return t.Tick == tick })
}

// linking is what links are made from.
type linking struct {
	ties     ties
	followed map[set.Name]bool // the live segments that have or had a tie
}

// Replicated is for a segment that has got enough vouchers. Awaited says that a submission is about to get that as its first answer.
func (o *Outbox) Replicated(s *set.Segment, awaited bool) {
	g := o.cfg.Genesis
	if g.Ordered && g.BlockInterval() > 0 && s.Term() == o.cfg.Term && (awaited || o.mesh.Row()-s.Name().Tick <= tieWithin) {
		o.dropSpentTies()
		o.linking.ties.add(s, g.Tick())
		o.linking.followed[s.Name()] = true
	}
}

// Follows reports whether all that the relay logs from now on will be in no earlier batch than one of its replicated segments.
func (o *Outbox) Follows(name set.Name) bool {
	return o.linking.followed[name] || o.mesh.Pool().Gone(name)
}

// dropSpentTies keeps them all while the log's items are being recovered, since peers may yet bring their segments back.
func (o *Outbox) dropSpentTies() {
	o.linking.ties = slices.DeleteFunc(o.linking.ties, func(t tie) bool { return !o.backlog && !o.holds(t.Tie) })
}

func (o *Outbox) holds(t core.Tie) bool {
	return o.mesh.Live(set.Name{Tick: t.Tick, Shard: o.seat.Shard, Origin: o.seat.Origin}) != nil
}

// Ties implements ingress.Outbox.
func (o *Outbox) Ties() (list []core.Tie) {
	o.dropSpentTies()
	for _, t := range o.linking.ties {
		list = append(list, t.Tie)
	}
	return list
}

// recoverTies takes those of the log's last record, which imply those of the records before it.
func (o *Outbox) recoverTies(items []core.Log) {
	if len(items) == 0 {
		return
	}
	o.linking.ties = nil
	for _, t := range items[len(items)-1].Ties {
		o.linking.ties = append(o.linking.ties, tie{Tie: t})
	}
}

// links returns those of a new segment.
func (o *Outbox) links(tick set.Tick) (links []set.Link) {
	for _, t := range o.Ties() {
		if age := tick - t.Tick; age > 0 && age <= set.MaxLinkTicks && o.holds(t) {
			links = append(links, set.NewLink(tick, t.Tick, t.Until, o.cfg.Genesis.Tick()))
		}
	}
	return links
}
