package node

import (
	"cmp"
	"context"

	"github.com/tidewater-chain/tidewater/set"
)

// Segment implements api.Node.
func (n *node) Segment(ctx context.Context, name set.Name) (*set.Segment, error) {
	return look(ctx, n, func() (*set.Segment, bool) {
		s := n.role.segment(name)
		return s, s != nil
	})
}

func (r *relayRole) segment(name set.Name) *set.Segment { return r.relay.Segment(name) }

func (b *builderRole) segment(name set.Name) *set.Segment {
	return cmp.Or(b.builder.Segment(name), cmp.Or(b.builder.Orphans(name)...))
}
