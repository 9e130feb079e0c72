package chain_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// dated is a chain whose builders share one clock, which can be set.
type dated struct {
	ledger  chain.Ledger
	records chaintest.Records
	watch   chain.Watch
	now     item.Time
}

// stride is that of a chain with blocks 20 s apart.
const stride = 25 * time.Second

func newDated() *dated {
	c := &dated{now: fixture.Now, watch: chain.Watch{Stride: stride, Anchored: true}}
	c.block(time.Second)
	return c
}

func (c *dated) leap(by time.Duration) {
	c.now = c.now.Add(by)
	c.watch = chain.Watch{Stride: stride, Since: c.now}
}

func expiring(at item.Time) item.Body {
	return fixture.Must(item.Item{Kind: item.Transaction, Network: network.ID, Expiry: at}.Encode())
}

func (c *dated) draft(l *chain.Ledger, at item.Time, bodies []item.Body) (*chain.Draft, error) {
	var segments []*set.Segment
	for i, body := range bodies {
		if s := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick + set.Tick(i)}, 0, body)); chain.Fits(s, c.now) {
			segments = append(segments, s)
		}
	}
	return l.DraftWith(chain.Head{Time: at}, nil, network.ID, chain.LimitsOf(network.Genesis), 0, proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: c.now})
}

func (c *dated) apply(d *chain.Draft) *chain.Census {
	c.records.Add(commits.Sign(&d.Block), d.Batch)
	return c.ledger.Apply(d.Head, d.Batch)
}

// block lets time pass, and finalizes what an honest builder proposes.
func (c *dated) block(after time.Duration, bodies ...item.Body) chain.Head {
	c.now = c.now.Add(after)
	d := fixture.Must(c.draft(&c.ledger, c.watch.Cleared(c.ledger.Tip(), c.now), bodies))
	c.apply(d)
	return d.Head
}

// joiner returns the ledger of a builder that has fetched only what the heads say that it needs.
func (c *dated) joiner() (l *chain.Ledger, fetched int) {
	tip, all := c.ledger.Tip(), c.records.Batches
	first := len(all) - 1
	for first > 0 && !tip.BygoneBelow(all[first].Notice.Head, 0) {
		first--
	}
	l = new(chain.Ledger)
	if first > 0 {
		l.Skip(all[first-1].Notice.Head)
	}
	for _, r := range all[first:] {
		l.Apply(r.Notice.Head, r.Batch)
	}
	return l, len(all) - first
}

