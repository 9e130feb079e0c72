package comet

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/bits"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtbits "github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// These tests put each extreme of its type in each field of everything that one builder can send another.
// They find the fields by reflection, so a new one is tried too.

// extremes changes one field under a pointer at a time, and calls try.
func extremes(pointer any, try func(field string)) {
	walk(reflect.ValueOf(pointer).Elem(), reflect.TypeOf(pointer).Elem().Name(), try)
}

func walk(v reflect.Value, path string, try func(string)) {
	if !v.CanSet() {
		return
	}
	was := reflect.New(v.Type()).Elem()
	was.Set(v)
	for i, extreme := range extremesOf(was) {
		v.Set(reflect.ValueOf(extreme).Convert(v.Type()))
		try(fmt.Sprintf("%s, extreme %d", path, i))
	}
	v.Set(was)
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for field, inner := range v.Fields() {
			walk(inner, path+"."+field.Name, try)
		}
	case kind == reflect.Pointer && !v.IsNil():
		walk(v.Elem(), path, try)
	case kind == reflect.Slice && v.Len() > 0 && v.Type().Elem().Kind() != reflect.Uint8:
		walk(v.Index(0), path+"[0]", try)
	}
}

func extremesOf(v reflect.Value) []any {
	switch zero := reflect.Zero(v.Type()).Interface(); {
	case v.Type() == reflect.TypeFor[time.Time]():
		return []any{zero, time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)}
	case v.CanInt():
		most := int64(math.MaxInt64) >> (64 - v.Type().Bits())
		return []any{-most - 1, -1, 0, v.Int() - 1, v.Int() + 1, most}
	case v.CanUint():
		return []any{0, v.Uint() - 1, v.Uint() + 1, math.MaxInt32, uint64(math.MaxUint64)}
	case v.Kind() == reflect.Bool:
		return []any{!v.Bool()}
	case v.Kind() == reflect.String:
		return []any{zero, strings.Repeat("\xff", 1000)}
	case v.Kind() == reflect.Slice:
		long := reflect.MakeSlice(v.Type(), 100, 100).Interface()
		return []any{zero, long, v.Slice(0, v.Len()/2).Interface(), reflect.AppendSlice(v.Slice3(0, v.Len(), v.Len()), v).Interface()}
	case v.Kind() == reflect.Pointer, v.Kind() == reflect.Array:
		return []any{zero}
	}
	return nil
}

func wantNoPanic(t *testing.T, field string, err error) {
	if err != nil && strings.Contains(err.Error(), "panicked") {
		t.Errorf("%s: %v", field, err)
	}
}

// encodes reports whether an encoder could, where it may panic at a value that has no encoding.
func encodes(encode func() error) bool {
	return func() (err error) {
		defer survive(&err)
		return encode()
	}() == nil
}

// redial gives a traitor a new stream, on which a builder knows nothing of it yet.
func (h *traitor) redial(to *seat) {
	h.accept(relays+to.index, fixture.Must(h.Open(context.Background(), relays+to.index, consensusService)))
}

type sendable struct {
	channel byte
	message p2p.Wrapper
}

// repertoire has a sound message of each kind, in an order in which each counts.
func (h *traitor) repertoire(at *cstypes.RoundState) []sendable {
	at = new(*at)
	parts := at.ProposalBlockParts
	if at.ProposalBlock == nil {
		parts = types.NewPartSetFromData([]byte{1}, types.BlockPartSizeBytes)
	}
	part := fixture.Must(parts.GetPart(0).ToProto())
	part.Proof.Aunts = slices.Clone(part.Proof.Aunts) // which are the builder's own
	id := types.BlockID{Hash: make([]byte, 32), PartSetHeader: parts.Header()}
	nobody := func() *cmtbits.BitArray { return bits.NewBitArray(at.Validators.Size()).ToProto() }
	past := at.Round
	at.Round++ // so that it can speak of an earlier one
	return []sendable{
		{consensus.StateChannel, &cmtcons.NewRoundStep{Height: at.Height, Round: at.Round, Step: uint32(cstypes.RoundStepPropose)}},
		{consensus.DataChannel, &cmtcons.Proposal{Proposal: *types.NewProposal(at.Height, at.Round, past, id).ToProto()}},
		{consensus.DataChannel, &cmtcons.ProposalPOL{Height: at.Height, ProposalPolRound: past, ProposalPol: *nobody()}},
		{consensus.StateChannel, &cmtcons.NewValidBlock{Height: at.Height, Round: at.Round, BlockPartSetHeader: id.ToProto().PartSetHeader, BlockParts: bits.NewBitArray(int(parts.Total())).ToProto()}},
		{consensus.DataChannel, &cmtcons.BlockPart{Height: at.Height, Round: at.Round, Part: *part}},
		{consensus.VoteChannel, &cmtcons.Vote{Vote: h.ballot(at, cmtproto.PrecommitType, id)}},
		{consensus.StateChannel, &cmtcons.HasVote{Height: at.Height, Round: past, Type: cmtproto.PrevoteType}},
		{consensus.StateChannel, &cmtcons.VoteSetMaj23{Height: at.Height, Round: past, Type: cmtproto.PrevoteType, BlockID: id.ToProto()}},
		{consensus.VoteSetBitsChannel, &cmtcons.VoteSetBits{Height: at.Height, Round: past, Type: cmtproto.PrevoteType, BlockID: id.ToProto(), Votes: *nobody()}},
	}
}

