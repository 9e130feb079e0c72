package builder_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A hostile relay gets the first copy of an item to the builder, in a row that is about to age out.
// The fold would refuse that segment, so its proof is forged: the builder does not rely on it.
func TestAnItemIsKnownWhileAnyCopyIsHeld(t *testing.T) {
	const liar = relays - 1
	s := stage.New(fixture.NewNetwork(relays, "free"))
	a := proof.Aggregate{Set: fixture.Must(set.Of(s.Segment(set.DefaultCadence.At(s.Time())-242, liar, 0))), Cutoff: fixture.Now}
	a.Proof = fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())
	offer := publish.NewSender(set.Salt{1}).Whole(a.Set, a.Cutoff)
	offer.Pushed = slices.Collect(a.Set.Segments())
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && (from == liar || send.Peer == liar) {
			return nil
		}
		return e
	}
	s.Post(builder, core.Disconnected{Peer: liar})
	s.Post(builder, core.Connected{Peer: liar})
	s.Post(builder, core.Received{Peer: liar, Message: offer})
	s.Post(builder, core.Received{Peer: liar, Message: &wire.Proof{Proof: a.Proof}})
	s.Submit(0, s.Body(0))
	s.Ticks(10)

	if s.Builder().Segment(offer.Pushed[0].Name()) != nil {
		t.Fatal("the first copy has not aged out")
	}
	if !s.Covered(s.Body(0)) {
		t.Error("the builder denies an item whose second copy it holds")
	}
	if got := nonces(t, s, 0); !slices.Equal(got, []uint64{0}) {
		t.Errorf("sealed %v, want the item once", got)
	}
}
