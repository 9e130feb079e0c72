package node

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// noticeFiles keeps a horizon of a relay's notices on its disk, for builders that lose theirs in a power cut that stops the relay too.
// It keeps their heads for longer, since only those link its pieces to the tip.
type noticeFiles struct {
	*node
	files   *store.Batches
	heads   *store.Heads
	unread  map[uint64]bool // at the start
	writer  sync.WaitGroup
	writing atomic.Bool
}

// openNotices gives the follower those that an earlier life saved. One that can't be read stays for the next life, and is written again if it comes again.
func openNotices(n *node, f *follower.Follower) (*noticeFiles, error) {
	files, err := store.OpenBatches(n.opts.FS, filepath.Join(n.opts.Dir, "tip", "recent"))
	if err != nil {
		return nil, err
	}
	heads, err := n.openHeads("tip")
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	unread := map[uint64]bool{}
	for _, height := range files.Heights() {
		if encoded, err := files.Get(height); err == nil {
			f.Inherit(encoded)
			r := codec.NewReader(encoded)
			heads.Put(chain.ReadHead(&r))
		} else {
			n.log.Warn("cannot read a recent notice", "height", height, "err", err)
			unread[height] = true
		}
	}
	return &noticeFiles{node: n, files: files, heads: heads, unread: unread}, nil
}

func (n *node) openHeads(folder string) (*store.Heads, error) {
	return store.OpenHeads(n.opts.FS, filepath.Join(n.opts.Dir, folder, "heads"), func(err error) { n.noteDamage("some of the chain's heads", err) })
}

// save is called on the loop, again and again, and starts to write any that are new. In a fork it stops, or the rival's would push out the relay's own.
func (s *noticeFiles) save(f *follower.Follower) {
	if s.writing.Load() || f.Forked() != "" {
		return
	}
	for _, head := range f.TakeTraced() {
		s.heads.Put(head)
	}
	kept, oldest := f.Recent()
	kept = slices.DeleteFunc(kept, func(n *chain.Notice) bool {
		return s.files.Has(n.Height()) && (!s.unread[n.Height()] || s.files.PlacedAt(n.Height()) > 0)
	})
	if len(kept) == 0 {
		return
	}
	s.writing.Store(true)
	s.writer.Go(func() {
		defer s.writing.Store(false)
		s.heads.Prune(oldest - min(oldest, deposit.KeptHeads))
		_ = s.heads.SyncBelow(oldest) // a full disk must be pruned all the same, and they stay in memory
		s.files.Prune(oldest)
		for _, n := range kept {
			s.heads.Put(n.Head)
			if s.noteWrite(s.files.Put(n.Height(), n.Bytes())) != nil {
				return
			}
		}
	})
}

func (s *noticeFiles) close() error {
	s.writer.Wait()
	_ = s.heads.SyncBelow(math.MaxUint64) // the notices have them too
	return errors.Join(s.files.Close(), s.heads.Close())
}
