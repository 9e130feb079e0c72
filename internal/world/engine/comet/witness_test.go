package comet

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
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

// allocated is for tests that are not parallel.
func allocated(by func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	by()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestATestimonyOfEmptyVotesDecodesToLittle(t *testing.T) {
	reply := slices.Concat([]byte(`{"Votes":[`), bytes.Repeat([]byte("{},"), 1<<20), []byte(`{}]}`))
	if used := allocated(func() { fixture.Must(parseTestimony(reply)) }); used > len(reply) {
		t.Errorf("%d bytes took %d to decode", len(reply), used)
	}
}

// The witness sends all but the last byte of the largest answer, to each of ten questions.
func TestAWitnessCannotPileUpLargeAnswers(t *testing.T) {
	c, honest, h := oneTraitorOfFour(t)
	c.seats[1].stop()
	size := chain.LimitsOf(c.Genesis).NoticeBytes
	var held, most, asked atomic.Int32
	h.Handle(witnessService, func(from genesis.Node, conn net.Conn) {
		defer conn.Close()
		_, _ = io.ReadFull(conn, make([]byte, 5+8))
		_, err := conn.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), make([]byte, size-1)...))
		if from != relays+honest[0].index {
			return
		}
		if err == nil {
			most.Store(max(most.Load(), held.Add(1)))
			defer held.Add(-1)
		}
		asked.Add(1)
		_, _ = conn.Read(make([]byte, 1))
	})
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	for range 10 {
		asking.Go(func() { _, _ = honest[0].engine.ask(t.Context(), h.index) })
	}
	c.await("the questions", func() bool { return asked.Load() >= 10 })
	if most.Load() > 2 { // one may be just ending
		t.Errorf("it held %d answers of %d bytes at once", most.Load(), size)
	}
}
