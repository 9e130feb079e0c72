package tap_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
)

// echo takes a list of effects as an event, and has them.
type echo struct{ core.Machine }

func (echo) Step(_ core.Now, e core.Event) []core.Effect {
	effects, _ := e.([]core.Effect)
	return effects
}

func TestTapSeesLinksProofsAndSetBytes(t *testing.T) {
	var seen []string
	note := func(v ...any) { seen = append(seen, fmt.Sprint(v...)) }
	offer := &wire.Offer{Rows: []wire.RowChange{{Tick: 1}}}
	m := tap.New(echo{}, tap.Observer{
		LinkUp:    func(peer int) { note("up ", peer) },
		LinkDown:  func(peer int) { note("down ", peer) },
		ProofSent: func(_ int, ofItem bool) { note("item proof ", ofItem) },
		SetSent:   func(bytes int) { note("offers ", bytes/wire.Split(offer).Set) },
	})
	send := func(m wire.Message) core.Effect { return core.Send{Peer: 7, Message: m} }
	for _, event := range []core.Event{
		core.Connected{Peer: 7},
		core.Submitted{Proof: proof.Proof("of an item")},
		[]core.Effect{send(offer), send(offer), send(&wire.Beat{}), send(offer)},
		[]core.Effect{send(&wire.Proof{Proof: proof.Proof("of a set")}), send(&wire.Proof{Proof: proof.Proof("of an item")})},
		[]core.Effect{core.Hangup{Peer: 7}, core.Hangup{Peer: 8}, send(offer)},
	} {
		m.Step(core.Now{}, event)
	}
	want := []string{"up 7", "offers 1", "offers 2", "offers 1", "item proof false", "item proof true", "down 7"}
	if !slices.Equal(seen, want) {
		t.Errorf("saw %q, want %q", seen, want)
	}
}
