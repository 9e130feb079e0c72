package replica

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// An orphan is a segment on the disk that the builder can't count on a batch to take: its key had been removed, or another
// segment has its name. Its relay may be gone, so the builder bequeaths it.
//
// Invariant: an orphan is offered to each turn's heir until every item in it has expired, or has been synced in another segment.
// However many there are, a builder sends one bequest of bounded size to each shard in a turn.
const (
	// waitTicks lets a twin that is alive salvage its own segment first.
	waitTicks = 4
	// In the first quietTicks of a turn, what the last heir has salvaged is still on its way. In the last, a bequest would be too late.
	quietTicks = 3
	// A bequest has up to bequestCeilings of a segment's most items, which an heir can take in a turn, from up to bequestInputs proofs.
	bequestCeilings, bequestInputs = 4, 8
)

type orphanage struct {
	orphans []*orphan // oldest first
	adopted map[item.Hash]bool
	awaited map[item.ID]bool // the orphans' items that have not come again
	turns   map[int]set.Tick // by shard: when the turn of its last bequest ends
}

type orphan struct {
	*set.Segment
	under *fold.Whole // nil while it is live
	since uint64      // in ticks
}

// drawn is a bequest whose proof has been made.
type drawn struct{ bequest.Offer }

func newOrphanage() orphanage {
	return orphanage{adopted: map[item.Hash]bool{}, awaited: map[item.ID]bool{}, turns: map[int]set.Tick{}}
}

// outrivalled reports whether a batch has given a live segment's name to another. Only the builders that had it first could propose it.
func (l *Log) outrivalled(s *set.Segment) bool {
	name := s.Name()
	return l.mesh.Pool().Shard(name.Shard).Equivocators.Has(name.Origin) && l.live(s) && l.mesh.Chain().Outrivalling(s) != nil
}

// displaced reports whether a segment that is not settled can't become live.
func (l *Log) displaced(s *set.Segment) bool {
	name := s.Name()
	return !l.live(s) && s.Expiry() > l.mesh.Time() && (l.mesh.Roster().Void(s) || l.mesh.Pool().Find(name.Row()).Known.Has(name.Origin))
}

func (l *Log) adopt(s *set.Segment, under *fold.Whole) {
	if l.adopted[s.Digest()] {
		return
	}
	l.adopted[s.Digest()], l.orphans = true, append(l.orphans, &orphan{s, under, l.mesh.Ticks()})
	rival := l.mesh.Chain().Outrivalling(s)
	for _, id := range s.EachID() {
		if rival == nil || !rival.Settlement.Tags(s.Name().Row(), id) { // or else its client has tried both twins
			l.awaited[id] = true
		}
	}
}

// cameAgain takes segments that have been synced, so that the builder answers for those in turn. One that is only live may turn out void and leave no trace.
func (l *Log) cameAgain(segments []*set.Segment) {
	if len(l.awaited) == 0 {
		return
	}
	for _, s := range segments {
		if l.adopted[s.Digest()] { // it has only been written again, after a restart
			continue
		}
		for _, id := range s.EachID() {
			delete(l.awaited, id)
		}
	}
}

// forgetOrphans drops those that have expired or been settled after all, and the live ones that have left the pool for any other reason.
func (l *Log) forgetOrphans() {
	over := func(o *orphan) bool {
		if o.under == nil {
			return !l.live(o.Segment)
		}
		return !l.displaced(o.Segment) || l.mesh.Chain().Settling(o.Segment) != nil
	}
	if !slices.ContainsFunc(l.orphans, over) {
		return
	}
	l.orphans = slices.DeleteFunc(l.orphans, over)
	was := l.awaited
	l.adopted, l.awaited = map[item.Hash]bool{}, map[item.ID]bool{}
	for _, o := range l.orphans {
		l.adopted[o.Digest()] = true
		for _, id := range o.EachID() {
			if was[id] {
				l.awaited[id] = true
			}
		}
	}
}

func (l *Log) owed(o *orphan) bool {
	ids := o.IDs()
	for position, body := range o.Items() {
		if l.awaited[ids[position]] && body.Expiry() > l.mesh.Time() {
			return true
		}
	}
	return false
}

// Bequeath is for each tick in which the builder would see what an heir salvages.
func (l *Log) Bequeath() {
	now := l.mesh.Row()
	until := now - now%bequest.TurnTicks + bequest.TurnTicks
	if now%bequest.TurnTicks < quietTicks || until-now <= quietTicks || len(l.awaited) == 0 {
		return
	}
	due := map[int][]*orphan{}
	for _, o := range l.orphans {
		if shard := o.Name().Shard; l.turns[shard] != until && (o.under != nil || l.mesh.Ticks()-o.since >= waitTicks) && l.owed(o) {
			due[shard] = append(due[shard], o)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(due)) {
		heir, ok := bequest.HeirAt(l.cfg.Genesis, l.mesh.Roster(), shard, now)
		if e := l.extract(due[shard]); ok && e.Segments != nil {
			l.turns[shard] = until
			l.mesh.Emit(e.Task(core.LaneSpare, 0, func(a proof.Aggregate) core.Event {
				return drawn{bequest.Offer{Heir: heir, Bequest: bequest.Bequest{Input: a.Input(), Until: until}}}
			}))
		}
	}
}

// extract plans a proof of as many of one shard's orphans as a bequest may have, with their origins sharing the room.
func (l *Log) extract(orphans []*orphan) (e fold.Extract) {
	segments, under := make([]*set.Segment, len(orphans)), map[*set.Segment]*fold.Whole{}
	for i, o := range orphans {
		segments[i], under[o.Segment] = o.Segment, o.under
	}
	bequest.Fair(segments)
	room, live, named := bequestCeilings*l.cfg.Genesis.SegmentCeiling(), cells{}, map[set.Name]bool{}
	var inputs []*fold.Whole
	for _, s := range segments {
		input := under[s]
		fresh := input != nil && !slices.Contains(inputs, input)
		if s.Len() > room || named[s.Name()] || fresh && len(inputs) == bequestInputs {
			continue
		}
		if room, named[s.Name()] = room-s.Len(), true; fresh {
			inputs, e.Inputs = append(inputs, input), append(e.Inputs, input.Aggregate.Input())
		}
		if input == nil {
			live.put([]*set.Segment{s})
		} else {
			e.Segments = append(e.Segments, s)
		}
	}
	fromPool, _ := l.mesh.Folder().Extract(live.list(everything), l.mesh.Claims(), bequestInputs, wire.MaxExportBytes)
	return e.Join(fromPool)
}

// Estate is what a builder that has left the roster has to bequeath: all that it holds and no batch has settled, the orphans first.
func (l *Log) Estate() (lots []bequest.Lot) {
	places := map[*fold.Whole]int{}
	for _, o := range l.orphans {
		if o.under == nil || !l.owed(o) {
			continue
		}
		if _, listed := places[o.under]; !listed {
			places[o.under], lots = len(lots), append(lots, bequest.Lot{Under: o.under.Aggregate.Input()})
		}
		lots[places[o.under]].Segments = append(lots[places[o.under]].Segments, o.Segment)
	}
	a := l.mesh.Aggregate()
	return append(lots, bequest.Lot{Under: a.Input(), Segments: slices.DeleteFunc(slices.Collect(a.Set.Segments()), func(s *set.Segment) bool {
		return !l.live(s) || s.Expiry() <= l.mesh.Time()
	})})
}
