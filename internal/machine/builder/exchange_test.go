package builder_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// heldExport has two builders, and the second has nothing but exports to go by. The first export is held until due.
// So is the first patch, for some ticks, if any are given.
func heldExport(patch set.Ticks) (_ *stage.Stage, due *item.Time) {
	const relays, exporter = 8, 8
	n := fixture.NewChain(relays, 2, 0)
	n.Genesis.Shards = 2
	s := stage.New(n)
	var late core.Event
	due = new(item.Time)
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if late != nil && s.Time() >= *due {
			s.Post(exporter, late)
			late = nil
		}
		switch e := effect.(type) {
		case core.Send:
			if kind := e.Message.Kind(); e.Peer > exporter && (kind == wire.KindHave || from < relays && kind != wire.KindBeat) {
				return nil
			}
		case core.Task:
			if run := e.Run; from == exporter {
				e.Run = func(p proof.System) core.Event {
					event := run(p)
					if _, first := event.(export.Proven); first && *due == 0 {
						late, *due, event = event, s.Time().Add(set.DefaultTick*3/4), core.Wake{}
					} else if patch > 0 && fmt.Sprintf("%T", event) == "builder.patched" {
						late, *due, event, patch = event, s.Time().Add(n.Genesis.Tick().Of(patch)), core.Wake{}, 0
					}
					return event
				}
				return e
			}
		}
		return effect
	}
	return s, due
}

func TestTheExportsThatABuilderHasMissedComeWithTheNext(t *testing.T) {
	for missed := 2; missed <= int(peers.LongestPause); missed++ {
		s, _ := heldExport(set.Ticks(missed) + 0.5)
		waited, gap := 0, false
		for sent, next := 0, 0; sent < 18; sent++ {
			s.Submit(0, s.Body(sent))
			for s.Ticks(1); next <= sent && s.Covered(s.Body(next)); {
				next++
			}
			waited, gap = max(waited, sent-next), gap || next < sent && s.Covered(s.Body(next+1))
		}
		if gap {
			t.Errorf("after %d were missed, an item came without the one before it", missed)
		}
		if waited < missed {
			t.Errorf("%d exports were missed, and not %d", waited, missed)
		}
	}
}

func TestAnExportThatFollowsALateOneIsNotLost(t *testing.T) {
	const items = 4
	s, due := heldExport(0)
	for i := range items {
		s.Submit(0, s.Body(i))
		s.Ticks(1)
	}
	s.Ticks(3)
	for i := range items {
		if *due == 0 || !s.Covered(s.Body(i)) {
			t.Errorf("item %d did not come; an export was held until %v", i, *due)
		}
	}
}

// The heir has nothing but exports to go by.
func TestABequestTakesTheTurnOfOneExportWhichComesWithTheNext(t *testing.T) {
	const giver, heir, ticks = 8, 9, 6
	s, _ := heldExport(0)
	for i := range 2 * ticks {
		if i == ticks {
			s.Nodes[giver].Effects = nil
			s.Post(giver, bequest.Proving{Heir: heir})
		}
		s.Submit(0, s.Body(i))
		s.Ticks(1)
	}
	if proofs := sentTo(s.Nodes[giver], heir, wire.KindProof); proofs != ticks-1 {
		t.Errorf("%d proofs beside a bequest in %d ticks", proofs, ticks)
	}
	s.Ticks(3)
	for i := range 2 * ticks {
		if !s.Covered(s.Body(i)) {
			t.Errorf("item %d did not come", i)
		}
	}
}

// sentTo counts the messages of a kind that a node has sent to another since its effects were last cleared.
func sentTo(n *stage.Node, peer int, kind wire.Kind) (count int) {
	for _, e := range stage.Effects[core.Send](n) {
		if e.Peer == peer && e.Message.Kind() == kind {
			count++
		}
	}
	return count
}

func TestInAHealthyNetworkOneProofServesAllBuildersAndNoneAsks(t *testing.T) {
	const relays, builders, ticks = 8, 4, 8
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Shards = 2
	s := stage.New(n)
	for i := range ticks {
		s.Submit(i%relays, s.Body(i))
		s.Ticks(1)
	}
	s.Ticks(3)
	exports := 0
	for from := relays; from < relays+builders; from++ {
		receivers := map[string]int{}
		for _, e := range stage.Effects[core.Send](s.Nodes[from]) {
			switch m := e.Message.(type) {
			case *wire.Want:
				t.Errorf("builder %d asked for %v", from-relays, m.Rows)
			case *wire.Proof:
				receivers[string(m.Proof)]++
			}
		}
		for _, count := range receivers {
			if exports++; count != builders-1 {
				t.Errorf("a proof of builder %d went to %d others", from-relays, count)
			}
		}
	}
	if exports < ticks {
		t.Errorf("%d exports for %d items, a tick apart", exports, ticks)
	}
}

