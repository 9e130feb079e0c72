package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/resubmit"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// bequeath makes one call to a builder, and tells the machine how that went.
func (n *node) bequeath(offer bequest.Offer) {
	give := func(call p2p.Call) {
		var err error
		outcome := offer.Make(func(request []byte, carried proof.Proof) (answer []byte, _ error) {
			if carried != nil && !n.opts.Genesis.IsRelay(n.self) {
				n.post(bequest.Proving{Heir: offer.Heir})
			}
			answer, err = call(request, carried)
			return answer, err
		})
		outcome.Stalled = errors.Is(err, p2p.ErrStalled)
		n.log.Debug("offered segments to a builder", "heir", n.opts.Genesis.Describe(offer.Heir), "segments", len(offer.Assets), "bytes", outcome.Bytes, "failed", outcome.Failed, "err", err)
		n.post(outcome)
	}
	if offer.Appeal > 0 {
		n.host.Appeal(offer.Heir, offer.Appeal, give)
	} else {
		n.host.Bequeath(offer.Heir, give)
	}
}

// resubmit makes one call to a relay, likewise.
func (n *node) resubmit(c resubmit.Call) {
	request, err := c.Request(n.prover)
	bundle, malformed := resubmit.Parse(n.self, request)
	if err = cmp.Or(err, malformed); err != nil {
		n.post(c.Outcome(nil, err))
		return
	}
	n.host.Bequeath(c.Relay, func(call p2p.Call) {
		outcome := c.Outcome(call(request, bundle.Proof))
		n.log.Debug("submitted a removed relay's items", "relay", n.opts.Genesis.Describe(c.Relay), "items", len(c.Bodies), "taken", outcome.Taken)
		n.post(outcome)
	})
}

// hearSender is a relay's side of that. The bundle passes the application and the rules of admission, like a client's.
func (n *node) hearSender(ctx context.Context, key item.Hash) func([]byte) ([]byte, error) {
	from, _, _ := n.currentRoster().Find(key) // the handshake has found it
	return func(request []byte) ([]byte, error) {
		var relay *relayRole
		s, err := resubmit.Parse(from, request)
		if err = cmp.Or(err, n.call(ctx, func() { relay = n.role.(*relayRole) })); err != nil {
			return nil, err
		}
		answer, err := relay.Submit(ctx, s, nil)
		return resubmit.Reply(answer.Refusal), err
	}
}

// hasEstate reports whether a removed node's disk has unexpired items. It then starts, to hand them on.
// So may a file that can't be read, which the node takes up once it can; or a disk that is away, and the start then fails with its error.
func (n *node) hasEstate(r *roster.Roster) bool {
	quiet, now := slog.New(slog.DiscardHandler), item.TimeOf(n.opts.Wall()) // a start reads them again
	if !n.opts.Genesis.IsRelay(n.self) {
		replicas, err := store.OpenReplicas(n.opts.FS, filepath.Join(n.opts.Dir, replicasFolder), quiet)
		return err == nil && (outlives(replicas, now) || replicas.Unread()) || store.IsDiskFault(err)
	}
	disk, recovered, err := store.OpenLog(n.opts.FS, n.opts.Dir, n.opts.Genesis.Network(), quiet)
	if err != nil { // the seat's next key may be running there
		return store.IsDiskFault(err)
	}
	defer disk.Close()
	if disk.Unread() {
		return true
	}
	alive := func(logged core.Log) bool {
		return slices.ContainsFunc(logged.Bodies, func(body item.Body) bool {
			_, ended, _ := disk.Ending(body.ID(), body.Expiry()) // an item can end before a checkpoint takes it out of the log
			return body.Expiry() > now && !ended
		})
	}
	if slices.ContainsFunc(recovered.Items, alive) { // the log doesn't say which key accepted them, and either key can hand them on
		return true
	}
	return slices.ContainsFunc(slices.Collect(recovered.Column.Set.Segments()), func(s *set.Segment) bool { return s.Expiry() > now && r.Former(s) })
}

// outlives reports whether a log may have a segment that is alive at some time.
func outlives(log core.ReplicaLog, t item.Time) bool {
	page, err := log.Read(0)
	for ; len(page) > 0; page, err = log.Read(page[len(page)-1].Seq) {
		for _, replica := range page {
			if slices.ContainsFunc(replica.Segments, func(s *set.Segment) bool { return s.Expiry() > t }) {
				return true
			}
		}
	}
	return err != nil
}

// hearGiver is a builder's side of such a call.
func (n *node) hearGiver(ctx context.Context, key item.Hash) func([]byte) ([]byte, error) {
	var from bequest.Giver
	from.Seat, from.Term, _ = n.currentRoster().Find(key) // the handshake has found it
	heir := bequest.Heir{Prover: n.prover, Inherit: func(b bequest.Bequest) { n.post(bequest.Received{From: from, Bequest: b}) }}
	heir.Read = func(list []bequest.Listed) (bequest.Answer, bool) {
		var answer bequest.Answer
		var ok bool
		if n.call(ctx, func() { answer, ok = n.role.(*builderRole).builder.Answer(from, list) }) != nil {
			return bequest.Answer{}, false
		}
		return answer, ok
	}
	return heir.Answer
}
