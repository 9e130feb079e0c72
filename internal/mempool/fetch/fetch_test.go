package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

// A segment's one item says what it is.
const (
	genuine = iota
	rival   // its origin has proven this one too
	fake    // nobody can prove it
)

// equivocator is the one origin that makes rivals.
const equivocator = relays - 1

func as(kind int, s *set.Segment) *set.Segment {
	return network.Segment(s.Name().Tick, s.Name().Origin, kind)
}

func fakes(segments []*set.Segment) (faked []*set.Segment) {
	for _, s := range segments {
		faked = append(faked, as(fake, s))
	}
	return faked
}

// adversary is a peer that sticks to one plan, since starving a cell takes persistence. It has every segment first.
type adversary struct {
	Lead      time.Duration // of its offers, before the honest peer's
	Holds     string
	Proves    bool // whenever it can
	Unprinted bool
	Pushes    bool // fakes
	Answers   string
	Redials   bool // before each offer
}

var adversaries = rapid.Custom(func(t *rapid.T) adversary {
	return adversary{
		Lead:      step * time.Duration(rapid.IntRange(1, 12).Draw(t, "lead")),
		Holds:     rapid.SampledFrom([]string{"the same", "rivals", "fakes"}).Draw(t, "holds"),
		Proves:    rapid.Bool().Draw(t, "proves"),
		Unprinted: rapid.Bool().Draw(t, "unprinted"),
		Pushes:    rapid.Bool().Draw(t, "pushes"),
		Answers:   rapid.SampledFrom([]string{"never", "nothing", "one cell", "fakes", "slowly", "nothing, just in time", "well"}).Draw(t, "answers"),
		Redials:   rapid.Bool().Draw(t, "redials"),
	}
})

func (a adversary) turn(p *peer) {
	p.unprinted = a.Unprinted
	if a.Pushes {
		p.pushes = func(s set.Set) []*set.Segment { return fakes(slices.Collect(s.Segments())) }
	}
	switch a.Answers {
	case "never":
		p.delay = time.Hour
	case "slowly":
		p.delay = set.DefaultTick
	case "nothing, just in time":
		p.delay = 400 * time.Millisecond
		fallthrough
	case "nothing":
		p.answers = func([]*set.Segment) []*set.Segment { return nil }
	case "one cell":
		p.answers = func(s []*set.Segment) []*set.Segment { return s[:min(1, len(s))] }
	case "fakes":
		p.answers = fakes
	}
}

func (a adversary) offer(p *peer, made []*set.Segment) {
	held := slices.Clone(made)
	for i, s := range held {
		if a.Holds == "fakes" {
			held[i] = as(fake, s)
		} else if a.Holds == "rivals" && s.Name().Origin == equivocator {
			held[i] = as(rival, s)
		}
	}
	if a.Redials && p.offence == nil {
		p.connect()
	}
	p.offer(held, a.proves())
}

func (a adversary) proves() bool { return a.Proves && a.Holds != "fakes" }

func TestNothingUnprovenHoldsUpAnythingProven(t *testing.T) {
	const (
		ticks = 16
		// Each adversary that is trusted may cost a patience and the wait for a Chase. A wrong guess of a version costs a round trip more.
		alone, perAdversary = chaseEvery + 3*roundTrip, 450*time.Millisecond + chaseEvery
	)
	rapid.Check(t, func(t *rapid.T) {
		w, plans := newWorld(), rapid.SliceOfN(adversaries, 0, 3).Draw(t, "adversaries")
		for i := range plans {
			w.link(1+i).offer(nil, true) // each earns trust first
		}
		for idle := range len(plans) { // so that the adversaries are a minority
			w.link(4+idle).offer(nil, true)
		}
		honest := w.link(0)
		honest.unprinted = rapid.Bool().Draw(t, "unprinted")
		honest.offer(nil, true)
		w.run(set.DefaultTick + step*time.Duration(rapid.IntRange(0, 19).Draw(t, "phase")))
		for i, a := range plans {
			a.turn(w.peers[1+i])
		}
		var made []*set.Segment
		for tick := range ticks {
			row, before := w.row(), len(made)
			for _, origin := range rapid.SliceOfNDistinct(rapid.IntRange(equivocator-5, equivocator), 1, 6, rapid.ID).Draw(t, "origins") {
				made = append(made, network.Segment(row, origin, genuine))
			}
			offered, news, within := made, made[before:], alone
			for i, a := range plans {
				if tick < 2 || a.proves() { // two offers may go unproven
					within += perAdversary
				}
				w.after(set.DefaultTick-a.Lead, func() { a.offer(w.peers[1+i], offered) })
			}
			w.after(set.DefaultTick, func() { honest.offer(offered, true) })
			w.after(set.DefaultTick+within, func() {
				if i := slices.IndexFunc(news, func(s *set.Segment) bool { return w.pool.Live(s.Name()) == nil }); i >= 0 {
					t.Fatalf("at %v, %v is not live, %v after it was offered", w.now, news[i].Name(), within)
				}
			})
			w.run(set.DefaultTick)
		}
		if honest.offence != nil {
			t.Fatalf("the honest peer was convicted: %v", honest.offence)
		}
		for _, s := range w.proven {
			if s.IsStub() || s.Digest() == as(fake, s).Digest() {
				t.Fatalf("%v went live with no proof, or no items", s.Name())
			}
		}
	})
}

