package deposit

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// boasters each begin the largest piece, and count the bytes that the builder is then waiting to read.
type boasters struct{ awaited atomic.Int64 }

func (*boasters) Handle(string, handler) {}

func (b *boasters) Open(context.Context, genesis.Node, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		if _, err := readFrame(far, 0); err != nil || binary.Write(far, binary.BigEndian, header{Height: 1, Size: maxPiece}) != nil {
			return
		}
		if _, err := far.Write([]byte{0}); err == nil {
			b.awaited.Add(maxPiece)
			_, _ = io.Copy(io.Discard, far) // until the builder hangs up
			b.awaited.Add(-maxPiece)
		}
	}()
	return near, nil
}

func TestAHostileGroupMakesABuilderHoldNoMoreThanTheLargestDeal(t *testing.T) {
	const group = 100
	g := fixture.NewChain(group, 1, time.Second).Genesis
	synctest.Test(t, func(t *testing.T) {
		liars := new(boasters)
		d := NewDealer(g, group, liars, func(genesis.Node) bool { return true })
		defer d.Close()
		go d.Withdraw(t.Context(), 1, anything)
		synctest.Wait()
		limits, awaited := chain.LimitsOf(g), int(liars.awaited.Load())
		knownbug.Expect(t, 933, awaited > 3*(limits.NoticeBytes+limits.BatchBytes), "it reads %d MB at once", awaited/1e6)
	})
}
