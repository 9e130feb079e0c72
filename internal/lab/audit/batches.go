package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// checkBatches checks promise 1, and that the chain includes each item once and soon.
func (a *audit) checkBatches() {
	inBatch := make([]int, len(a.ledger.items)) // the last batch, from 1, that had each item
	chain := map[uint64]*record.Batch{}
	for i := range a.seen.Batches {
		b := &a.seen.Batches[i]
		if !b.Final && a.world.nodes[b.Builder].hostile <= b.Seen {
			continue // it binds nobody
		}
		a.checkTimestamp(b)
		if b.Opened {
			a.checkContents(b, i+1, inBatch)
		}
		if !b.Final {
			continue
		}
		other := chain[b.Height]
		if other != nil && other.Digest != b.Digest {
			a.found.add(Inclusion, "two batches were final at one height", "%s and %s differ at height %d", a.name(other.Builder), a.name(b.Builder), b.Height)
		}
		if other == nil || !other.Opened {
			chain[b.Height] = b
		}
	}
	final := slices.SortedFunc(maps.Values(chain), func(x, y *record.Batch) int { return cmp.Compare(x.Height, y.Height) })
	for _, b := range final {
		a.checkFinal(b)
	}
	a.checkOrder(final)
	a.checkNothingGivenUp(final)
	for _, c := range a.seen.SpotChecks {
		a.checkSpot(c)
	}
}

// checkSpot lets a builder deny an item only if the chain had taken it. The news of
// that batch reaches the lab on another connection, so it may be a tick later.
func (a *audit) checkSpot(c record.SpotCheck) {
	if a.world.nodes[c.Builder].hostile <= c.At || c.Denied && a.ledger.items[c.Item].included <= c.At+a.tick {
		return
	}
	if a.result.SpotChecks++; c.Failure != "" {
		a.found.add(OnlyProven, "coverage was announced without a proof that verifies", "item %d at %s, %v: %s", c.Item, a.name(c.Builder), c.At, c.Failure)
	}
}

// checkTimestamp compares a batch's time with the true time of sealing. Where that
// was not seen, it was at least no later than the batch was announced.
func (a *audit) checkTimestamp(b *record.Batch) {
	tooLate := b.Timestamp > after(min(b.Sealed, b.Seen), a.sealWithin)
	tooEarly := b.Sealed != never && b.Timestamp < b.Sealed-a.sealWithin
	if tooLate || tooEarly {
		a.found.add(OnlyProven, "a batch's timestamp was more than 2 ticks from true time",
			"batch %d of %s says %v; sealed: %v, announced: %v", b.Height, a.name(b.Builder), b.Timestamp, b.Sealed, b.Seen)
	}
}

func (a *audit) checkContents(b *record.Batch, mark int, inBatch []int) {
	if b.Failure != "" {
		a.found.add(OnlyProven, "a batch did not verify", "batch %d of %s: %s", b.Height, a.name(b.Builder), b.Failure)
		return
	}
	a.result.BatchesVerified++
	for _, item := range b.Items {
		var what string
		switch e := &a.ledger.items[item]; {
		case e.defect != scenario.Valid:
			what = "an invalid item was sealed"
		case inBatch[item] == mark:
			what = "an item was in one batch twice"
		case e.expiry <= b.Timestamp:
			what = "an expired item was sealed"
		case e.intended > b.Timestamp+a.sealWithin:
			what = "a batch's timestamp was older than an item in it"
		}
		if inBatch[item] = mark; what != "" {
			a.found.add(OnlyProven, what, "item %d in batch %d of %s, of %v", item, b.Height, a.name(b.Builder), b.Timestamp)
		}
	}
}

func (a *audit) checkFinal(b *record.Batch) {
	if !b.Opened {
		a.found.add(Soundness, "a finalized batch was never verified", "height %d", b.Height)
	}
	for _, item := range b.Items {
		if first := a.ledger.items[item].height; first != b.Height {
			a.found.add(Inclusion, "an item was included twice", "item %d, at heights %d and %d", item, first, b.Height)
		}
	}
}

