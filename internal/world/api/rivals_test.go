package api

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// unsplit lists the whole pool at once, since a builder ends no page among the segments of one name.
type unsplit struct{ *fake }

func (u unsplit) Pool(ctx context.Context, after set.Name, _ int) ([]*set.Segment, Pending, error) {
	return u.fake.Pool(ctx, after, math.MaxInt)
}

func TestTheItemsOfSegmentsWithOneNameAreAllFoundAndListed(t *testing.T) {
	var want []item.ID
	r := newRig(t, func(s *Server) {
		f := s.Builder.(*fake)
		f.segments = []*set.Segment{newSegment(100, 0, 3), newSegment(100, 0, 3), newSegment(100, 0, 3), newSegment(101, 0, 3)}
		slices.SortFunc(f.segments, core.CompareSegments)
		for _, segment := range f.segments {
			want = append(want, segment.IDs()...)
			for _, id := range segment.IDs() {
				f.stories[id] = core.Story{ID: id, State: core.StateCovered, Segment: segment.Name()}
			}
		}
		s.Relay, s.Builder = nil, unsplit{f}
	})
	var listed []item.ID
	for cursor, pages := "", 0; pages == 0 || cursor != "" && pages < len(want); pages++ {
		page := must(r.client.Pool(t.Context(), cursor, 2))(t)
		for _, pending := range page.Items {
			listed = append(listed, pending.ID)
		}
		cursor = page.Next
	}
	if !slices.Equal(listed, want) {
		t.Errorf("the pages list %v, want %v", listed, want)
	}
	for _, id := range want {
		if _, err := r.server.findPending(t.Context(), id); err != nil {
			t.Errorf("item %v: %v", id, err)
		}
	}
}
