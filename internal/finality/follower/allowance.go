package follower

import (
	"maps"

	"github.com/tidewater-chain/tidewater/genesis"
)

// A question takes a few bytes, and its answer has a commit. So beyond each new notice, a builder lets a peer
// have answerBytes of answers in a tick, and be ahead by savedBytes. All its peers together then take a tenth of a 1 Gbit/s line.
const answerBytes, savedBytes = 32 << 10, 512 << 10

// A relay's peers are few, and catch up from it alone. They may have so many times that, and save up for four rated notices of one mesh, or a shard's whole window.
const relayAnswerTimes, relaySavedTimes = 2, 16

// allowances go by who a peer is, and outlive its links. One that has had its share gets empty answers.
type allowances struct {
	ahead  map[genesis.Node]int    // in bytes
	newest map[genesis.Node]uint64 // the last new notice that it had for nothing

	perTick, most int
}

func newAllowances(relay bool) allowances {
	a := allowances{map[genesis.Node]int{}, map[genesis.Node]uint64{}, answerBytes, savedBytes}
	if relay {
		a.perTick, a.most = relayAnswerTimes*answerBytes, relaySavedTimes*savedBytes
	}
	return a
}

func (a allowances) refill() {
	for node := range a.ahead {
		a.ahead[node] -= a.perTick
	}
	maps.DeleteFunc(a.ahead, func(_ genesis.Node, bytes int) bool { return bytes <= 0 })
}

func (a allowances) affords(to *peer) bool { return a.ahead[to.node] < a.most }

func (a allowances) spend(on *peer, bytes int) { a.ahead[on.node] += bytes }

// afford returns an answer, if the peer may have one.
func (h *Follower) afford(to *peer, answer func() []byte) []byte {
	if !h.desk.allowances.affords(to) {
		return nil
	}
	encoded := answer()
	h.desk.allowances.spend(to, len(encoded))
	return encoded
}
