package node

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// noticeFiles keeps a horizon of a relay's notices on its disk, for builders that lose theirs in a power cut that stops the relay too.
type noticeFiles struct {
	*node
	files   *store.Batches
	writer  sync.WaitGroup
	writing atomic.Bool
}

// openNotices gives the follower those that an earlier life saved. One that can't be read is written again if it comes again.
func openNotices(n *node, f *follower.Follower) (*noticeFiles, error) {
	files, err := store.OpenBatches(n.opts.FS, filepath.Join(n.opts.Dir, "tip", "recent"))
	if err != nil {
		return nil, err
	}
	for _, height := range files.Heights() {
		if encoded, err := files.Get(height); err == nil {
			f.Inherit(encoded)
		} else {
			n.log.Warn("cannot read a recent notice", "height", height, "err", err)
			files.Discard(height)
		}
	}
	return &noticeFiles{node: n, files: files}, nil
}

// save is called on the loop, again and again, and starts to write any that are new.
func (s *noticeFiles) save(f *follower.Follower) {
	if s.writing.Load() {
		return
	}
	kept, oldest := f.Recent()
	kept = slices.DeleteFunc(kept, func(n *chain.Notice) bool { return s.files.Has(n.Height()) })
	if len(kept) == 0 {
		return
	}
	s.writing.Store(true)
	s.writer.Go(func() {
		defer s.writing.Store(false)
		s.files.Prune(oldest)
		for _, n := range kept {
			if s.noteWrite(s.files.Put(n.Height(), n.Bytes())) != nil {
				return
			}
		}
	})
}

func (s *noticeFiles) close() error {
	s.writer.Wait()
	return s.files.Close()
}