func TestTheOnlyPeerThatHasRepliedCannotStretchThePatience(t *testing.T) {
	w := newWorld()
	for node := range 4 {
		w.link(node).offer(nil, true)
	}
	w.run(set.DefaultTick)
	slow, mute := w.peers[0], w.peers[1]
	slow.delay, mute.delay = 2*set.DefaultTick, time.Hour
	slow.offer([]*set.Segment{network.Segment(w.row(), 0, genuine)}, true)
	w.run(4 * set.DefaultTick)
	before := w.LatePulls()
	mute.offer([]*set.Segment{network.Segment(w.row(), 1, genuine)}, true)
	if w.run(set.DefaultTick + chaseEvery); w.LatePulls() == before {
		t.Error("a pull is not late after more than a tick")
	}
}

func TestPeersThatHaveBeenCutOffKeepNobodyFromBeingAsked(t *testing.T) {
	const gone = 3
	w := newWorld()
	for node := range gone + 1 {
		w.link(node).offer(nil, true)
	}
	w.run(set.DefaultTick)
	news := []*set.Segment{network.Segment(w.row(), 0, genuine)}
	w.lazy = true
	for node := range gone {
		w.peers[node].offer(news, true)
	}
	w.run(set.DefaultTick)
	for node := range gone {
		w.peers[node].delay, w.peers[node].quiet = time.Hour, true
	}
	w.lazy = false
	w.run(chaseEvery)
	w.peers[gone].offer(news, true)
	if w.run(chaseEvery + 2*roundTrip); w.pool.Live(news[0].Name()) == nil {
		t.Error("the cell waits for the peers that are gone")
	}
}

func TestARivalWithNoPrintCostsARoundTripAndConvictsNobody(t *testing.T) {
	w := newWorld()
	first, second := w.link(0), w.link(1)
	second.unprinted = true
	ours, beside := network.Segment(w.row(), equivocator, genuine), network.Segment(w.row(), 2, genuine)
	first.offer([]*set.Segment{ours}, true)
	w.run(set.DefaultTick)
	second.offer([]*set.Segment{as(rival, ours), beside}, true)
	w.run(set.DefaultTick)

	if w.pool.Live(ours.Name()) != ours || w.pool.Live(beside.Name()) != beside || second.offence != nil {
		t.Errorf("%d segments are live, want the first version and its neighbour; the offence is %v", len(w.proven), second.offence)
	}
	if second.whole != 1 || !w.pool.Shard(0).Equivocators.Has(equivocator) {
		t.Errorf("%d bodies were pulled, want only the neighbour's; the equivocators are %v", second.whole, w.pool.Shard(0).Equivocators)
	}
}