// Clocks are set anyhow, proposers give any time that the ledger takes, and every item is sent again in every block.
func TestNoWayPastAFalseDateIncludesAnItemTwiceOrOneThatWasDenied(t *testing.T) {
	errors := []time.Duration{0, 0, 0, 20 * time.Second, 2 * time.Minute, 3 * time.Minute, 10 * time.Minute, time.Hour, 2 * time.Hour, 9000 * time.Hour}
	rapid.Check(t, func(t *rapid.T) {
		c, off := newDated(), time.Duration(0)
		var bodies []item.Body
		includedAt, told := map[item.ID]uint64{}, map[item.ID]bool{}
		for range rapid.IntRange(5, 16).Draw(t, "blocks") {
			if rapid.IntRange(0, 2).Draw(t, "stays") == 0 {
				was := off
				off = rapid.SampledFrom(errors).Draw(t, "error")
				c.leap(off - was)
			}
			c.now = c.now.Add(rapid.SampledFrom([]time.Duration{1, 15, 70, 125}).Draw(t, "seconds") * time.Second)
			bodies = append(bodies, expiring(c.now.Add(time.Duration(rapid.IntRange(-5, 125).Draw(t, "life"))*time.Second)))
			tip := c.ledger.Tip()
			at := c.watch.Cleared(tip, c.now)
			if rapid.IntRange(0, 5).Draw(t, "honest") == 0 && c.now > tip.Cleared() {
				at = item.Time(rapid.Int64Range(int64(tip.Cleared()), int64(c.now)).Draw(t, "time"))
			}
			sent := bodies[:len(bodies)-rapid.IntRange(0, 1).Draw(t, "held back")]
			d, err := c.draft(&c.ledger, at, sent)
			if err != nil {
				continue
			}
			joiner, _ := c.joiner()
			if again := fixture.Must(c.draft(joiner, at, sent)); again.Head != d.Head {
				t.Fatalf("a builder that joins derives\n%+v, and the others\n%+v", again.Head, d.Head)
			}
			for id, body := range d.Batch.Items() {
				if includedAt[id] != 0 || told[id] || body.Expiry() <= d.Batch.Time || tip.RulesOut(body.Expiry(), c.now) {
					t.Fatalf("batch %d includes an item that has expired, is ruled out or denied, or is in batch %d", d.Head.Height, includedAt[id])
				}
				includedAt[id] = d.Head.Height
			}
			census, notice := c.apply(d), fixture.Must(chain.OpenNotice(commits.Sign(&d.Block).Bytes(), commits))
			if d.Head.Time <= tip.Time || d.Head.Time < c.now {
				t.Fatalf("head %d would pass for an earlier one", d.Head.Height)
			}
			if notice.Head != d.Head {
				t.Fatalf("the head %+v is decoded as %+v", d.Head, notice.Head)
			}
			for _, body := range bodies {
				id, expiry := body.ID(), body.Expiry()
				if tip.Closed(expiry) && !d.Head.Closed(expiry) {
					t.Fatalf("batch %d opens an expiry again", d.Head.Height)
				}
				if expiry > c.now && d.Head.Closed(expiry) && !tip.MayRuleOut(expiry, c.now) {
					t.Fatalf("batch %d closes an expiry that a relay would accept", d.Head.Height)
				}
				if !d.Head.Closes(expiry) {
					continue
				}
				height, known := fixture.Must(chain.OpenVerdict(census.Verdict(notice, []item.ID{id}), commits)).Fate(id, expiry)
				if _, again := chain.Recount(&c.records, expiry); !known || height != includedAt[id] || tip.Closed(expiry) || again == nil {
					t.Fatalf("census %d (made again: %v) says height %d (%v) of an item in batch %d", d.Head.Height, again != nil, height, known, includedAt[id])
				}
				told[id] = true
			}
		}
	})
}

func TestTheChainComesBackFromAFarDateHoweverLongItStood(t *testing.T) {
	const ahead = time.Hour
	c := newDated()
	c.leap(ahead)
	var theirs []item.Body // of clients that share the error
	for range 60 {
		theirs = append(theirs, expiring(c.now.Add(time.Minute)))
		if head := c.block(10*time.Second, theirs[len(theirs)-1]); head.Items != 1 {
			t.Fatalf("batch %d has %d items", head.Height, head.Items)
		}
	}
	if _, fetched := c.joiner(); !c.ledger.Tip().Closed(c.now) || fetched > 15 {
		t.Errorf("as after a true outage, stories must end, and the ledger be short; it takes %d batches, and the tip is %+v", fetched, c.ledger.Tip())
	}
	c.leap(-ahead)
	if head := c.block(time.Second, expiring(c.now.Add(time.Minute))); head.Items != 1 || head.Date() != c.now {
		t.Fatalf("with the clocks mended the head is %+v", head)
	}
	if _, fetched := c.joiner(); fetched > 15 {
		t.Errorf("a builder that joins fetches %d batches", fetched)
	}
	for end := c.now.Add(2 * (ahead + 11*time.Minute)); c.now < end; {
		if head := c.block(50*time.Second, slices.Clone(theirs[:30])...); head.Items != 0 {
			t.Fatalf("batch %d includes an item again", head.Height)
		}
	}
	if head := c.block(time.Second, expiring(c.now.Add(time.Minute))); head.Items != 1 || head.Leap != (chain.Leap{}) {
		t.Errorf("when that date has really passed, the head is %+v", head)
	}
}

func TestALossUnderAFalseDateBarsNothingOnceTheClocksAreMended(t *testing.T) {
	c := newDated()
	c.leap(time.Hour)
	c.ledger.Skip(c.block(time.Second, expiring(c.now.Add(time.Minute))))
	if head := c.block(time.Second); head.Barred.Until <= c.now {
		t.Fatalf("the loss is not barred: %+v", head)
	}
	c.leap(-time.Hour)
	if head := c.block(time.Second, expiring(c.now.Add(time.Minute))); head.Items != 1 {
		t.Errorf("the head is %+v", head)
	}
}

