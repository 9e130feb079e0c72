package follower_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// A past is a history's length, and the seat that changes hands at some of its heights.
type past struct {
	height  uint64
	changes map[uint64]genesis.Node
}

// tell gives a node a history that begins at a time.
func (t *town) tell(to genesis.Node, start item.Time, p past) {
	h := chaintest.NewHistory(t.genesis, start, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	for h.Height < p.height {
		var changes []roster.Change
		if seat, changed := p.changes[h.Height+1]; changed && seat >= builder {
			changes = []roster.Change{{Node: seat, Member: fixture.Key(100 + int(h.Height)).Builder("new:1")}}
		} else if changed {
			changes = []roster.Change{{Node: seat}}
		}
		h.Add(changes...)
		t.nodes[to].Finalized(core.Finalized{Notice: h.Notices[h.Height]})
	}
}

// misled has the victim start at a time, follow a forgery, and some ticks later meet an honest peer. It returns what the victim then says.
func misled(truth, forgery past, started item.Time, isNew bool, ticks int) string {
	return misledIn(network.Genesis, truth, forgery, started, isNew, ticks)
}

func misledIn(g *genesis.Genesis, truth, forgery past, started item.Time, isNew bool, ticks int) string {
	const honest = 2
	town := townOf(g, [2]int{victim, liar})
	town.tell(honest, fixture.Now, truth)
	town.tell(liar, fixture.Now+1, forgery)
	n, tip := town.nodes[victim], town.nodes[honest].Tip().Head
	if isNew {
		n.Arrive()
	}
	town.now = started
	hash := tip.Hash()
	for tick := range ticks + 40 {
		if tick >= ticks {
			town.links = [][2]int{{victim, honest}}
			n.Heard(honest, tip.Height)
			n.Named(honest, wire.Mark{Height: tip.Height, Time: tip.Time, Hash: [wire.MarkBytes]byte(hash[:])})
		}
		town.now = town.now.Add(network.Genesis.Tick().Length())
		town.tick(1)
	}
	return n.NotReady()
}

var (
	later  = fixture.Now.Add(2 * time.Minute)
	ofFour = fixture.NewChain(relays, 4, interval).Genesis
)

func TestANewNodeThatHearsTwoHistoriesAsksForACheckpoint(t *testing.T) {
	truth := past{30, map[uint64]genesis.Node{2: 3, 5: builder}}
	for name, forgery := range map[string]past{
		"it is shorter":              {height: 20},
		"it is as long":              {height: 30},
		"it is far longer":           {height: 90},
		"it has one amendment":       {20, map[uint64]genesis.Node{3: builder}},
		"it has as many":             {20, map[uint64]genesis.Node{3: builder, 9: builder}},
		"it has more, and is longer": {90, map[uint64]genesis.Node{3: builder, 9: builder, 40: 3}},
	} {
		if said := misled(truth, forgery, later, true, 5); !strings.Contains(said, "--checkpoint") {
			t.Errorf("it has followed a forgery, %s, and after the true history it says %q", name, said)
		}
	}
}

func TestNoOtherHistoryStopsANodeThatCouldNotHaveBeenMisledByIt(t *testing.T) {
	own, other := past{height: 20}, past{30, map[uint64]genesis.Node{5: builder}}
	for name, said := range map[string]string{
		"it had a checkpoint":                     misled(other, own, later, false, 5),
		"it has run for long":                     misled(other, own, later, true, int(chain.MaxDrift/network.Genesis.Tick().Length())),
		"one builder of four changed in its life": misledIn(ofFour, other, own, fixture.Now, true, 5),
		"the other has the same builders":         misled(past{30, map[uint64]genesis.Node{5: 3}}, own, later, true, 5),
	} {
		if said != "" {
			t.Errorf("%s, and it says %q", name, said)
		}
	}
}

// An honest peer would ban it for the forgery, before the true amendment had come.
func TestANewNodeShowsNoNoticeToAPeerWhoseAmendmentsItAwaits(t *testing.T) {
	const honest = 2
	for _, answers := range []bool{false, true} {
		town := newTown([2]int{victim, liar})
		town.tell(honest, fixture.Now, past{height: 30})
		town.tell(liar, fixture.Now+1, past{height: 90})
		town.now = later
		town.nodes[victim].Arrive()
		town.tick(5)
		town.nodes[honest].tamper = func(m wire.Message) wire.Message {
			if m.Kind() == wire.KindAmendment && !answers {
				return nil
			}
			return m
		}
		town.links = [][2]int{{victim, honest}}
		town.nodes[victim].Heard(honest, 30)
		town.nodes[victim].Named(honest, wire.Mark{})
		if town.tick(1); (town.nodes[honest].received > 0) != answers {
			t.Errorf("the peer has said that it has no amendment: %v; and it has been sent %d notices", answers, town.nodes[honest].received)
		}
	}
}

// By its slow clock the builders changed after it had started. It hears an honest peer within three seconds, and its clock is mended within half a minute.
func TestANewNodeWithASlowClockThatHearsTwoHistoriesAsksForACheckpoint(t *testing.T) {
	const honest = 2
	for _, clock := range []item.Time{later, fixture.Now} {
		town := newTown([2]int{victim, liar})
		town.tell(honest, fixture.Now, past{30, map[uint64]genesis.Node{5: builder}})
		town.tell(liar, fixture.Now+1, past{20, map[uint64]genesis.Node{3: builder}})
		n, tip := town.nodes[victim], town.nodes[honest].Tip().Head
		n.Arrive()
		town.now = clock
		town.tick(5)
		town.links = [][2]int{{victim, liar}, {victim, honest}}
		hash := tip.Hash()
		for tick := range 120 {
			if town.now = town.now.Add(network.Genesis.Tick().Length()); tick == 50 {
				town.now += later - clock
			}
			n.Heard(honest, tip.Height)
			n.Named(honest, wire.Mark{Height: tip.Height, Time: tip.Time, Hash: [wire.MarkBytes]byte(hash[:])})
			town.tick(1)
		}
		if said := n.NotReady(); !strings.Contains(said, "--checkpoint") {
			t.Errorf("its clock was %v slow; it follows the forgery at height %d, and says %q", later.Sub(clock), n.Tip().Height(), said)
		}
	}
}

// Its clock is never mended, and the forgery is dated to suit that.
func TestANewNodeThatIsShownAChangeOfBuildersInItsFutureIsNotReady(t *testing.T) {
	amended := past{20, map[uint64]genesis.Node{3: builder}}
	for height, forgery := range map[uint64]past{200: amended, 700: amended, 701: {height: 20}} {
		if misled(past{height + 20, map[uint64]genesis.Node{height: builder}}, forgery, fixture.Now, true, 5) == "" {
			t.Errorf("the builders changed at height %d, and it goes on with the forgery", height)
		}
	}
}

// By a clock that stays slow, the builders left within its first seconds. The forgery can share the announcement of that.
func TestNoClockHidesFromANewNodeThatItsQuorumMayHaveLeft(t *testing.T) {
	truth, forgery := past{30, map[uint64]genesis.Node{5: builder, 7: builder + 1}}, past{height: 20}
	if said := misledIn(ofFour, truth, forgery, fixture.Now, true, 5); !strings.Contains(said, "--checkpoint") {
		t.Errorf("it follows the forgery beside an honest peer, and says %q", said)
	}
}

func TestOneBuilderOfFourThatLeftBeforeANewNodeStartedStopsIt(t *testing.T) {
	if misledIn(ofFour, past{30, map[uint64]genesis.Node{5: builder}}, past{height: 20}, later, true, 5) == "" {
		t.Error("it goes on")
	}
}
