package comet

import (
	"testing"
	"testing/synctest"
	"time"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

func TestAFloodOfVotesIsPacedAndHoldsUpNobodyElses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const builders, span = 40, time.Minute
		admitted := make([]int, builders)
		board := &switchboard{
			budgets: backbone.New(&genesis.Genesis{Builders: make([]genesis.Member, builders)}, 0, nil).Budgets(),
			admit:   func(from int, _ proto.Message) bool { admitted[from]++; return false },
		}
		vote := fixture.Must(proto.Marshal((&cmtcons.Vote{Vote: &cmtproto.Vote{Signature: make([]byte, 3309)}}).Wrap()))
		for end := time.Now().Add(span); time.Now().Before(end) && admitted[1] < 1e6; {
			board.receive(&peer{builder: 1, ctx: t.Context()}, 0, vote) // each on a new stream
		}
		if perS := admitted[1] / int(span.Seconds()); perS > 150 {
			t.Errorf("it had %d votes a second checked", perS)
		}
		began := time.Now()
		for range 2 * builders {
			board.receive(&peer{builder: 2, ctx: t.Context()}, 0, vote)
		}
		if waited := time.Since(began); waited > 0 || admitted[2] != 2*builders {
			t.Errorf("%d of a round's votes came, after %v", admitted[2], waited)
		}
	})
}
