package vouch

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A client chooses the items of twins' segments, and so can make any few bytes of their digests agree.
func TestARivalWhoseDigestIsNearlyTheSameShowsAsARival(t *testing.T) {
	atRelay, atBuilder := keysOf(t, network.Genesis, relay), keysOf(t, network.Genesis, builder)
	name, own := set.Name{Tick: fixture.Tick}, item.Hash{7}
	counts := func(held item.Hash) bool {
		tag, _ := atBuilder.ShowingTag(relay, name.Tick, atBuilder.VersionOf(relay, set.Stub(name, held)))
		shown, ok := atRelay.Shown(wire.Voucher{Builder: builder, Relay: relay, Row: name.Tick, Tag: tag})
		if !ok {
			t.Fatal("the relay does not believe its builder")
		}
		return shown == atRelay.VersionOf(builder, set.Stub(name, own))
	}
	if !counts(own) {
		t.Error("the relay's own segment shows as a rival")
	}
	for i := range own {
		rival := own
		if rival[i]++; counts(rival) {
			t.Errorf("a rival whose digest differs only in byte %d shows as the relay's own segment", i)
		}
	}
}
