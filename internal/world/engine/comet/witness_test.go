package comet

import (
	"encoding/json"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// JSON has a year 0, and protobuf doesn't. The lie needs no signature.
func TestTestimonyFromTheYearZeroStopsNobody(t *testing.T) {
	c, honest, h := oneTraitorOfFour(t)
	h.testifies(func(asker *seat) []byte {
		yearZero, hash := time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC), make([]byte, 32)
		id := cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
		return fixture.Must(json.Marshal(testimony{
			Votes:    []*cmtproto.Vote{{ValidatorAddress: asker.engine.self, Timestamp: yearZero}},
			Proposal: &cmtproto.Proposal{Type: cmtproto.ProposalType, PolRound: -1, Timestamp: yearZero, Signature: hash, BlockID: id},
		}))
	})
	honest[0].stop()
	honest[0].start() // and asks everybody
	c.advance(2, honest...)
}
