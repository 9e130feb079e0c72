package tap_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// echo takes a list of effects as an event, and has them.
type echo struct{ core.Machine }

func (echo) Step(_ core.Now, e core.Event) []core.Effect {
	effects, _ := e.([]core.Effect)
	return effects
}

func watch() (_ *tap.Tap, seen *[]string) {
	seen = new([]string)
	note := func(v ...any) { *seen = append(*seen, fmt.Sprint(v...)) }
	return tap.New(tap.Observer{
		LinkUp:    func(peer int) { note("up ", peer) },
		LinkDown:  func(peer int) { note("down ", peer) },
		SetSent:   func(_, bytes int) { note("offers ", bytes/wire.Split(offer).Set) },
		ProofSent: func(_ int, ofItem bool) { note("item proof ", ofItem) },
		Injected:  func(items int) { note("injected ", items) },
	}), seen
}

var offer = &wire.Offer{Rows: []wire.RowChange{{Head: set.Head{RowID: set.RowID{Tick: 1}, Root: [32]byte{1}}}}}

func want(t *testing.T, seen *[]string, notes ...string) {
	t.Helper()
	if !slices.Equal(*seen, notes) {
		t.Errorf("saw %q, want %q", *seen, notes)
	}
}

func TestTheTapSeesLinksAndTheirTwoLargestTicks(t *testing.T) {
	watcher, seen := watch()
	o, beat := core.Send{Peer: 7, Message: offer}, core.Send{Peer: 7, Message: &wire.Beat{}}
	for _, event := range []core.Event{
		core.Connected{Peer: 7},
		[]core.Effect{o, o, o, beat, o, beat, o, beat, o, o},
		[]core.Effect{core.Hangup{Peer: 7}, core.Hangup{Peer: 8}, o, o, o, o, beat},
	} {
		watcher.Machine(echo{}).Step(core.Now{}, event)
	}
	want(t, seen, "up 7", "offers 3", "offers 1", "offers 2", "down 7")
}

func TestAProofCountsWhenItLeavesAndNotWhenItIsQueued(t *testing.T) {
	watcher, seen := watch()
	m, ofSet, ofItem := watcher.Machine(echo{}), &wire.Proof{Proof: proof.Proof("of a set")}, &wire.Proof{Proof: proof.Proof("of an item")}
	m.Step(core.Now{}, core.Connected{Peer: 7})
	m.Step(core.Now{}, core.Submitted{Proof: ofItem.Proof})
	m.Step(core.Now{}, []core.Effect{core.Send{Peer: 7, Message: ofSet}})
	want(t, seen, "up 7")
	watcher.Left(7, ofSet)
	watcher.Left(7, ofItem)
	want(t, seen, "up 7", "item proof false", "item proof true")
}

// folder proves anything, or nothing.
type folder struct {
	proof.System
	err error
}

func (f folder) Fold(proof.Fold) (proof.Proof, error) { return nil, f.err }

func TestOnlyWhatWasProvenAndSentIsInjected(t *testing.T) {
	segment := func(items int) *set.Segment {
		body := fixture.Must(item.Item{Kind: item.Transaction, Expiry: 1}.Encode())
		return fixture.Must(set.NewSegment(set.Name{Tick: 1}, 0, slices.Repeat(body, items)))
	}
	watcher, seen := watch()
	sent, kept, forged := segment(1), segment(2), segment(3)
	for s, err := range map[*set.Segment]error{sent: nil, kept: nil, forged: proof.ErrInvalid} {
		_, _ = watcher.AttackersProver(folder{err: err}).Fold(proof.Fold{Own: &proof.Own{Segment: s}})
	}
	watcher.Left(7, &wire.Offer{Pushed: []*set.Segment{sent, forged}})
	watcher.Left(8, &wire.Segments{Segments: []*set.Segment{sent, set.Stub(kept.Name(), kept.Digest())}})
	want(t, seen, "injected 1")
}
