package wire_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	tick   = fixture.Tick
	relays = 3997 // in a shard: neither whole bytes nor whole words
	shards = 2
)

var (
	network = fixture.NewNetwork(1, "free")
	rated   = &genesis.Genesis{Relays: make([]genesis.Member, shards*relays), Builders: make([]genesis.Member, 1), Shards: shards, RatedItemsPerS: 20_000, BlockIntervalMs: 1000, Engine: "fixed"}
	decoder = wire.NewDecoder(rated)
)

// every returns the origins from first, step apart.
func every(step, first int) (b set.Bitmap) {
	for origin := first; origin < relays; origin += step {
		b.Add(origin)
	}
	return b
}

func added(t set.Tick, origins set.Bitmap) wire.RowChange {
	return wire.RowChange{Head: set.Head{RowID: set.RowID{Tick: t}, Root: item.Hash{1}}, Added: origins, Printed: origins, Prints: make([]set.Print, origins.Len())}
}

var (
	rows = rapid.Custom(func(t *rapid.T) set.RowID {
		return set.RowID{Tick: set.Tick(rapid.Int64Range(0, codec.MaxTick).Draw(t, "tick")), Shard: rapid.IntRange(0, shards-1).Draw(t, "shard")}
	})
	bitmaps = rapid.Custom(func(t *rapid.T) set.Bitmap {
		return every(rapid.IntRange(1, relays).Draw(t, "step"), rapid.IntRange(0, relays).Draw(t, "first"))
	})
	segments = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *set.Segment {
		id := rows.Draw(t, "row")
		name := set.Name{Tick: id.Tick, Shard: id.Shard, Origin: rapid.IntRange(0, relays-1).Draw(t, "origin")}
		bodies := network.Segment(0, 0, rapid.SliceOfN(rapid.IntRange(0, 99), 1, 3).Draw(t, "nonces")...).Bodies()
		title := set.TitleOf(set.Term(rapid.Uint32Range(0, uint32(set.MaxTerm)).Draw(t, "term")), item.Hash{rapid.Byte().Draw(t, "key")})
		s := fixture.Must(set.NewTitledSegment(name, title, rapid.Uint16().Draw(t, "demand"), bodies))
		if rapid.Bool().Draw(t, "stub") {
			return set.Stub(s.Name(), s.Digest())
		}
		return s
	}), 1, 5)
)

func drawOffer(t *rapid.T) wire.Message {
	m := &wire.Offer{
		Reset:  rapid.Bool().Draw(t, "reset"),
		Cutoff: rapid.Make[item.Time]().Draw(t, "cutoff"),
		Pushed: segments.Draw(t, "pushed"),
	}
	if m.Reset {
		m.Salt = rapid.Make[set.Salt]().Draw(t, "salt")
	}
	for _, id := range slices.SortedFunc(slices.Values(rapid.SliceOfNDistinct(rows, 1, 4, rapid.ID).Draw(t, "rows")), set.RowID.Compare) {
		m.Rows = append(m.Rows, drawChange(t, id))
	}
	return m
}

func drawChange(t *rapid.T, id set.RowID) wire.RowChange {
	c := wire.RowChange{Head: set.Head{RowID: id}}
	form := rapid.SampledFrom([]string{"removed", "all printed", "some printed"}).Draw(t, "form")
	if form == "removed" {
		return c
	}
	c.Root, c.Added, c.Dropped = item.Hash{1, rapid.Byte().Draw(t, "root")}, bitmaps.Draw(t, "added"), bitmaps.Draw(t, "dropped")
	printed := c.Added
	if form == "some printed" {
		printed = printed.And(bitmaps.Draw(t, "printed"))
	}
	for origin := range printed.All() {
		c.Printed.Add(origin)
		c.Prints = append(c.Prints, set.Print(origin)*0x9e3779b9)
	}
	return c
}

var cells = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) wire.Cells {
	return wire.Cells{RowID: rows.Draw(t, "row"), Origins: bitmaps.Draw(t, "origins")}
}), 1, 4)

func drawPull(t *rapid.T) wire.Message {
	m := new(wire.Pull)
	for _, id := range rapid.SliceOfN(rows, 1, 4).Draw(t, "rows") {
		m.Rows = append(m.Rows, wire.RowPull{RowID: id, Whole: bitmaps.Draw(t, "whole"), Stubs: bitmaps.Draw(t, "stubs")})
	}
	return m
}

