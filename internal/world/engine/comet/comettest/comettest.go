// Package comettest signs any head as CometBFT's validators would, for whoever holds their keys.
package comettest

import (
	"time"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/crypto/mldsa65"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
)

// Builders is a whole set of validators, with their secrets.
type Builders struct {
	Network item.Network
	Keys    []genesis.Key
}

// Voting returns the builders that a roster has for a height, of those whose keys are given.
func Voting(r *roster.Roster, height uint64, keys ...genesis.Key) Builders {
	b, epoch := Builders{Network: r.Genesis().Network()}, roster.Epoch{Builders: r.InForceAfter(height - 1)}
	for _, key := range keys {
		if seat, term, known := r.Find(key.Signer().Public().Hash()); known && !r.Genesis().IsRelay(seat) && r.Holder(seat, epoch).Holds(term) {
			b.Keys = append(b.Keys, key)
		}
	}
	return b
}

// Signer signs each block as its builders would, which must be among those whose keys are given.
func Signer(keys ...genesis.Key) func(*roster.Roster, *chain.Block) *chain.Notice {
	return func(r *roster.Roster, block *chain.Block) *chain.Notice {
		return Voting(r, block.Head.Height, keys...).Sign(block)
	}
}

// Sign returns a block's notice, with every key's precommit. The block needs no settlement if only the certificate is wanted.
func (b Builders) Sign(block *chain.Block) *chain.Notice {
	rest := tmhash.Sum(nil)
	signed, _ := b.Header(block.Head)
	commit := append(rest, must(signed.ToProto().Marshal())...)
	if block.Settlement == nil {
		return &chain.Notice{Head: block.Head, Commit: commit}
	}
	return chain.NewNotice(block, commit)
}

// Certify returns a head's certificate.
func (b Builders) Certify(head chain.Head) []byte {
	return b.Sign(&chain.Block{Head: head}).Certificate()
}

// Header returns what CometBFT's own light client would be shown: a signed header of the head's height and time, and its validators.
func (b Builders) Header(head chain.Head) (*types.SignedHeader, *types.ValidatorSet) {
	secrets, members := map[string]mldsa65.PrivKey{}, []*types.Validator{}
	for _, key := range b.Keys {
		seed := key.ValidatorSeed()
		secret := must(mldsa65.GenPrivKeyFromSeed(seed[:]))
		secrets[string(secret.PubKey().Address())], members = secret, append(members, types.NewValidator(secret.PubKey(), 1))
	}
	validators, rest := types.NewValidatorSet(members), tmhash.Sum(nil)
	header := &types.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: "tidewater-" + b.Network.String(),
		Height: int64(head.Height), Time: time.UnixMilli(int64(head.Time)), ProposerAddress: validators.Proposer.Address,
		ValidatorsHash: validators.Hash(), DataHash: merkle.HashFromByteSlices([][]byte{types.Tx(head.Append(nil)).Hash(), rest}),
	}
	commit := &types.Commit{Height: header.Height, BlockID: types.BlockID{Hash: header.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: rest}}}
	for _, v := range validators.Validators {
		vote := &types.Vote{Type: cmtproto.PrecommitType, Height: header.Height, BlockID: commit.BlockID, Timestamp: header.Time, ValidatorAddress: v.Address}
		vote.Signature = must(secrets[string(v.Address)].Sign(types.VoteSignBytes(header.ChainID, vote.ToProto())))
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	return &types.SignedHeader{Header: header, Commit: commit}, validators
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
