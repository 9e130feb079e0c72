// Package docs holds the tests that keep these pages true.
package docs

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// vectors is the example of protocol.md, and the lines that it should print.
type vectors struct {
	*fixture.Network
	a, b, c   *set.Segment
	aggregate proof.Aggregate
	lines     []string
}

func (v *vectors) add(name, format string, args ...any) {
	v.lines = append(v.lines, fmt.Sprintf("%-26s%s", name, fmt.Sprintf(format, args...)))
}

func (v *vectors) item(n int) item.Body {
	return fixture.Must(item.Item{
		Kind: item.Transaction, Network: v.ID, Expiry: fixture.Now + 60_000 + item.Time(n), Sender: v.Sender.Sender(),
		Nonce: uint64(n), Fee: 7, Target: item.Hash{9}, Amount: 1000, Payload: []byte("hi"),
	}.Encode())
}

// segment is one of a relay's, in whatever seat it has.
func (v *vectors) segment(tick set.Tick, relay int, items ...item.Body) *set.Segment {
	seat := v.Genesis.Seat(relay)
	return fixture.Must(set.NewSegment(set.Name{Tick: tick, Shard: seat.Shard, Origin: seat.Origin}, uint16(len(items)), slices.Concat(items...)))
}

func newVectors(g *genesis.Genesis) *vectors {
	prover := fixture.Must(proof.NewStandIn(g))
	v := &vectors{Network: &fixture.Network{Genesis: g, ID: g.Network(), Prover: prover, Sender: item.NewKey([32]byte{2})}}
	v.add("network ID", "%v", v.ID)
	return v
}

func (v *vectors) addItem() {
	body := v.item(1)
	v.add("sender", "%v", v.Sender.Sender())
	v.add("item 1", "%x", []byte(body))
	v.add("its ID", "%v", body.ID())
	v.add("its signature's SHA-256", "%x", sha256.Sum256(v.Sender.Sign(body).Signature))
	v.add("its proof's SHA-256", "%x", sha256.Sum256(v.Part(body).Proof))
}

func (v *vectors) addSet() {
	v.a, v.b = v.segment(fixture.Tick, 0, v.item(1), v.item(2)), v.segment(fixture.Tick, 2, v.item(3))
	v.c = v.segment(fixture.Tick+1, 1, v.item(4))
	all := v.Aggregate(v.a, v.b, v.c)
	v.aggregate = proof.Aggregate{Set: all.Set, Cutoff: fixture.Now + 1000}
	v.aggregate.Proof = fixture.Must(v.Prover.Fold(proof.Fold{Inputs: []proof.Input{all.Input()}, Output: all.Set, Cutoff: v.aggregate.Cutoff}))
	v.add("names of A, B and C", "%v %v %v", v.a.Name(), v.b.Name(), v.c.Name())
	v.add("digest of C", "%v", v.c.Digest())
	v.add("print of C", "%08x", set.NewPrinter(set.Salt{5}).Print(v.c))
	v.add("root of the first row", "%v", all.Set.Heads()[0].Root)
	v.add("root", "%v", all.Statement().Root)
	v.add("aggregate's first bytes", "%x", []byte(v.aggregate.Proof[:32]))
	v.add("aggregate's SHA-256", "%x", sha256.Sum256(v.aggregate.Proof))
}

func (v *vectors) addNotation() {
	v.add("root of the empty set", "%v", set.Root(nil))
	for _, origins := range [][]int{{3, 200}, {0, 1, 2, 9}} {
		var b set.Bitmap
		for _, origin := range origins {
			b.Add(origin)
		}
		w := codec.AppendTo(nil)
		w.Bitmap(b)
		v.add(fmt.Sprint("bitmap of ", origins), "%x", w.Buffer())
	}
}

func (v *vectors) addMessages(messages ...wire.Message) {
	for _, m := range messages {
		v.add(m.Kind().String(), "%x", wire.Append(nil, m))
	}
}

// addSecret is for node 0 and the first builder.
func (v *vectors) addSecret() {
	g, builder := v.Genesis, len(v.Genesis.Relays)
	keyring := func(n genesis.Node) core.Keyring { return vouch.NewKeyring(g, v.ID, n, fixture.Key(n)) }
	card, member := keyring(0).Card(), g.Relays[0].MemberKey
	v.add("secret of node 0", "%v", keyring(builder).Secret(0, member))
	v.add("its card's SHA-256", "%x", sha256.Sum256(card))
	v.add("its Secret's SHA-256", "%x", sha256.Sum256(wire.Append(nil, keyring(builder).Seal(0, member, card))))
	keys := vouch.NewKeys(core.Config{Self: builder, Keyring: keyring(builder)}, 0, builder)
	derive, _ := keys.Refresh(roster.New(g), roster.Epoch{})
	keys.Derived(derive.Run(nil).(vouch.Derived))
	check := chain.Check{Depth: chain.Current, Height: 300, Repeats: 2}
	tag, _ := keys.VoucherTag(0, v.a.Digest(), check)
	v.add("digest of A", "%v", v.a.Digest())
	v.addMessages(&wire.Vouchers{List: []wire.Voucher{{Builder: builder, Row: v.a.Name().Tick, Check: check, Tag: tag}}})
	live, _ := keys.ShowingTag(0, v.a.Name().Tick, keys.VersionOf(0, v.a))
	expired, _ := keys.ShowingTag(0, v.a.Name().Tick, vouch.Version{})
	v.add("answer for an old A", "%x", live[:])
	v.add("answer for an expired A", "%x", expired[:])
}

