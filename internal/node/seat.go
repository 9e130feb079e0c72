package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/dial"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// joinPatience is for each page of amendments to begin. A node that has a seat already starts without them after that.
	joinPatience = 3 * time.Second
	// joinPause spaces out the questions of a node that waits to be admitted.
	joinPause = time.Second
)

// ErrNoSeat means that the key is not, or is no longer, that of a member with the role that was asked for.
var ErrNoSeat = errors.New("this key has no seat")

// ErrCheckpoint means that the node can't start without a checkpoint, or with the one that it was given.
var ErrCheckpoint = errors.New("--checkpoint")

// seat is a node's place in the roster.
type seat struct {
	self   genesis.Node
	term   set.Term
	roster *store.Roster // nil if there is no chain
	// firm is the highest of its own batches that the node knows to be witnessed.
	// An operator's checkpoint is not one: what the disk has below that may be of a replaced branch.
	firm   checkpointFile
	given  checkpointFile // see given.go
	fork   forkFile
	anchor anchorFile

	stopWaiting func() // nil unless it has had to wait to be admitted

	saving atomic.Bool
	saver  sync.WaitGroup
}

func (n *node) currentRoster() *roster.Roster {
	if n.roster == nil {
		return roster.New(n.opts.Genesis)
	}
	return n.roster.Current()
}

// takeSeat finds the key in the roster: that of genesis, then the disk's, and then that of Options.Join.
func (n *node) takeSeat(ctx context.Context) error {
	g, key := n.opts.Genesis, n.opts.Key.Signer().Public().Hash()
	if g.BlockInterval() > 0 {
		commits, err := n.opts.verifier(n.currentRoster)
		if err != nil {
			return err
		}
		if err = n.openFirm(); err == nil {
			err = errors.Join(n.openGiven(), n.dropRival(commits), n.unleap(commits))
		}
		if err != nil {
			return fmt.Errorf("open %s: %w", n.opts.Dir, err)
		}
		damaged := func(err error) { n.noteDamage("an amendment to the roster", err) }
		if n.roster, err = store.OpenRoster(n.opts.FS, filepath.Join(n.opts.Dir, "roster"), roster.New(g), commits, damaged); err != nil {
			return fmt.Errorf("open %s: %w", n.opts.Dir, err)
		}
		n.commits = commits
		if err := n.join(ctx, key); err != nil {
			return err
		}
	}
	r, found := n.currentRoster(), false
	if n.self, n.term, found = r.Find(key); !found {
		return fmt.Errorf("no node of network %q has the member key %v, so %w; one that was admitted after genesis needs --join", g.Name, key, ErrNoSeat)
	}
	switch holder := r.Holder(n.self, n.epoch()); {
	case holder.Follows(n.term) && !n.mayReturn(r) && !n.hasEstate(r):
		return fmt.Errorf("%w: it was %s's until amendment %d", ErrNoSeat, g.Describe(n.self), holder.Since)
	case n.opts.Role != "" && g.IsRelay(n.self) != (n.opts.Role == "relay"):
		return fmt.Errorf("%w as a %s: it belongs to %s", ErrNoSeat, n.opts.Role, g.Describe(n.self))
	case holder.Follows(n.term) && !n.mayReturn(r):
		n.log.Warn("its key has left the roster; it starts only to hand on the unexpired items on its disk", "amendment", holder.Since)
	case holder.Follows(n.term):
		n.log.Warn("its key has left the roster, by a batch that it does not know to be witnessed; it waits in case that was replaced", "amendment", holder.Since)
	}
	if err := n.holdForProver(r); err != nil {
		return fmt.Errorf("open %s: %w", n.opts.Dir, err)
	}
	return n.awaitSeat(ctx, r)
}

// holdForProver keeps at hand the amendments that a relay's outside prover asks for after each of its restarts. No accepted item could be proven without them.
func (n *node) holdForProver(r *roster.Roster) error {
	switch {
	case n.roster == nil || n.opts.ProverSocket == "" || !n.opts.Genesis.IsRelay(n.self):
		return nil
	case n.opts.ProverFollowsRaises: // a raise is shown by every amendment before it
		return n.roster.Hold(math.MaxUint32)
	case n.term > 0:
		return n.roster.Hold(r.Latest(n.self).Since)
	}
	return nil
}