// signAndSend leaves out a message that has no encoding.
func (h *traitor) signAndSend(to *seat, s sendable) {
	encodes(func() (err error) {
		chainID := h.verifier.genesis.ChainID
		encodes(func() error { // what can't be signed goes with an old signature
			switch m := s.message.(type) {
			case *cmtcons.Proposal:
				m.Proposal.Signature, err = h.secret.Sign(types.ProposalSignBytes(chainID, &m.Proposal))
			case *cmtcons.Vote:
				m.Vote.Signature, err = h.secret.Sign(types.VoteSignBytes(chainID, m.Vote))
			}
			return err
		})
		h.send(to, s.channel, s.message)
		return nil
	})
}

// The builders are cut off from each other, so that they stay at the height that the messages are of.
// Each extreme gets a stream of its own, among sound messages, for as long as gossip takes to look.
func TestNoFieldOfAConsensusMessageMakesABuilderPanic(t *testing.T) {
	c := watchedCouncil(t)
	c.advance(2, c.seats...) // so that there are older blocks to ask for
	honest, h := c.seats[:3], c.seats[3].turn()
	h.Handle(consensusService, nil) // nobody's dial replaces its own streams
	c.partition(func(a, b int) bool { return a != h.index && b != h.index })
	var sending sync.WaitGroup
	for _, victim := range honest {
		at := victim.awaitStandstill(nil)
		sending.Go(func() {
			messages := h.repertoire(at)
			for kind := victim.index; kind < len(messages); kind += len(honest) {
				extremes(messages[kind].message, func(string) {
					h.redial(victim)
					for _, m := range messages {
						h.signAndSend(victim, m)
					}
					time.Sleep(victim.engine.consensusConfig().PeerGossipSleepDuration)
				})
			}
		})
	}
	sending.Wait()
	c.isolate()
	c.advance(2, honest...)
}

func TestNoFieldOfABlockACommitOrATestimonyMakesABuilderPanic(t *testing.T) {
	c := watchedCouncil(t)
	c.seats[1].stop()
	c.seats[2].stop()
	victim, h := c.seats[0], c.seats[3].turn()
	at := victim.awaitStandstill([]*traitor{h})
	e, sound := victim.engine, h.validBlock(victim, at)
	state, hash := e.latest.Load().consensus.GetState(), sound.Hash()

	block, taken := fixture.Must(sound.ToProto()), map[string]types.PartSetHeader{}
	extremes(block, func(field string) {
		var encoded []byte
		if !encodes(func() (err error) { encoded, err = block.Marshal(); return err }) {
			return
		}
		parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
		err := checkBlock(state, parts, parts.GetPart(0))
		if wantNoPanic(t, field, err); err == nil {
			hash := string(fixture.Must(types.BlockFromProto(block)).Hash())
			if first, seen := taken[hash]; seen && !parts.HasHeader(first) {
				t.Errorf("%s: two blocks with one hash are sound", field)
			}
			taken[hash] = parts.Header()
		}
	})
	if _, ok := taken[string(hash)]; !ok {
		t.Error("the sound block was refused")
	}

	batch := fixture.Must(decodeBlock(at.Height, sound.Txs.ToSliceOfBytes()))
	extremes(&batch.Head, func(field string) {
		sent, err := decodeBlock(at.Height, EncodeBlock(batch))
		if err != nil {
			return
		}
		for _, endorsed := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			_ = e.App.Vet(ctx, chain.Proposal{Block: *sent, Proposer: h.index, Arrived: sent.Head.Time, Endorsed: endorsed}) // which must return
			cancel()
		}
	})

	tip := e.App.Tip()
	signed := fixture.Must(c.verifier.open(tip.Head, tip.Commit)).ToProto()
	extremes(signed, func(field string) {
		var encoded []byte
		if !encodes(func() (err error) { encoded, err = signed.Marshal(); return err }) {
			return
		}
		commit := slices.Concat(tip.Commit[:32], encoded)
		err := c.verifier.Verify(tip.Head, commit)
		if wantNoPanic(t, field, err); err == nil {
			wantNoPanic(t, field, resumeFrom(e, &chain.Notice{Head: tip.Head, Commit: commit, Settlement: tip.Settlement}))
		}
	})

	var said testimony
	if err := json.Unmarshal(fixture.Must(e.testify(victim.index, make([]byte, 8))), &said); err != nil {
		t.Fatal(err)
	}
	said.Proposal = types.NewProposal(at.Height, 0, -1, state.LastBlockID).ToProto()
	said.Proposal.Signature = []byte{1}
	extremes(&said, func(field string) {
		_, err := e.weigh(fixture.Must(json.Marshal(said)))
		wantNoPanic(t, field, err)
	})
}

type tipped struct {
	chain.App
	tip *chain.Notice
}

func (a tipped) Tip() *chain.Notice { return a.tip }

// resumeFrom does with a notice what a session does as it starts, and what its proposer then does.
func resumeFrom(like *Engine, tip *chain.Notice) (err error) {
	defer survive(&err)
	e := &Engine{Config: like.Config}
	e.App = tipped{like.App, tip}
	s := &session{Engine: e, config: e.consensusConfig(), events: types.NewEventBus()}
	if err := s.assemble(); err != nil {
		panic(err)
	}
	state := s.consensus.GetState()
	last := s.consensus.LastCommit.MakeExtendedCommit(state.ConsensusParams.ABCI).ToCommit()
	fixture.Must(state.MakeBlock(s.consensus.Height, nil, last, nil, like.self))
	return nil
}
