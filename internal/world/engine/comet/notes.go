package comet

import (
	"math"
	"math/big"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/libs/bits"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// A note is a message on a consensus stream that is not CometBFT's. It says only what to send to whom, so none is signed.
// It begins with noteMark, as no protobuf message does, and then its kind.
const noteMark = 0

const (
	holdingNote = iota
	askNote     // a holding, whose sender wants what is not in it
	stripeNote
	pingNote
	echoNote
)

// maxBitmapBytes has a bit for each part of the largest block, or for each builder.
const maxBitmapBytes = 256

func newNote(kind byte) codec.Writer { return codec.AppendTo([]byte{noteMark, kind}) }

// A place is how far a builder has come. Of its steps, only those count that need another builder's messages.
type place struct {
	height int64
	round  int32
	stage  byte
}

const (
	beforePrevote = iota
	afterPrevote
	afterPrecommit
	afterDecision
)

func placeOf(rs *cstypes.RoundState) place {
	at := place{height: rs.Height, round: rs.Round}
	for _, step := range []cstypes.RoundStepType{cstypes.RoundStepPrevote, cstypes.RoundStepPrecommit, cstypes.RoundStepCommit} {
		if rs.Step >= step {
			at.stage++
		}
	}
	return at
}

func (p place) inRound() step { return step{Height: p.height, Round: p.round} }

// A holding is what a builder has of its present round. It is not changed once it is shared.
type holding struct {
	place
	proposed []byte // the hash of the signed proposal's block, or nil
	polRound int32  // that proposal's
	header   types.PartSetHeader

	parts, prevotes, precommits *big.Int
}

func holdingOf(rs *cstypes.RoundState) *holding {
	h := &holding{
		place: placeOf(rs), polRound: -1, header: rs.ProposalBlockParts.Header(), parts: new(big.Int),
		prevotes: bitmapOf(rs.Votes.Prevotes(rs.Round).BitArray()), precommits: bitmapOf(rs.Votes.Precommits(rs.Round).BitArray()),
	}
	if rs.ProposalBlockParts != nil {
		h.parts = bitmapOf(rs.ProposalBlockParts.BitArray())
	}
	if rs.Proposal != nil {
		h.proposed, h.polRound = rs.Proposal.BlockID.Hash, rs.Proposal.POLRound
	}
	return h
}

func bitmapOf(array *bits.BitArray) *big.Int {
	bitmap := new(big.Int)
	for i := range array.Size() {
		if array.GetIndex(i) {
			bitmap.SetBit(bitmap, i, 1)
		}
	}
	return bitmap
}

func (h *holding) note(kind byte) []byte {
	w := newNote(kind)
	w.Int(h.height)
	w.Count(int(h.round))
	w.Count(int(h.stage))
	w.Count(int(h.polRound + 1))
	w.Count(int(h.header.Total))
	for _, field := range [][]byte{h.proposed, h.header.Hash, h.parts.Bytes(), h.prevotes.Bytes(), h.precommits.Bytes()} {
		w.Count(len(field))
		w.Bytes(field)
	}
	return w.Buffer()
}

func readHolding(r *codec.Reader) *holding {
	field := func(most int) []byte { return append([]byte(nil), r.Bytes(r.Count("bytes in a field", most, 1))...) }
	bitmap := func() *big.Int { return new(big.Int).SetBytes(field(maxBitmapBytes)) }
	h := &holding{place: place{r.Int(), int32(r.Index("round", math.MaxInt32)), byte(r.Index("stage", afterDecision+1))}}
	h.polRound = int32(r.Index("the prevotes' round", int(h.round)+1)) - 1
	h.header.Total = uint32(r.Index("parts", int(types.MaxBlockPartsCount)+1))
	h.proposed, h.header.Hash = field(tmhash.Size), field(tmhash.Size)
	h.parts, h.prevotes, h.precommits = bitmap(), bitmap(), bitmap()
	return h
}

// A stripe is the parts of a round's block that its proposer wants one builder to pass on: from the first, one in every so many.
type stripe struct {
	step
	first, every int
}

func (s stripe) has(part uint32) bool { return int(part)%s.every == s.first }

func (s stripe) note() []byte {
	w := newNote(stripeNote)
	w.Int(s.Height)
	w.Count(int(s.Round))
	w.Count(s.every - 1)
	w.Count(s.first)
	return w.Buffer()
}

func readStripe(r *codec.Reader) *stripe {
	s := &stripe{step: step{Height: r.Int(), Round: int32(r.Index("round", math.MaxInt32))}}
	s.every = 1 + r.Index("stripes", int(types.MaxBlockPartsCount))
	s.first = r.Index("the first part", s.every)
	return s
}

// takeNote is given what follows the mark.
func (s *switchboard) takeNote(from *peer, encoded []byte) error {
	r := codec.NewReader(encoded)
	var take func()
	switch kind := r.Byte(); kind {
	case holdingNote, askNote:
		h := readHolding(&r)
		take = func() {
			if from.holds.Store(h); h.proposed != nil {
				s.heardOf(from.builder, h.proposed)
			}
			if kind == askNote {
				from.asked.ring()
			}
		}
	case stripeNote:
		dealt := readStripe(&r)
		take = func() { from.dealt.Store(dealt) }
	case pingNote:
		stamp := r.Int()
		take = func() { from.mux.TrySend(consensus.StateChannel, stampNote(echoNote, stamp)) }
	case echoNote:
		stamp := r.Int()
		take = func() { from.echoes.hear(stamp) }
	default:
		r.Failf("a note of kind %d", kind)
	}
	err := r.Finish()
	if err == nil {
		take()
	}
	return err
}
