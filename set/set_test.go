package set_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

var network = fixture.NewNetwork(1, "free")

// segments draws from few cells, on both sides of a word's edge, and two rivals for each.
var segments = rapid.SliceOf(rapid.Custom(func(t *rapid.T) *set.Segment {
	return network.Segment(
		fixture.Tick+set.Tick(rapid.IntRange(0, 3).Draw(t, "tick")),
		rapid.SampledFrom([]int{0, 1, 63, 64, 3999}).Draw(t, "origin"),
		rapid.IntRange(0, 1).Draw(t, "nonce"))
}))

// model is the plain form of a set: the first segment of each name keeps its cell.
func model(list []*set.Segment) map[set.Name]item.Hash {
	cells := make(map[set.Name]item.Hash)
	for _, s := range slices.Backward(list) {
		cells[s.Name()] = s.Digest()
	}
	return cells
}

func of(list ...*set.Segment) set.Set { return fixture.Must(set.Of(list...)) }

func root(list ...*set.Segment) item.Hash { return of(list...).Statement(0).Root }

func TestTheSameSegmentsGiveTheSameRootInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		held := slices.Collect(of(segments.Draw(t, "segments")...).Segments())
		shuffled := rapid.Permutation(append(slices.Clone(held), held...)).Draw(t, "order")
		for i, s := range shuffled {
			if rapid.Bool().Draw(t, "as a stub") {
				shuffled[i] = set.Stub(s.Name(), s.Digest())
			}
		}
		if root(held...) != root(shuffled...) {
			t.Fatal("the roots differ")
		}
	})
}

func TestUnionAndDropAgreeWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ours, theirs, dropped := segments.Draw(t, "ours"), segments.Draw(t, "theirs"), model(segments.Draw(t, "dropped"))
		want := model(theirs)
		maps.Copy(want, model(ours))
		maps.DeleteFunc(want, func(n set.Name, _ item.Hash) bool { _, gone := dropped[n]; return gone })

		union := of(slices.AppendSeq(slices.Collect(of(ours...).Segments()), of(theirs...).Segments())...)
		kept := slices.DeleteFunc(slices.Collect(union.Segments()), func(s *set.Segment) bool { _, gone := dropped[s.Name()]; return gone })
		got := of(kept...)
		listed := slices.Collect(got.Segments())
		if !maps.Equal(model(listed), want) || len(listed) != len(want) {
			t.Fatalf("got %v, want %v", model(listed), want)
		}
		for _, s := range slices.Concat(ours, theirs) {
			digest, in := want[s.Name()]
			if cell := got.Segment(s.Name()); (cell != nil) != in || in && cell.Digest() != digest {
				t.Fatalf("cell %v holds %v", s.Name(), cell)
			}
		}
		if same := maps.Equal(want, model(ours)); same != (root(kept...) == root(ours...)) {
			t.Fatalf("the sets are equal: %t, and the roots say otherwise", same)
		}
	})
}

func TestADigestBindsEverything(t *testing.T) {
	s := network.Segment(fixture.Tick, 1, 1, 2)
	seen := map[item.Hash]string{s.Digest(): "the original"}
	for change, other := range map[string]*set.Segment{
		"tick":    network.Segment(fixture.Tick+1, 1, 1, 2),
		"origin":  network.Segment(fixture.Tick, 2, 1, 2),
		"order":   network.Segment(fixture.Tick, 1, 2, 1),
		"an item": network.Segment(fixture.Tick, 1, 1, 3),
		"demand":  fixture.Must(set.NewSegment(s.Name(), s.Demand()+1, s.Bodies())),
	} {
		if first, repeated := seen[other.Digest()]; repeated {
			t.Errorf("changing %s gives the digest of %s", change, first)
		}
		seen[other.Digest()] = change
	}
}

func TestARootBindsEachDigestToItsCell(t *testing.T) {
	at := func(tick set.Tick, origin int) item.Hash {
		return root(set.Stub(set.Name{Tick: tick, Origin: origin}, item.Hash{1}))
	}
	if at(1, 1) == at(2, 1) || at(1, 1) == at(1, 2) || at(1, 1) == at(1, 65) {
		t.Error("a digest moved to another cell, and the root stayed")
	}
}

