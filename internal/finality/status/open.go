package status

import (
	"iter"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// pageStories is about a bundle, whose items fare alike.
const pageStories = 1024

// openStories is those that have not ended, and are not on the shelf, oldest first. A gateway has a million behind a halt.
//
// Invariant: a tick does not look at stories that only wait. They are in pages, and a page is passed over unless one
// of its stories has changed, is in a batch or in doubt, or has reached a time that matters. So whatever changes a story calls stir.
type openStories struct{ pages []*page }

type page struct {
	stories []*story

	stirred  bool      // some story has changed since the last sweep, or was then in a batch
	doubtful bool      // some story was in doubt at that sweep
	soonest  item.Time // no story expires before this
	sweepAt  item.Time // time alone gives a sweep nothing to do before this
}

// stir has the next passes look at a story.
func (s *story) stir() {
	if s.page != nil {
		s.page.stirred = true
	}
}

func (o *openStories) add(s *story) {
	if len(o.pages) == 0 || len(o.pages[len(o.pages)-1].stories) == pageStories {
		o.pages = append(o.pages, &page{soonest: s.Expiry})
	}
	p := o.pages[len(o.pages)-1]
	s.page, p.stories, p.stirred, p.soonest = p, append(p.stories, s), true, min(p.soonest, s.Expiry)
}

// in yields the stories of the pages that pass a test.
func (o *openStories) in(passes func(*page) bool) iter.Seq[*story] {
	return func(yield func(*story) bool) {
		for _, p := range o.pages {
			if !passes(p) {
				continue
			}
			for _, s := range p.stories {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// pick lists those of them that pass a second test.
func (o *openStories) pick(pages func(*page) bool, passes func(*story) bool) (picked []*story) {
	for s := range o.in(pages) {
		if passes(s) {
			picked = append(picked, s)
		}
	}
	return picked
}

func everyPage(*page) bool         { return true }
func (p *page) mayBeDecided() bool { return p.stirred }
func (p *page) mayBeInDoubt() bool { return p.stirred || p.doubtful }

// mayBeClosed is true of any page after a leap, which can close any expiry.
func (p *page) mayBeClosed(h chain.Head) bool { return p.soonest <= h.Cleared() || h.Leap.Date != 0 }

// sweep takes out the stories that a function says have left. It is not asked about one that is unchanged, unless its expiry has come since, or its retention is over.
func (o *openStories) sweep(now item.Time, leaves func(*story) bool) {
	o.pages = slices.DeleteFunc(o.pages, func(p *page) bool {
		if !p.stirred && now < p.sweepAt {
			return false
		}
		swept := page{soonest: math.MaxInt64, sweepAt: math.MaxInt64}
		swept.stories = slices.DeleteFunc(p.stories, func(s *story) bool {
			if leaves(s) {
				s.page = nil
				return true
			}
			next := s.Expiry
			if next <= now {
				next = next.Add(core.StoryRetention)
			}
			swept.soonest, swept.sweepAt = min(swept.soonest, s.Expiry), min(swept.sweepAt, next)
			swept.stirred, swept.doubtful = swept.stirred || s.decidedBy != nil, swept.doubtful || s.doubt != none || s.suspect
			return false
		})
		*p = swept
		return len(p.stories) == 0
	})
}
