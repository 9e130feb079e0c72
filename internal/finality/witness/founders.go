package witness

import "github.com/tidewater-chain/tidewater/genesis"

// A builder that has forgotten what is witnessed begins at the jury of genesis, which may have died since. So relays tell it that the old juries have done their part.
// Its feeds name a batch. The relays that joined later tell it just by being sure, which is under their tags, and so reaches every builder.
//
// Invariant: a relay whose seat genesis left vacant is unsure until it has known a batch to be witnessed that came after the seat was filled.

// shownBySure is the height that is witnessed if an honest relay is sure, or 0.
func (t *Tally) shownBySure(relay genesis.Node) uint64 {
	if filled := t.chain.Roster().FirstFilled(relay); filled > 0 && t.g.IsRelay(relay) {
		return filled + 1
	}
	return 0
}

// seatSureAt is shownBySure of this node, until some life of it has known that height to be witnessed. Then it is 0.
func (t *Tally) seatSureAt() uint64 {
	height := t.shownBySure(t.self)
	if t.past.wasSure || height <= t.witnessed.Height() || height <= t.place(t.rememberedMark()) {
		return 0
	}
	return height
}

// byJurors is the height that so many of the latest jury take as witnessed that one is honest. So an honest builder once did,
// and the juries from before it have done their part. That is all it shows here: the builder still counts its own quorum.
func (t *Tally) byJurors() uint64 {
	var heights []uint64
	for relay, key := range t.latest.all {
		if w := t.words.of(relay); w.memberKey == key && w.witnessed > 0 {
			heights = append(heights, w.witnessed)
		}
	}
	return reachedBy(len(t.latest.relays)/10+1, heights)
}
