package builder

import "github.com/tidewater-chain/tidewater/internal/mempool/bequest"

// Estate is what a builder has to bequeath once its key has left the roster. It may be the only honest one that has vouched for some of that.
func (b *Builder) Estate() []bequest.Lot {
	if !b.mesh.Removed() {
		return nil
	}
	return b.replicas.Estate()
}
