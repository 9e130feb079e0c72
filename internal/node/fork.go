package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// forkFile keeps the evidence that two branches are witnessed, so that a restart does not choose one. The operator does, with a checkpoint.
type forkFile struct {
	cell    *store.Cell
	found   string // at the start
	ownEnd  uint64 // the height that unleap has gone back to
	writer  sync.WaitGroup
	written atomic.Bool // or is being
}

// openFork needs the node's seat. A relay may have leapt to the rival before it knew of that, so its evidence goes only with its tip.
func (n *node) openFork() (err error) {
	f, folder := &n.fork, "roster"
	if n.opts.Genesis.IsRelay(n.self) {
		folder = "tip"
	}
	if f.cell, err = store.OpenCell(n.opts.FS, filepath.Join(n.opts.Dir, folder, "fork")); err != nil {
		return err
	}
	text, err := f.cell.Load()
	if store.Failed(err) {
		return err
	}
	if f.found = string(text); err != nil { // so there is a file, and only a fork makes one
		n.noteDamage("the evidence of a fork", err)
		f.found = chain.ErrForked.Error() + ", and the evidence on this node's disk is damaged"
	}
	if f.found != "" && n.chosen() && n.opts.Genesis.IsRelay(n.self) {
		if err := n.restoreTip(); err != nil {
			return err
		}
	}
	// A node that has heard two histories starts only with a checkpoint of its own history.
	if f.found != "" && n.chosen() || strings.HasPrefix(f.found, follower.ErrTwoHistories.Error()) && n.opts.Checkpoint.Height > 0 {
		if f.found, err = "", f.cell.Clear(); err != nil {
			return err
		}
	}
	f.written.Store(f.found != "")
	return nil
}

// chosen reports whether the operator has chosen this node's branch, by giving it the checkpoint that it shows during a fork.
func (n *node) chosen() bool {
	return n.opts.Checkpoint.Height > 0 && n.opts.Checkpoint.Head == n.firm.saved.Load().Head
}

// unleap is for a start, before the roster is open. A relay whose branch is chosen forgets the rival's amendments, notices and pieces, and keeps
// its own, which may be the last copies. restoreTip follows, and only then does the evidence go, so a crash on the way changes nothing.
func (n *node) unleap(commits chain.Verifier) error {
	if _, err := n.opts.FS.Stat(filepath.Join(n.opts.Dir, "tip", "fork")); !n.chosen() || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	evidence, err := store.OpenCell(n.opts.FS, filepath.Join(n.opts.Dir, "tip", "fork"))
	if err != nil {
		return err
	}
	defer evidence.Close()
	if text, err := evidence.Load(); store.Failed(err) || err == nil && text == nil {
		return err
	}
	last, _, err := n.endOfOwnBranch(filepath.Join(n.opts.Dir, "tip", "recent"))
	if err != nil {
		return err
	}
	n.log.Warn("its checkpoint chooses its own side of a fork, so it goes back to the last batch of that", "height", last.Height)
	n.fork.ownEnd = last.Height
	return errors.Join(n.takeBackSeats(last, commits), n.takeBackNotices(last.Height), deposit.Reinstate(n.opts.FS, filepath.Join(n.opts.Dir, "pieces")))
}

// restoreTip makes the last notice of the relay's own branch its tip. It has forgotten nothing of that branch, so it stays as sure a witness as it was.
func (n *node) restoreTip() error {
	recent, err := store.OpenBatches(n.opts.FS, filepath.Join(n.opts.Dir, "tip", "recent"))
	if err != nil {
		return err
	}
	defer recent.Close()
	var own *chain.Notice
	encoded, err := recent.Get(n.fork.ownEnd)
	if err == nil {
		own, err = chain.OpenNotice(encoded, n.commits)
	}
	if err != nil {
		return fmt.Errorf("it can't go back to batch %d without that batch's notice, so cure it as a relay of the other chain: %w", n.fork.ownEnd, err)
	}
	tip, _, err := openTip(n)
	if err != nil {
		return err
	}
	was := tip.saved.Load()
	return errors.Join(tip.cell.Save(savedTip{notice: own, blank: was.blank, sureAt: was.sureAt, birth: was.birth}.bytes()), tip.close())
}

// saveFork is called on the loop, again and again, and starts a write if one is due.
func (n *node) saveFork(evidence string) {
	if f := &n.fork; evidence != "" && !f.written.Swap(true) {
		f.writer.Go(func() { f.written.Store(n.noteWrite(f.cell.Save([]byte(evidence))) == nil) })
	}
}

func (f *forkFile) close() error {
	if f.writer.Wait(); f.cell == nil {
		return nil
	}
	return f.cell.Close()
}