var messages = rapid.OneOf(
	rapid.Map(rapid.Make[wire.Beat](), func(m wire.Beat) wire.Message {
		if m.Report != nil {
			m.Report.Landed = (m.Report.Landed % (wire.MaxLanded/time.Millisecond + 1)).Abs() * time.Millisecond
			m.Report.Slot = (m.Report.Slot % (wire.MaxLanded/time.Millisecond + 1)).Abs() * time.Millisecond
			m.Report.Reached &= codec.MaxTick - 1
			m.Report.Level, m.Report.Spare = min(m.Report.Level, wire.Unlimited), min(m.Report.Spare, wire.Unlimited)
		}
		m.Passed, m.Hurry = m.Passed&(codec.MaxTick-1), m.Hurry&wire.MaxHurry
		m.Feeds, m.Routes, m.Unvouched = []int{len(m.Feeds)}, every(1+len(m.Routes), 5), []wire.Unvouched{{Relay: len(m.Unvouched), Row: m.Passed, Earlier: uint8(m.Offers)}}
		m.Express = every(1+len(m.Express), 7)
		if m.Applied != nil && m.Applied.Height == 0 {
			m.Applied = new(wire.Mark)
		}
		if m.Witnessed.Height == 0 {
			m.Witnessed = wire.Mark{}
		}
		if m.Pledges = nil; m.Sure {
			m.Pledges = []wire.Pledge{{From: 1, Mark: m.Witnessed, Life: m.Offers, Clock: m.Height, Blank: m.Wanted, SureAt: m.Height, Lacks: m.Height, Forked: !m.Wanted, Tag: wire.Tag{7}}, {Dating: wire.Dating{Life: 1, Age: wire.MaxAge, Time: m.Time}}}
		}
		m.Hearsay = []wire.Hearsay{{Builder: len(m.Hearsay), Level: uint32(m.Offers >> 34), Spare: wire.Unlimited}}
		return &m
	}),
	rapid.Custom(drawOffer),
	rapid.Just[wire.Message](&wire.Proof{Proof: network.Aggregate().Proof}),
	rapid.Custom(drawPull),
	rapid.Map(cells, func(rows []wire.Cells) wire.Message {
		return &wire.Have{Rows: rows, Gone: rows[:1], Described: set.Bitmap{2}}
	}),
	rapid.Map(cells, func(rows []wire.Cells) wire.Message { return &wire.Export{Late: rows[:1]} }),
	rapid.Map(segments, func(list []*set.Segment) wire.Message {
		whole := slices.Collect(fixture.Must(set.Of(slices.DeleteFunc(list, (*set.Segment).IsStub)...)).Segments())
		set.Pack(whole, set.DefaultCadence) // as the decoder does
		return &wire.Export{Cutoff: 7, Set: fixture.Must(set.Of(whole...))}
	}),
	rapid.Map(rapid.Byte(), func(b byte) wire.Message { return &wire.Striped{Bytes: 1 + int(b), Stripes: []item.Hash{{b}}} }),
	rapid.Map(rapid.Byte(), func(b byte) wire.Message { return &wire.StripePull{Stripes: []item.Hash{{b}}} }),
	rapid.Map(rapid.SliceOfN(rapid.Byte(), 1, 200), func(data []byte) wire.Message {
		m := wire.NewStripe(data)
		if data[0]%2 == 0 {
			m.For.Add(0)
		}
		return m
	}),
	rapid.Map(cells, func(rows []wire.Cells) wire.Message { return &wire.Want{Rows: rows} }),
	rapid.Map(rapid.IntRange(0, wire.MaxAsked), func(n int) wire.Message { return &wire.Ask{Items: n} }),
	rapid.Map(rapid.IntRange(0, wire.MaxAsked), func(n int) wire.Message { return &wire.Loan{Asked: n, Lent: n / 2} }),
	rapid.Map(rapid.IntRange(0, item.MaxBundle), func(n int) wire.Message { return &wire.Ask{Items: n, Whole: true} }),
	rapid.Map(rapid.IntRange(0, item.MaxBundle), func(n int) wire.Message { return &wire.Loan{Asked: n, Lent: n, Whole: true} }),
	rapid.Map(rapid.SliceOfN(rows, 1, 9), func(ids []set.RowID) wire.Message {
		m := new(wire.Vouchers)
		for i, id := range ids {
			m.List = append(m.List, wire.Voucher{Builder: shards * relays, Relay: 200 * i, Row: id.Tick, Check: chain.Check{Depth: chain.Depth(i / 3), Height: uint64(i / 3), Repeats: uint64(i/2) << 61}, Tag: wire.Tag{15: byte(id.Tick)}})
		}
		return m
	}),
	rapid.Map(rapid.IntRange(0, wire.MaxHops), func(n int) wire.Message {
		return &wire.SecretPull{Relay: 200 * n, Builders: set.Bitmap{1}, Hops: n, Card: slices.Repeat([]byte{byte(n)}, wire.CardSize)}
	}),
	rapid.Map(rapid.Byte(), func(b byte) wire.Message {
		return &wire.Secret{Builder: shards * relays, Relay: int(b), Masked: item.Hash{b}, Envelope: slices.Repeat([]byte{b}, wire.EnvelopeSize)}
	}),
	rapid.Map(rapid.Uint64(), func(height uint64) wire.Message { return &wire.NoticePull{Height: height, Standing: height%2 == 0} }),
	rapid.Map(rapid.Uint64Range(1, 1<<40), func(height uint64) wire.Message {
		mark := wire.Mark{Height: height, Time: 9, Hash: [wire.MarkBytes]byte{3}}
		return &wire.News{Witnessed: mark, Pledges: []wire.Pledge{{From: shards * relays, To: 1, Mark: mark, Life: 7, Lacks: height / 2, Tag: wire.Tag{5}}}}
	}),
	rapid.Map(rapid.SliceOfN(rapid.Byte(), 1, 200), func(b []byte) wire.Message { return &wire.Notice{Encoded: b} }),
	rapid.Map(rapid.SliceOfN(rapid.Make[item.ID](), 1, 64), func(ids []item.ID) wire.Message {
		return &wire.Inquiry{Extra: len(ids)%3 == 0, Anchor: 9, Expiry: 7, IDs: ids}
	}),
	rapid.Map(rapid.SliceOfN(rapid.Byte(), 1, 200), func(b []byte) wire.Message {
		return &wire.Verdict{Encoded: b, Trail: b[len(b)/2:], Denials: []wire.Denial{{Builder: 1, Scope: chain.Scope{Through: 5, Current: b[0]%2 == 0, Whole: b[0]%3 == 0}, Lacks: 3, Time: 11, Witnessed: wire.Mark{Height: 4, Time: 9, Hash: [wire.MarkBytes]byte{3}}, Tag: wire.Tag{b[0]}}}}
	}),
	rapid.Map(rapid.SliceOfN(rapid.Make[item.ID](), 1, 64), func(ids []item.ID) wire.Message {
		return &wire.Inquiry{About: wire.Evidence, Anchor: 9, IDs: ids}
	}),
	rapid.Map(rapid.Uint64Min(1), func(floor uint64) wire.Message { return &wire.Inquiry{About: wire.Heads, Anchor: 9, Floor: floor} }),
	rapid.Map(rapid.SliceOfN(rapid.Make[chain.Question](), 1, 100), func(questions []chain.Question) wire.Message {
		return &wire.Inquiry{About: wire.Fates, Asker: 1, Nonce: 5, Questions: questions}
	}),
	rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]chain.Fate{{}, {Outcome: chain.Final, Expiry: 7, Height: 3}}), 1, 4), func(fates []chain.Fate) wire.Message {
		return &wire.Verdict{ForFates: true, Encoded: []byte{1}, Trail: []byte{2}, Denials: []wire.Denial{{Fates: fates}}}
	}),
	rapid.Map(rapid.Uint32Range(1, 1<<20), func(n uint32) wire.Message { return &wire.AmendmentPull{Number: n} }),
	rapid.Map(rapid.SliceOfN(rapid.Byte(), 1, 200), func(b []byte) wire.Message { return &wire.Amendment{Certificate: b} }),
	rapid.Custom(func(t *rapid.T) wire.Message {
		return &wire.Segments{Segments: segments.Draw(t, "segments")}
	}),
)