func TestNorDoesItWhenALaterFalseDateIsMended(t *testing.T) {
	c := newDated()
	c.leap(time.Hour)
	c.ledger.Skip(c.block(time.Second, expiring(c.now.Add(time.Minute))))
	c.leap(-time.Hour)
	c.block(time.Second, expiring(c.now.Add(time.Minute)))
	c.leap(2 * time.Hour)
	c.block(time.Second, expiring(c.now.Add(time.Minute)))
	c.leap(-2 * time.Hour)
	c.block(time.Second)
	if head := c.block(time.Second); head.Barred != (chain.Loss{}) {
		t.Errorf("it bars %+v again, and a builder that has joined since would not", head.Barred)
	}
}

func TestTheClearedTimeCatchesUpWithTrueDates(t *testing.T) {
	for outage, within := range map[time.Duration]time.Duration{time.Minute: item.MaxLifetime, 10 * time.Minute: 10*time.Minute + chain.Horizon} {
		c := newDated()
		c.leap(outage)
		for end := c.now.Add(within); c.now < end; {
			c.block(10*time.Second, expiring(c.now.Add(time.Minute)))
		}
		if tip := c.ledger.Tip(); tip.Cleared() != c.now {
			t.Errorf("%v after an outage of %v the time is %v behind", within, outage, c.now.Sub(tip.Cleared()))
		}
	}
}

func TestNoProposerClosesTheWayBackFromAFarDate(t *testing.T) {
	c := newDated()
	c.leap(time.Hour)
	for range 3 {
		tip := c.ledger.Tip()
		c.now = c.now.Add(time.Second)
		if hasty := fixture.Must(c.draft(&c.ledger, c.now, nil)); c.watch.Allows(tip, hasty.Head) {
			t.Errorf("batch %d may close all up to a date that only wall clocks bear out", hasty.Head.Height)
		}
		if head := c.block(0); !c.watch.Allows(tip, head) || head.SealedAfter(fixture.Now.Add(time.Minute)) {
			t.Errorf("an honest head is refused, or passes for new by a right clock: %+v", head)
		}
	}
}

// After a true outage, ending the run would close all that its first batch's items could live for.
func TestADateThatIsOnlyAMomentEarlierEndsNoRun(t *testing.T) {
	c := newDated()
	c.leap(time.Hour)
	first := c.block(time.Second, expiring(c.now.Add(2*time.Minute)))
	c.now = c.now.Add(-time.Second)
	if first.MayRuleOut(c.now.Add(time.Minute), c.now) {
		t.Error("a relay whose clock has yet to reach the batch's date rejects a valid item")
	}
	if d, err := c.draft(&c.ledger, first.Cleared().Add(time.Second), nil); err == nil {
		t.Errorf("a proposer that dates its block back closes %+v", d.Head.Leap.Closing)
	}
}

// While the cleared time is behind, dates need not rise. Every clock is right here, and a hostile proposer dates its block as early as voters allow.
func TestNoTimelyBlockIncludesAnItemThatHasMissedItsBatches(t *testing.T) {
	tick := network.Genesis.Tick()
	for _, outage := range []time.Duration{3 * time.Minute, time.Hour} {
		c := newDated()
		c.leap(outage)
		c.block(time.Second)
		tip := c.block(5 * time.Second)
		withheld := expiring(c.now.Add(-tick.Length()))
		missed := func() bool {
			survey := chain.Survey{Questions: []chain.Question{{ID: withheld.ID(), Expiry: withheld.Expiry()}}, Pooled: []item.Time{0}, Witnessed: tip, Now: c.now}
			fates, _ := survey.Fates(&c.records)
			return fates[0].Below(tip).Missed
		}
		said, arrived := missed(), c.now
		c.now = c.now.Add(-tick.Of(chain.MaxAge))
		d := fixture.Must(c.draft(&c.ledger, c.watch.Cleared(tip, c.now), []item.Body{withheld}))
		if !(chain.Proposal{Block: d.Block, Arrived: arrived}).Timely(tick) || !c.watch.Allows(tip, d.Head) || d.Head.Items != 1 {
			t.Fatalf("after %v, voters refuse the block, or it has %d items", outage, d.Head.Items)
		}
		if said {
			t.Errorf("after %v, the next block includes an item that had missed its batches", outage)
		}
		if tip = c.block(40 * time.Second); !missed() {
			t.Errorf("after %v, an item that no block can include has not missed its batches", outage)
		}
	}
}

