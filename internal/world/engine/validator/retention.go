package validator

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// retention is which batches the builder must keep.
type retention struct {
	served servings // the keeper's

	// These are under Validator.mu.
	servedLong   uint64 // is served.long, for other goroutines
	storied      uint64 // no story depends on a batch below this; 0 until a head has shown that of some
	owed         uint64 // the other builders keep batches from here for clients, whatever their dates; or 0
	owedKnown    bool   // it has asked them since the ledger began, and enough have answered
	guessed      bool   // too few of those remember when batches became final: see reclaim
	pruned       uint64 // what is below this height was deleted on purpose
	prunedBefore uint64 // the same, by earlier lives

	outkeptBy map[int]bool // see OutkeptBy
}

// prune deletes what is beyond the setting, and the batches that a relay's story may depend on, and has been served for long.
// That is enough for a builder that joins, which needs one horizon, and may take another to fetch it.
func (v *Validator) prune(last chain.Head) {
	if v.Keep == 0 || last.Height <= uint64(v.Keep) {
		return
	}
	v.mu.Lock()
	storied := v.retention.storied
	v.mu.Unlock()
	heights := v.Notices.Heights()
	from, _ := slices.BinarySearch(heights, storied+1)
	to, _ := slices.BinarySearch(heights, last.Height-uint64(v.Keep)+2)
	heights = heights[min(from, to):to]
	if bygone := sort.Search(len(heights), func(i int) bool {
		head, known := v.storedHead(heights[i])
		return !known || !last.OutlivesBelow(head, core.StoryRetention)
	}); bygone > 0 {
		storied = heights[bygone-1]
	}
	v.mu.Lock()
	v.retention.storied = max(v.retention.storied, storied)
	oldest := min(v.retention.oldestByDate(v.Keep, last.Height)-1, v.retention.served.long) + 1
	unnoted := oldest > max(1, v.retention.pruned, v.retention.prunedBefore)
	v.retention.pruned = max(v.retention.pruned, oldest) // first, so that no reader takes a pruned file for a lost one
	v.mu.Unlock()
	if unnoted { // nor the next life, which may be set to keep more
		v.saveServings()
	}
	v.Batches.Prune(oldest)
	if heights := v.Notices.Heights(); len(heights) > 0 && heights[0] < oldest {
		if v.walkTo(heights[0]); v.Heads.SyncBelow(oldest) == nil {
			v.Notices.Prune(oldest)
		}
	}
}

// storedHead spares the check of a commit, which the notice passed before it was stored.
func (v *Validator) storedHead(height uint64) (chain.Head, bool) {
	encoded, err := v.read(v.Notices, height)
	r := codec.NewReader(encoded)
	head := chain.ReadHead(&r)
	return head, err == nil && r.OK()
}

// oldestWanted bounds what is fetched and vouched for. The caller holds v.mu.
func (r *retention) oldestWanted(keep int, tip uint64) uint64 {
	if r.owed > 0 {
		return min(r.oldestByDate(keep, tip), max(r.owed, r.pruned))
	}
	return r.oldestByDate(keep, tip)
}

// unmissed is the height below which a batch that nobody has was pruned, by a life that was set to keep less. The caller holds v.mu.
func (v *Validator) unmissed() uint64 {
	return min(v.retention.prunedBefore, cmp.Or(v.holes.lost, math.MaxUint64))
}

// oldestByDate is what the setting and the stories need, had every batch been served on time. The caller holds v.mu.
func (r *retention) oldestByDate(keep int, tip uint64) uint64 {
	if keep == 0 || tip < uint64(keep) {
		return 1
	}
	return min(tip-uint64(keep)+1, max(1, r.storied))
}

// wants is for a batch that the builder lacks. The head above may show that no story depends on it.
func (v *Validator) wants(height uint64) bool {
	if above := v.ownNotice(height + 1); above != nil {
		return v.wantsUnder(&above.Head, height)
	}
	return v.wantsUnder(nil, height)
}

// wantsUnder is given the head above, or nil.
func (v *Validator) wantsUnder(above *chain.Head, height uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if above != nil && v.tip.Head.OutlivesBelow(*above, core.StoryRetention) {
		v.retention.storied = max(v.retention.storied, height+1)
	}
	return height >= v.retention.oldestWanted(v.Keep, v.tip.Height())
}
