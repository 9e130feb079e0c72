package node

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// These spare the members' doors, at which a former key is a stranger.
const (
	bequestPause  = time.Second     // after a refusal, and between reminders
	reminderPause = 5 * time.Second // between rounds of reminders
)

// extraHeirEvery is for a removed builder, whose first heirs may all be liars. An heir passes over what a batch has, which is nearly all.
const extraHeirEvery = 15 * time.Second

// bequeathing is a removed node's way through the relays that may be its heirs. It belongs to the loop.
type bequeathing struct {
	will     bequest.Will
	calling  bool
	began    time.Time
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
	if e.calls > 0 && !n.opts.Genesis.IsRelay(n.self) {
		e.will.Extra = int(time.Since(e.began) / extraHeirEvery)
	}
	lots := n.protocol.Estate()
	shards := e.will.Owed(lots)
	if len(shards) == 0 {
		return
	}
	if e.calls++; e.calls == 1 {
		e.began = time.Now()
	}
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

func (n *node) callHeir(heir genesis.Node, b bequest.Bequest) {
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
		err := n.host.Bequeath(heir, b.Bytes())
		_ = n.call(context.Background(), func() { // fails only once the loop has ended
			if e.reminding = false; err != nil && !errors.Is(err, p2p.ErrNotTaken) {
				e.will.Unanswered(heir, b)
			}
		})
	})
}

// hasEstate reports whether a removed node's disk has unexpired items. It then starts, to hand them on.
func (n *node) hasEstate(r *roster.Roster) bool {
	quiet, now := slog.New(slog.DiscardHandler), item.TimeOf(n.opts.Wall()) // a start reads them again
	if !n.opts.Genesis.IsRelay(n.self) {
		replicas, err := store.OpenReplicas(n.opts.FS, filepath.Join(n.opts.Dir, replicasFolder), quiet)
		return err == nil && outlives(replicas, now)
	}
	disk, recovered, err := store.OpenLog(n.opts.FS, n.opts.Dir, n.opts.Genesis.Network(), quiet)
	if err != nil { // the seat's next key may be running there
		return false
	}
	defer disk.Close()
	alive := func(logged core.Log) bool { return logged.Body.Expiry() > now }
	if next := r.Latest(n.self); next.Vacant() && slices.ContainsFunc(recovered.Items, alive) { // or else the log may be the next key's
		return true
	}
	return slices.ContainsFunc(slices.Collect(recovered.Column.Set.Segments()), func(s *set.Segment) bool { return s.Expiry() > now && r.Former(s) })
}

// outlives reports whether a log has a segment that is alive at some time.
func outlives(log core.ReplicaLog, t item.Time) bool {
	for page, _ := log.Read(0); len(page) > 0; page, _ = log.Read(page[len(page)-1].Seq) {
		for _, replica := range page {
			if slices.ContainsFunc(replica.Segments, func(s *set.Segment) bool { return s.Expiry() > t }) {
				return true
			}
		}
	}
	return false
}

// inherit is a member's side of a bequest.
func (n *node) inherit(ctx context.Context, from genesis.Node, encoded []byte) (taken bool) {
	var r *relayRole
	if n.call(ctx, func() { r = n.role.(*relayRole); taken = r.relay.MayInherit(from) }) != nil || !taken {
		return false
	}
	b, err := bequest.Open(encoded, n.opts.Genesis.Seat(n.self).Shard, n.prover)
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
