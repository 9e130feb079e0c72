package status

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// Bug 2232.
func TestPassesLookOnlyAtThePagesThatNeedIt(t *testing.T) {
	const pages, start = 10, item.Time(1_000_000)
	var open openStories
	var all []*story
	for i := range pages * pageStories {
		s := &story{Story: core.Story{Expiry: start.Add(time.Duration(1+i/pageStories) * time.Second)}}
		open.add(s)
		all = append(all, s)
	}
	swept := func(after time.Duration) (looks int) {
		open.sweep(start.Add(after), func(s *story) bool { looks++; return s.Final })
		return looks
	}
	in := func(test func(*page) bool) int { return len(open.pick(test, func(*story) bool { return true })) }
	want := func(what string, looks, pages int) {
		t.Helper()
		if looks != pages*pageStories {
			t.Errorf("%s: %d stories were looked at, want %d pages", what, looks, pages)
		}
	}
	want("new stories", swept(0), pages)
	want("waiting ones", swept(0)+in((*page).mayBeDecided)+in((*page).mayBeInDoubt), 0)
	want("two pages expire", swept(2*time.Second), 2)
	want("they have expired", swept(2*time.Second), 0)
	want("three are closed", in(func(p *page) bool { return p.mayBeClosed(chain.Head{Time: start.Add(3 * time.Second)}) }), 3)

	doubted, decided := all[4*pageStories], all[5*pageStories]
	doubted.suspect, decided.decidedBy = true, new(chain.Notice)
	doubted.stir()
	decided.stir()
	want("two stories change", swept(2*time.Second), 2)
	want("one is in a batch", in((*page).mayBeDecided), 1)
	want("and one in doubt", in((*page).mayBeInDoubt), 2)

	want("the first page's retention is over", swept(time.Second+core.StoryRetention), pages-1)
	want("it is counted at every sweep, beside the one in a batch", swept(time.Second+core.StoryRetention), 2)
}
