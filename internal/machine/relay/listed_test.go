package relay_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/set"
)

func TestABuildersPoolListsTheOrphansThatItHasAnnounced(t *testing.T) {
	s := withHostile()
	next := newItems(s)
	accept(t, s, 0, next())
	s.Ticks(12)
	want := s.Builder().Pool(set.Name{}, 1)
	for _, name := range []set.Name{want[0].Name(), ripeName(s, 1), ripeName(s, 2)} {
		assets := forge(s, name, 2, next)
		if want = append(want, assets[0].Segment); !give(s, hostileBuilder, assets) {
			t.Fatalf("the builder took no orphan %v", name)
		}
	}
	var listed []*set.Segment
	for page := s.Builder().Pool(set.Name{}, 1); len(page) > 0; page = s.Builder().Pool(page[len(page)-1].Name(), 1) {
		listed = append(listed, page...)
	}
	for _, segment := range want {
		if !slices.ContainsFunc(listed, func(l *set.Segment) bool { return l.Digest() == segment.Digest() }) || len(listed) != len(want) {
			t.Errorf("the pool lists %d segments of %d, or lacks %v", len(listed), len(want), segment.Name())
		}
	}
}
