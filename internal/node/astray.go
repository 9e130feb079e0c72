package node

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A node that has followed a replaced branch stops, takes its disk back to its last witnessed batch, and starts again.
// So nothing in memory needs undoing. A crash on the way leaves some of the branch, which the next life finds out again.
// A builder keeps the record of its votes, and so signs nothing until the chain has passed them.

// A checkpointFile keeps one checkpoint on the disk.
type checkpointFile struct {
	cell    *store.Cell
	writer  sync.WaitGroup
	writing atomic.Bool
	saved   atomic.Pointer[chain.Checkpoint]
}

func (n *node) openFirm() error {
	return n.firm.open(n, filepath.Join("roster", "witnessed"), "the witnessed height")
}

func (f *checkpointFile) open(n *node, path, what string) (err error) {
	if f.cell, err = store.OpenCell(n.opts.FS, filepath.Join(n.opts.Dir, path)); err != nil {
		return err
	}
	var c chain.Checkpoint
	text, err := f.cell.Load()
	if store.Failed(err) {
		return err
	}
	if text != nil {
		err = c.UnmarshalText(text)
	}
	if err != nil {
		n.noteDamage(what, err)
	}
	f.saved.Store(&c)
	return nil
}

// saveFirm is called on the loop, again and again, and starts a write if one is due.
func (n *node) saveFirm(c chain.Checkpoint) {
	if c.Height > n.firm.saved.Load().Height {
		n.firm.save(n, c)
	}
}

func (f *checkpointFile) save(n *node, c chain.Checkpoint) {
	if !f.writing.Swap(true) {
		f.writer.Go(func() {
			defer f.writing.Store(false)
			if n.noteWrite(f.cell.Save([]byte(c.String()))) == nil {
				f.saved.Store(&c)
			}
		})
	}
}

func (f *checkpointFile) close() error {
	if f.writer.Wait(); f.cell == nil {
		return nil
	}
	return f.cell.Close()
}

// takeBack is for a node whose role is closed. The roster goes last, since the rest may not verify without it.
func (n *node) takeBack() error {
	to, err := n.protocol.Follower().Firmest(), error(nil)
	switch {
	case !n.opts.Genesis.IsRelay(n.self):
		err = n.takeBackBatches(max(n.firm.saved.Load().Height, n.protocol.Tally().Witnessed().Height()))
	case n.protocol.Follower().KeepsTip():
		return n.takeBackNotices(to.Height)
	default:
		err = errors.Join(n.takeBackNotices(to.Height), n.takeBackTip(to.Height))
	}
	if err != nil {
		return err
	}
	n.saver.Wait()
	return n.roster.TakeBack(to)
}

// dropRival is for a start, before the roster is open. A builder that was stopped while it had two branches has the one that
// it took up last on top. It would start from that, and teach it to others, so it goes back to where its own ends.
func (n *node) dropRival(commits chain.Verifier) error {
	last, found, err := n.endOfOwnBranch(filepath.Join(n.opts.Dir, "chain", "notices"))
	if !found || err != nil {
		return err
	}
	n.log.Warn("it has batches of another branch above its own, and sets them aside", "above", last.Height)
	if err := n.takeBackSeats(last, commits); err != nil { // first, since only the notices show that it is due
		return err
	}
	return n.takeBackBatches(last.Height)
}

// takeBackSeats is for a start, before the roster is open.
func (n *node) takeBackSeats(to chain.Checkpoint, commits chain.Verifier) error {
	seats, err := store.OpenRoster(n.opts.FS, filepath.Join(n.opts.Dir, "roster"), roster.New(n.opts.Genesis), commits, func(error) {})
	if err != nil {
		return err
	}
	return errors.Join(seats.TakeBack(to), seats.Close())
}

// endOfOwnBranch finds the lowest batch, from the witnessed one up, that the next notice in a folder does not name. It is found only if there is a next notice.
func (n *node) endOfOwnBranch(path string) (last chain.Checkpoint, found bool, _ error) {
	if _, err := n.opts.FS.Stat(path); err != nil {
		return *n.firm.saved.Load(), false, nil // it has the other role, or is new
	}
	notices, err := store.OpenBatches(n.opts.FS, path)
	if err != nil {
		return last, false, err
	}
	defer notices.Close()
	for last = *n.firm.saved.Load(); ; {
		encoded, err := notices.Get(last.Height + 1)
		if store.Failed(err) {
			return last, false, err
		}
		r := codec.NewReader(encoded)
		head := chain.ReadHead(&r)
		if err != nil || !r.OK() {
			return last, false, nil
		} else if last.Height > 0 && head.Parent != last.Head {
			return last, true, nil
		}
		last = head.Checkpoint()
	}
}

func (n *node) takeBackNotices(height uint64) error {
	recent, err := store.OpenBatches(n.opts.FS, filepath.Join(n.opts.Dir, "tip", "recent"))
	if err != nil {
		return err
	}
	for _, above := range slices.Backward(recent.Heights()) {
		if above > height {
			recent.Discard(above)
		}
	}
	return recent.Close()
}

// takeBackTip leaves a relay with a lower pledge than it has made. That is safe, since a batch above the parting has its quorum without it.
func (n *node) takeBackTip(height uint64) error {
	tip, err := store.OpenCell(n.opts.FS, filepath.Join(n.opts.Dir, "tip"))
	if err != nil {
		return err
	}
	if firm := n.protocol.Follower().Kept(height); firm != nil {
		was := n.role.(*relayRole).tip.saved.Load()
		return errors.Join(tip.Save(savedTip{notice: firm, blank: was.blank, sureAt: was.sureAt, birth: was.birth}.bytes()), tip.Close())
	}
	return errors.Join(tip.Clear(), tip.Close())
}

// takeBackBatches only sets them aside, since the lowest may be the chain's. The log of their heights would decide them again.
func (n *node) takeBackBatches(height uint64) error {
	batches, err := store.OpenBatches(n.opts.FS, n.opts.Dir)
	if err != nil {
		return err
	}
	defer batches.Close()
	notices, err := store.OpenBatches(n.opts.FS, filepath.Join(n.opts.Dir, "chain", "notices"))
	if err != nil {
		return err
	}
	defer notices.Close()
	wal, err := store.OpenWAL(n.opts.FS, filepath.Join(n.opts.Dir, "chain", "consensus"))
	if err != nil {
		return err
	}
	defer wal.Close()
	if err := wal.Prune(slices.Max(append(notices.Heights(), 0)) + 1); err != nil {
		return err
	}
	for _, above := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(append(batches.Heights(), notices.Heights()...))))) {
		if above <= height {
			break
		}
		encoded, err := notices.Get(above)
		if err != nil { // each is then checked against the chain's head before it comes back
			if err := errors.Join(batches.SetAside(above, store.Unnamed), notices.SetAside(above, store.Unnamed)); err != nil {
				return err
			}
			continue
		}
		r := codec.NewReader(encoded)
		if err := batches.SetAside(above, chain.ReadHead(&r).Hash()); err != nil {
			return err
		}
		notices.Discard(above)
	}
	return nil
}

// nextLife returns the options for it. Clients wait at the same socket meanwhile, and a relay that was handing on goes on with that.
func (n *node) nextLife(clients net.Listener) *Options {
	next := n.opts
	next.API, next.APIListener = clients.Addr().String(), duplicate(clients) // or else it listens afresh
	if n.handingOn.Load() {
		again := make(chan os.Signal, 1)
		again <- os.Interrupt
		next.HandOn = again
	}
	return &next
}
