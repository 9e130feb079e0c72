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
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/internal/protocol/publish"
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

func (v *vectors) segment(tick set.Tick, origin int, items ...item.Body) *set.Segment {
	return fixture.Must(set.NewSegment(set.Name{Tick: tick, Origin: origin}, uint16(len(items)), slices.Concat(items...)))
}

func (v *vectors) addItem() {
	body := v.item(1)
	v.add("network ID", "%v", v.ID)
	v.add("origin secret of node 0", "%v", fixture.Key(0).Origin())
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
	v.add("digest of A", "%v", v.a.Digest())
	v.add("print of A", "%08x", set.NewPrinter(set.Salt{5}).Print(v.a))
	v.add("root of row T", "%v", all.Set.Heads()[0].Root)
	v.add("root", "%v", all.Statement().Root)
	v.add("root of the empty set", "%v", set.Root(nil))
	v.add("aggregate's first bytes", "%x", []byte(v.aggregate.Proof[:32]))
	v.add("aggregate's SHA-256", "%x", sha256.Sum256(v.aggregate.Proof))
}

func (v *vectors) addMessages() {
	for _, origins := range [][]int{{3, 200}, {0, 1, 2, 9}} {
		var b set.Bitmap
		for _, origin := range origins {
			b.Add(origin)
		}
		w := codec.AppendTo(nil)
		w.Bitmap(b)
		v.add(fmt.Sprint("bitmap of ", origins), "%x", w.Buffer())
	}
	offer := publish.NewSender(set.Salt{5}).Whole(v.aggregate.Set, v.aggregate.Cutoff)
	offer.Pushed = []*set.Segment{v.c}
	for _, m := range []wire.Message{
		&wire.Beat{Time: fixture.Now + 100, Echo: fixture.Now, Held: 40 * time.Millisecond, Offers: 3, Wanted: true},
		offer,
		&wire.Pull{Rows: []wire.RowPull{{RowID: set.RowID{Tick: fixture.Tick}, Whole: set.Bitmap{1 << 0}, Stubs: set.Bitmap{1 << 2}}}},
		&wire.Segments{Segments: []*set.Segment{v.a, set.Stub(v.b.Name(), v.b.Digest())}},
	} {
		v.add(m.Kind().String(), "%x", wire.Append(nil, m))
	}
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
	add("coverage", &batch.Coverage{Proof: a.Proof, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Row: a.Set.Row(set.RowID{Tick: fixture.Tick}), Segment: v.b})
}

func (v *vectors) addOverlay() {
	g := &genesis.Genesis{Seed: 1, Relays: make([]genesis.Member, 20), Builders: make([]genesis.Member, 6)}
	v.add("links of node 0", "%v", overlay.Peers(g, 0))
	v.add("links of node 21", "%v", overlay.Peers(g, 21))
	v.add("phase of node 0", "%v", overlay.Phase(g, 0))
}

// block returns the contents of the page's first code block in a language.
func block(page, language string) string {
	_, after, _ := strings.Cut(page, "```"+language+"\n")
	contents, _, _ := strings.Cut(after, "\n```")
	return contents
}

func TestTheVectorsAreWhatTheCodeMakes(t *testing.T) {
	_, page, _ := strings.Cut(string(fixture.Must(os.ReadFile("protocol.md"))), "\n## Test vectors\n")
	g := new(genesis.Genesis)
	if err := json.Unmarshal([]byte(block(page, "json")), g); err != nil {
		t.Fatal(err)
	}
	for n := range g.Nodes() {
		if g.Member(n).MemberKey != fixture.Key(n).Relay("").MemberKey {
			t.Errorf("node %d has another member key than its secret gives", n)
		}
	}
	prover := fixture.Must(proof.NewStandIn(g))
	v := vectors{Network: &fixture.Network{Genesis: g, ID: g.Network(), Prover: prover, Sender: item.NewKey([32]byte{2})}}
	v.addItem()
	v.addSet()
	v.addMessages()
	v.addFiles()
	v.addOverlay()
	if want := strings.Join(v.lines, "\n"); block(page, "text") != want {
		t.Errorf("a format has changed. If that is meant, describe it in protocol.md, and put these there:\n%s", want)
	}
}
