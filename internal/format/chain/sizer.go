package chain

import "time"

const (
	// rememberedItems is what the estimate so far weighs against a new draft's items. So one large block nearly replaces it.
	rememberedItems = 32 << 10
	// leastWeighed is what a smaller block counts as, since most of its time goes in what every block costs.
	leastWeighed = rememberedItems / 16
	// mostSlowing is how many times the estimate one draft can count as.
	mostSlowing = 4
)

// A Sizer says how many items a builder's next block may have. It goes by the drafts that the builder has made, of its own blocks
// and of others', and by the rounds that were late. It remembers both from height to height. The zero value allows a full block.
//
// Invariant: other builders' rounds halve a block at most once a height, and never to under a quarter of a full one. Each height without a late round doubles it.
type Sizer struct {
	// Cores is the builder's. Drafting is spread over them, and the rest of a turn is not.
	Cores int

	perItem time.Duration
	most    int  // or 0
	shrunk  bool // at this height
	slow    bool // the last draft was, beyond belief
}

// Drafted notes how long a draft of so many items took. That must leave out every wait for others, who could make it as long as they liked.
//
// A pause looks like a very slow draft. So one of those counts for nothing, and each further one in a row raises the estimate by only a step.
func (s *Sizer) Drafted(items int, took time.Duration) {
	weight := time.Duration(max(items, leastWeighed))
	credible, again := weight*max(mostSlowing*s.perItem, proposingPerItem), s.slow
	if s.slow = took > credible; s.slow && !again {
		return
	}
	s.perItem = (s.perItem*rememberedItems + min(took, credible)) / (rememberedItems + weight)
}

// PerItem is what drafting an item has lately cost.
func (s *Sizer) PerItem() time.Duration { return s.perItem }

// Room is how many items a proposer has time for, and at least 1. For the sake of a [LeastBlock] it gives up half of its margin, and heeds no late round.
func (s *Sizer) Room(l Limits, least int, left time.Duration) int {
	timely := int(min(left, OutlivesHalts) / max(1, s.draftsInATurn()*s.perItem))
	return max(1, min(s.ceiling(l), timely), min(l.Items, least, 2*timely))
}

// draftsInATurn is how many drafts of a block its proposer must have time for. To choose and fold it, and to send it, each take about as long as a draft on one core.
func (s *Sizer) draftsInATurn() time.Duration { return 1 + 2*DraftTime(1)/DraftTime(s.Cores) }

func (s *Sizer) ceiling(l Limits) int {
	if s.most == 0 {
		return l.Items
	}
	return s.most
}

// Overran notes that the builder's own proposal, of up to so many items, was not ready in time. It may have had little, so three good heights undo this.
func (s *Sizer) Overran(l Limits, items int) { s.most, s.shrunk = max(1, items/2, l.Items/8), true }

// Failed notes that a round decided nothing, though the builder had found its block good. Other voters may have needed longer.
// A block that was far from the largest allowed says nothing about sizes.
func (s *Sizer) Failed(l Limits, items int) {
	if most := s.ceiling(l); !s.shrunk && 2*items > most {
		s.most, s.shrunk = min(most, max(most/2, l.Items/4)), true
	}
}

// Decided ends a height.
func (s *Sizer) Decided(l Limits) {
	if !s.shrunk {
		s.most = min(2*s.most, l.Items)
	}
	s.shrunk = false
}