// Whether a run that ends is closed can be up to the proposer, so until the batch is made no relay may say either.
func TestAnExpiryThatTheNextBatchMayLeaveOpenIsNotRuledOut(t *testing.T) {
	c := newDated()
	c.leap(13 * time.Minute)
	pending := expiring(c.now.Add(time.Minute))
	tip := c.block(time.Second, expiring(c.now.Add(time.Minute)))
	c.leap(-11 * time.Minute)
	for at, want := range map[item.Time]bool{tip.Cleared().Add(time.Second): true, c.now: false} {
		if closed := fixture.Must(c.draft(&c.ledger, at, nil)).Head.Closed(pending.Expiry()); closed != want {
			t.Fatalf("a batch that clears %v closes the run: %v", at.Sub(tip.Cleared()), closed)
		}
	}
	if may, must := tip.MayRuleOut(pending.Expiry(), c.now), tip.RulesOut(pending.Expiry(), c.now); !may || must {
		t.Errorf("it may be ruled out: %v, and it is: %v", may, must)
	}
	if !tip.RulesOut(pending.Expiry(), c.now.Add(-2*time.Minute)) {
		t.Error("an expiry that every batch would close is not ruled out")
	}
}

// A run that began anew there would close nothing until the cleared time had made up the whole outage again.
func TestTheLedgerStaysShortHoweverTheClearedTimeReachesARun(t *testing.T) {
	const outage, step = time.Hour, 20 * time.Second
	for name, reach := range map[string]func(c *dated){
		"by a hostile proposer": func(c *dated) {
			c.now = c.now.Add(step)
			tip := c.ledger.Tip()
			d := fixture.Must(c.draft(&c.ledger, tip.Leap.From, nil))
			if !c.watch.Allows(tip, d.Head) {
				t.Fatalf("voters refuse %+v", d.Head)
			}
			c.apply(d)
		},
		"in a second halt": func(c *dated) { c.block(3 * time.Minute) },
	} {
		c := newDated()
		c.leap(outage)
		c.block(step, expiring(c.now.Add(time.Minute)))
		for tip := c.ledger.Tip(); tip.Cleared().Add(step) < tip.Leap.From; {
			tip = c.block(step, expiring(c.now.Add(time.Minute)))
		}
		reach(c)
		for range 30 {
			c.block(step, expiring(c.now.Add(time.Minute)))
		}
		if _, fetched := c.joiner(); !c.ledger.Tip().Closed(c.now) || fetched > 10 {
			t.Errorf("%s: ten minutes later the ledger has %d batches, and the tip's leap is %+v", name, fetched, c.ledger.Tip().Leap)
		}
	}
}

// The chain may need the vote of the last to start, and must not wait for that one's own turn.
func TestBuildersThatStartedAtDifferentTimesAllowEachOthersProposals(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 100 * time.Second, time.Hour} {
		for _, apart := range []time.Duration{time.Minute, 125 * time.Second, 10 * time.Minute} {
			c := newDated()
			c.leap(outage)
			c.watch.Unbacked = true
			tip, last := c.ledger.Tip(), chain.Watch{Stride: stride, Since: c.now.Add(apart)}
			if head := c.block(apart + 5*time.Second); !last.Allows(tip, head) {
				t.Errorf("after an outage of %v, one that started %v later refuses a block that clears %v", outage, apart, head.Cleared().Sub(tip.Cleared()))
			}
		}
	}
}