func TestABuilderThatIsShortOfTimeTakesOnLessAndComesBackByItself(t *testing.T) {
	const relays, other, slow = 8, 8, 9
	n := fixture.NewChain(relays, 2, 0)
	n.Genesis.Shards = 2
	s := stage.New(n)
	var asked, running []core.Task // each takes a tick or two
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if task, ok := effect.(core.Task); ok && from == slow {
			asked = append(asked, task)
			return nil
		}
		return effect
	}
	items := 0
	run := func(ticks int) (exports int) {
		s.Nodes[slow].Effects = nil
		for range ticks {
			for _, task := range running {
				s.Post(slow, task.Run(s.Prover))
			}
			running, asked = asked, nil
			for relay := range relays {
				s.Submit(relay, s.Body(items))
				items++
			}
			s.Ticks(1)
		}
		return sentTo(s.Nodes[slow], other, wire.KindExport)
	}
	run(10)
	if exports := run(4); exports > 0 || s.Builder().Status().Shedding == "" {
		t.Errorf("while it was slow it made %d exports, and said %q", exports, s.Builder().Status().Shedding)
	}
	for i := range 6 * relays {
		if !s.Covered(s.Body(i)) {
			t.Errorf("it lacks item %d", i)
		}
	}
	s.Intercept = nil
	run(50)
	if exports := run(4); exports < 4 || s.Builder().Status().Shedding != "" {
		t.Errorf("afterwards it made %d exports in 4 ticks, and said %q", exports, s.Builder().Status().Shedding)
	}
}

func TestASharedPatchBringsTheSegmentThatWouldBeWantedNext(t *testing.T) {
	const relays, asked, asker = 2, 2, 3
	s := stage.New(fixture.NewChain(relays, 2, 0))
	for nonce := range 2 {
		s.Submit(0, s.Body(nonce))
		s.Ticks(1)
	}
	s.Ticks(2)
	column := s.Relay(0).Mesh().Pool().Column(s.Genesis.Seat(0))
	if patch := firstPatch(t, s, asked, asker, column[:1]); patch.Row(column[1].RowID) == nil {
		t.Error("the patch has only what was asked for, so the next want must wait for the link's next proof")
	}
}

// firstPatch returns what a builder first sends another for a want.
func firstPatch(t *testing.T, s *stage.Stage, asked, asker int, want []wire.Cells) set.Set {
	s.Nodes[asked].Effects = nil
	s.Post(asked, core.Received{Peer: asker, Message: &wire.Want{Rows: want}})
	s.Ticks(2)
	for _, e := range stage.Effects[core.Send](s.Nodes[asked]) {
		if patch, ok := e.Message.(*wire.Export); ok {
			return patch.Set
		}
	}
	t.Fatal("no patch was sent")
	return set.Set{}
}

func TestASharedPatchTakesAFreshSegmentBeforeSmallerOldOnes(t *testing.T) {
	const relays, asked, asker = 2, 2, 3
	s, nonce := stage.New(fixture.NewChain(relays, 2, 0)), 0
	submit := func(items, ticks int) {
		for range items {
			s.Submit(0, s.Body(nonce))
			nonce++
		}
		s.Ticks(ticks)
	}
	for range 30 { // two patches' worth
		submit(20, 1)
	}
	s.Ticks(10)
	submit(30, 3)
	column := s.Relay(0).Mesh().Pool().Column(s.Genesis.Seat(0))
	if patch := firstPatch(t, s, asked, asker, column); patch.Row(column[len(column)-1].RowID) == nil {
		t.Errorf("the first patch has %d old rows, and not the one that can still be on time", len(patch.Rows()))
	}
}

func TestALargeSegmentThatOneBuilderWantsIsSentToNoOther(t *testing.T) {
	const relays, builders, asked, greedy = 2, 4, 2, 3
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Shards, n.Genesis.RatedItemsPerS, n.Genesis.SegmentItems = 2, 20_000, 2500
	s, nonces := stage.New(n), make([]int, 1500)
	for i := range nonces {
		nonces[i] = i
	}
	row := set.DefaultCadence.At(s.Time())
	large, small := n.Segment(row-1, 0, nonces...), n.Segment(row-3, 0, len(nonces))
	both := n.Aggregate(small, large)
	for builder := relays; builder < relays+builders; builder++ {
		from := relays + (builder+1)%builders
		s.Post(builder, core.Received{Peer: from, Message: &wire.Export{Cutoff: both.Cutoff, Set: both.Set}})
		s.Post(builder, core.Received{Peer: from, Message: &wire.Proof{Proof: both.Proof}})
	}
	s.Ticks(1)
	wants := map[int]*set.Segment{greedy: large, greedy + 1: small, greedy + 2: small}
	for asker, wanted := range wants {
		cells := wire.Cells{RowID: wanted.Name().Row()}
		cells.Origins.Add(0)
		s.Post(asked, core.Received{Peer: asker, Message: &wire.Want{Rows: []wire.Cells{cells}}})
	}
	s.Ticks(3)
	for _, e := range stage.Effects[core.Send](s.Nodes[asked]) {
		if patch, ok := e.Message.(*wire.Export); ok {
			if e.Peer != greedy && patch.Set.Segment(large.Name()) != nil {
				t.Errorf("node %d was sent %d KB that it had not asked for", e.Peer, wire.Weight(large)>>10)
			}
			if wanted := wants[e.Peer]; wanted != nil && patch.Set.Segment(wanted.Name()) != nil {
				delete(wants, e.Peer)
			}
		}
	}
	if len(wants) > 0 {
		t.Errorf("%d builders were not sent what they wanted", len(wants))
	}
}