func TestPeersWithRivalsAreAskedTogetherAndWakeNobodyElse(t *testing.T) {
	looks := func(peers int) int {
		w := newWorld()
		ours := network.Segment(w.row(), equivocator, genuine)
		w.link(peers).offer([]*set.Segment{ours}, true)
		w.run(set.DefaultTick)
		w.looks = 0
		for i := range peers {
			own := network.Segment(ours.Name().Tick, i, genuine)
			p := w.link(i)
			p.pushes = func(set.Set) []*set.Segment { return []*set.Segment{own} }
			p.offer([]*set.Segment{own, as(rival+2*i, ours)}, true)
		}
		if w.run(3 * roundTrip); len(w.proven) != 1+peers {
			t.Errorf("%d of %d peers' own segments are live", len(w.proven)-1, peers)
		}
		return w.looks
	}
	if few, many := looks(3), looks(12); many > 4*few {
		t.Errorf("rows were looked at %d times for 3 peers, and %d for 12", few, many)
	}
}

func TestAFalseVersionWithTheSamePrintConvictsNobodyOnce(t *testing.T) {
	w := newWorld()
	planter, honest := w.link(0), w.link(1)
	collide(t, w, planter, honest, true, false)
}

func TestCollisionsThatAreMinutesApartConvictNobody(t *testing.T) {
	w := newWorld()
	planter, honest := w.link(0), w.link(1)
	collide(t, w, planter, honest, true)
	w.run(3 * time.Minute)
	collide(t, w, planter, honest, true)
}

// collide plants a false version with the print of one that an honest peer then offers on a new link, once for each verdict.
func collide(t *testing.T, w *world, planter, honest *peer, doubtful ...bool) {
	t.Helper()
	printer, seen := set.NewPrinter(set.Salt{byte(honest.node)}), map[set.Print]*set.Segment{}
	var honestOne, planted *set.Segment
	for n := 0; planted == nil; n++ { // the test knows the salt, so a birthday search stands for a long run
		honestOne = network.Segment(w.row(), 2, n)
		planted, seen[printer.Print(honestOne)] = seen[printer.Print(honestOne)], honestOne
	}
	planter.offer([]*set.Segment{planted}, false)
	w.run(set.DefaultTick)
	for _, doubted := range doubtful { // unlike a real one, this peer comes back with the same salt
		honest.connect()
		honest.offer([]*set.Segment{honestOne}, true)
		if w.run(set.DefaultTick); honest.offence == nil || honest.doubted != doubted || len(w.proven) > 0 {
			t.Errorf("%d segments are live, and the offence is %v; doubtful is %v, want %v", len(w.proven), honest.offence, honest.doubted, doubted)
		}
	}
}

func TestAPeerThatServesWhatItDidNotProveIsConvicted(t *testing.T) {
	for _, unprinted := range []bool{false, true} {
		w := newWorld()
		liar := w.link(0)
		liar.unprinted, liar.answers = unprinted, fakes
		liar.offer([]*set.Segment{network.Segment(w.row(), 2, genuine)}, true)
		if w.run(set.DefaultTick); liar.offence == nil || len(w.proven) > 0 {
			t.Errorf("unprinted is %v: %d segments are live, and the offence is %v", unprinted, len(w.proven), liar.offence)
		}
	}
}

func TestAFirstOfferSpreadOverTicksIsFetchedMeanwhileAndLiveOnlyOnceProven(t *testing.T) {
	const rows, perOffer = 20, 4
	w := newWorld()
	p := w.link(0)
	p.room = wire.MessageBytes + perOffer*(wire.ChangeBytes+wire.RowBytes(set.Bitmap{1}, nil))
	var held []*set.Segment
	for age := range set.Tick(rows) {
		held = append(held, network.Segment(fixture.Tick-age, 0, genuine))
	}
	for offers := 1; offers < rows/perOffer; offers++ {
		p.offer(held, true)
		if w.run(set.DefaultTick); len(w.proven) > 0 || p.whole != offers*perOffer {
			t.Fatalf("after %d offers, %d segments are live and %d were pulled", offers, len(w.proven), p.whole)
		}
	}
	p.offer(held, true)
	if w.run(set.DefaultTick); len(w.proven) != rows || p.whole != rows || !w.Level(0) || !w.Trusted(0) {
		t.Errorf("%d of %d segments are live, and %d were pulled", len(w.proven), rows, p.whole)
	}
}

