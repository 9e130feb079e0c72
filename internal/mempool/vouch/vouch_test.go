package vouch

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

const relay, otherRelay, builder, otherBuilder = 0, 1, 2, 3

var network = fixture.NewChain(2, 2, 0)

func member(n genesis.Node) item.Hash { return network.Genesis.Member(n).MemberKey }

// keyringAt is that of one node's key in a seat, which need not be its own.
func keyringAt(seat, key genesis.Node) core.Keyring {
	return NewKeyring(network.Genesis, network.ID, seat, fixture.Key(key))
}

func keyringOf(n genesis.Node) core.Keyring { return keyringAt(n, n) }

func sealed(by, to genesis.Node) *wire.Secret {
	return keyringOf(by).Seal(to, member(to), keyringOf(to).Card())
}

// keysOf returns a node's, after any exchange.
func keysOf(t *testing.T, g *genesis.Genesis, self genesis.Node) *Keys {
	t.Helper()
	r, keys := roster.New(g), NewKeys(core.Config{Self: self, Keyring: keyringOf(self)}, 0, builder)
	if g.IsRelay(self) {
		keys = NewKeys(keys.cfg, builder, g.Nodes())
	}
	task, _ := keys.Refresh(r, roster.Epoch{})
	keys.Derived(task.Run(nil).(Derived))
	if _, again := keys.Refresh(r, roster.Epoch{}); again {
		t.Fatal("the keys of one epoch are derived twice")
	}
	for index := range keys.lacking().All() {
		n := builder + index
		if _, ok := keys.VoucherTag(n, item.Hash{}, chain.Check{}); ok {
			t.Fatal("there is a tag before there is a secret")
		}
		keys.learn(n, member(n), keyringOf(self).Open(member(n), sealed(n, self)))
	}
	return keys
}

func TestATagIsKnownOnlyToItsRelayAndItsBuilder(t *testing.T) {
	tag := func(self, peer genesis.Node, digest byte) wire.Tag {
		t.Helper()
		tag, ok := keysOf(t, network.Genesis, self).VoucherTag(peer, item.Hash{digest}, chain.Check{})
		if !ok {
			t.Fatalf("node %d has no tag for node %d", self, peer)
		}
		return tag
	}
	want := tag(relay, builder, 7)
	if got := tag(builder, relay, 7); got != want {
		t.Errorf("the builder makes %x, and its relay expects %x", got, want)
	}
	for name, other := range map[string]wire.Tag{
		"another builder's": tag(otherBuilder, relay, 7),
		"another relay's":   tag(builder, otherRelay, 7),
		"another digest's":  tag(builder, relay, 8),
	} {
		if other == want {
			t.Errorf("%s tag would do", name)
		}
	}
}

func TestARelayThatEntersAnothersKeysGetsNoVouchersForIt(t *testing.T) {
	g := fixture.NewChain(2, 2, 0).Genesis
	g.Relays[otherRelay] = g.Relays[relay]
	keys := keysOf(t, g, builder)
	stolen, given := keys.VoucherTag(otherRelay, item.Hash{7}, chain.Check{})
	if wanted, ok := keys.VoucherTag(relay, item.Hash{7}, chain.Check{}); !ok || !given || stolen == wanted {
		t.Error("the builder's voucher for the thief is one for its victim")
	}
}

// Whoever can break X25519 has every dial key.
func TestNoTagFollowsFromTheDialKeys(t *testing.T) {
	g := fixture.NewChain(2, 2, 0).Genesis
	g.Relays[relay].DialKey = g.Relays[otherRelay].DialKey
	got, _ := keysOf(t, g, builder).VoucherTag(relay, item.Hash{7}, chain.Check{})
	if want, _ := keysOf(t, network.Genesis, builder).VoucherTag(relay, item.Hash{7}, chain.Check{}); got != want {
		t.Error("a tag depends on a dial key")
	}
}

func flipped(b []byte, at int) []byte {
	b = slices.Clone(b)
	b[at] ^= 1
	return b
}