func TestABuilderThatAgreesOnEveryFateCostsAByteForThemAll(t *testing.T) {
	fates := slices.Repeat([]chain.Fate{{Outcome: chain.Final, Expiry: 1 << 41, Height: 1 << 20}}, chain.MaxQuestions)
	m := &wire.Verdict{ForFates: true, Denials: slices.Repeat([]wire.Denial{{Fates: fates}}, 40)}
	m.Denials[7].Fates = []chain.Fate{fates[0], {Outcome: chain.Pending, Expiry: 5}}
	data := wire.Append(nil, m)
	got, err := wire.NewDecoder(&genesis.Genesis{Relays: rated.Relays, Builders: make([]genesis.Member, 40), RatedItemsPerS: 20_000, BlockIntervalMs: 1000}).Decode(data)
	if err != nil || !reflect.DeepEqual(got.(*wire.Verdict).Denials, m.Denials) || len(data) > 14*chain.MaxQuestions {
		t.Errorf("%d bytes come back as something else: %v", len(data), err)
	}
}

func TestMessagesSurviveTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := messages.Draw(t, "message")
		data := wire.Append(nil, m)
		if parts := wire.Split(m); wire.Size(m) != len(data) || parts.Proof+parts.Set+parts.Bodies+parts.Other != len(data) {
			t.Fatalf("%d bytes, but size %d and parts %+v", len(data), wire.Size(m), parts)
		}
		if _, err := decoder.Decode(data[:rapid.IntRange(0, len(data)-1).Draw(t, "cut")]); !errors.Is(err, wire.ErrMalformed) {
			t.Fatalf("a part of it: %v", err)
		}
		if answer, ok := m.(*wire.Segments); ok {
			set.Pack(answer.Segments, set.DefaultCadence) // as the decoder does
		}
		got, err := decoder.Decode(data)
		clear(data)                   // the transport reuses its buffer
		if wire.Split(m).Set > 4000 { // the budget of a network with shards
			if !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("it is over the budget, and got %v", err)
			}
			return
		}
		if err != nil || !reflect.DeepEqual(got, m) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestBytesAreSplitByPurpose(t *testing.T) {
	whole := network.Segment(1, 2, 3, 4)
	list := []*set.Segment{whole, set.Stub(whole.Name(), whole.Digest())}
	for _, c := range []struct {
		message wire.Message
		want    wire.Bytes
	}{
		{&wire.Proof{Proof: make(proof.Proof, 128)}, wire.Bytes{Proof: proof.Size, Other: 1}}, // the simulator's
		{&wire.Segments{Segments: list}, wire.Bytes{Set: 32, Bodies: 600, Other: 10}},
		{&wire.Offer{Pushed: list[:1]}, wire.Bytes{Set: 4, Bodies: 600, Other: 6}},
		{&wire.Offer{Reset: true}, wire.Bytes{Set: 20, Other: 1}},
		{&wire.Have{}, wire.Bytes{Set: 4}},
		{&wire.Want{}, wire.Bytes{Set: 2}},
		{&wire.Pull{}, wire.Bytes{Set: 2}},
	} {
		if got := wire.Split(c.message); got != c.want {
			t.Errorf("%v: got %+v, want %+v", c.message.Kind(), got, c.want)
		}
	}
}

