package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fair"
	"github.com/tidewater-chain/tidewater/internal/protocol/keep"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// These spare the members' doors, at which a former key is a stranger.
const (
	bequestPause  = time.Second     // after a refusal, and between reminders
	reminderPause = 5 * time.Second // between rounds of reminders
)

// bequeathing is a node's way through the relays that may be its heirs. It belongs to the loop.
type bequeathing struct {
	will     keep.Will
	calling  bool
	calledAt time.Time
	calls    int
	tried    map[int]int // by shard

	reminding bool // apart from calling, so that a slow heir holds up no first offer
	remindAt  time.Time
}

// bequeath offers the next member what that has not taken, if anything is left.
func (n *node) bequeath() {
	e := &n.bequeathing
	if e.calling || time.Since(e.calledAt) < bequestPause {
		return
	}
	e.calledAt = time.Now()
	lots := n.protocol.Estate()
	shards := e.will.Owed(lots)
	if len(shards) == 0 {
		return
	}
	e.calls++
	g, seats, shard := n.opts.Genesis, n.currentRoster(), shards[e.calls%len(shards)]
	for range g.ShardSize(shard) {
		e.tried[shard]++
		heir := g.RelayAt(genesis.Seat{Shard: shard, Origin: (n.self + e.tried[shard]) % g.ShardSize(shard)})
		if holder := seats.Latest(heir); holder.Vacant() {
			continue
		}
		b, ok := e.will.Draw(lots, heir, shard)
		if e.calling = ok; ok {
			n.askers.Go(func() { n.callHeir(heir, b) })
		}
		return
	}
}

func (n *node) callHeir(heir genesis.Node, b keep.Bequest) {
	err := n.host.Bequeath(heir, b.Bytes())
	_ = n.call(context.Background(), func() { // fails only once the loop has ended
		e := &n.bequeathing
		if e.calling = false; err == nil {
			e.will.Bequeathed(heir, b)
			e.calledAt = time.Time{}
		}
	})
	if err == nil {
		n.log.Info("a member has taken items of a key that has left the roster", "heir", n.opts.Genesis.Describe(heir), "segments", len(b.Segments()))
	} else {
		n.log.Debug("a member has not taken a former key's items", "heir", n.opts.Genesis.Describe(heir), "err", err)
	}
}

// remindHeirs offers the next heir again what that has taken, in case it has restarted.
func (n *node) remindHeirs() {
	e := &n.bequeathing
	if e.reminding || e.calls == 0 || time.Now().Before(e.remindAt) {
		return
	}
	heir, b, ok := e.will.Remind(n.protocol.Estate())
	if e.reminding = ok; !ok {
		e.remindAt = time.Now().Add(reminderPause)
		return
	}
	e.remindAt = time.Now().Add(bequestPause)
	n.askers.Go(func() {
		_ = n.host.Bequeath(heir, b.Bytes())                             // the next round tries again
		_ = n.call(context.Background(), func() { e.reminding = false }) // fails only once the loop has ended
	})
}

// hasEstate reports whether a removed relay's disk has unexpired items of its own, or of another former key's. It then starts, to hand them on.
func (n *node) hasEstate(r *roster.Roster) bool {
	if !n.opts.Genesis.IsRelay(n.self) {
		return false
	}
	quiet := slog.New(slog.DiscardHandler) // a start reads them again
	disk, recovered, err := store.OpenLog(n.opts.FS, n.opts.Dir, n.opts.Genesis.Network(), quiet)
	if err != nil { // the seat's next key may be running there
		return false
	}
	defer disk.Close()
	segments := slices.Collect(recovered.Column.Set.Segments())
	if journal, copies, err := store.OpenCopies(n.opts.FS, filepath.Join(n.opts.Dir, "copies"), quiet); err == nil {
		journal.Close()
		for _, c := range copies {
			segments = append(segments, c.Segments...)
		}
	}
	now := item.TimeOf(n.opts.Wall())
	return slices.ContainsFunc(segments, func(s *set.Segment) bool { return s.Expiry() > now && r.Former(s) })
}

// inherit is a member's side of a bequest.
func (n *node) inherit(ctx context.Context, from genesis.Node, encoded []byte) (taken bool) {
	var r *relayRole
	if n.call(ctx, func() { r = n.role.(*relayRole); taken = r.relay.MayInherit(from) }) != nil || !taken {
		return false
	}
	b, err := keep.OpenBequest(encoded, n.opts.Genesis.Seat(n.self).Shard, n.prover)
	if err != nil {
		return false
	}
	declined := map[item.ID]bool{}
	for _, s := range b.Segments() {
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
