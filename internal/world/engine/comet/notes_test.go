package comet

import (
	"bytes"
	"math/big"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

func someHolding(height int64, round int32) *holding {
	hash := bytes.Repeat([]byte{7}, 32)
	return &holding{
		place: place{height, round, afterPrevote}, proposed: hash, polRound: round - 1, header: types.PartSetHeader{Total: 9, Hash: hash},
		parts: big.NewInt(0x1f5), prevotes: big.NewInt(0b1011), precommits: new(big.Int).Lsh(big.NewInt(1), 127),
	}
}

func TestAHoldingSurvivesItsNote(t *testing.T) {
	sent := someHolding(5, 2)
	r := codec.NewReader(sent.note(holdingNote)[2:])
	got := readHolding(&r)
	if err := r.Finish(); err != nil || got.lacks(sent) || sent.lacks(got) || got.polRound != 1 || !got.header.Equals(sent.header) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAMalformedNoteIsRefused(t *testing.T) {
	whole := someHolding(5, 2).note(askNote)
	bad := [][]byte{{noteMark, 9}, append(bytes.Clone(whole), 0), stripe{first: 3, every: 3}.note()}
	for end := 1; end < len(whole); end++ {
		bad = append(bad, whole[:end])
	}
	for _, note := range bad {
		if new(switchboard).takeNote(new(peer), note[1:]) == nil {
			t.Errorf("%x was taken", note)
		}
	}
}

// Each byte of an ask and of a stripe takes its extremes, on a stream of its own.
func TestNoNoteMakesABuilderPanic(t *testing.T) {
	c := watchedCouncil(t)
	c.seats[1].stop()
	c.seats[2].stop()
	victim, h := c.seats[0], c.seats[3].turn()
	h.Handle(consensusService, nil) // nobody's dial replaces its own streams
	at := victim.awaitStandstill(nil)
	where := h.repertoire(new(*at))[0]
	for _, sound := range [][]byte{someHolding(at.Height, at.Round+1).note(askNote), stripe{step{Height: at.Height, Round: at.Round}, 0, 1}.note()} {
		for i := 1; i < len(sound); i++ {
			for _, extreme := range []byte{0, 0x7f, 0xff} {
				note := bytes.Clone(sound)
				note[i] = extreme
				h.redial(victim)
				h.signAndSend(victim, where)
				if stream := h.stream(victim); stream != nil {
					stream.Send(consensus.StateChannel, note)
				}
				time.Sleep(2 * lookPause)
			}
		}
	}
	c.seats[1].start()
	c.seats[2].start()
	c.advance(2, c.seats[:3]...)
}