func TestABitmapTakesItsShorterForm(t *testing.T) {
	empty := wire.Size(&wire.Pull{Rows: []wire.RowPull{{}}})
	for step, want := range map[int]int{1: 501, 4: 501, 40: 101, 1000: 7} {
		if got := wire.Size(&wire.Pull{Rows: []wire.RowPull{{Whole: every(step, 0)}}}) - empty; got != want {
			t.Errorf("every %d origins: %d bytes, want %d", step, got, want)
		}
	}
}

func TestEveryLimitIsEnforced(t *testing.T) {
	var outside set.Bitmap
	outside.Add(relays)
	ceiling := rated.SegmentCeiling()
	full := network.Segment(tick, 0, make([]int, ceiling)...)
	unprinted := added(tick, every(1, 0))
	unprinted.Prints = nil
	for want, m := range map[string]wire.Message{
		"rows: 513":                          &wire.Offer{Rows: make([]wire.RowChange, 2*wire.MaxRows+1)},
		"rows: 257":                          &wire.Pull{Rows: make([]wire.RowPull, wire.MaxRows+1)},
		"row 5 cannot follow row 5":          &wire.Offer{Rows: []wire.RowChange{added(5, nil), added(5, nil)}},
		"tick: -1":                           &wire.Pull{Rows: []wire.RowPull{{RowID: set.RowID{Tick: -1}}}},
		"tick: 1099511627777":                &wire.Pull{Rows: []wire.RowPull{{RowID: set.RowID{Tick: codec.MaxTick + 1}}}},
		"gap to the next origin: 3997":       &wire.Pull{Rows: []wire.RowPull{{Whole: outside}}},
		"origin: 3997":                       &wire.Pull{Rows: []wire.RowPull{{Stubs: outside.Or(every(1, 0))}}},
		"origin: 4000":                       &wire.Segments{Segments: []*set.Segment{network.Segment(tick, 4000, 1)}},
		"161 items, at most 160":             &wire.Offer{Pushed: []*set.Segment{network.Segment(tick, 0, make([]int, ceiling+1)...)}},
		"bytes in all segments":              &wire.Segments{Segments: slices.Repeat([]*set.Segment{full}, wire.MaxSegmentsBytes(rated)/len(full.Bodies())+1)},
		"15987 bytes are missing":            &wire.Offer{Rows: []wire.RowChange{unprinted}},
		"want: at byte 3 of 774: rows: 257":  &wire.Want{Rows: make([]wire.Cells, wire.MaxRows+1)},
		"have: at byte 3 of 1544: rows: 513": &wire.Have{Rows: make([]wire.Cells, shards*wire.MaxRows+1)},
		"shard: 2, at most 1":                &wire.Have{Rows: []wire.Cells{{RowID: set.RowID{Shard: shards}}}},
		"a proof of 131071 bytes":            &wire.Proof{Proof: make(proof.Proof, proof.Size-1)},
		"a proof of 131073 bytes":            &wire.Proof{Proof: make(proof.Proof, proof.Size+1)},
		"8388609 bytes, at most":             &wire.Proof{Proof: make(proof.Proof, 8<<20)},
	} {
		if _, err := decoder.Decode(wire.Append(nil, m)); !errors.Is(err, wire.ErrMalformed) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

// Senders plan by these bounds, so a message that passed them would pass its budget.
func TestThePlanningBoundsHold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, bound := &wire.Offer{Reset: true, Cutoff: fixture.Now}, wire.MessageBytes
		for _, age := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, wire.MaxRows), 1, 6, rapid.ID).Draw(t, "ages"))) {
			c := drawChange(t, set.RowID{Tick: tick + set.Tick(age), Shard: shards - 1})
			switch m.Rows = append(m.Rows, c); {
			case c.Removes():
				bound += wire.RemovalBytes
			case c.Printed.Equal(c.Added):
				bound += wire.ChangeBytes + wire.RowBytes(c.Added, c.Dropped) + wire.PrintBytes*len(c.Prints)
			default:
				bound += wire.ChangeBytes + wire.RowBytes(c.Added, c.Dropped, c.Printed) + wire.PrintBytes*len(c.Prints)
			}
		}
		if size := wire.Size(m); size > bound {
			t.Fatalf("%d bytes, planned as at most %d", size, bound)
		}
	})
}

