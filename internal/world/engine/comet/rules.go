package comet

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/crypto/mldsa65"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// A block has exactly these transactions.
const (
	txHead = iota
	txRest // see chain.Block.AppendRest
	txCount
)

// EncodeBlock returns a block's transactions.
func EncodeBlock(b *chain.Block) [][]byte {
	return [][]byte{txHead: b.Head.Append(nil), txRest: b.AppendRest(nil)}
}

func decodeBlock(height int64, txs [][]byte) (*chain.Block, error) {
	if len(txs) != txCount {
		return nil, errors.New("the block has no batch")
	}
	head, err := chain.ParseHead(txs[txHead])
	if err != nil {
		return nil, err
	}
	if head.Height != uint64(height) {
		return nil, fmt.Errorf("block %d has the head of batch %d", height, head.Height)
	}
	return chain.ParseBlock(head, txs[txRest])
}

// results is what every block's transactions come to: there is nothing to execute.
func results() []*abci.ExecTxResult { return []*abci.ExecTxResult{txHead: {}, txRest: {}} }

// Verifier checks CometBFT's commits. It is all that a relay needs of the engine.
type Verifier struct {
	genesis sm.State
	roster  func() *roster.Roster
	// commitBytes bounds what is decoded: two bytes make a signature, and that takes 80.
	commitBytes int
	// known has the validators that were last asked for, by their keys. To expand a key takes several times as long as to check a signature.
	known *atomic.Pointer[map[string]*types.Validator]
}

// NewVerifier returns one that knows the builders of genesis.
func NewVerifier(g *genesis.Genesis) (*Verifier, error) {
	if g.Engine != "" {
		return nil, fmt.Errorf("the engine %q is not built in: only a program that embeds it can run this network, or check its commits", g.Engine)
	}
	doc := &types.GenesisDoc{ChainID: "tidewater-" + g.Network().String(), GenesisTime: time.Unix(0, 0).UTC()}
	doc.ConsensusParams = types.DefaultConsensusParams()
	doc.ConsensusParams.Block.MaxBytes = int64(chain.LimitsOf(g).NoticeBytes+roster.MaxRequestBytes(g)) + 1<<20 // the settlement, requests, the last commit, the proof and the order
	doc.ConsensusParams.Validator.PubKeyTypes = []string{mldsa65.KeyType}
	// Nothing is staked, so evidence has no use, and no old block is kept for it.
	doc.ConsensusParams.Evidence = types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: 1}
	for i, builder := range g.Builders {
		if builder.Vacant() {
			continue
		}
		key, err := mldsa65.NewPubKeyFromBytes(builder.ValidatorKey)
		if err != nil {
			return nil, fmt.Errorf("validator_key of builder %d: %w", i, err)
		}
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: key, Power: 1})
	}
	state, err := sm.MakeGenesisState(doc)
	first, known := roster.New(g), new(atomic.Pointer[map[string]*types.Validator])
	known.Store(new(map[string]*types.Validator))
	return &Verifier{state, func() *roster.Roster { return first }, chain.LimitsOf(g).CommitBytes, known}, err
}

// Following returns a verifier that goes by whatever roster current returns, from any goroutine.
func (v *Verifier) Following(current func() *roster.Roster) *Verifier {
	return &Verifier{v.genesis, current, v.commitBytes, v.known}
}

// Under implements chain.Verifier.
func (v *Verifier) Under(r *roster.Roster) chain.Verifier {
	return v.Following(func() *roster.Roster { return r })
}

// encodeCommit returns the hash of the block's second transaction, which links
// the head to the header, and then the header with a bare quorum of signatures:
// each is 3,309 bytes that every relay would have to pull.
func encodeCommit(block *types.Block, seen *types.Commit) ([]byte, error) {
	bare := &types.Commit{Height: seen.Height, Round: seen.Round, BlockID: seen.BlockID, Signatures: slices.Clone(seen.Signatures)}
	needed := chain.Quorum(len(bare.Signatures))
	for i, signature := range bare.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit && needed > 0 {
			needed--
		} else {
			bare.Signatures[i] = types.NewCommitSigAbsent()
		}
	}
	signed, err := (&types.SignedHeader{Header: &block.Header, Commit: bare}).ToProto().Marshal()
	return append(block.Txs[txRest].Hash(), signed...), err
}

// Verify implements chain.Verifier.
func (v *Verifier) Verify(head chain.Head, commit []byte) error {
	_, err := v.open(head, commit)
	return err
}

func (v *Verifier) open(head chain.Head, commit []byte) (_ *types.SignedHeader, err error) {
	defer survive(&err)
	signed, err := v.decodeCommit(commit)
	if err != nil {
		return nil, fmt.Errorf("%w: commit %d: %w", chain.ErrMalformed, head.Height, err)
	}
	txs := [][]byte{txHead: types.Tx(head.Append(nil)).Hash(), txRest: commit[:tmhash.Size]}
	if uint64(signed.Height) != head.Height || !bytes.Equal(signed.DataHash, merkle.HashFromByteSlices(txs)) {
		return nil, fmt.Errorf("commit %d is not for the head of batch %d", signed.Height, head.Height)
	}
	// A validator set caches as it is read, so each caller has its own.
	r := v.roster()
	if err := v.validatorsAt(r, head.Height).VerifyCommit(v.genesis.ChainID, signed.Commit.BlockID, signed.Height, signed.Commit); err != nil {
		if head.RosterBefore() > r.Number() {
			return nil, fmt.Errorf("commit %d: %w: it has %d amendments of %d", head.Height, chain.ErrOldRoster, r.Number(), head.RosterBefore())
		}
		return nil, fmt.Errorf("commit %d: %.200s", head.Height, err.Error()) // the error quotes whole signatures
	}
	return signed, nil
}

func (v *Verifier) decodeCommit(commit []byte) (*types.SignedHeader, error) {
	if len(commit) < tmhash.Size || len(commit) > v.commitBytes {
		return nil, fmt.Errorf("%d bytes, want %d to %d", len(commit), tmhash.Size, v.commitBytes)
	}
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(commit[tmhash.Size:]); err != nil {
		return nil, err
	}
	if size := tmhash.Size + message.Size(); size != len(commit) {
		return nil, fmt.Errorf("%d bytes, of which %d mean anything", len(commit), size)
	}
	signed, err := types.SignedHeaderFromProto(&message)
	if err != nil {
		return nil, err
	}
	return signed, signed.ValidateBasic(v.genesis.ChainID)
}
