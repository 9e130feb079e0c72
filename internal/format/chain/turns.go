package chain

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// What a lot is drawn for.
const (
	firstTurns byte = iota // of a rotation's heights
	laterTurns             // of one height's rounds
)

// Turns lists the builders that vote at a height, by index, in the order in which they propose
// there, round by round. After the last it begins again.
//
// Invariant: the order follows from the height and the seats alone. No key and no block has a say in it, so whichever builders
// are hostile or down are in a row only by chance. Each is first once in a rotation, which is as many heights as there are builders.
func Turns(r *roster.Roster, height uint64) []int {
	g, before := r.Genesis(), height-1
	epoch := roster.Epoch{Builders: r.InForceAfter(before)}
	var seated []int
	for builder := range g.Builders {
		if h := r.Holder(len(g.Relays)+builder, epoch); !h.Vacant() {
			seated = append(seated, builder)
		}
	}
	n := uint64(len(seated))
	first := byLot(seated, firstTurns, before/n)[before%n]
	later := slices.DeleteFunc(byLot(seated, laterTurns, height), func(builder int) bool { return builder == first })
	return slices.Insert(later, 0, first)
}

func byLot(builders []int, purpose byte, draw uint64) []int {
	lots := make(map[int]uint64, len(builders))
	for _, builder := range builders {
		hash := blake3.Sum256(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{purpose}, draw), uint32(builder)))
		lots[builder] = binary.BigEndian.Uint64(hash[:])
	}
	return slices.SortedStableFunc(slices.Values(builders), func(a, b int) int { return cmp.Compare(lots[a], lots[b]) })
}
