package chain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A batch's date is by the builders' wall clocks, which can all be wrong together. So nothing final rests on it. What is
// final is that an expiry is closed: its items are in a census and out of the ledger, and no later batch includes one.
//
// Invariant: an expiry that is closed stays so, and the ledger has every included item whose expiry is open. Dates may
// then fall back without leave, since no item can be included twice, nor one that a census has denied.
//
// A head closes all up to its cleared time, which is nearly always its date. When the dates leap, that goes on by the steady clock:
//
//   - Within Horizon of the dates it catches up after a trial, as long as an item's life.
//   - Further from them it stays behind until it reaches the first of those dates, so that there is always a way back. Once it has
//     closed what was included before the leap, batches close the expiries from that first date to their own as well.
//
// A date that falls back from such a run closes nothing, so the items that it left pending are included when their true time comes.
// Only a run beyond openReach is closed then, as far as it included any item. That span stays closed.
//
// A head's Time only puts heads in order, those of rival branches too. It is the date, but never falls back with it.

const (
	// minGap is the least by which a head's time and its cleared time rise. A settlement counts heights back in 16 bits, which this keeps within Horizon.
	minGap = Horizon/math.MaxUint16 + time.Millisecond
	// maxSpans bounds the spans that a head carries.
	maxSpans = 8
	// openReach is how far ahead of the cleared time a run's expiries may stay open when the dates fall back. Until
	// they are closed a builder needs every batch since the run to vote, so this is about as long as it keeps them anyway.
	openReach = 6 * Horizon
	// leastFall is more than two timely dates can differ by. So no proposer can end a run unless the clocks have gone back.
	leastFall = 30 * time.Second
)

// A Span is the expiries after one time, up to another.
type Span struct{ After, Until item.Time }

func (s Span) has(expiry item.Time) bool { return s.After < expiry && expiry <= s.Until }

// Leap is what a head needs besides its time, once dates have leapt. It is zeros when nothing is left of that.
type Leap struct {
	Date item.Time // the batch's
	// Cleared is the time up to which every expiry is closed, and Before is the last head's.
	Cleared, Before item.Time

	// From is the first date of the run that the batch is in, if that is far from the cleared time, or else 0. No item
	// that was included before the run, and whose expiry is open, expires after Over.
	From, Over item.Time
	// Ended is the last batch of the last run that ended ahead of the cleared time, and that run's Over.
	Ended Loss

	Closing Span           // by this batch, beyond Cleared
	Closed  [maxSpans]Span // by earlier ones, beyond Before; in order, and then zeros
}

// Date is the batch's time: when it was sealed, by the builders' clocks.
func (h Head) Date() item.Time { return cmp.Or(h.Leap.Date, h.Time) }

// Cleared is the time up to which every expiry is closed.
func (h Head) Cleared() item.Time { return cmp.Or(h.Leap.Cleared, h.Time) }

func (h Head) clearedBefore() item.Time { return cmp.Or(h.Leap.Before, h.Previous) }

// Closed reports whether this batch or an earlier one has closed an expiry.
func (h Head) Closed(expiry item.Time) bool {
	return expiry <= h.Cleared() || h.Leap.Date != 0 && (h.Leap.Closing.has(expiry) || h.Leap.bridge().has(expiry) || h.Leap.closedBefore(expiry))
}

// closedAny reports whether some expiry of a span is Closed.
func (h Head) closedAny(s Span) bool {
	meets := func(t Span) bool { return max(s.After, t.After) < min(s.Until, t.Until) }
	return s.After < h.Cleared() || h.Leap.Date != 0 && (meets(h.Leap.Closing) || meets(h.Leap.bridge()) || slices.ContainsFunc(h.Leap.Closed[:], meets))
}

// Closes reports whether this is the batch that closes an expiry.
func (h Head) Closes(expiry item.Time) bool {
	return h.clearedBefore() < expiry && h.Closed(expiry) && !h.Leap.closedBefore(expiry)
}

func (l *Leap) closedBefore(expiry item.Time) bool {
	return l.Closed[0] != Span{} && slices.ContainsFunc(l.Closed[:], func(s Span) bool { return s.has(expiry) })
}

// MayRuleOut reports whether an expiry beyond the cleared time is closed, or can be by a batch of some date.
// That is up to the batch's own cleared time: the earlier it is, the more of a run that ends is closed.
func (h Head) MayRuleOut(expiry, date item.Time) bool {
	return expiry > h.Cleared() && h.Leap.Date != 0 && h.next(h.Cleared(), h.fit(date)).Closed(expiry)
}

// RulesOut is MayRuleOut for every cleared time that the batch can have.
func (h Head) RulesOut(expiry, date item.Time) bool {
	return h.MayRuleOut(expiry, date) && h.next(h.fit(date), h.fit(date)).Closed(expiry)
}