// mayReturn reports whether a key whose term has ended may have the seat on another branch. Only its peers can show
// that, so the node starts, and is not ready: see astray.go.
func (n *node) mayReturn(r *roster.Roster) bool {
	witnessed := max(n.firm.saved.Load().Amendments, n.opts.Checkpoint.Amendments)
	return !r.Holder(n.self, roster.Epoch{Relays: witnessed, Builders: witnessed}).Follows(n.term)
}

// awaitSeat keeps a new relay from dialling until each peer has had a tick with its key in force. A wrong clock can't make that long.
func (n *node) awaitSeat(ctx context.Context, r *roster.Roster) error {
	g, since := n.opts.Genesis, r.Latest(n.self).Since
	if n.term == 0 || !g.IsRelay(n.self) || !r.Latest(n.self).Holds(n.term) {
		return nil
	}
	left := g.Tick().Start(r.Amendments()[since-1].From + 1).Sub(item.TimeOf(n.opts.Wall()))
	wait.For(ctx, min(left, g.Tick().Of(roster.LeadTicks+1)))
	return ctx.Err()
}

// epoch is what is in force by the wall clock. It serves until the machine has spoken.
func (n *node) epoch() roster.Epoch {
	return n.currentRoster().Epoch(n.opts.Genesis.Tick().At(item.TimeOf(n.opts.Wall())), 0)
}

// listen opens the ports for peers. The others dial a builder's old address until its move is in force, which may
// take its vote, and it can't know whether they have seen that. So until it has, it takes both, as far as this machine has them.
func (n *node) listen(r *roster.Roster) (listeners []net.Listener, failures error) {
	addresses := []string{cmp.Or(n.opts.Address, n.address(r))}
	if n.opts.Address == "" && n.roster != nil && !n.opts.Genesis.IsRelay(n.self) {
		if present := r.Holder(n.self, r.Epoch(0, n.roster.Trust().Height)); present.Holds(n.term) {
			addresses = append(addresses, present.Address)
		}
	}
	for _, address := range slices.Compact(addresses) {
		listener, err := n.opts.Listen(address)
		if failures = errors.Join(failures, err); err == nil {
			listeners = append(listeners, n.guard(listener))
		}
	}
	if len(listeners) == 0 {
		return nil, failures
	}
	if failures != nil {
		n.log.Warn("its move is not yet in force, and it can listen at only one of its addresses", "err", failures)
	}
	return listeners, nil
}

// guard spares the members' addresses, whose dials no flood from beside them may stop.
func (n *node) guard(listener net.Listener) net.Listener {
	return edge.Guard(listener, n.opts.Cores, func(host netip.Prefix) bool {
		return slices.ContainsFunc(n.opts.Gateway.Proxies, host.Overlaps) || slices.ContainsFunc(n.currentRoster().Members(n.epoch()), func(m genesis.Member) bool {
			address, err := netip.ParseAddrPort(m.Address)
			return err == nil && host.Contains(address.Addr().Unmap())
		})
	}, n.log)
}

// address is the newest that the node's key has been given.
func (n *node) address(r *roster.Roster) string {
	for number := r.Number(); ; number-- {
		if holder := r.Holder(n.self, roster.Epoch{Relays: number, Builders: number}); holder.Holds(n.term) || number == 0 {
			return holder.Address
		}
	}
}

// join verifies the amendments that other nodes serve, again and again until they have led to the operator's checkpoint and the key has been admitted.
func (n *node) join(ctx context.Context, key item.Hash) error {
	for round := 0; ; round++ {
		failure := n.catchUp(ctx, key)
		t, err := n.roster.Trust().Resume(n.opts.Checkpoint, n.roster.Current())
		firm, given := n.firm.saved.Load(), n.opts.Checkpoint
		if errors.Is(err, chain.ErrOldRoster) && firm.Height >= given.Height && firm.Amendments >= given.Amendments {
			err = nil // it had passed the checkpoint, and has lost an amendment since, which its peers will give it
		}
		n.roster.Believe(t)
		_, _, admitted := t.Roster.Find(key)
		switch expired := t.Expired(item.TimeOf(n.opts.Wall())); {
		case errors.Is(err, chain.ErrOtherNetwork):
			return fmt.Errorf("%w: %w", ErrCheckpoint, err)
		case errors.Is(err, chain.ErrOtherChain):
			return fmt.Errorf("%w: %w; if the checkpoint is right, the node was misled, and needs an empty folder", ErrCheckpoint, err)
		case err != nil && len(n.opts.Join) == 0:
			return fmt.Errorf("%w: %w; --join says where to get the rest", ErrCheckpoint, err)
		case err != nil:
		case !admitted && expired != nil:
			return fmt.Errorf("%w: %w", ErrCheckpoint, expired)
		case admitted || len(n.opts.Join) == 0:
			if failure != nil {
				n.log.Warn("starting with the roster on the disk", "err", failure)
			}
			return nil
		}
		if round == 0 {
			n.stopWaiting = n.serveWaiting(ctx)
		}
		if round%60 == 0 {
			n.log.Info("waiting to be admitted", "member_key", key, "amendments", t.Amendments, "err", cmp.Or(failure, err))
		}
		if !wait.For(ctx, joinPause) {
			return ctx.Err()
		}
	}
}