func TestADeferredSegmentIsFetchedOnItsTurnAndHoldsUpNoOther(t *testing.T) {
	const flooder = 3
	w := newWorld()
	w.waiting.Add(flooder)
	p := w.link(0)
	older, newer, beside := network.Segment(w.row()-1, flooder, genuine), network.Segment(w.row(), flooder, genuine), network.Segment(w.row(), 2, genuine)
	p.offer([]*set.Segment{older, newer, beside}, true)
	w.run(20 * set.DefaultTick) // the rows are old by then, and the peer has had nothing new to offer
	if !slices.Equal(w.proven, []*set.Segment{beside}) || p.whole != 1 || !w.Deferred()[0].Has(flooder) {
		t.Fatalf("%d segments are live and %d were pulled whole, want only the neighbour", len(w.proven), p.whole)
	}
	for _, want := range []*set.Segment{older, newer} {
		before := len(w.proven)
		w.Resume(0, []int{flooder})
		if w.run(set.DefaultTick); !slices.Equal(w.proven[before:], []*set.Segment{want}) {
			t.Fatalf("a turn made %d segments live, want just %v", len(w.proven)-before, want.Name())
		}
	}
	if !w.Deferred()[0].Empty() {
		t.Error("something is still deferred")
	}
}

func TestWhatOnePeerCanMakeUsHoldOutlivesItsLinks(t *testing.T) {
	const most = 33 << 20 // twice what it may be asked for, and one segment
	w := newWorld()
	p := w.link(0)
	p.pushes = func(s set.Set) []*set.Segment { return slices.Collect(s.Segments()) }
	for age := range set.Tick(60) {
		var row []*set.Segment
		for origin := range relays {
			row = append(row, network.Segment(w.row()-age, origin, make([]int, 160)...))
		}
		p.connect()
		p.offer(row, false)
	}
	held := func() (bytes int) {
		for _, r := range w.pool.Rows() {
			for origin := range r.Held.All() {
				bytes += len(r.Cell(origin).Bodies())
			}
		}
		return bytes
	}
	if held() == 0 || held() > most {
		t.Errorf("%d bytes are held on one peer's word", held())
	}
	w.Remove(0)
	if w.run(20 * set.DefaultTick); held() > 0 {
		t.Errorf("%d bytes were never proven, and are still held", held())
	}
}

func TestARowThatIsNotWantedCostsNothingUntilItIs(t *testing.T) {
	w := newWorld()
	w.lazy = true
	p := w.link(0)
	p.offer([]*set.Segment{network.Segment(w.row(), 2, genuine)}, true)
	if w.run(2 * set.DefaultTick); p.whole > 0 || len(w.proven) > 0 {
		t.Fatalf("%d segments were pulled, and %d are live", p.whole, len(w.proven))
	}
	w.lazy = false
	if w.run(chaseEvery + 2*roundTrip); len(w.proven) != 1 {
		t.Error("the claim that was kept was not opened")
	}
}

func TestFalseVersionsStayWithThoseWhoSentThem(t *testing.T) {
	w := newWorld()
	row := w.row()
	for liar := range 12 {
		p := w.link(1 + liar)
		p.pushes = func(s set.Set) []*set.Segment { return slices.Collect(s.Segments()) }
		p.offer([]*set.Segment{network.Segment(row, 2, fake+liar)}, false)
	}
	w.run(step)
	honestOne := network.Segment(row, 2, genuine)
	w.link(0).offer([]*set.Segment{honestOne}, true)
	if w.run(chaseEvery + 2*roundTrip); w.pool.Live(honestOne.Name()) != honestOne {
		t.Error("the version that was proven is not live")
	}
}

func TestAPeerThatHasHadItsShareOfWorkWaitsAndNobodyElseDoes(t *testing.T) {
	w := newWorld()
	greedy, honest := w.link(0), w.link(1)
	greedy.pushes = func(s set.Set) []*set.Segment { return slices.Collect(s.Segments()) }
	var fakeRows []*set.Segment
	for i := range 200 * relays {
		fakeRows = append(fakeRows, network.Segment(w.row()-20-set.Tick(i/relays), i%relays, fake))
	}
	greedy.offer(fakeRows, false)
	greedy.connect() // which renews nothing
	others, own, beside := network.Segment(w.row(), 5, genuine), network.Segment(w.row()-1, 0, genuine), network.Segment(w.row(), 6, genuine)
	greedy.pushes = func(set.Set) []*set.Segment { return []*set.Segment{own} }
	greedy.offer([]*set.Segment{others, own}, true)
	honest.offer([]*set.Segment{beside}, true)
	w.run(chaseEvery + 2*roundTrip)
	if live := func(s *set.Segment) bool { return w.pool.Live(s.Name()) != nil }; !live(beside) || !live(own) || live(others) {
		t.Errorf("live: the other peer's %v, the debtor's own %v, and what else it offers %v", live(beside), live(own), live(others))
	}
	if w.run(2 * set.DefaultTick); w.pool.Live(others.Name()) == nil {
		t.Error("its debt was never paid")
	}
}