func TestANetworkWithNoChainTakesNoNotice(t *testing.T) {
	chainless := wire.NewDecoder(fixture.NewNetwork(1, "free").Genesis)
	if _, err := chainless.Decode(wire.Append(nil, &wire.Notice{Encoded: []byte{1}})); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestTheLargestHonestOfferFits(t *testing.T) {
	m, room := new(wire.Offer), wire.SetBudget(rated)-wire.MessageBytes
	for row := range set.Tick(wire.MaxRows) {
		m.Rows, room = append(m.Rows, wire.RowChange{Head: set.Head{RowID: set.RowID{Tick: tick + row}}}), room-wire.RemovalBytes
	}
	origins := every(1, 0).First((room - wire.ChangeBytes - wire.RowBytes(every(1, 0), nil)) / wire.PrintBytes)
	m.Rows = append(m.Rows, added(tick+wire.MaxRows, origins))
	small, large := network.Body(0), network.Body(0).Decode()
	large.Payload = make([]byte, item.MaxPayload)
	own := slices.Repeat(fixture.Must(large.Encode()), rated.SegmentCeiling())
	m.Pushed = []*set.Segment{fixture.Must(set.NewSegment(set.Name{Tick: tick}, 0, own))}
	for origin := range wire.MaxPushBytes / len(small) {
		m.Pushed = append(m.Pushed, fixture.Must(set.NewSegment(set.Name{Tick: tick, Origin: 1 + origin}, 0, small)))
	}
	if _, err := decoder.Decode(wire.Append(nil, m)); err != nil {
		t.Error(err)
	}
}

func TestTheLargestHonestExportFits(t *testing.T) {
	var list []*set.Segment
	small, weight := network.Body(0), 0
	for i := 0; weight < wire.MaxExportBytes(rated); i++ {
		list = append(list, fixture.Must(set.NewSegment(set.Name{Tick: tick + set.Tick(i/relays), Origin: i % relays}, 0, small)))
		weight += wire.Weight(list[i])
	}
	largest := fixture.Must(set.NewSegment(set.Name{Tick: tick - 1}, 0, slices.Repeat(small, rated.SegmentCeiling())))
	if _, err := decoder.Decode(wire.Append(nil, &wire.Export{Set: fixture.Must(set.Of(append(list, largest)...))})); err != nil {
		t.Error(err)
	}
}

func TestNoMessageHasMoreSetEncodingThanALinkMayInATick(t *testing.T) {
	offer, have, answer := new(wire.Offer), new(wire.Have), new(wire.Segments)
	for row := range set.Tick(wire.MaxRows) {
		offer.Rows = append(offer.Rows, added(tick+row, every(1, 0)))
		have.Rows = append(have.Rows, wire.Cells{RowID: set.RowID{Tick: tick + row}, Origins: offer.Rows[row].Added})
	}
	for origin := range wire.SetBudget(rated)/len(item.Hash{}) + 1 {
		answer.Segments = append(answer.Segments, set.Stub(set.Name{Tick: tick, Origin: origin}, item.Hash{}))
	}
	for _, m := range []wire.Message{offer, have, &wire.Want{Rows: have.Rows}, answer, &wire.Offer{Pushed: answer.Segments}} {
		if _, err := decoder.Decode(wire.Append(nil, m)); err == nil || !strings.Contains(err.Error(), "of set encoding") {
			t.Errorf("%v: got %v", m.Kind(), err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range 60 {
		if m := messages.Example(seed); m.Kind() != wire.KindProof {
			f.Add(wire.Append(nil, m))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := decoder.Decode(data)
		if err != nil {
			return
		}
		// A sender may pick either form of a bitmap, so the bytes may shrink once.
		shortest := wire.Append(nil, m)
		again, err := decoder.Decode(shortest)
		if err != nil || len(shortest) > len(data) || wire.Size(m) != len(shortest) || !bytes.Equal(wire.Append(nil, again), shortest) {
			t.Fatalf("%x came back as %x: %v", data, shortest, err)
		}
	})
}

// BenchmarkDecodeSegments decodes and hashes a tenth of a tick's segments at rated load.
func BenchmarkDecodeSegments(b *testing.B) {
	m := new(wire.Segments)
	for origin := range 340 {
		m.Segments = append(m.Segments, network.Segment(tick, origin, 1, 2, 3))
	}
	data := wire.Append(nil, m)
	b.SetBytes(int64(len(data)))
	b.ReportAllocs()
	for b.Loop() {
		fixture.Must(decoder.Decode(data))
	}
}

// A node that has yet to hear of a raise must not take its peers for offenders.
func TestASegmentMayHaveAllThatARaiseCouldAllow(t *testing.T) {
	g := *rated
	g.Engine, g.BlockIntervalMs = "", 2000
	for items, want := range map[int]bool{800: true, 801: false} { // five times the rating fits a block
		offer := &wire.Offer{Pushed: []*set.Segment{network.Segment(tick, 0, make([]int, items)...)}}
		if _, err := wire.NewDecoder(&g).Decode(wire.Append(nil, offer)); (err == nil) != want {
			t.Errorf("%d items: %v", items, err)
		}
	}
}