// checkStories checks what relays said of their items against the chain and the clock.
func (a *audit) checkStories() {
	var top uint64
	for _, b := range a.seen.Batches {
		if b.Final {
			top = max(top, b.Height)
		}
	}
	slices.SortStableFunc(a.seen.Stories, func(x, y record.Story) int { return int(x.Asked) - int(y.Asked) })
	final := map[*send]record.Story{}
	for _, story := range a.seen.Stories {
		s := a.ledger.find(story.Seq, story.Try)
		if s == nil { // the run ended before its answer
			continue
		}
		relay := &a.world.nodes[s.relay]
		if s.outcome != record.Accepted || relay.hostile <= story.Asked {
			continue
		}
		a.result.StoriesChecked++
		if story.State == record.Withheld {
			a.checkWithheld(story, s)
			continue
		}
		if story.State == record.Pending {
			a.checkStoryOfReplicas(story, s)
		}
		subject, what := a.judgeStory(story, s, top)
		earlier, wasFinal := final[s]
		same := story.Final && story.State == earlier.State && story.Height == earlier.Height
		retired := story.State == record.Unknown && story.Asked >= a.ledger.items[s.item].expiry+record.At(core.StoryRetention)
		lost := !story.Final && relay.under(earlier.Asked, story.Asked, scenario.Wipe, scenario.Rollback) && mayRemain(earlier, story)
		if (what == "" || what == slowToFindOut) && wasFinal && !same && !retired && !lost {
			subject, what = Inclusion, "a final answer changed"
		}
		if what != "" {
			a.found.add(subject, what, "item %d at relay %d, asked at %v", s.item, s.relay, story.Asked)
		}
		if story.Final {
			final[s] = story
		}
	}
}

const (
	withheld        = "a relay that could ask the builders told no story for 10 s"
	goneWithheld    = "a relay that could ask the builders took over 10 s for a story that it no longer had"
	owedWithheld    = "a relay that had lost its disk took over 10 s to find an inclusion again"
	unsavedWithheld = "a relay whose disk was full told no story for 10 s"
)

// checkWithheld names apart the stories that have gone with their retention or their disk, and those whose
// endings can't be saved. So no mark for those covers a story that a sound relay has.
// An inclusion that a wiped relay must find again has a name of its own.
func (a *audit) checkWithheld(story record.Story, s *send) {
	patience, what := record.At(record.StoryPatience), withheld
	switch e, relay, first := &a.ledger.items[s.item], &a.world.nodes[s.relay], story.Asked-patience; {
	case first >= e.expiry+record.At(core.StoryRetention), e.included == never && relay.diskLoss(s, first) != nil:
		what = goneWithheld
	case relay.diskLoss(s, first) != nil:
		what = owedWithheld
	case relay.under(first, story.Asked, scenario.DiskFull):
		what = unsavedWithheld
	}
	if a.couldAsk(s, story.Asked, patience) {
		a.found.add(Inclusion, what, "item %d at relay %d, by %v", s.item, s.relay, story.Asked)
	}
}

// findOutTicks is for a relay that took an item as undecided: three inquiries, each of which is given up after 4 ticks.
const findOutTicks = 12

const slowToFindOut = "a relay that took an item as undecided had not found out in 12 ticks"

// couldAsk reports whether, for so long before a question, a relay had had the item and could have asked the builders if a batch has it.
func (a *audit) couldAsk(s *send, asked, long record.Time) bool {
	first := asked - long
	return s.told <= first && a.world.nodes[s.relay].connected(first, asked) && a.world.canWitness(first, asked)
}

// mayRemain reports whether a relay that has lost an ending with its disk may tell a story that is not final.
// It must find an inclusion again before it answers. Of an item that is in no batch it may know nothing.
func mayRemain(ending, story record.Story) bool {
	return ending.State != record.Included && (story.State == record.Unknown || story.State == record.Undecided)
}

// judgeStory returns what is wrong with a story, if anything. The records know the chain up to the height top.
func (a *audit) judgeStory(story record.Story, s *send, top uint64) (Subject, string) {
	e, relay := &a.ledger.items[s.item], &a.world.nodes[s.relay]
	if story.State == record.Included && !story.Final || story.State != record.Included && story.Height != 0 {
		return Inclusion, "a relay told of an inclusion that was not final"
	}
	switch story.State {
	case record.Lost, record.Unknown:
		if relay.diskLoss(s, story.Asked) == nil && story.Asked < s.answered+record.At(core.StoryRetention) {
			return Durable, "a relay forgot an item that it had accepted"
		}
	case record.Included:
		beyondRecords := story.Height > top && a.plan.Network.HasChain() && story.Asked >= a.seen.Machine.End-a.sealWithin
		if e.included != never && e.height != story.Height || e.included == never && !beyondRecords {
			return Inclusion, "a relay named a height that does not include the item"
		}
	case record.Expired:
		switch {
		case e.included != never:
			return Inclusion, "a relay's answer was expired, for an included item"
		case story.Asked < e.expiry-a.sealWithin:
			return Durable, "a relay expired an item early"
		case !story.Final || !a.plan.Network.HasChain():
			return Inclusion, "a relay said expired without the chain's verdict"
		}
	case record.Undecided:
		switch alive := story.Asked < e.expiry-a.sealWithin; {
		case alive && (!story.Unsure || !a.plan.Network.HasChain()):
			return Durable, "a relay gave an item up early"
		case story.Final && a.plan.Network.HasChain():
			return Inclusion, "a relay ended a story without the chain's verdict"
		case alive && a.couldAsk(s, story.Asked, findOutTicks*a.tick):
			return Durable, slowToFindOut
		}
	}
	return "", ""
}
