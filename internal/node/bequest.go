package node

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fair"
	"github.com/tidewater-chain/tidewater/internal/protocol/relay"
	"github.com/tidewater-chain/tidewater/item"
)

// bequestPause spares the members' doors, at which a former key is a stranger.
const bequestPause = time.Second

// bequeathing is a removed relay's way through the members of its shard. It belongs to the loop.
type bequeathing struct {
	calling  bool
	calledAt time.Time
	tried    int
}

// bequeath offers the next member what that has not taken, if the key has left the roster and anything is left.
func (r *relayRole) bequeath() {
	if r.calling || time.Since(r.calledAt) < bequestPause || !r.removed() {
		return
	}
	r.calledAt = time.Now()
	g, seats := r.opts.Genesis, r.currentRoster()
	seat := g.Seat(r.self)
	for range g.ShardSize(seat.Shard) {
		r.tried++
		heir := g.RelayAt(genesis.Seat{Shard: seat.Shard, Origin: (seat.Origin + r.tried) % g.ShardSize(seat.Shard)})
		if holder := seats.Latest(heir); holder.Vacant() {
			continue
		}
		b, ok := r.relay.Bequest(heir)
		if r.calling = ok; ok {
			r.askers.Go(func() { r.callHeir(heir, b) })
		}
		return
	}
}

func (r *relayRole) callHeir(heir genesis.Node, b relay.Bequest) {
	err := r.host.Bequeath(heir, b.Bytes())
	_ = r.call(context.Background(), func() { // fails only once the loop has ended
		if r.calling = false; err == nil {
			r.relay.Bequeathed(heir, b)
		}
	})
	if err == nil {
		r.log.Info("its key has left the roster, and a member has taken its items", "heir", r.opts.Genesis.Describe(heir), "segments", len(b.Open.Rows()))
	} else {
		r.log.Debug("a member has not taken its items", "heir", r.opts.Genesis.Describe(heir), "err", err)
	}
}

// inherit is a member's side of that.
func (n *node) inherit(ctx context.Context, from genesis.Node, encoded []byte) (taken bool) {
	var r *relayRole
	if n.call(ctx, func() { r = n.role.(*relayRole); taken = r.relay.MayInherit(from) }) != nil || !taken {
		return false
	}
	b, err := relay.OpenBequest(encoded, n.opts.Genesis.Seat(from), n.prover)
	if err != nil {
		return false
	}
	declined := map[item.ID]bool{}
	for s := range b.Open.Segments() {
		for _, body := range s.Items() {
			if r.checker == nil {
				break
			}
			if objection := r.checker.Check(ctx, fair.Source{}, body); objection != nil && objection.Code != core.CodeDeclined {
				return false
			} else if objection != nil {
				declined[body.ID()] = true
			}
		}
	}
	return n.call(ctx, func() { taken = r.relay.Inherit(from, b, declined) }) == nil && taken
}
