package comet

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A hostile proposer gives one builder a block of its own, whose segments nobody has. The rest decide another block meanwhile, or see it pass.
func TestADecoyCostsAnHonestBuilderNoTurn(t *testing.T) {
	for name, after := range map[string]uint64{"the next round's": 0, "the next height's": 1, "that of the height after": 2} {
		t.Run(name, func(t *testing.T) {
			c := councilAt(t, 7, time.Second)
			c.start()
			c.advance(1, c.seats...)
			honest, h := c.seats[:6], c.seats[6].turn()
			h.Handle("chain-segments", func(_ genesis.Node, c net.Conn) { _, _ = io.Copy(io.Discard, c) }) // it never answers
			turn := h.awaitTurn(honest)
			for ; turn.Round > 0 || after > 0 && h.firstAt(uint64(turn.Height)+after) == h.index; turn = h.awaitTurn(honest) {
				c.advance(1, honest...)
			}
			height := uint64(turn.Height) + after
			turns := slices.DeleteFunc(chain.Turns(h.roster.Current(), height), func(builder int) bool { return builder == h.index })
			victim := c.seats[turns[0]]
			rest := slices.DeleteFunc(slices.Clone(honest), func(s *seat) bool { return s == victim })

			decoy, decoyID := partsOf(h.blockOf(rest[0], turn, 0, c.Segment(fixture.Tick, 0, 1)), 0)
			block := h.validBlock(rest[0], turn)
			if after == 0 {
				block.Data, block.DataHash = types.Data{}, nil
			}
			parts, id := partsOf(block, 0)
			h.propose(turn, decoy, decoyID, victim)
			h.propose(turn, parts, id, rest...)
			c.await("the victim's height", func() bool { return rest[0].height() >= height })
			c.mu.Lock()
			defer c.mu.Unlock()
			if by := c.heads[uint64(turn.Height)].Builder; after > 0 && int(by) != h.index {
				t.Fatalf("the hostile turn's block is builder %d's", by)
			}
			if by := c.heads[height].Builder; int(by) != victim.index {
				t.Errorf("builder %d sealed block %d, whose honest turns are %v", by, height, turns)
			}
		})
	}
}
