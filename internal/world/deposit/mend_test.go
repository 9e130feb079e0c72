package deposit

import (
	"bytes"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// mend has a dealer deal a height, and then go down from there.
func (b *bank) mend(d *Dealer, top uint64, size int) {
	b.deal(d, top, size)
	give := d.Mending()
	for height, more := top, give != nil; height > 0 && more; height-- {
		notice, file := contents(height, size)
		more = give(b.t.Context(), height, notice, file)
	}
}

func TestRelaysThatWereAwayOrWipedGetTheirPiecesFromALaterLife(t *testing.T) {
	inBank(t, func(b *bank) {
		b.stop(0)
		b.stop(2)
		b.deal(b.dealer(dealerNode), 1, 1000)
		b.start(0, b.disks[0])
		b.start(2, b.disks[2])
		b.start(4, vfs.NewMem())
		d := b.dealer(dealerNode)
		b.mend(d, 2, 1000)
		if d.Mending() != nil {
			b.t.Error("it would go round again")
		}
		for _, relay := range []genesis.Node{6, 8, 10} {
			b.start(relay, vfs.NewMem())
		}
		if !b.returns(1, 1000) {
			b.t.Error("four relays of seven have had their disks since, and the batch is lost")
		}
	})
}

// Its stream stays open all the while.
func TestARelayWhoseDiskWasFullGetsThePiecesThatItRefused(t *testing.T) {
	inBank(t, func(b *bank) {
		var full atomic.Bool
		b.start(0, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && full.Load() {
				return syscall.ENOSPC
			}
			return nil
		})))
		d := b.dealer(dealerNode)
		b.mend(d, 1, 1000)
		full.Store(true)
		if b.mend(d, 2, 1000); b.shelf(0).files.Has(2) {
			b.t.Fatal("a full disk took a piece")
		}
		full.Store(false)
		if b.mend(d, 3, 1000); !b.shelf(0).files.Has(2) {
			b.t.Errorf("it has room again, and only the pieces of %v", b.shelf(0).files.Heights())
		}
		if d.Mending() != nil {
			b.t.Error("it would go round again")
		}
	})
}

// round goes down from a height if one is due, and calls a function before each batch.
func (b *bank) round(d *Dealer, top uint64, before func(height uint64)) {
	give := d.Mending()
	for height, more := top, give != nil; height > 0 && more; height-- {
		before(height)
		notice, file := contents(height, 1000)
		more = give(b.t.Context(), height, notice, file)
	}
}

func TestOneRefusedWriteDoesNotEndARelaysMending(t *testing.T) {
	inBank(t, func(b *bank) {
		var full atomic.Bool
		b.stop(0)
		d := b.dealer(dealerNode)
		for height := range uint64(3) {
			b.deal(d, height+1, 1000)
		}
		b.start(0, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && full.Load() {
				return syscall.ENOSPC
			}
			return nil
		})))
		time.Sleep(redialPause)
		b.deal(d, 4, 1000)
		b.round(d, 4, func(height uint64) { full.Store(height == 2) })
		time.Sleep(time.Minute)
		if b.round(d, 4, func(uint64) { full.Store(false) }); len(b.shelf(0).files.Heights()) != 4 {
			b.t.Errorf("a minute later it has only the pieces of %v", b.shelf(0).files.Heights())
		}
	})
}

func TestARelayThatIsWipedInAHaltGetsItsPieces(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.deal(d, 1, 1000)
		b.mend(d, 2, 1000)
		b.start(0, vfs.NewMem())
		for range 60 {
			time.Sleep(time.Second)
			b.round(d, 2, func(uint64) {})
		}
		if len(b.shelf(0).files.Heights()) != 2 {
			b.t.Errorf("a minute later it has only the pieces of %v", b.shelf(0).files.Heights())
		}
	})
}

// The builder was catching up with it.
func TestABatchThatWasPassedOverIsDealtByMending(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.mend(d, 1, 1000)
		if b.mend(d, 3, 1000); !b.returns(2, 1000) {
			b.t.Error("no relay has a piece of it")
		}
	})
}

func TestABuildersNextKeyReplacesThePiecesOfItsLast(t *testing.T) {
	inBank(t, func(b *bank) {
		b.deal(b.dealer(dealerNode), 1, 1000)
		d := NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, func(r genesis.Node) bool { return r < relays })
		defer d.Close()
		b.mend(d, 2, 1000)
		_, want := contents(1, 1000)
		if _, file := d.Withdraw(b.t.Context(), 1, anything); !bytes.Equal(file, want) {
			b.t.Error("the new key can't rebuild a batch from before it")
		}
	})
}

// The builder's disk goes before its next key has dealt anything again.
func TestABuildersNextKeyRebuildsABatchFromThePiecesOfItsLast(t *testing.T) {
	inBank(t, func(b *bank) {
		b.deal(b.dealer(dealerNode), 1, 1000)
		d := NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, func(r genesis.Node) bool { return r < relays })
		defer d.Close()
		wantNotice, want := contents(1, 1000)
		if _, file := d.Withdraw(b.t.Context(), 1, anything); !bytes.Equal(file, want) {
			b.t.Error("every relay has its piece, and the new key opens none")
		}

		// Three of seven lie, and answer first: with a deal of their own, under the true label, and with rubbish.
		spoiled := fixture.Must(b.shelf(2).files.Get(1))
		spoiled[labelBytes+1]++
		for relay, piece := range map[genesis.Node][]byte{0: fixture.Must(cut(1, wantNotice, []byte("made up"), 1, false))[0], 2: spoiled, 4: make([]byte, 500)} {
			b.lie(relay, frame{height: 1, piece: piece})
		}
		d = b.dealer(dealerNode)
		for _, h := range d.holders()[3:] {
			h.turn <- struct{}{}
			time.AfterFunc(time.Second, func() { <-h.turn })
		}
		offered := 0
		if _, file := d.Withdraw(b.t.Context(), 1, func(_, file []byte) bool { offered++; return bytes.Equal(file, want) }); !bytes.Equal(file, want) || offered != 2 {
			b.t.Errorf("it has checked %d batches, and found %d bytes", offered, len(file))
		}
	})
}

func FuzzPiece(f *testing.F) {
	for _, piece := range fixture.Must(cut(1, []byte("notice"), []byte("file"), 2, false)) {
		f.Add(piece)
	}
	f.Fuzz(func(_ *testing.T, piece []byte) { puzzle{}.add(1, piece) })
}

func TestAnOldPiecePushesOutOnlyOlderOnes(t *testing.T) {
	inBank(t, func(b *bank) {
		s, piece := b.shelf(0), []byte{1}
		s.room = 3 * leastBytes
		for _, height := range []uint64{2, 5, 6} {
			s.answer(frame{height: height, piece: piece})
		}
		kept, refused := s.answer(frame{height: 4, wanted: true, piece: piece}), s.answer(frame{height: 3, wanted: true, piece: piece})
		if kept.height != 4 || refused.height != 0 || !slices.Equal(s.files.Heights(), []uint64{4, 5, 6}) {
			b.t.Errorf("it says %d and %d, and has %v", kept.height, refused.height, s.files.Heights())
		}
	})
}
