package vouch

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
)

func TestATagIsKnownOnlyToItsRelayAndItsBuilder(t *testing.T) {
	const relays, builders = 2, 2
	r := roster.New(fixture.NewChain(relays, builders, 0).Genesis)
	tag := func(self, peer genesis.Node, digest byte) wire.Tag {
		t.Helper()
		keys := NewKeys(core.Config{Self: self, Secret: Secret(fixture.Key(self))}, 0, relays+builders)
		if _, ok := keys.VoucherTag(peer, item.Hash{digest}); ok {
			t.Fatal("there is a tag before there are keys")
		}
		task, _ := keys.Refresh(r, roster.Epoch{})
		keys.Derived(task.Run(nil).(Derived))
		if _, again := keys.Refresh(r, roster.Epoch{}); again {
			t.Fatal("the keys of one epoch are derived twice")
		}
		tag, ok := keys.VoucherTag(peer, item.Hash{digest})
		if !ok {
			t.Fatalf("node %d has no tag for node %d", self, peer)
		}
		return tag
	}

	want := tag(0, relays, 7)
	if got := tag(relays, 0, 7); got != want {
		t.Errorf("the builder makes %x, and its relay expects %x", got, want)
	}
	for name, other := range map[string]wire.Tag{
		"another builder's": tag(relays+1, 0, 7),
		"another relay's":   tag(relays, 1, 7),
		"another digest's":  tag(relays, 0, 8),
	} {
		if other == want {
			t.Errorf("%s tag would do", name)
		}
	}
}

func TestARelayThatEntersAnothersDialKeyGetsNoVouchersForIt(t *testing.T) {
	const honest, thief, builder = 0, 1, 2
	g := fixture.NewChain(2, 1, 0).Genesis
	g.Relays[thief].DialKey = g.Relays[honest].DialKey
	keys := NewKeys(core.Config{Self: builder, Secret: Secret(fixture.Key(builder))}, 0, builder)
	task, _ := keys.Refresh(roster.New(g), roster.Epoch{})
	keys.Derived(task.Run(nil).(Derived))
	stolen, given := keys.VoucherTag(thief, item.Hash{7})
	if wanted, ok := keys.VoucherTag(honest, item.Hash{7}); !ok || !given || stolen == wanted {
		t.Error("the builder's voucher for the thief is one for its victim")
	}
}
