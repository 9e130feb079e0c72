package status

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// A judge is what ends stories: the chain, or the clock where there is no chain.
type judge interface {
	// tick ends the stories that it can, and ask sets about finding out more.
	tick()
	ask()
	// settledUntil is the time by which old stories go, if the clock is right.
	settledUntil() item.Time
	// unsure reports whether builders could tell the relay of an inclusion that it has forgotten.
	unsure(item.ID) bool
	// confirm is for an item whose story is an earlier life's, or that has none. It returns nil if a client may hear that.
	confirm(item.ID) *core.Refusal
}

// byClock is the judge where nobody will ever tell the relay anything, so each story ends undecided at its expiry.
type byClock struct{ *Tracker }

func (t byClock) tick()                       { t.sweep(abandoned) }
func (byClock) ask()                          {}
func (t byClock) settledUntil() item.Time     { return t.mempool.Time() }
func (byClock) unsure(item.ID) bool           { return false }
func (byClock) confirm(item.ID) *core.Refusal { return nil }

type byChain struct{ *Tracker }

func (t byChain) tick() {
	t.noteClosing()
	t.sweep(lapsed)
	t.followWitnesses()
	t.follower.Asker().Inquire(t.witnessedDoubts)
}

func (t byChain) ask() {
	t.askEvidence()
	t.follower.Asker().AskFurther()
	t.pursue()
}

func (t byChain) settledUntil() item.Time {
	return min(t.mempool.Time(), t.outworn.Add(core.StoryRetention))
}

func (t byChain) unsure(id item.ID) bool {
	s := t.stories.byID[id]
	if s == nil || s.State == core.StateLost {
		_, included := t.finalFate(id)
		return t.lately(id).Finding == follower.Inconclusive && (s != nil || !included)
	}
	return s.doubt == inherited && !s.Final || s.doubt.undecided() && s.State != core.StateIncluded
}

func (t byChain) confirm(id item.ID) *core.Refusal {
	switch s, finding := t.stories.byID[id], t.lately(id).Finding; {
	case s == nil && t.stories.overflow:
		return errOverflow
	case s == nil && finding == follower.Unheard, s != nil && s.State == core.StateLost && finding >= follower.Absent:
		return nil
	case s == nil:
		t.pursuit.unknown.add(chain.Question{ID: id})
	default:
		t.pursuit.awaited.add(s.question())
	}
	return core.ErrCatchingUp
}
