package replica

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// restoreTime bounds the fold that puts some replicas under one proof.
const restoreTime set.Ticks = 0.5

// reader goes through what earlier lives have left, and comes back to any record that has a segment which the pool lacks.
// It runs one task at a time, and holds one page of the log.
type reader struct {
	mayRestore bool
	busy       bool
	scanned    uint64         // the replicas of earlier lives up to this one have records, or need none
	page       []core.Replica // that it has read, and has yet to look at
}

// paged is the replicas after some Seq. If there are none, the disk had none up to another.
type paged struct {
	after, upTo uint64
	replicas    []core.Replica
	err         error
}

// restored is some segments from the disk under one new proof, and the replicas that did not verify.
type restored struct {
	proof.Aggregate
	invalid []uint64
}

// wantedBack reports whether a segment that is neither settled nor expired should be read from the disk.
func (l *Log) wantedBack(s *set.Segment) bool {
	return l.revivable(s) || l.displaced(s) && !l.orphans.Owns(s)
}

// displaced reports whether a segment that is not settled can't become live.
func (l *Log) displaced(s *set.Segment) bool {
	name := s.Name()
	return !l.live(s) && s.Expiry() > l.mesh.Time() && (l.mesh.Roster().Void(s) || l.mesh.Pool().Find(name.Row()).Known.Has(name.Origin))
}

func (l *Log) revivable(s *set.Segment) bool {
	id, pool := s.Name().Row(), l.mesh.Pool()
	return pool.Current(id) && !pool.Find(id).Known.Has(s.Name().Origin) && !l.mesh.Roster().Void(s)
}

func (l *Log) restore() {
	if l.busy || !l.mayRestore || l.cfg.Replicas == nil || !l.mesh.Folder().Keeps(&fold.Whole{From: l.cfg.Self}) {
		return
	}
	if wanted := l.wantedOfPage(); wanted != nil {
		l.busy = true
		l.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (core.Event, error) { return prove(wanted, system) }))
		return
	}
	e := paged{after: l.scanned, upTo: l.inherited}
	if l.scanned >= l.inherited {
		i := slices.IndexFunc(l.records, func(r *record) bool { return r.reread })
		if i < 0 {
			return
		}
		e.after, e.upTo = l.records[i].seq-1, l.records[i].seq
	}
	l.busy = true
	disk := l.cfg.Replicas
	l.mesh.Emit(core.Task{Lane: core.LaneSpare, Run: func(proof.System) core.Event {
		e.replicas, e.err = disk.Read(e.after)
		return e
	}})
}

// paged tries again at the next tick after an error. What the disk no longer has is forgotten.
func (l *Log) paged(e paged) {
	if l.busy = false; e.err != nil {
		return
	}
	if l.page = e.replicas; len(l.page) > 0 {
		e.upTo = l.page[0].Seq - 1
	}
	l.scanned = max(l.scanned, min(l.inherited, e.upTo))
	l.records = slices.DeleteFunc(l.records, func(r *record) bool { return r.reread && e.after < r.seq && r.seq <= e.upTo })
	l.restore()
}

// wantedOfPage returns as many replicas as one fold can take, each with only the segments that are wanted back. No two have one name.
func (l *Log) wantedOfPage() (wanted []core.Replica) {
	most, names := l.mesh.Folder().Within(l.cfg.Genesis.Tick().Of(restoreTime)), map[set.Name]bool{}
	for ; len(l.page) > 0 && len(wanted) < most; l.page = l.page[1:] {
		replica := l.page[0]
		i, found := l.search(replica.Seq)
		if l.scanned < replica.Seq && replica.Seq <= l.inherited {
			l.records, l.scanned = slices.Insert(l.records, i, &record{seq: replica.Seq}), replica.Seq
		} else if !found || !l.records[i].reread {
			continue
		}
		r := l.records[i]
		*r = record{seq: r.seq, segments: slices.Clone(replica.Segments)}
		l.sift(r)
		replica.Segments = nil
		for j, s := range r.segments {
			if l.live(s) {
				r.segments[j] = l.mesh.Live(s.Name()) // so that memory has it once
			} else if l.wantedBack(s) && !names[s.Name()] {
				replica.Segments, names[s.Name()] = append(replica.Segments, s), true
			}
		}
		if replica.Segments != nil {
			wanted = append(wanted, replica)
		}
	}
	if len(l.page) == 0 {
		l.page = nil
	}
	return wanted
}

// prove verifies the disk's proofs like anyone else's, so that no fold can fail on them. With a cutoff of 0, the new one covers all whatever the time.
func prove(replicas []core.Replica, system proof.System) (e restored, err error) {
	var all fold.Extract
	for _, r := range replicas {
		if err := system.Verify(r.Statement(), r.Proof); proof.Failed(err) {
			return e, err
		} else if err != nil {
			e.invalid = append(e.invalid, r.Seq)
		} else {
			all.Inputs, all.Segments = append(all.Inputs, r.Input), append(all.Segments, r.Segments...)
		}
	}
	if all.Inputs == nil {
		return e, nil
	}
	if e.Set, err = set.Of(all.Segments...); err == nil {
		e.Proof, err = system.Fold(proof.Fold{Inputs: all.Inputs, Output: e.Set})
	}
	return e, err
}

// restored makes live what can be, and adopts the rest. An origin's credit has no say: that paid for it once.
func (l *Log) restored(e restored) {
	l.busy = false
	l.records = slices.DeleteFunc(l.records, func(r *record) bool { return slices.Contains(e.invalid, r.seq) })
	var revived, displaced []*set.Segment
	claim := &fold.Whole{Aggregate: e.Aggregate, From: l.cfg.Self}
	for _, row := range slices.Backward(e.Set.Rows()) {
		for _, s := range row.Segments() {
			if l.revivable(s) {
				l.mesh.Pool().Row(row.ID()).Prove(s)
				revived = append(revived, s)
			} else if l.displaced(s) {
				displaced = append(displaced, s)
			}
		}
	}
	l.orphans.Adopt(e.Input(), displaced)
	l.mesh.Proven(claim, revived)
	l.restore()
}
