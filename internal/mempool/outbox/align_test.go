package outbox_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const relays, builders = 8, 4

// watch is a network whose builders have cores to spare, and what relay 0 has done in it.
type watch struct {
	*stage.Stage
	home   genesis.Node
	lie    func(*wire.Beat)    // rewrites what builders tell the relay
	closed []time.Duration     // how long before its home's tick each segment was closed
	proofs map[int][]item.Time // by peer
	items  int
}

func newWatch() *watch {
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Shards = 2
	w := &watch{Stage: stage.New(n), home: overlay.NewLayout(n.Genesis).Home(0), proofs: map[int][]item.Time{}}
	var newest set.Tick
	w.Intercept = func(from int, effect core.Effect) core.Effect {
		send, _ := effect.(core.Send)
		switch m := send.Message.(type) {
		case *wire.Beat:
			if from >= relays && send.Peer == 0 && w.lie != nil {
				w.lie(m)
			}
		case *wire.Proof:
			if from == 0 {
				w.proofs[send.Peer] = append(w.proofs[send.Peer], w.Time())
			}
		case *wire.Offer:
			for _, s := range m.Pushed {
				if name := s.Name(); from == 0 && name.Origin == n.Genesis.Seat(0).Origin && name.Tick > newest {
					_, closes := overlay.Aligned(n.Genesis, w.home)
					newest, w.closed = name.Tick, append(w.closed, n.Genesis.Tick().Start(name.Tick).Add(closes).Sub(w.Time()))
				}
			}
		}
		return effect
	}
	return w
}

// load submits an item in each of some ticks, and returns how early the segments were closed.
func (w *watch) load(ticks int) []time.Duration {
	w.closed = nil
	for range ticks {
		w.items++
		w.Submit(0, w.Body(w.items))
		w.Ticks(1)
	}
	return w.closed
}

func (w *watch) aligned(early time.Duration) bool {
	const slack = 5 * time.Millisecond // the stage's step
	return -slack <= early && early <= w.Genesis.Tick().Of(overlay.MostAdvance)+slack
}

func TestAnItemIsAtEveryBuilderWithinATickOfItsSegmentsClosing(t *testing.T) {
	w := newWatch()
	closed, watch := map[set.Name]item.Time{}, w.Intercept
	covered := 0
	w.Intercept = func(from int, effect core.Effect) core.Effect {
		switch e := effect.(type) {
		case core.Send:
			if offer, ok := e.Message.(*wire.Offer); ok {
				for _, s := range offer.Pushed {
					closed[s.Name()] = cmp.Or(closed[s.Name()], w.Time())
				}
			}
		case core.Covered:
			for _, s := range e.Segments {
				if covered++; w.Time().Sub(closed[s.Name()]) > w.Genesis.Tick().Of(overlay.MostAdvance+overlay.LandBy) {
					t.Errorf("%v took %v to builder %d, with no delay on any link", s.Name(), w.Time().Sub(closed[s.Name()]), from-relays)
				}
			}
		}
		return watch(from, effect)
	}
	for relay := range relays {
		w.Submit(relay, w.Body(relay))
	}
	if w.Ticks(4); covered != relays*builders {
		t.Errorf("%d pairs were covered", covered)
	}
}

func TestARelayClosesSoonerIfItsBuilderSaysThatItLandsLate(t *testing.T) {
	w := newWatch()
	tick := w.Genesis.Tick()
	_, closes := overlay.Aligned(w.Genesis, w.home)
	way := tick.Of(overlay.LandBy) + 60*time.Millisecond
	w.lie = func(b *wire.Beat) {
		if b.Report != nil && b.Report.Landed != 0 {
			b.Report.Landed += way
		}
	}
	early := w.load(8)
	if last := early[len(early)-1]; (last - 60*time.Millisecond).Abs() > 10*time.Millisecond {
		t.Errorf("its proofs take %v to land, and it closes %v before %v", way, early, closes)
	}
}

