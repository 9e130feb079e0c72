package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// archiveBytes bounds a builder's censuses: about 100 s of them at rated load.
// At any load well below it, archiveBlocks bounds the notices that they keep alive.
const archiveBytes, archiveBlocks = 96 << 20, 250

// archive is the censuses that a builder has in memory, in the order that they are to go.
type archive struct {
	censuses []core.Finalized
	bytes    int
}

func (a *archive) add(f core.Finalized) { a.insert(len(a.censuses), f) }

// addOld keeps one that was made again, while there is room beside the latest.
func (a *archive) addOld(f core.Finalized) { a.insert(0, f) }

func (a *archive) insert(at int, f core.Finalized) {
	a.censuses, a.bytes = slices.Insert(a.censuses, at, f), a.bytes+f.Census.Size()
	for a.bytes > archiveBytes && len(a.censuses) > 1 || len(a.censuses) > archiveBlocks {
		a.bytes -= a.censuses[0].Census.Size()
		a.censuses = slices.Delete(a.censuses, 0, 1)
	}
}

// censusFor returns the zero value if the archive can't answer an inquiry.
func (a *archive) censusFor(m *wire.Inquiry) core.Finalized {
	for _, f := range a.censuses {
		if m.About == wire.Census && f.Notice.Head.Closes(m.Expiry) {
			return f
		}
	}
	return core.Finalized{}
}