func TestRowsThatGiveNothingAreChargedToo(t *testing.T) {
	w := newWorld()
	p := w.link(0)
	w.lazy = true // so that they stay missing
	var phantoms []*set.Segment
	for i := range 200 * relays {
		phantoms = append(phantoms, network.Segment(w.row()-20-set.Tick(i/relays), i%relays, genuine))
	}
	p.offer(phantoms, true)
	const ticks, chasesInStep = 10, 50
	for range ticks * set.DefaultTick / step {
		w.run(step)
		for range chasesInStep {
			w.Advance(w.now, fixture.Now.Add(w.now), 0)
			w.Chase()
		}
	}
	if most := ticks * (1 << 21) / places; w.looks > most {
		t.Errorf("its rows were looked at %d times, and its share is %d cells", w.looks, most)
	}
}

func TestTheOldRowsOfAPeerThatProvesNothingAreLookedAtOnceATick(t *testing.T) {
	const rows, ticks = 200, 10
	w := newWorld()
	p := w.link(0)
	p.delay = time.Hour
	var phantoms []*set.Segment
	for i := range set.Tick(rows) {
		phantoms = append(phantoms, network.Segment(w.row()-20-i, 0, genuine))
	}
	p.offer(phantoms, false)
	for _, s := range phantoms { // another version of each, so that they are worth a look
		w.pool.Row(s.Name().Row()).Put(as(rival, s))
	}
	w.run(2 * set.DefaultTick)
	w.looks = 0
	if w.run(ticks * set.DefaultTick); w.looks == 0 || w.looks > rows*ticks {
		t.Errorf("%d rows were looked at %d times in %d ticks", rows, w.looks, ticks)
	}
}

func TestAllPeersTogetherCanMakeUsHoldOnlySoMuch(t *testing.T) {
	const most = 290<<20 + relays*2<<20 // all that they share, its margin, and their own parts
	w, bodies := newWorld(), network.Segment(0, 0, make([]int, 360)...).Bodies()
	for node := range relays {
		p := w.link(node)
		p.pushes = func(s set.Set) []*set.Segment { return slices.Collect(s.Segments()) }
		for age := range set.Tick(15) {
			var row []*set.Segment
			for origin := range relays {
				row = append(row, fixture.Must(set.NewSegment(set.Name{Tick: w.row() - set.Tick(15*node) - age, Origin: origin}, 0, bodies)))
			}
			p.offer(row, false)
		}
	}
	held := 0
	for _, r := range w.pool.Rows() {
		for origin := range r.Held.All() {
			held += len(r.Cell(origin).Bodies())
		}
	}
	if held > most || held < most/2 {
		t.Errorf("%d MB are held on the word of %d peers", held>>20, relays)
	}
}

func TestAnExportEndsADeferral(t *testing.T) {
	w := newWorld()
	w.waiting.Add(3)
	s := network.Segment(w.row(), 3, genuine)
	w.link(0).offer([]*set.Segment{s}, true)
	w.run(20 * set.DefaultTick)
	w.Remove(0)
	if proven := w.Import(fixture.Must(set.Of(s))); len(proven) != 1 || w.pool.Live(s.Name()) == nil {
		t.Error("a deferred segment whose only feed has gone was not taken from another builder")
	}
}

