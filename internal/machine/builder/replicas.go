package builder

import (
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// unexported returns those of a row's cells that no export is likely to bring. The others are synced with the export's proof,
// which serves for a hundred feeds. No builder but its relay's own has a segment much sooner than that.
func (b *Builder) unexported(id set.RowID, origins set.Bitmap) set.Bitmap {
	if b.backfill.Older(id, meshAge) || !b.exports() {
		return origins
	}
	return origins.And(b.shards[id.Shard].strays)
}

// tendReplicas reads nothing back while the builder's peers may bring it. One that has been removed has no peers to wait for.
func (b *Builder) tendReplicas() {
	b.replicas.Tick(b.current() || b.mesh.Removed())
}

// current reports whether the builder has caught up, with its peers and with the chain.
func (b *Builder) current() bool {
	_, behind := b.mesh.Behind()
	ahead := b.builders(func(p *peers.Peer) bool { return p.Live() && p.Beat.Height > b.mesh.Chain().Tip().Height() })
	_, timed := b.mesh.Clock().Margin() // its peers may be too far away to confirm the time
	return !behind && timed && 3*len(ahead) <= b.mesh.Roster().Builders()
}
