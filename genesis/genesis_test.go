package genesis_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func small() *genesis.Genesis { return fixture.NewNetwork(3, "rated").Genesis }

func TestAFileLoadsAsItWasSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	if err := small().Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := genesis.Load(path); err != nil || !reflect.DeepEqual(got, small()) {
		t.Fatalf("got %+v, %v", got, err)
	}
	misspelt := bytes.Replace(fixture.Must(os.ReadFile(path)), []byte(`"seed"`), []byte(`"sead"`), 1)
	if err := os.WriteFile(path, misspelt, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := genesis.Load(path); err == nil || !strings.Contains(err.Error(), "sead") {
		t.Errorf("a misspelt key gave %v", err)
	}
}

func TestCheckNamesTheSetting(t *testing.T) {
	for want, change := range map[string]func(*genesis.Genesis){
		"relays: 0":                    func(g *genesis.Genesis) { g.Relays = nil },
		"builders: 0":                  func(g *genesis.Genesis) { g.Builders = nil },
		"builders: 7":                  func(g *genesis.Genesis) { g.Builders = make([]genesis.Member, 7) },
		"rated_items_per_s: 0":         func(g *genesis.Genesis) { g.RatedItemsPerS = 0 },
		"tick_ms: 499":                 func(g *genesis.Genesis) { g.TickMs = 499 },
		"tick_ms: 3001":                func(g *genesis.Genesis) { g.TickMs = 3001 },
		"block_interval_ms: -1":        func(g *genesis.Genesis) { g.BlockIntervalMs = -1 },
		"block_interval_ms: 58501":     func(g *genesis.Genesis) { g.BlockIntervalMs = 58501 },
		"rated_items_per_s: 100000000": func(g *genesis.Genesis) { g.RatedItemsPerS = 100_000_000 },
		"fold_ms: 3001":                func(g *genesis.Genesis) { g.FoldMs = 3001 },
		"trusting_period_ms: -1":       func(g *genesis.Genesis) { g.TimeMs, g.TrustingPeriodMs = 1, -1 },
		"time_ms: 0":                   func(g *genesis.Genesis) { g.TrustingPeriodMs = 3_600_000 },
		"pool_items: -1":               func(g *genesis.Genesis) { g.PoolItems = -1 },
		"relay 1 and builder 0":        func(g *genesis.Genesis) { g.Builders[0].MemberKey = g.Relays[1].MemberKey },
		"relay 1 has no dial_key":      func(g *genesis.Genesis) { clear(g.Relays[1].DialKey[:]) },
		"max_proof_bytes: 524289":      func(g *genesis.Genesis) { g.MaxProofBytes = 524289 },
		"min_proof_bytes: 131073":      func(g *genesis.Genesis) { g.MinProofBytes = 131073 },
		"same validator_key": func(g *genesis.Genesis) {
			g.Builders = append(g.Builders, g.Builders[0])
			g.Builders[1].MemberKey[0]++
		},
	} {
		g := small()
		change(g)
		if err := g.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestBytesCannotMoveBetweenFieldsUnderOneNetworkID(t *testing.T) {
	founded := func() *genesis.Genesis {
		g := small()
		g.TimeMs, g.TrustingPeriodMs = 1, 3_600_000
		return g
	}
	for name, forge := range map[string]func(*genesis.Genesis){
		"the trusting period becomes part of a key": func(g *genesis.Genesis) {
			moved := fmt.Appendf(nil, "time_ms %d trusting_period_ms %d\n%s", g.TimeMs, g.TrustingPeriodMs, g.Relays[0].MemberKey[:])
			g.TimeMs, g.TrustingPeriodMs, g.Relays[0].MemberKey, g.Relays[0].ValidatorKey = 0, 0, item.Hash(moved), moved[32:]
		},
		"a relay takes the beginning of a builder's keys": func(g *genesis.Genesis) {
			b := &g.Builders[0]
			g.Relays[2].ValidatorKey = bytes.Clone(b.MemberKey[:])
			b.MemberKey, b.ValidatorKey = item.Hash(b.ValidatorKey), b.ValidatorKey[32:]
		},
	} {
		forged := founded()
		if forge(forged); forged.Network() == founded().Network() && forged.Check() == nil {
			t.Errorf("%s, and the file passes for the true one", name)
		}
	}
}

func TestTheNetworkIsEverythingButAddresses(t *testing.T) {
	moved := small()
	moved.Relays[0].Address, moved.Builders[0].Address = "elsewhere:1", "elsewhere:2"
	if moved.Network() != small().Network() {
		t.Error("moving nodes changed the network")
	}
	for name, change := range map[string]func(*genesis.Genesis){
		"name":            func(g *genesis.Genesis) { g.Name += "2" },
		"seed":            func(g *genesis.Genesis) { g.Seed++ },
		"prover":          func(g *genesis.Genesis) { g.Prover = "free" },
		"rating":          func(g *genesis.Genesis) { g.RatedItemsPerS++ },
		"block interval":  func(g *genesis.Genesis) { g.BlockIntervalMs++ },
		"fold":            func(g *genesis.Genesis) { g.FoldMs++ },
		"tick":            func(g *genesis.Genesis) { g.TickMs = 501 },
		"quiet_mesh":      func(g *genesis.Genesis) { g.QuietMesh = true },
		"lockstep":        func(g *genesis.Genesis) { g.Lockstep = true },
		"pool":            func(g *genesis.Genesis) { g.PoolItems++ },
		"setup secret":    func(g *genesis.Genesis) { g.SetupSecret[31]++ },
		"a member key":    func(g *genesis.Genesis) { g.Relays[2].MemberKey[0]++ },
		"proof system":    func(g *genesis.Genesis) { g.ProofSystem = "flock" },
		"largest proof":   func(g *genesis.Genesis) { g.MaxProofBytes = 200_000 },
		"smallest proof":  func(g *genesis.Genesis) { g.MinProofBytes = 100_000 },
		"a validator key": func(g *genesis.Genesis) { g.Builders[0].ValidatorKey[0]++ },
		"roster order":    func(g *genesis.Genesis) { g.Relays[0], g.Relays[1] = g.Relays[1], g.Relays[0] },
	} {
		g := small()
		if change(g); g.Network() == small().Network() {
			t.Errorf("the network doesn't depend on %s", name)
		}
	}
}

func TestAKeyFindsItsPlace(t *testing.T) {
	g := small()
	for n := range g.Nodes() + 1 {
		got, found := g.Find(fixture.Key(n).Signer().Public().Hash())
		if found != (n < g.Nodes()) || found && got != n {
			t.Errorf("key %d: got node %d, %t", n, got, found)
		}
	}
	key := fixture.Key(0)
	if item.NewKey(key.ValidatorSeed()).Sender() == key.Signer().Public().Hash() {
		t.Error("two purposes share a secret")
	}
}

func TestTheCeilingFitsTheBusiestHonestRelay(t *testing.T) {
	for _, c := range []struct{ relays, rating, want int }{
		{4000, 20_000, 160}, // twice the busiest relay's 80 a tick
		{100, 1000, 625},    // 125% of the rating
		{100, 20_000, 1024}, // the most that fits a message
		{4, 10, 64},
	} {
		g := genesis.Genesis{Relays: make([]genesis.Member, c.relays), RatedItemsPerS: c.rating}
		if got := g.SegmentCeiling(); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestANewNetworksCeilingHasRoomForAGatewayAndABundleAndIsPartOfItsID(t *testing.T) {
	for rating, want := range map[int]int{10: 64, 200: 1000, 2500: 1562, 20_000: 2500, 100_000: 8333, 1_000_000: 16384} {
		g := fixture.NewNetwork(4, "free").Genesis
		g.RatedItemsPerS = rating
		old := g.Network()
		if g.SegmentItems = g.AmpleCeiling(); g.SegmentCeiling() != want || g.Check() != nil || g.Network() == old {
			t.Errorf("at %d a second the ceiling is %d, and the ID %v: %v", rating, g.SegmentCeiling(), g.Network(), g.Check())
		}
	}
}

func TestTheSeedSurvivesAReaderWhoseNumbersAreFloats(t *testing.T) {
	g := fixture.NewNetwork(1, "free").Genesis
	g.Seed = 1<<64 - 1
	var floats any
	var copied genesis.Genesis
	if err := errors.Join(json.Unmarshal(fixture.Must(json.Marshal(g)), &floats), json.Unmarshal(fixture.Must(json.Marshal(floats)), &copied)); err != nil {
		t.Fatal(err)
	}
	if copied.Network() != g.Network() {
		t.Errorf("the seed became %d, which is another network", copied.Seed)
	}
}

func TestASignatureHoldsForOneKeyContextAndMessage(t *testing.T) {
	signer, message := fixture.Key(0).Signer(), []byte("hello")
	signature := signer.Sign(genesis.ContextDial, message)
	if !signer.Public().Verify(genesis.ContextDial, message, signature) {
		t.Error("a good signature fails")
	}
	for what, passes := range map[string]bool{
		"key":     fixture.Key(1).Signer().Public().Verify(genesis.ContextDial, message, signature),
		"context": signer.Public().Verify(genesis.ContextAnswer, message, signature),
		"message": signer.Public().Verify(genesis.ContextDial, message[1:], signature),
		"length":  signer.Public().Verify(genesis.ContextDial, message, append(signature, 0)),
	} {
		if passes {
			t.Errorf("it passes with another %s", what)
		}
	}
}

func BenchmarkRosterEntry(b *testing.B) {
	for b.Loop() {
		fixture.Key(0).Relay("")
	}
}

func TestAShardsPoolHoldsTwoBlocksOfAllThatItMayAccept(t *testing.T) {
	for _, rating := range []int{200, 20_000, 50_000, 100_000} {
		g := &genesis.Genesis{Shards: 16, RatedItemsPerS: rating}
		if pending := 20 * genesis.MostShardParts * rating / g.Shards; g.ShardPoolLimit() < pending {
			t.Errorf("at %d items/s, a shard may hold %d items of the %d that it accepts in 20 s", rating, g.ShardPoolLimit(), pending)
		}
		if g.PoolItems = 1600; g.ShardPoolLimit() != 200 {
			t.Errorf("a shard may hold %d of a pool that is set to 1600", g.ShardPoolLimit())
		}
	}
}