// Every turn is hostile, and closes as much as voters allow. The clocks may be set further ahead in between.
func TestAHostileProposerClosesNothingAliveByAFalseDate(t *testing.T) {
	for _, leaps := range [][]time.Duration{{time.Minute}, {200 * time.Second}, {time.Hour}, {time.Hour, 100 * time.Second}, {140 * time.Second, 125 * time.Second}} {
		c := newDated()
		truth := c.now
		for i, by := range leaps {
			c.leap(by)
			for range 10 {
				c.now, truth = c.now.Add(time.Second), truth.Add(time.Second)
				for at := min(c.now, truth.Add(5*time.Minute)); ; at = at.Add(-time.Second) {
					if d := fixture.Must(c.draft(&c.ledger, at, []item.Body{expiring(c.now.Add(time.Minute))})); c.watch.Allows(c.ledger.Tip(), d.Head) {
						c.apply(d)
						break
					}
				}
			}
			if gained := c.ledger.Tip().Cleared().Sub(truth); gained > time.Duration(i+1)*stride {
				t.Errorf("after leaps of %v, expiries are closed %v before their time", leaps[:i+1], gained)
			}
		}
	}
}

func TestAnExpiryThatPassedInAnOutageIsClosedSoonAfterIt(t *testing.T) {
	c := newDated()
	expiry := c.now.Add(time.Minute)
	c.leap(time.Minute)
	knownbug.Expect(t, 13, !c.block(25*time.Second).Closed(expiry), "its story is not final 25 s after the outage")
}

func TestAChangeThatAFalselyDatedBatchGrantsIsInForceOnceTheClocksAreMended(t *testing.T) {
	c := newDated()
	c.leap(time.Hour)
	d := fixture.Must(c.draft(&c.ledger, c.watch.Cleared(c.ledger.Tip(), c.now), nil))
	d.Head.Roster, d.Head.Grants = 1, roster.EncodeGrants([]roster.Grant{{Change: roster.Change{Node: 0}, ByBuilders: true}})
	c.apply(d)
	r := commits.Sign(&d.Block).Amend(roster.New(network.Genesis))
	blocks := func(apart time.Duration) {
		for range 3 {
			c.now = c.now.Add(apart)
			d := fixture.Must(c.draft(&c.ledger, c.watch.Cleared(c.ledger.Tip(), c.now), nil))
			if err := d.Grant(r, network.ID, nil); err != nil {
				t.Fatal(err)
			}
			c.apply(d)
			block := fixture.Must(chain.ParseBlock(fixture.Must(chain.ParseHead(d.Head.Append(nil))), d.AppendRest(nil)))
			r = commits.Sign(block).Amend(r)
		}
	}
	if blocks(time.Second); r.Number() != 1 {
		t.Fatalf("while the dates rise, one change makes %d amendments", r.Number())
	}
	c.leap(-time.Hour)
	tick := network.Genesis.Tick()
	first := tick.At(c.now.Add(time.Minute))
	blocks(time.Minute)
	if !r.MaySign(0, 0, first+roster.LeadTicks-1) {
		t.Error("the relay has had no time to hand on")
	}
	if r.MaySign(0, 0, first+roster.LeadTicks) || r.Number() != 2 {
		t.Errorf("after %d amendments, the relay that was removed has its seat: %v", r.Number(), r.MaySign(0, 0, first+roster.LeadTicks))
	}
}

// Each block ends a run and begins another, so each has a span of its own to add.
func TestNoSpanIsForgottenHoweverManyThereAre(t *testing.T) {
	c := newDated()
	var included []item.Body
	for range 20 {
		c.leap(time.Hour)
		included = append(included, expiring(c.now.Add(time.Minute)))
		c.block(time.Second, included[len(included)-1])
	}
	c.leap(-20 * time.Hour)
	c.block(time.Second)
	tip := c.block(time.Second)
	for i, body := range included {
		if _, census := chain.Recount(&c.records, body.Expiry()); !tip.Closed(body.Expiry()) || census == nil {
			t.Errorf("the expiry of item %d is open, or in no census", i)
		}
	}
}

