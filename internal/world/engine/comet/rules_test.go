package comet

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// FuzzCommit starts from a commit in which all is right but the signatures. Any
// relay can put such bytes in a notice, and none may verify or panic.
func FuzzCommit(f *testing.F) {
	n := fixture.NewChain(1, 1, time.Second)
	verifier := fixture.Must(NewVerifier(n.Genesis))
	draft := fixture.Must(new(chain.Ledger).Draft(n.ID, chain.LimitsOf(n.Genesis), 0, n.Aggregate(n.Segment(fixture.Tick, 0, 1))))
	proposer := verifier.genesis.Validators.Proposer.Address
	block := fixture.Must(verifier.genesis.MakeBlock(1, types.ToTxs(EncodeBlock(&draft.Block)), new(types.Commit), nil, proposer))
	unsigned := fixture.Must(encodeCommit(block, &types.Commit{
		Height:  1,
		BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: block.Hash()}},
		Signatures: []types.CommitSig{{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: proposer, Timestamp: block.Time, Signature: slices.Repeat([]byte{1}, 8),
		}},
	}))
	if _, err := verifier.decodeCommit(unsigned); err != nil {
		f.Fatalf("the seed doesn't get as far as its signatures: %v", err)
	}
	f.Add(unsigned)
	f.Fuzz(func(t *testing.T, commit []byte) {
		if verifier.Verify(draft.Head, commit) == nil {
			t.Fatal("a commit verified that no builder signed")
		}
	})
}

func TestACommitOfEmptySignaturesDecodesToLittle(t *testing.T) {
	n := fixture.NewChain(1, 1, time.Second)
	verifier := fixture.Must(NewVerifier(n.Genesis))
	signatures := slices.Repeat([]byte{4<<3 | 2, 0}, 2<<20)
	commit := slices.Concat(make([]byte, 32), binary.AppendUvarint([]byte{2<<3 | 2}, uint64(len(signatures))), signatures)
	took := fixture.Allocated(func() {
		if verifier.Verify(chain.Head{Height: 1}, commit) == nil {
			t.Error("it verified")
		}
	})
	if took > 32<<20 {
		t.Errorf("%d MB of commit took %d MB", len(commit)>>20, took>>20)
	}
}

func TestASettlementDoesNotKeepItsBlockInMemory(t *testing.T) {
	n := fixture.NewChain(1, 1, time.Second)
	draft := fixture.Must(new(chain.Ledger).Draft(n.ID, chain.LimitsOf(n.Genesis), 0, n.Aggregate(n.Segment(fixture.Tick, 0, 1))))
	txs := EncodeBlock(&draft.Block)
	settlement := fixture.Must(decodeBlock(1, txs)).Settlement
	if clear(txs[txRest]); !slices.Equal(settlement.Bytes(), draft.Settlement.Bytes()) {
		t.Error("the settlement shares memory with the block's proof")
	}
}
