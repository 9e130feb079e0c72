package node

import "path/filepath"

// An operator's checkpoint may be all that tells a node of batches which it and its peers have forgotten.
//
// Invariant: it binds the node's later lives too, until the node has as high a witnessed batch of its own, or is given one of a later date.

// openGiven follows openFirm. Its file is in the firm one's folder, so that an operator who gives up the one gives up both.
func (n *node) openGiven() error {
	if err := n.given.open(n, filepath.Join("roster", "witnessed", "given"), "the operator's checkpoint"); err != nil {
		return err
	}
	if saved := *n.given.saved.Load(); n.opts.Checkpoint.AsOf < saved.AsOf && saved.Height > n.firm.saved.Load().Height {
		n.opts.Checkpoint = saved.Naming(n.opts.Checkpoint.Starts()...)
	}
	return nil
}

// saveGiven is called on the loop, again and again, and starts a write if one is due. Only the settings can name a start.
func (n *node) saveGiven() {
	if c := n.opts.Checkpoint.Naming(); c.AsOf != 0 && c != *n.given.saved.Load() {
		n.given.save(n, c)
	}
}