// fit returns the first date, from some on, that the next batch may have.
func (h Head) fit(date item.Time) item.Time {
	if from := h.Leap.From; from != 0 && from.Add(-leastFall) < date && date < from {
		return from
	}
	return date
}

// Settled is a time up to which the expiry of every included item is closed.
func (h Head) Settled() item.Time {
	if h.Leap.From != 0 && h.Leap.Closing.After == h.Leap.From {
		return h.Leap.Closing.Until
	}
	return h.Cleared()
}

// bound takes out of a loss what the end of a run has closed.
func (h Head) bound(l Loss) Loss {
	if l.Height <= h.Leap.Ended.Height {
		l.Until = min(l.Until, h.Leap.Ended.Until)
	}
	return l
}

// needs reports whether some batches may have an item whose expiry is still open.
func (h Head) needs(l Loss) bool { return h.bound(l).Until > h.Settled() }

// Bygone reports whether an earlier batch, with all below it, has had no bearing on new ones for some time.
func (h Head) Bygone(earlier Head, since time.Duration) bool {
	return max(earlier.Cleared().Add(Horizon), h.bound(earlier.Loss()).Until).Add(since) <= h.Settled()
}

// BygoneBelow reports whether the batches below an earlier one have had no bearing on new ones for some time, as far as its head tells.
func (h Head) BygoneBelow(earlier Head, since time.Duration) bool {
	return max(earlier.clearedBefore().Add(Horizon), h.bound(earlier.LossBelow()).Until).Add(since) <= h.Settled()
}

// SealSlack is how much later than the truth a batch's time can seem: two
// ticks that voters allow a proposer, and as much again for their clocks and this one's.
const SealSlack set.Ticks = 4

// SealedAfter reports whether the batch was sealed after a clock read t. A date that has leapt shows
// that only to a clock that has leapt with it, since it may be a false one.
func (h Head) SealedAfter(t item.Time) bool {
	return h.Cleared() > t || h.Leap.From != 0 && h.Leap.From <= t && t < h.Date()
}

// SealedSince reports whether a batch was surely sealed after a true time. It is false of nil, and of a time that is not known, which is 0.
func (n *Notice) SealedSince(t item.Time, tick set.Cadence) bool {
	return n != nil && t != 0 && n.Head.SealedAfter(t.Add(tick.Of(SealSlack)))
}

// runsOn reports whether a date is of the same run of far ones as the head's.
func (h Head) runsOn(date item.Time) bool {
	return h.Leap.From != 0 && h.Leap.From <= date && date <= h.Date().Add(Horizon)
}

// next returns the height, the times and the leap of the head after this one, and its LastExpiry before it includes anything.
func (h Head) next(at, date item.Time) Head {
	n := Head{Height: h.Height + 1, Previous: h.Time, LastExpiry: h.LastExpiry}
	n.Time = max(date, h.Time.Add(max(minGap, date.Sub(h.Date())/2))) // if it is ahead, the dates gain on it
	was, l := h.Leap, Leap{Date: date, Cleared: at, Before: h.Cleared(), Closed: joined(h.Cleared(), append(h.Leap.Closed[:], h.Leap.Closing, h.Leap.bridge()))}
	if l.Closed[0] != (Span{}) {
		l.Ended = was.Ended
	}
	switch borneOut := h.LastExpiry > was.From; {
	case was.From == 0:
	case at >= was.From && (!borneOut || date <= at.Add(Horizon)): // it has caught up; short of that, a new run would have to wait for this one's items
	case h.runsOn(date):
		if l.From, l.Over = was.From, was.Over; borneOut && at >= was.Over && date > was.From {
			l.Closing = Span{was.From, date}
		}
	case borneOut && (date > was.From || h.LastExpiry > at.Add(openReach)):
		l.Closing, l.Ended, n.LastExpiry = Span{was.From, h.LastExpiry}, Loss{h.Height, was.Over}, was.Over
	}
	if l.From == 0 && date > at.Add(Horizon) {
		l.From, l.Over = date, n.LastExpiry
	}
	if l != (Leap{Date: n.Time, Cleared: n.Time, Before: h.Time}) || n.LastExpiry > h.Time.Add(Horizon) { // see LossBelow
		n.Leap = l
	}
	return n
}

// joined returns what some spans have after a time, with those that touch as one.
func joined(after item.Time, spans []Span) (joined [maxSpans]Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.After, b.After) })
	kept := spans[:0]
	for _, s := range spans {
		switch last := len(kept) - 1; {
		case s.Until <= after:
		case last >= 0 && s.After <= kept[last].Until:
			kept[last].Until = max(kept[last].Until, s.Until)
		default:
			kept = append(kept, s)
		}
	}
	copy(joined[:], kept)
	return joined
}