// lateExport has the first builder's first export proven so long after that builder's tick, and lists what it then sends the other builders.
func lateExport(relays, builders int, after set.Ticks) (sent []wire.Message) {
	n, exporter := fixture.NewChain(relays, builders, 0), relays
	n.Genesis.Shards = 2
	s := stage.New(n)
	var late core.Event
	var tickAt, due item.Time
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if late != nil && s.Time() >= due {
			s.Post(exporter, late)
			late = nil
		}
		if send, ok := effect.(core.Send); ok && from == exporter && send.Peer > exporter && due != 0 {
			sent = append(sent, send.Message)
		} else if ok && from == exporter && send.Message.Kind() == wire.KindBeat {
			tickAt = s.Time()
		}
		task, ok := effect.(core.Task)
		if !ok || from != exporter {
			return effect
		}
		return core.Task{Lane: task.Lane, Run: func(p proof.System) core.Event {
			event := task.Run(p)
			if _, proven := event.(export.Proven); proven && task.Lane == core.LaneTick && due == 0 {
				late, due, event = event, tickAt.Add(n.Genesis.Tick().Of(after)), core.Wake{}
			}
			return event
		}}
	}
	for i := range 5 {
		for relay := range relays {
			s.Submit(relay, s.Body(i*relays+relay))
		}
		s.Ticks(1)
	}
	return sent
}

func TestATickWaitsBrieflyForALateExport(t *testing.T) {
	for after, want := range map[set.Ticks]wire.Kind{1 + overlay.Lead/2: wire.KindExport, 1 + 2*overlay.Lead: wire.KindBeat} {
		sent := slices.DeleteFunc(lateExport(8, 2, after), func(m wire.Message) bool { return m.Kind() != wire.KindExport && m.Kind() != wire.KindBeat })
		if sent[0].Kind() != want {
			t.Errorf("with an export proven after %v ticks, it first sent a %v", after, sent[0].Kind())
		}
	}
}

func TestAllWhoMissedAnExportShareOneProofOfItAndTheNext(t *testing.T) {
	const relays, builders = 90, 3
	copies, joined := map[*wire.Export]int{}, false
	for _, m := range lateExport(relays, builders, 1.35) {
		if e, ok := m.(*wire.Export); ok {
			copies[e]++
			joined = joined || len(slices.Collect(e.Set.Segments())) > relays
		}
	}
	for _, n := range copies {
		if n != builders-1 || !joined {
			t.Fatalf("an export went to %d builders; two were joined: %v", n, joined)
		}
	}
}

func TestAPatchBringsTheOldestOfABacklogAndMoreThanASharedOneHolds(t *testing.T) {
	const relays, asked, asker, rows, items = 2, 2, 3, 40, 200
	n := fixture.NewChain(relays, 2, 0)
	n.Genesis.RatedItemsPerS = 1000
	s := stage.New(n)
	for row := range set.Tick(rows) {
		a := n.Aggregate(n.Segment(set.DefaultCadence.At(s.Time())-2*rows+row, 0, make([]int, items)...))
		s.Post(asked, core.Received{Peer: asker, Message: &wire.Export{Cutoff: a.Cutoff, Set: a.Set}})
		s.Post(asked, core.Received{Peer: asker, Message: &wire.Proof{Proof: a.Proof}})
		s.Ticks(1)
	}
	s.Ticks(20)
	var want []wire.Cells
	for _, segment := range s.Builder().Pool(set.Name{}, rows*items) {
		want = append(want, wire.Cells{RowID: segment.Name().Row(), Origins: set.Bitmap{1}})
	}
	patch := firstPatch(t, s, asked, asker, want)
	if got := len(patch.Rows()); len(want) != rows || got < rows/4 || got == rows || patch.Rows()[got-1].ID() != want[got-1].RowID {
		t.Errorf("of %d rows from %v, the first patch has %d, up to %v", len(want), want[0].RowID, got, patch.Rows()[got-1].ID())
	}
}
