//go:build !realtime

package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/validator"
)

// An engine that never heard so would give a minority's turns no budget.
func TestABuilderTellsItsEngineWhetherAQuorumIsNear(t *testing.T) {
	w, apps := networkOf(t, fixture.NewChain(2, 2, time.Second)), make(chan chain.App, 1)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem(), func(o *Options) {
		o.App = func(app chain.App) chain.App { apps <- app; return app }
	})
	_, stopOther := w.start(theBuilder+1, vfs.NewMem())
	w.awaitFinal(builder, w.submit(relay))
	seat := (<-apps).(*validator.Validator).Pool.(*chainSeat)
	if !seat.hearsay.Load().Near {
		t.Error("with both builders up, no quorum is near")
	}
	stopOther()
	if time.Sleep(3 * chain.NearWithin); seat.hearsay.Load().Near {
		t.Error("with one builder of two up, a quorum is near")
	}
}