func TestEachExpiryIsInACensusAfterManyFarDates(t *testing.T) {
	c := newDated()
	between, counted := c.now.Add(90*time.Minute), false
	for i := range 10 {
		ahead := time.Duration((i+1)*(i+2)/2) * time.Hour
		c.leap(ahead)
		counted = c.block(time.Second, expiring(c.now.Add(time.Minute))).Closes(between) || counted
		c.leap(-ahead)
		counted = c.block(time.Second).Closes(between) || counted
	}
	if closed := c.ledger.Tip().Closed(between); !closed || !counted {
		t.Errorf("the hours between the nearest two spans are closed: %v; a census speaks for them: %v", closed, counted)
	}
}

// Besides the clocks and the proposers, disks fail: any batch is lost, with or without its tags, and either may turn up again.
func TestNorDoesAnyLossOfBatchesUnderFalseDates(t *testing.T) {
	errors := []time.Duration{0, 0, time.Minute, 140 * time.Second, 4 * time.Minute, 7 * time.Minute, time.Hour}
	rapid.Check(t, func(t *rapid.T) {
		c, off := newDated(), time.Duration(0)
		var bodies []item.Body
		includedAt, denied := map[item.ID]uint64{}, map[item.ID]bool{}
		for range rapid.IntRange(5, 20).Draw(t, "blocks") {
			switch all := c.records.Batches; rapid.IntRange(0, 9).Draw(t, "event") {
			case 0, 1:
				was := off
				off = rapid.SampledFrom(errors).Draw(t, "error")
				c.leap(off - was)
			case 2:
				c.leap(rapid.SampledFrom(errors).Draw(t, "outage"))
			case 3:
				lost := rapid.IntRange(max(0, len(all)-4), len(all)-1).Draw(t, "lost")
				var notices []*chain.Notice
				for i := range rapid.IntRange(0, lost+1).Draw(t, "notices") {
					notices = append(notices, all[lost-i].Notice)
				}
				c.ledger.Skip(all[lost].Notice.Head, notices...)
				for _, r := range all[lost+1:] {
					c.ledger.Apply(r.Notice.Head, r.Batch)
				}
			case 4:
				if height := c.ledger.Gap().Height; height != 0 {
					c.ledger.Narrow(all[height-1].Notice.Head, all[height-1].Batch)
				} else if height = c.ledger.Blank().Height; height != 0 {
					c.ledger.Recall(all[height-1].Notice)
				}
			}
			c.now = c.now.Add(rapid.SampledFrom([]time.Duration{1, 15, 70, 125, 200}).Draw(t, "seconds") * time.Second)
			bodies = append(bodies, expiring(c.now.Add(time.Duration(rapid.IntRange(1, 125).Draw(t, "life"))*time.Second)))
			tip := c.ledger.Tip()
			at := c.watch.Cleared(tip, c.now)
			if rapid.IntRange(0, 3).Draw(t, "honest") == 0 && c.now > tip.Cleared() {
				at = rapid.SampledFrom([]item.Time{tip.Cleared().Add(time.Second), tip.Leap.From, tip.Leap.Over, c.now.Add(-chain.Horizon), c.now}).Draw(t, "time")
			}
			d, err := c.draft(&c.ledger, at, bodies[:len(bodies)-rapid.IntRange(0, 1).Draw(t, "held back")])
			if err != nil {
				continue
			}
			for id := range d.Batch.Items() {
				if includedAt[id] != 0 || denied[id] {
					t.Fatalf("batch %d includes an item that was denied, or is in batch %d", d.Head.Height, includedAt[id])
				}
				includedAt[id] = d.Head.Height
			}
			census := c.apply(d)
			for _, body := range bodies {
				id, expiry := body.ID(), body.Expiry()
				if tip.Closed(expiry) && !d.Head.Closed(expiry) {
					t.Fatalf("batch %d opens an expiry again", d.Head.Height)
				}
				if !d.Head.Closes(expiry) {
					continue
				}
				height, known := fixture.Must(chain.OpenVerdict(census.Verdict(commits.Sign(&d.Block), []item.ID{id}), commits)).Fate(id, expiry)
				if denied[id] = known && height == 0; known && height != includedAt[id] {
					t.Fatalf("census %d says height %d of an item in batch %d", d.Head.Height, height, includedAt[id])
				}
			}
		}
	})
}