func TestABuilderSealsASecretOnlyForACardThatItsRelayHasSigned(t *testing.T) {
	card, kem := keyringOf(relay).Card(), genesis.PublicKeySize
	swapped := slices.Concat(card[:kem], keyringOf(otherRelay).Card()[kem:wire.CardSize-genesis.SignatureSize], card[wire.CardSize-genesis.SignatureSize:])
	for name, card := range map[string][]byte{
		"another key's, for this seat": keyringAt(relay, otherRelay).Card(),
		"this key's, for another seat": keyringAt(otherRelay, relay).Card(),
		"another network's":            NewKeyring(network.Genesis, item.Network{1}, relay, fixture.Key(relay)).Card(),
		"with a thief's X-Wing key":    swapped,
		"with a bad signature":         flipped(card, len(card)-100),
		"cut short":                    card[:100],
	} {
		if keyringOf(builder).Seal(relay, member(relay), card) != nil {
			t.Errorf("a card was taken: %s", name)
		}
	}
}

func TestARelayOpensOnlyWhatThatBuilderHasSealedForIt(t *testing.T) {
	genuine, secret := sealed(builder, relay), keyringOf(builder).Secret(relay, member(relay))
	if keyringOf(relay).Open(member(builder), genuine) != secret || bytes.Contains(wire.Append(nil, genuine), secret[:]) {
		t.Fatal("the relay did not get its secret, or it went in the clear")
	}
	altered := func(m wire.Secret, alter func(*wire.Secret)) *wire.Secret {
		alter(&m)
		return &m
	}
	for name, forged := range map[string]*wire.Secret{
		"another key's, in its seat": keyringAt(builder, otherBuilder).Seal(relay, member(relay), keyringOf(relay).Card()),
		"its key's, in another seat": altered(*keyringAt(otherBuilder, builder).Seal(relay, member(relay), keyringOf(relay).Card()), func(m *wire.Secret) { m.Builder = builder }),
		"another relay's":            altered(*sealed(builder, otherRelay), func(m *wire.Secret) { m.Relay = relay }),
		"the seat's last holder's":   keyringOf(builder).Seal(relay, member(otherRelay), keyringAt(relay, otherRelay).Card()),
		"with another mask":          altered(*genuine, func(m *wire.Secret) { m.Masked[0] ^= 1 }),
		"with another ciphertext":    altered(*genuine, func(m *wire.Secret) { m.Envelope = flipped(m.Envelope, genesis.PublicKeySize) }),
		"cut short":                  altered(*genuine, func(m *wire.Secret) { m.Envelope = m.Envelope[:100] }),
	} {
		if keyringOf(relay).Open(member(builder), forged) != (item.Hash{}) {
			t.Errorf("a secret was taken: %s", name)
		}
	}
}

func TestARelayKeepsTheSecretsOfTheBuildersThatStay(t *testing.T) {
	keys, g := keysOf(t, network.Genesis, relay), fixture.NewChain(2, 2, 0).Genesis
	g.Builders[1] = fixture.Key(100).Builder("new:1")
	task, _ := keys.Refresh(roster.New(g), roster.Epoch{Builders: 1})
	keys.Derived(task.Run(nil).(Derived))
	keys.learn(otherBuilder, member(otherBuilder), item.Hash{1}) // it was being opened
	if !keys.shared(builder) || keys.shared(otherBuilder) || keys.lacking().Len() != 1 {
		t.Errorf("it lacks the secrets of builders %v", slices.Collect(keys.lacking().All()))
	}
}

// BenchmarkKeyring measures the prices of Simulated.
func BenchmarkKeyring(b *testing.B) {
	sealer, opener, secret := keyringOf(builder), keyringOf(relay), sealed(builder, relay)
	b.Run("seal", func(b *testing.B) {
		for seat := 0; b.Loop(); seat++ {
			sealer.(*keyring).self = seat // a signature's time depends on its message
			sealer.Seal(relay, member(relay), opener.Card())
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			opener.Open(member(builder), secret)
		}
	})
}