// catchUp asks each of Options.Join in turn, until one has shown without fault that the key was admitted.
func (n *node) catchUp(ctx context.Context, key item.Hash) (failures error) {
	for _, address := range n.opts.Join {
		t, err := n.roster.Trust().CatchUp(n.opts.Checkpoint, n.commits, item.TimeOf(n.opts.Wall()), func(after uint32) ([][]byte, error) {
			ctx, cancel := dial.WithPatience(ctx, joinPatience)
			defer cancel()
			return client.NewNode(address, nil).DecidedHistory(ctx, after)
		})
		n.roster.Believe(t)
		if _, _, found := t.Roster.Find(key); found && err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// entitle lets the prover add the segments of a relay that came after genesis, and those that a higher rating allows.
func (n *node) entitle() {
	n.rating.heard.Store(n.currentRoster())
	switch p := n.prover.(type) {
	case *proof.StandIn:
		n.prover = p.WithTitles(n.currentRoster().Title).WithCeilings(n.rating.ceiling)
	case *prover.Client:
		p.Entitle(n.rating.heard.Load)
	}
}

// reseated runs on the loop.
func (n *node) reseated(e core.Reseated) {
	n.roster.Raise(e.Roster)
	n.rating.hear(e.Roster)
	n.host.Reseat(e.Roster.Members(e.Epoch), n.successors(e))
	n.log.Info("the roster has changed", "amendments", e.Roster.Number(), "in_force_for_relays", e.Epoch.Relays, "in_force_for_builders", e.Epoch.Builders)
}

// successors are, for a relay, the builders whose seats begin with a block that it has not heard of.
// If every builder has changed, or there is only one, nobody else can tell it of that block.
func (n *node) successors(e core.Reseated) map[item.Hash]genesis.Node {
	g, successors := n.opts.Genesis, map[item.Hash]genesis.Node{}
	for builder := len(g.Relays); builder < g.Nodes() && g.IsRelay(n.self); builder++ {
		if next := e.Roster.Latest(builder); !next.Vacant() && next.Term != e.Roster.Holder(builder, e.Epoch).Term {
			successors[next.MemberKey] = builder
		}
	}
	return successors
}

// saveRoster is called on the loop, again and again, and starts a write if one is due.
func (n *node) saveRoster() {
	if !n.roster.Synced() && !n.saving.Swap(true) {
		n.saver.Go(func() {
			defer n.saving.Store(false)
			_ = n.noteWrite(n.roster.Sync())
		})
	}
}

func (n *node) leaveSeat() error {
	if n.roster == nil {
		return errors.Join(n.given.close(), n.firm.close())
	}
	n.askers.Wait()
	n.saver.Wait()
	return errors.Join(n.given.close(), n.firm.close(), n.fork.close(), n.anchor.close(), n.roster.Close())
}

// rosterAPI implements api.Roster.
type rosterAPI struct {
	*store.Roster
	*node
}

func (a rosterAPI) Witnessed() *chain.Notice { return a.witnessed.Load() }

func (a rosterAPI) Request(ctx context.Context, q *roster.Request) error {
	return a.role.(*builderRole).chain.app.Request(ctx, q)
}

// newcomer reports whether a relay has its seat by the batch of a height, by a later one, or by any that is not witnessed. It may then have yet to hear of its seat.
func (n *node) newcomer(relay genesis.Node, height uint64) bool {
	r := n.roster.Current()
	earlier := r.InForceAfter(min(height, n.firm.saved.Load().Height+1))
	return r.Holder(relay, roster.Epoch{Relays: earlier, Builders: earlier}).MemberKey != r.Latest(relay).MemberKey
}

// unwitnessed returns the amendments that a relay may have had no chance to hear of.
func (n *node) unwitnessed() []*roster.Amendment {
	r := n.roster.Current()
	return r.Amendments()[r.InForceAfter(n.firm.saved.Load().Height+1):]
}
