package outbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/proof"
)

const shardSize, fanIn = 10, 4

// folds is a busy network of two shards, and the inputs of relay 0's folds in it.
type folds struct {
	*stage.Stage
	strays, stuck bool // builders say that there are strays; no prefold ends
	closing, all  []int
	leisurely     []bool // of all
	items         int
	way           time.Duration // from each relay to its builders
}

type counter struct {
	proof.System
	last proof.Fold
}

func (c *counter) Fold(f proof.Fold) (proof.Proof, error) {
	c.last = f
	return c.System.Fold(f)
}

func newFolds() *folds {
	n := fixture.NewChain(2*shardSize, 3, 0)
	n.Genesis.Shards, n.Genesis.FanIn = 2, fanIn
	f := &folds{Stage: stage.New(n), way: n.Genesis.Tick().Of(overlay.LandBy + 0.05)}
	f.Intercept = func(from int, effect core.Effect) core.Effect {
		if send, ok := effect.(core.Send); ok {
			if beat, ok := send.Message.(*wire.Beat); ok && beat.Report != nil {
				beat.Report.Strays, beat.Report.Landed = f.strays, beat.Report.Landed+f.way
			}
		}
		if task, ok := effect.(core.Task); ok && from == 0 {
			return core.Task{Lane: task.Lane, Run: func(p proof.System) core.Event { return f.count(task, &counter{System: p}) }}
		}
		return effect
	}
	return f
}

func (f *folds) count(task core.Task, c *counter) core.Event {
	event := task.Run(c)
	folded := len(f.all)
	switch event.(type) {
	case fold.Folded:
		f.closing, f.all = append(f.closing, len(c.last.Inputs)), append(f.all, len(c.last.Inputs))
	case fold.Prefolded:
		if f.all = append(f.all, len(c.last.Inputs)); f.stuck {
			return core.Wake{}
		}
	}
	if len(f.all) > folded {
		f.leisurely = append(f.leisurely, c.last.Leisure > 0)
	}
	return event
}

// load gives every relay an item in each of some ticks, and counts relay 0's inputs other than items.
func (f *folds) load(ticks int) (inputs int) {
	f.closing, f.all, f.leisurely = nil, nil, nil
	for range ticks {
		for relay := range 2 * shardSize {
			f.items++
			f.Submit(relay, f.Body(f.items))
		}
		f.Ticks(1)
	}
	for _, n := range f.all {
		inputs += n
	}
	return inputs
}

func TestAnItemWaitsForOneOtherInputAndATickHasNoMoreInAll(t *testing.T) {
	const ticks = 4
	f := newFolds()
	f.load(6)
	if inputs := f.load(ticks); len(f.closing) != ticks || slices.Max(f.closing) != 1 || inputs > ticks*(1+fanIn) {
		t.Errorf("the closings' folds had %v inputs, and all folds %v", f.closing, f.all)
	}
}

func TestARelayFoldsAllItsPeersAtOnceWhileThereAreStrays(t *testing.T) {
	f := newFolds()
	f.strays = true
	f.load(6)
	if f.load(4); slices.Min(f.all) != 1+fanIn {
		t.Errorf("its folds had %v inputs", f.all)
	}
}

func TestARelayWithTimeToSpareMakesNoPrefold(t *testing.T) {
	f := newFolds()
	f.way = 0
	f.load(6)
	if f.load(4); !slices.Equal(f.all, []int{fanIn, fanIn, fanIn, fanIn}) {
		t.Errorf("its folds had %v inputs", f.all)
	}
}

func TestOnlyAPrefoldGivesWayToOtherWork(t *testing.T) {
	f := newFolds()
	f.load(6)
	if f.load(4); len(f.all) != 8 || !slices.Equal(f.leisurely, []bool{true, false, true, false, true, false, true, false}) {
		t.Errorf("of folds with %v inputs, these had leisure: %v", f.all, f.leisurely)
	}
}

func TestNothingWaitsForAPrefold(t *testing.T) {
	const ticks = 4
	f := newFolds()
	f.load(6)
	f.stuck = true
	if f.load(ticks); len(f.closing) != ticks || len(f.all) != ticks+1 {
		t.Fatalf("in %d ticks it closed %d times, and folded %d", ticks, len(f.closing), len(f.all))
	}
	f.Ticks(ticks)
	if folded := len(slices.Collect(f.Relay(0).Mesh().Aggregate().Set.Segments())); folded != f.Relay(0).Status().Segments || f.Relay(0).Status().Items != f.items/2 {
		t.Errorf("its aggregate has %d segments, and its pool %+v", folded, f.Relay(0).Status())
	}
}

func TestARelayWithNoItemsSendsItsBuilderEveryOtherProof(t *testing.T) {
	const ticks = 6
	f := newFolds()
	f.Nodes[0].Effects = nil
	for i := range ticks * (2*shardSize - 1) {
		if f.Submit(1+i%(2*shardSize-1), f.Body(i)); (i+1)%(2*shardSize-1) == 0 {
			f.Ticks(1)
		}
	}
	home, proofs := overlay.NewLayout(f.Genesis).Home(0), 0
	for _, send := range stage.Effects[core.Send](f.Nodes[0]) {
		if send.Peer == home && send.Message.Kind() == wire.KindProof {
			proofs++
		}
	}
	if proofs < ticks/2-1 || proofs > ticks/2 {
		t.Errorf("it sent %d in %d ticks", proofs, ticks)
	}
}

func TestAPressedRelaysPrefoldAddsNoInputToItsTick(t *testing.T) {
	const ticks = 4
	pressed, easy := newFolds(), newFolds()
	easy.way = 0
	pressed.load(6)
	easy.load(6)
	if with, without := pressed.load(ticks), easy.load(ticks); len(pressed.all) != 2*ticks || with != without {
		t.Errorf("its folds had %v inputs, and those of a relay with time to spare %v", pressed.all, easy.all)
	}
}
