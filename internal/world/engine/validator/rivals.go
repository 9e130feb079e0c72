package validator

import (
	"context"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/set"
)

// Relays that give each builder its own version of their segments fill a proposal with what no voter can fetch in time.
// But its digests come at once, and under its proof they show those relays up. So the next proposer takes little of theirs.
//
// Invariant: no origin is blamed on a proposer's word.

// stubBytes is ample for a name and a digest.
const stubBytes = 64

// rivalsIn returns the held segments of which the proposal claims to have other versions.
func (g *gathering) rivalsIn(held []*set.Segment) []*set.Segment {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(held), func(own *set.Segment) bool { return !g.lacks(own.Name()) || !g.block.Settlement.HasRival(own) })
}

// expose asks the proposer for the digests of what is missing, until it is stopped. The block's proof has been checked.
func (v *Validator) expose(ctx context.Context, g *gathering, rivals []*set.Segment) (stop func()) {
	proposer := int(g.block.Head.Builder)
	if len(rivals) == 0 || v.ShowUp == nil || !slices.Contains(v.Backbone.Others(), proposer) {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, backbone.Patience)
	var asking sync.WaitGroup
	asking.Go(func() {
		if reply, err := v.Backbone.Call(ctx, proposer, stubsService, g.request(), stubBytes*g.asked); err == nil {
			v.ShowUp(ctx, g.proven(reply, rivals))
		}
	})
	return func() {
		cancel()
		asking.Wait()
	}
}

// proven returns those of some segments that differ from the block's, if a reply completes what its head is for.
func (g *gathering) proven(reply []byte, rivals []*set.Segment) []*set.Segment {
	stubs, unread := g.read(reply, 1)
	g.mu.Lock()
	whole, err := set.Of(slices.Concat(g.found, stubs)...)
	g.mu.Unlock()
	if unread != nil || err != nil || whole.Statement(g.block.Head.Date()) != g.block.Head.Statement() {
		return nil
	}
	return slices.DeleteFunc(rivals, func(own *set.Segment) bool {
		theirs := whole.Segment(own.Name())
		return theirs == nil || theirs.Digest() == own.Digest()
	})
}

func (v *Validator) answerStubs(_ int, request []byte) (backbone.File, error) {
	return v.answerWith(request, func(s *set.Segment) *set.Segment { return set.Stub(s.Name(), s.Digest()) })
}