func TestASegmentLivesAsLongAsItsLastItem(t *testing.T) {
	s := network.Segment(fixture.Tick, 0, 5, 9, 7)
	if want := network.Body(9).Expiry(); s.Expiry() != want || s.Len() != 3 || s.IDs()[2] != network.Body(7).ID() {
		t.Errorf("%d items that expire at %d, want 3 and %d", s.Len(), s.Expiry(), want)
	}
}

func TestRowsAndSetsRefuseDisorder(t *testing.T) {
	stub := func(tick set.Tick, origin int) *set.Segment {
		return set.Stub(set.Name{Tick: tick, Origin: origin}, item.Hash{})
	}
	for name, list := range map[string][]*set.Segment{
		"no segment":        nil,
		"two ticks":         {stub(1, 1), stub(2, 2)},
		"falling origins":   {stub(1, 2), stub(1, 1)},
		"one origin twice":  {stub(1, 1), stub(1, 1)},
		"a negative origin": {stub(1, -1)},
		"too high origin":   {stub(1, set.MaxOrigins)},
	} {
		if _, err := set.NewRow(list); err == nil {
			t.Errorf("a row was made of %s", name)
		}
	}
	rows := of(stub(1, 0), stub(2, 0)).Rows()
	for _, bad := range [][]*set.Row{{rows[1], rows[0]}, {rows[0], rows[0]}} {
		if _, err := set.FromRows(bad); err == nil {
			t.Errorf("a set was made of rows %d and %d", bad[0].Tick(), bad[1].Tick())
		}
	}
}

func TestPrintsTellRivalsApart(t *testing.T) {
	printer, otherLink := set.NewPrinter(set.Salt{1}), set.NewPrinter(set.Salt{2})
	seen := make(map[set.Print]bool)
	for nonce := range 500 {
		s := network.Segment(fixture.Tick, 0, nonce)
		p := printer.Print(s)
		if seen[p] || p == otherLink.Print(s) || p != printer.Print(set.Stub(s.Name(), s.Digest())) {
			t.Fatalf("rival %d: print %x is repeated, ignores the salt, or needs the bodies", nonce, p)
		}
		seen[p] = true
	}
}

func FuzzNewSegment(f *testing.F) {
	f.Add(network.Segment(fixture.Tick, 0, 1, 2).Bodies())
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := set.NewSegment(set.Name{}, 0, data)
		if err != nil {
			return
		}
		var joined []byte
		for _, body := range s.Items() {
			joined = append(joined, body...)
		}
		if s.IsStub() || !bytes.Equal(joined, data) || set.Digest(s.Name(), set.Title{}, 0, s.IDs()) != s.Digest() {
			t.Fatal("the segment's items are not the bytes that it was made of")
		}
	})
}

func TestAListedSegmentIsTheSameAndHashesNothingTwice(t *testing.T) {
	bodies := slices.Concat(fixture.Must(item.Item{Kind: item.Transaction}.Encode()), fixture.Must(item.Item{Kind: item.BlobRoot}.Encode()))
	for _, title := range []set.Title{{}, set.TitleOf(2, item.Hash{9})} {
		plain := fixture.Must(set.NewTitledSegment(set.Name{Tick: 7}, title, 5, bodies))
		listed := fixture.Must(set.NewListedSegment(set.Name{Tick: 7}, title, 5, bodies))
		_ = append(listed.Bodies(), 0xff) // must not reach the IDs
		if listed.Digest() != plain.Digest() || listed.Title() != title || !bytes.Equal(listed.Bodies(), bodies) || &listed.Bodies()[0] == &bodies[0] {
			t.Errorf("term %d: listing changed the segment, or kept the caller's bodies", title.Term)
		}
		for i, id := range plain.IDs() {
			if listed.ID(i, nil) != id || listed.IDs()[i] != id {
				t.Errorf("term %d: item %d has another ID", title.Term, i)
			}
		}
	}
}