// bridge is what a head that carries maxSpans closes between the nearest two, so that the next has room for one more.
func (l *Leap) bridge() (narrowest Span) {
	if l.Closed[maxSpans-1] == (Span{}) {
		return Span{}
	}
	for i := range maxSpans - 1 {
		if gap := (Span{l.Closed[i].Until, l.Closed[i+1].After}); i == 0 || gap.Until-gap.After < narrowest.Until-narrowest.After {
			narrowest = gap
		}
	}
	return narrowest
}

// A Watch is what a builder's steady clock lets it vouch for. It takes a true outage for a leap too.
//
// Invariant: a builder proposes only what a quorum allows, and allows a stride at most beyond what it knows to have passed.
type Watch struct {
	Stride   time.Duration
	Since    item.Time // from when its time has gone by the steady clock alone
	Anchored bool      // since then it has seen a batch that cleared all up to its date, by that time, or its peers vouch for it
	Unbacked bool      // some builder doesn't vouch for that time, and no quorum does
	Shared   item.Time // the latest Since among the builders that it hears, so each has seen as much pass; 0 if it can't tell
}

// Stride is how far a head may move the cleared time on by the dates alone. A proposer that kept silent would make items wait as long.
func Stride(g *genesis.Genesis) time.Duration { return g.BlockInterval() + ProposeTimeout(g, 0) }

// Vouches reports whether the builder takes its time for the truth: it is anchored, or the time is near the cleared one and has had its trial.
func (w Watch) Vouches(tip Head, now item.Time) bool {
	return w.Anchored || now.Sub(w.Since) >= item.MaxLifetime && now <= w.steady(tip, now).Add(Horizon)
}

// steady is the tip's cleared time, and what has certainly passed between the tip and a date.
func (w Watch) steady(tip Head, date item.Time) item.Time {
	return min(date, tip.Cleared().Add(max(minGap, date.Sub(max(tip.Date(), w.Since)))))
}

// paced is what even a voter that has only just started allows. It never gains on the dates.
func (w Watch) paced(tip Head, date item.Time) item.Time {
	return min(Watch{}.steady(tip, date), tip.Cleared().Add(max(minGap, w.Stride)))
}

// Cleared is the one that a proposer gives the head after the tip.
func (w Watch) Cleared(tip Head, date item.Time) item.Time {
	byOthers := Watch{Since: cmp.Or(w.Shared, date)}.steady(tip, date)
	at := min(w.steady(tip, date), max(byOthers, w.paced(tip, date)))
	if tip.Height == 0 || !w.Unbacked && w.sure(tip, date) || tip.catchesUp(at, date) {
		return date
	}
	return at
}

// Allows reports whether a voter lets a head have its cleared time.
func (w Watch) Allows(tip, head Head) bool {
	date := head.Date()
	at := max(w.steady(tip, date), w.paced(tip, date))
	return head.Cleared() <= at || tip.Height == 0 || w.sure(tip, date) || tip.catchesUp(at, date)
}

func (w Watch) sure(tip Head, date item.Time) bool { return tip.Leap.From == 0 && w.Vouches(tip, date) }

// catchesUp reports whether a cleared time has reached a run that goes on, and that has included an item.
func (h Head) catchesUp(at, date item.Time) bool {
	return h.runsOn(date) && at >= h.Leap.From && h.LastExpiry > h.Leap.From
}

func (l *Leap) write(w *codec.Writer) {
	for _, t := range [...]item.Time{l.Date, l.Cleared, l.Before, l.From, l.Over, l.Ended.Until, l.Closing.After, l.Closing.Until} {
		w.Int(int64(t))
	}
	w.Uint(l.Ended.Height)
	spans := l.Closed[:]
	for len(spans) > 0 && spans[len(spans)-1] == (Span{}) {
		spans = spans[:len(spans)-1]
	}
	w.Count(len(spans))
	for _, s := range spans {
		w.Int(int64(s.After))
		w.Int(int64(s.Until))
	}
}

func readLeap(r *codec.Reader) (l Leap) {
	for _, t := range [...]*item.Time{&l.Date, &l.Cleared, &l.Before, &l.From, &l.Over, &l.Ended.Until, &l.Closing.After, &l.Closing.Until} {
		*t = item.Time(r.Int())
	}
	l.Ended.Height = r.Uint()
	spans := r.Count("spans", maxSpans, 2)
	for i := range spans {
		l.Closed[i] = Span{item.Time(r.Int()), item.Time(r.Int())}
	}
	if l.Date == 0 || spans > 0 && l.Closed[spans-1] == (Span{}) {
		r.Failf("a head's leap has no date, or ends with an empty span")
	}
	return l
}
