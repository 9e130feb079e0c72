package deposit

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARelayTakesPiecesAsFastAsTheRatingMakesThem(t *testing.T) {
	const rating = 10_000
	s, _ := twoShelves(t, vfs.NewMem(), rating) // each piece is a whole batch
	if times := float64(s.allowed.Limit()) / (rating * item.MaxSize); times < 1.25 || times > 3 {
		t.Errorf("one of two relays takes %.2f times the rating", times)
	}
	const relays = 4000
	g := *fixture.NewChain(1, 1, 10*time.Second).Genesis
	g.Relays, g.Builders = make([]genesis.Member, relays), make([]genesis.Member, 40)
	v := fixture.Must(OpenVault(&g, 0, plug{new(bank), 0}, func(genesis.Node) bool { return true }, noHeads, vfs.NewMem(), "/", quiet))
	defer v.Close()
	if allowed := v.shelves[relays].allowed; allowed.Limit() != vaultBytesPerS || allowed.Burst() != vaultBytes {
		t.Errorf("at full size a relay takes %.0f bytes a second, after %d", allowed.Limit(), allowed.Burst())
	}
}