func (v *vectors) offer() *wire.Offer {
	offer := publish.NewSender(set.Salt{5}).Whole(v.aggregate.Set, v.aggregate.Cutoff)
	offer.Pushed = []*set.Segment{v.c}
	return offer
}

func (v *vectors) addFiles() {
	a := v.aggregate
	add := func(name string, file encoding.BinaryMarshaler) {
		before, after, _ := bytes.Cut(fixture.Must(file.MarshalBinary()), a.Proof)
		v.add(name, "%x...%x", before, after)
	}
	sealed := &batch.Batch{Network: v.ID, Height: 300, Time: a.Cutoff, Proof: a.Proof}
	for s := range a.Set.Segments() {
		sealed.Parts = append(sealed.Parts, batch.NewPart(s, func(id item.ID, _ item.Body) bool { return id != v.item(2).ID() }))
	}
	add("batch", sealed)
	v.add("order", "%x", batch.Order{Top: []item.ID{v.item(4).ID()}, Rest: batch.ByAge}.Bytes())
	add("coverage", &batch.Coverage{Proof: a.Proof, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Row: a.Set.Row(v.c.Name().Row()), Segment: v.c})
}

func (v *vectors) addOverlay(relays, builders int) {
	g := &genesis.Genesis{Seed: 1, Shards: v.Genesis.Shards, Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, builders)}
	v.add("links of node 0", "%v", overlay.Peers(g, 0))
	v.add("links of builder 1", "%v", overlay.Peers(g, relays+1))
	v.add("phase of node 0", "%v", overlay.Phase(g, 0))
}

func oneMesh(g *genesis.Genesis) *vectors {
	v := newVectors(g)
	v.addItem()
	v.addSet()
	v.addNotation()
	v.addMessages(
		&wire.Beat{Time: fixture.Now + 100, Echo: fixture.Now, Held: 40 * time.Millisecond, Offers: 3, Wanted: true},
		v.offer(),
		&wire.Pull{Rows: []wire.RowPull{{RowID: v.a.Name().Row(), Whole: set.Bitmap{1 << 0}, Stubs: set.Bitmap{1 << 2}}}},
		&wire.Segments{Segments: []*set.Segment{v.a, set.Stub(v.b.Name(), v.b.Digest())}},
	)
	v.addSecret()
	v.addFiles()
	v.addOverlay(20, 6)
	return v
}

func twoShards(g genesis.Genesis) *vectors {
	g.Shards, g.FanIn = 2, 4
	v := newVectors(&g)
	v.addSet()
	offer := v.offer()
	offer.Rows[0].Printed, offer.Rows[0].Prints = nil, nil
	var all []wire.Cells
	for _, r := range v.aggregate.Set.Rows() {
		all = append(all, wire.Cells{RowID: r.ID(), Origins: r.Origins()})
	}
	v.addMessages(
		&wire.Beat{Time: fixture.Now + 100, Sure: true, Subscribed: true, Height: 300, Report: &wire.Report{Reached: fixture.Tick, Level: 1500, Spare: wire.Unlimited}},
		&wire.Have{Rows: all}, &wire.Want{Rows: all}, offer,
	)
	v.addFiles()
	v.addOverlay(40, 6)
	var seats []string
	for relay := range 12 {
		seat := (&genesis.Genesis{Seed: 1, Shards: 3}).Seat(relay)
		seats = append(seats, fmt.Sprint(seat.Shard, "/", seat.Origin))
	}
	v.add("seats in 3 shards", "%s", strings.Join(seats, " "))
	return v
}

// blocks returns the contents of the page's code blocks in a language.
func blocks(page, language string) []string {
	all := strings.Split(page, "```"+language+"\n")[1:]
	for i := range all {
		all[i], _, _ = strings.Cut(all[i], "\n```")
	}
	return all
}

func TestTheVectorsAreWhatTheCodeMakes(t *testing.T) {
	_, page, _ := strings.Cut(string(fixture.Must(os.ReadFile("protocol.md"))), "\n## Test vectors\n")
	g := new(genesis.Genesis)
	if err := json.Unmarshal([]byte(blocks(page, "json")[0]), g); err != nil {
		t.Fatal(err)
	}
	for n := range g.Nodes() {
		if want := fixture.Key(n).Relay(""); g.Member(n).MemberKey != want.MemberKey || g.Member(n).DialKey != want.DialKey {
			t.Errorf("node %d's secret gives the member key %v and the dial key %v", n, want.MemberKey, want.DialKey)
		}
	}
	for i, v := range []*vectors{oneMesh(g), twoShards(*g)} {
		if want := strings.Join(v.lines, "\n"); blocks(page, "text")[i] != want {
			t.Errorf("a format has changed. If that is meant, describe it in protocol.md, and put these in block %d:\n%s", i+1, want)
		}
	}
}
