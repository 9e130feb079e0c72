package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// spareFrom submissions in a tick have 8 MB of proofs, and a checkpoint in their place has one. A relay with fewer needs only one core.
	spareFrom = 64
	// A bundle of sparedItems pays 2 KB for each item's part of its proof, so it is logged like any other.
	sparedItems = 64
	// savedWithin leaves the refusal of an item that is still not on the disk its way to the client.
	savedWithin = checkedWithin + syncWithin
	// Deadlines that are within together of each other are met in one wake, since each wake looks at all who wait.
	together = 20 * time.Millisecond
)

// sparing keeps a busy relay's proofs out of its log, if their clients ask for `replicated`. Those wait for the tick's fold anyway,
// and the checkpoint that follows the fold has all their items under one proof. See journal/sparing-the-log.md.
//
// Invariant: a spared item is carried at once, but is taken only when the disk has it with a proof. If the checkpoint has
// not come within AnswerWithin, the outbox logs the item after all. So `unconfirmed` still means logged.
type sparing struct {
	maySpare     func() bool
	lately, mean float64    // the submissions that could be spared: in this tick, and in recent ones
	unsaved      []*request // whose items the disk lacks, oldest first
	copies       int        // among those, that took no room
	savesSeen    uint64
}

func (s *sparing) tick() { s.lately, s.mean = 0, s.mean+(s.lately-s.mean)/4 }

// Busy reports whether the relay would gain by sparing its log.
func (s *sparing) Busy() bool { return s.mean >= spareFrom }

// spares is for each submission that is taken. It spares only new items, since any other's story may have been told.
func (in *Ingress) spares(q *request) bool {
	if q.Ack != core.AckReplicated || len(q.ids) >= sparedItems || in.mesh.Steady()+in.cfg.Genesis.Tick().Length() >= q.logBy() {
		return false
	}
	in.lately++
	return in.Busy() && in.maySpare() && !slices.ContainsFunc(q.ids, func(id item.ID) bool { return in.beingLogged(id) || in.status.Standing(id).Known })
}

func (q *request) logBy() time.Duration { return q.began + AnswerWithin }

func (in *Ingress) spare(e entry) {
	in.mesh.Emit(core.Spared(e.Log))
	e.from.spared = e.Seq
	in.enqueue(e)
	in.taken(e.from)
}

// awaitsDisk holds a submission if it has a spared item that the disk lacks, and reports whether it has.
func (in *Ingress) awaitsDisk(q *request) bool {
	switch {
	case !in.status.Unsaved(q.ids):
		return false
	case !q.took && in.copies >= maxRepeats:
		in.answer(q, errUnsynced)
		return true
	case !q.took:
		in.copies++
	}
	q.Proof, q.awaited, in.unsaved = nil, q.ids[0], append(in.unsaved, q)
	in.mesh.WakeBy(q.logBy())
	return true
}

// tendUnsaved is for each wake, and for when the disk has taken some spared items.
func (in *Ingress) tendUnsaved() {
	now, saved := in.mesh.Steady()+together, []*request(nil)
	var late uint64
	in.savesSeen = in.status.Saves()
	in.unsaved = slices.DeleteFunc(in.unsaved, func(q *request) bool {
		switch {
		case !in.status.Unsaved(q.ids):
			saved = append(saved, q)
		case now >= q.began+savedWithin:
			in.answer(q, errUnsynced)
		case now >= q.logBy():
			late = max(late, q.spared)
			in.mesh.WakeBy(q.began + savedWithin)
			return false
		default:
			in.mesh.WakeBy(q.logBy())
			return false
		}
		if !q.took {
			in.copies--
		}
		return true
	})
	if late > 0 {
		in.outbox.LogSpared(late)
	}
	for _, q := range saved {
		in.taken(q)
	}
}

var errUnsynced = core.Refuse(core.CodeDisk, "this relay's disk did not sync the item in time; try again, or try another")