// The oldest rows are nearest to expiring, and the youngest may have been only just late.
// A few origins have filled the rows before an honest backlog, and have large segments in its own.
func TestHostileOldRowsDoNotPutOffTheOldestOfABacklog(t *testing.T) {
	const rows, hostile = 100, 4
	w := newWorld()
	p := w.link(0)
	oldest := w.row() - 20 - rows
	var backlog []*set.Segment
	for tick := oldest - rows; tick < oldest+rows; tick++ {
		for origin := range relays - 1 {
			if origin >= relays-1-hostile {
				backlog = append(backlog, network.Segment(tick, origin, make([]int, 160)...))
			} else if tick >= oldest {
				backlog = append(backlog, network.Segment(tick, origin, make([]int, 20)...))
			}
		}
	}
	p.offer(backlog, true)
	if w.run(80 * set.DefaultTick); len(w.proven) != len(backlog) {
		t.Fatalf("%d of %d segments are live", len(w.proven), len(backlog))
	}
	if place := slices.IndexFunc(w.proven, func(s *set.Segment) bool { return s.Name().Tick == oldest }); place > len(backlog)/4 {
		t.Errorf("the oldest honest row came after %d of %d segments", place, len(backlog))
	}
}

func TestNeitherEndOfABacklogWaitsForAllOfIt(t *testing.T) {
	const rows, origins = 100, relays - 1
	w := newWorld()
	p := w.link(0)
	youngest := w.row() - 20
	oldest := youngest - rows + 1
	var backlog []*set.Segment
	for tick := oldest; tick <= youngest; tick++ {
		for origin := range origins {
			backlog = append(backlog, network.Segment(tick, origin, make([]int, 20)...))
		}
	}
	p.offer(backlog, true)
	if w.run(40 * set.DefaultTick); len(w.proven) != len(backlog) {
		t.Fatalf("%d of %d segments are live", len(w.proven), len(backlog))
	}
	for _, end := range []set.Tick{oldest, youngest} {
		if place := slices.IndexFunc(w.proven, func(s *set.Segment) bool { return s.Name().Tick == end }); place > len(backlog)/4 {
			t.Errorf("row %d of %d came after %d of %d segments", end-oldest+1, rows, place, len(backlog))
		}
	}
}

func TestAnAnswerThatIsFullDoesNotLeaveOutTheOldestRow(t *testing.T) {
	const rows = 60
	w := newWorld()
	p := w.link(0)
	oldest := w.row() - 20 - rows
	items := 2 * wire.AnswerBytes(network.Genesis) / wire.AnswerCells(network.Genesis) / item.TypicalSize // half of a pull fills its answer
	var backlog []*set.Segment
	for tick := oldest; tick < oldest+rows; tick++ {
		backlog = append(backlog, fixture.Must(set.NewSegment(set.Name{Tick: tick}, 0, slices.Repeat(network.Body(0), items))))
	}
	p.offer(backlog, true)
	if w.run(40 * set.DefaultTick); len(w.proven) != rows {
		t.Fatalf("%d of %d segments are live", len(w.proven), rows)
	}
	if place := slices.IndexFunc(w.proven, func(s *set.Segment) bool { return s.Name().Tick == oldest }); place > rows/4 {
		t.Errorf("the oldest row came after %d of %d", place, rows)
	}
}

// With short blocks only the youngest of the judged rows is still live, and an honest peer may lack most of that one.
func TestAPeerIsJudgedByWhatItProvedOfRowsThatBlocksHaveTaken(t *testing.T) {
	w := newWorld()
	ahead, honest, withholder := w.link(0), w.link(1), w.link(2)
	youngest := w.row() - 4
	var all, older []*set.Segment
	for tick := youngest - 2; tick <= youngest; tick++ {
		older = slices.Clone(all)
		for origin := range relays {
			all = append(all, network.Segment(tick, origin, genuine))
		}
	}
	ahead.offer(all, true)
	honest.offer(older, true)
	withholder.offer(older[:1], true)
	w.run(set.DefaultTick)
	for _, s := range older {
		var cell set.Bitmap
		cell.Add(s.Name().Origin)
		w.pool.Settle(s.Name().Row(), cell, func(*set.Segment) bool { return true })
	}
	for p, want := range map[*peer]bool{ahead: false, honest: false, withholder: true} {
		if behind, _ := w.Judge(p.node, w.row()); behind != want {
			t.Errorf("peer %d is behind: %v, want %v", p.node, behind, want)
		}
	}
}
