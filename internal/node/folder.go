package node

import (
	"fmt"
	"path/filepath"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/set"
)

// Why a node won't start on its folder.
var (
	ErrWrongFolder = store.ErrWrongFolder // it has another node's data, or another release's
	ErrRetired     = store.ErrRetired
	ErrMayRetire   = store.ErrMayRetire
)

// checkFolder is a node's first act. A key that came after genesis is known by its role alone, until takeSeat.
func (n *node) checkFolder() error {
	g := n.opts.Genesis
	n.owner = store.Owner{Network: g.Network(), Seat: n.opts.Role}
	if self, founder := g.Find(n.opts.Key.Signer().Public().Hash()); founder {
		n.owner.Seat = g.Describe(self)
	}
	err := n.owner.Check(n.opts.FS, n.opts.Dir)
	if err == nil {
		err = store.CheckFormat(n.opts.FS, n.opts.Dir)
	}
	return n.inFolder(err)
}

// takeFolder shuts older releases out. So it comes only when the role has the folder's lock, and the settings have passed.
func (n *node) takeFolder() error {
	if err := store.MarkFormat(n.opts.FS, n.opts.Dir, n.log); err != nil {
		return err
	}
	_ = n.opts.FS.RemoveAll(filepath.Join(n.opts.Dir, "copies")) // earlier versions kept peers' segments there
	return nil
}

func (n *node) checkOwner() error {
	n.owner.Seat = n.opts.Genesis.Describe(n.self)
	return n.inFolder(n.owner.Check(n.opts.FS, n.opts.Dir))
}

// claimFolder comes when the role has found nothing foreign in the data. If
// the disk is full, it comes again when that has room. Any goroutine may call it.
func (n *node) claimFolder() {
	if err := n.owner.Claim(n.opts.FS, n.opts.Dir); err != nil {
		n.log.Warn("cannot mark the folder as this seat's", "err", err)
		n.unclaimed.Store(true)
	}
}

func (n *node) inFolder(err error) error {
	if err != nil {
		return fmt.Errorf("open %s: %w", n.opts.Dir, err)
	}
	return nil
}

// checkColumn does without the mark, which could be lost. A relay that offered another shard's segments would be banned for it.
func (n *node) checkColumn(column set.Set) error {
	g := n.opts.Genesis
	for s := range column.Segments() {
		if origin := g.RelayAt(genesis.Seat{Shard: s.Name().Shard, Origin: s.Name().Origin}); origin != n.self {
			return fmt.Errorf("it has the segments of %s, and this is %s: %w", g.Describe(origin), g.Describe(n.self), ErrWrongFolder)
		}
	}
	return nil
}