func TestALyingBuilderMovesTheClosingLittleAndGetsNoMoreProofs(t *testing.T) {
	w, draw := newWatch(), rand.New(rand.NewPCG(1, 2))
	w.lie = func(b *wire.Beat) {
		if b.Report != nil {
			b.Report.Landed = wire.MaxLanded >> draw.IntN(16)
		}
	}
	early := w.load(40)
	if len(early) < 39 || slices.ContainsFunc(early, func(d time.Duration) bool { return !w.aligned(d) }) {
		t.Errorf("in 40 ticks it closed segments so long before its builder's tick: %v", early)
	}
	w.checkSpacing(t)
}

func TestABuilderThatKeepsChangingItsMindCostsFewTicks(t *testing.T) {
	const ticks = 96
	w := newWatch()
	w.lie = func(b *wire.Beat) { b.Aligns = w.items/3%2 == 0 }
	if closed := len(w.load(ticks)); closed < ticks-6 { // there and back is one tick
		t.Errorf("it closed %d segments in %d ticks", closed, ticks)
	}
	w.checkSpacing(t)
}

func (w *watch) checkSpacing(t *testing.T) {
	t.Helper()
	for peer, times := range w.proofs {
		for i := range times {
			for j := i + 2; j < len(times); j++ {
				if times[j].Sub(times[i]) <= time.Duration(j-i-1)*set.DefaultTick {
					t.Fatalf("node %d was sent %d proofs in %v", peer, j-i+1, times[j].Sub(times[i]))
				}
			}
		}
	}
}

func TestARelayWhoseBuilderDiesAlignsWithTheNext(t *testing.T) {
	w := newWatch()
	w.Kill(w.home)
	w.home = overlay.NewLayout(w.Genesis).Lanes(0)[genesis.Rings].Candidate(1)
	w.load(16)
	if early := w.load(4); len(early) != 4 || slices.ContainsFunc(early, func(d time.Duration) bool { return !w.aligned(d) }) {
		t.Errorf("it closes %v before its new builder's tick", early)
	}
}

func TestARelayAlignsWhileItCatchesUp(t *testing.T) {
	w := newWatch()
	watch, catchingUp := w.Intercept, false
	w.Intercept = func(from int, effect core.Effect) core.Effect {
		if send, _ := effect.(core.Send); catchingUp && send.Peer == 0 && from < relays {
			if _, isProof := send.Message.(*wire.Proof); isProof {
				return nil
			}
		}
		return watch(from, effect)
	}
	w.load(12) // until it has a checkpoint
	w.Submit(2, w.Body(1000))
	w.Kill(0)
	catchingUp = true
	w.Start(0)
	w.Ticks(5)
	for catchingUp = false; !w.Nodes[0].Status().Ready; {
		w.Pass(set.DefaultTick / 10)
	}
	if early := w.load(3); len(early) < 2 || slices.ContainsFunc(early, func(d time.Duration) bool { return !w.aligned(d) }) {
		t.Errorf("it closes its first segments %v before its builder's tick", early)
	}
}

func TestAChangeOfPhasePutsNoClosingOffForLong(t *testing.T) {
	w := newWatch()
	w.lie = func(b *wire.Beat) { b.Aligns = w.items > 8 }
	early := w.load(20)
	for i := 1; i < len(early); i++ {
		if later := early[i-1] - early[i]; later > set.DefaultTick/4+5*time.Millisecond {
			t.Errorf("segment %d was closed a tick and %v after the one before", i, later)
		}
	}
	if last := early[len(early)-1]; !w.aligned(last) {
		t.Errorf("it closes %v before its time", last)
	}
}

func TestOneSlowLandingMovesFewClosings(t *testing.T) {
	w := newWatch()
	w.lie = func(b *wire.Beat) {
		if b.Report != nil && b.Report.Landed != 0 && w.items == 4 {
			b.Report.Landed += set.DefaultTick
		}
	}
	if early := w.load(12); slices.Max(early) > 5*time.Millisecond {
		t.Errorf("a near relay closed its segments so early: %v", early)
	}
}
