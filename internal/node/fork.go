package node

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// forkFile keeps the evidence that two branches are witnessed, so that a restart does not choose one. The operator deletes it.
type forkFile struct {
	cell    *store.Cell
	found   string // at the start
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
	if strings.HasPrefix(f.found, follower.ErrTwoHistories.Error()) && n.opts.Checkpoint.Height > 0 { // the node starts only if that is of its own history
		if f.found, err = "", f.cell.Clear(); err != nil {
			return err
		}
	}
	f.written.Store(f.found != "")
	return nil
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
