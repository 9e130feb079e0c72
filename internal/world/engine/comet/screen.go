package comet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// CometBFT takes up whatever block a proposer's parts decode to, and relies on it even after voting against it.
// It dates its votes by that block, and takes it for any other with its hash, which covers neither the
// encoding nor all of the last commit. So a block's last part gets in only if the block is sound.
//
// Invariant: consensus holds only blocks that follow from its state, and each has one encoding.

// screen says whether consensus may have a message, and makes it harmless if not. It notes where a part will go.
func (r *recorder) screen(message consensus.Message, e *entry) bool {
	if m, isVote := message.(*consensus.VoteMessage); isVote && m.Vote.Height == r.consensus.Height && m.Vote.Timestamp.Before(r.earliestVote()) {
		m.Vote = m.Vote.Copy()
		m.Vote.Height = 0
		return false
	}
	m, isPart := message.(*consensus.BlockPartMessage)
	if !isPart {
		return true
	}
	state := &r.consensus.RoundState
	parts := state.ProposalBlockParts
	e.parts, e.round = parts, state.Round
	if m.Height != state.Height || !completes(parts, m.Part) {
		return true
	}
	if parts != r.refused {
		err := checkBlock(r.consensus.GetState(), parts, m.Part)
		if err == nil {
			return true
		}
		r.refused = parts
		r.Log.Info("not voting for a proposal", "height", state.Height, "round", state.Round, "err", brief(err.Error()))
	}
	m.Height = 0 // it is too late to take the message back, but consensus ignores other heights
	return false
}

// earliestVote is just after the tip's time. A vote doesn't name its block's parent, and those of a replaced branch
// stay valid for ever. With a quorum of them, consensus would wait for a block that can't follow the tip. But they are older than it.
func (e *Engine) earliestVote() time.Time {
	if tip := e.App.Tip(); tip != nil {
		return time.UnixMilli(int64(tip.Head.Time) + 1).UTC()
	}
	return time.Time{}
}

// completes reports whether a part is the only one that is missing.
func completes(parts *types.PartSet, part *types.Part) bool {
	return parts.Count()+1 == parts.Total() && adds(parts, part)
}

// adds reports whether a part is one of those that are missing.
func adds(parts *types.PartSet, part *types.Part) bool {
	if part.Index >= parts.Total() || parts.GetPart(int(part.Index)) != nil {
		return false
	}
	belongs, _ := types.NewPartSetFromHeader(parts.Header()).AddPart(part)
	return belongs
}

func checkBlock(state sm.State, parts *types.PartSet, last *types.Part) (err error) {
	defer survive(&err)
	pieces := make([][]byte, parts.Total())
	for i := range pieces {
		if pieces[i] = last.Bytes; i != int(last.Index) {
			pieces[i] = parts.GetPart(i).Bytes
		}
	}
	encoded := slices.Concat(pieces...)
	if err := checkShape(encoded, state.LastValidators.Size()); err != nil {
		return err
	}
	var message cmtproto.Block
	if err := message.Unmarshal(encoded); err != nil {
		return err
	}
	block, err := types.BlockFromProto(&message)
	if err != nil {
		return err
	}
	if commit := block.LastCommit; state.LastBlockHeight == 0 && (commit.Height != 0 || commit.Round != 0 || !commit.BlockID.IsZero()) {
		return errors.New("the first block has a last commit")
	}
	if again, err := block.MakePartSet(types.BlockPartSizeBytes); err != nil || !again.HasHeader(parts.Header()) {
		return errors.New("the block is not in its one encoding")
	}
	return state.ValidateBlock(block)
}

// checkShape counts a block's fields before they are decoded, when two bytes can make a value of hundreds.
func checkShape(block []byte, signers int) error {
	const header, data, evidence, lastCommit = 1, 2, 3, 4
	const headerFields, commitFields = 14, 3
	for field, most := range []int{header: headerFields, data: txCount, evidence: 0, lastCommit: commitFields + signers} {
		if field < header {
			continue
		}
		number, kind, tagBytes := protowire.ConsumeTag(block)
		if int(number) != field || kind != protowire.BytesType {
			return fmt.Errorf("the block lacks field %d", field)
		}
		inner, size := protowire.ConsumeBytes(block[tagBytes:])
		if size < 0 || !hasAtMost(most, inner) {
			return fmt.Errorf("field %d of the block is not %d values or fewer", field, most)
		}
		block = block[tagBytes+size:]
	}
	if len(block) > 0 {
		return fmt.Errorf("%d bytes follow the block", len(block))
	}
	return nil
}

// hasAtMost reports whether a protobuf message is well formed, with no more than so many fields.
func hasAtMost(fields int, message []byte) bool {
	for ; fields > 0 && len(message) > 0; fields-- {
		_, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return false
		}
		message = message[size:]
	}
	return len(message) == 0
}
