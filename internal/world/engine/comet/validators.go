package comet

import (
	"bytes"

	"github.com/cometbft/cometbft/crypto/mldsa65"
	cmtmath "github.com/cometbft/cometbft/libs/math"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// The validators are the roster's builders, with one vote each. CometBFT has an update in
// block h take effect at h+2, which is where roster.InForceAfter puts it.

// trustLevel is light.DefaultTrustLevel. That package would link an RPC client into every node.
var trustLevel = cmtmath.Fraction{Numerator: 1, Denominator: 3}

// electorate lists the builders' seats as they vote on the block after a height. Some may be vacant.
func electorate(r *roster.Roster, after uint64) []genesis.Member {
	g, epoch := r.Genesis(), roster.Epoch{Builders: r.InForceAfter(after)}
	seats := make([]genesis.Member, len(g.Builders))
	for i := range seats {
		seats[i] = r.Holder(len(g.Relays)+i, epoch).Member
	}
	return seats
}

func validatorOf(m genesis.Member, power int64) (*types.Validator, error) {
	key, err := mldsa65.NewPubKeyFromBytes(m.ValidatorKey)
	if err != nil {
		return nil, err
	}
	return types.NewValidator(key, power), nil
}

// updatesIn returns what the block at a height changes in the validators.
func updatesIn(r *roster.Roster, height uint64) (updates []*types.Validator) {
	if r.InForceAfter(height) == r.InForceAfter(height+1) {
		return nil
	}
	before, after := electorate(r, height), electorate(r, height+1)
	for i := range before {
		for power, m := range []genesis.Member{before[i], after[i]} {
			if !m.Vacant() && !bytes.Equal(before[i].ValidatorKey, after[i].ValidatorKey) {
				validator, _ := validatorOf(m, int64(power)) // any bytes of its length are a key, and the roster has checked that
				updates = append(updates, validator)
			}
		}
	}
	return updates
}

// validatorsAt returns the set for a height, without the priorities that say who proposes. The caller may change it.
func (v *Verifier) validatorsAt(r *roster.Roster, height uint64) *types.ValidatorSet {
	if r.InForceAfter(max(height, 1)-1) == 0 {
		return v.genesis.Validators.Copy()
	}
	var validators []*types.Validator
	known, asked := *v.known.Load(), map[string]*types.Validator{}
	for _, m := range electorate(r, height-1) {
		validator := known[string(m.ValidatorKey)]
		if validator == nil {
			validator, _ = validatorOf(m, 1) // a vacant seat has none
		}
		if validator != nil {
			validators, asked[string(m.ValidatorKey)] = append(validators, validator), validator
		}
	}
	v.known.Store(&asked)
	return types.NewValidatorSet(validators) // which copies them
}

// Vouched reports whether more than a third of the present builders signed a commit, which has been verified. That
// is the light client's rule for another set of validators: one of the signers is then honest.
func (v *Verifier) Vouched(commit []byte, t chain.Trust) bool {
	signed, err := v.decodeCommit(commit)
	return err == nil && v.validatorsAt(t.Roster, t.Height+1).VerifyCommitLightTrusting(v.genesis.ChainID, signed.Commit, trustLevel) == nil
}

// stateAfter returns CometBFT's state after a finalized block. Blocks
// execute nothing, so the header and the roster say it all.
func (v *Verifier) stateAfter(signed *types.SignedHeader) sm.State {
	state := v.genesis.Copy()
	state.LastBlockHeight, state.LastBlockID, state.LastBlockTime = signed.Height, signed.Commit.BlockID, signed.Time
	state.LastResultsHash = sm.TxResultsHash(results())
	state.LastHeightValidatorsChanged, state.LastHeightConsensusParamsChanged = signed.Height+2, signed.Height+1
	r, height := v.roster(), uint64(signed.Height)
	state.LastValidators, state.Validators, state.NextValidators = v.validatorsAt(r, height), v.validatorsAt(r, height+1), v.validatorsAt(r, height+2)
	return state
}
