package set

import (
	"reflect"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/tidewater-chain/tidewater/item"
)

func TestPackSharesMemoryOnlyAmongSegmentsThatLeaveTogether(t *testing.T) {
	living := func(tick Tick, origin int, lifetime time.Duration) *Segment {
		body, _ := item.Item{Kind: item.Transaction, Expiry: DefaultCadence.Start(tick).Add(lifetime), Nonce: uint64(origin)}.Encode()
		s, err := NewSegment(Name{Tick: tick, Origin: origin}, 1, body)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	originals := []*Segment{
		living(7, 0, 20*time.Second),
		living(7, 1, 120*time.Second),
		Stub(Name{Tick: 7, Origin: 2}, item.Hash{1}),
		living(7, 3, 30*time.Second),
		living(8, 0, 20*time.Second),
	}
	packed := slices.Clone(originals)
	Pack(packed, DefaultCadence)
	for i, s := range packed {
		if !reflect.DeepEqual(s.Unpacked(), originals[i]) || s.Packed() != (i == 0 || i == 3) {
			t.Fatalf("packing changed %v, or it is wrong that Packed is %v", s.Name(), s.Packed())
		}
	}
	afterFirst := unsafe.Add(unsafe.Pointer(&packed[0].bodies[0]), item.HeaderSize)
	for i, s := range packed {
		if s.IsStub() {
			continue
		}
		if &s.bodies[0] == &originals[i].bodies[0] {
			t.Errorf("%v still has its old memory", s.Name())
		}
		if adjacent := unsafe.Pointer(&s.bodies[0]) == afterFirst; adjacent != (i == 3) {
			t.Errorf("%v follows the first in memory: %v", s.Name(), adjacent)
		}
	}
}
