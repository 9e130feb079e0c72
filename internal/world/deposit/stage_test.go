package deposit

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// dealerAmong begins a life of the builder, with a group of so many relays.
func (b *bank) dealerAmong(count int) *Dealer {
	d := NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, func(r genesis.Node) bool { return r < 2*count })
	b.t.Cleanup(d.Close)
	return d
}

func (b *bank) returnsAmong(count int, height uint64, size int) bool {
	_, want := contents(height, size)
	_, file := b.dealerAmong(count).Withdraw(b.t.Context(), height, anything)
	return bytes.Equal(file, want)
}

// A fuse is a relay's end of a stream. It breaks for good once relays have given so many answers in all.
type fuse struct {
	net.Conn
	left *atomic.Int64
}

func (f fuse) Write(p []byte) (int, error) {
	if len(p) == len(frame{}.header()) && f.left.Add(-1) < 0 {
		return 0, net.ErrClosed
	}
	return f.Conn.Write(p)
}

// breakAfter puts a fuse on the streams of the relays from one on, while some work is done. It reports whether the fuse has blown.
func (b *bank) breakAfter(answers int, from genesis.Node, work func()) bool {
	var left atomic.Int64
	left.Store(int64(answers))
	whole := b.handlers
	for relay := from; relay < relays; relay++ {
		b.handlers[relay] = func(peer genesis.Node, c net.Conn) {
			if left.Load() >= 0 {
				whole[relay](peer, fuse{c, &left})
			}
			_ = c.Close()
		}
	}
	work()
	time.Sleep(time.Minute)
	synctest.Wait()
	b.handlers = whole
	return left.Load() < 0
}

// recuts are the two ways in which a builder goes down its old batches.
var recuts = map[string]func(_ context.Context, _ *Dealer, top uint64, size int){
	"mending": func(ctx context.Context, d *Dealer, top uint64, size int) {
		give := d.Mending()
		for height, more := top, true; height > 0 && more; height-- {
			notice, file := contents(height, size)
			more = give(ctx, height, notice, file)
		}
	},
	"restoring": func(ctx context.Context, d *Dealer, top uint64, size int) {
		for height := top; height > 0; height-- {
			notice, file := contents(height, size)
			_, _ = d.Restore(ctx, height, notice, file)
		}
	},
}

// Bug 2310. Of seven that become four, the old cut can spare none.
func TestARecutThatBreaksOffAtAnyPointLosesNoBatch(t *testing.T) {
	const top, size = 3, 1000
	for name, recut := range recuts {
		for _, c := range []struct{ before, after, steady int }{{2, 7, 2}, {2, 3, 1}, {7, 4, 1}, {7, 6, 2}, {5, 7, 0}} {
			t.Run(fmt.Sprintf("%s, %d relays become %d", name, c.before, c.after), func(t *testing.T) {
				for answers, broke := 0, true; broke && !t.Failed(); answers++ {
					inBank(t, func(b *bank) {
						for height := range uint64(top) {
							b.deal(b.dealerAmong(c.before), height+1, size)
						}
						broke = b.breakAfter(answers, 2*c.steady, func() { recut(b.t.Context(), b.dealerAmong(c.after), top, size) })
						for height := range uint64(top) {
							if !b.returnsAmong(c.after, height+1, size) {
								b.t.Errorf("it broke off after %d answers, no relay has lost anything, and batch %d is gone", answers, height+1)
							}
						}
					})
				}
			})
		}
	}
}

// stageAt gives relays, by their indexes, pieces of batch 1 that are cut for a group of some size.
func (b *bank) stageAt(count, size int, indexes ...int) (*Dealer, recut) {
	d := b.dealerAmong(count)
	notice, file := contents(1, size)
	batch := d.recut(1, notice, file, count)
	for _, i := range indexes {
		if !d.give(b.t.Context(), d.holders()[i], batch, i, offer{old: true, ask: true, moved: func(int) {}}).staged {
			b.t.Fatalf("relay %d has staged no piece", 2*i)
		}
	}
	return d, batch
}

func TestAStagedPieceOutlivesItsRelayAndIsAdoptedByALaterRound(t *testing.T) {
	for _, size := range []int{1000, 2*maxPiece + 1000} {
		inBank(t, func(b *bank) {
			b.deal(b.dealerAmong(7), 1, size)
			d, batch := b.stageAt(4, size, 0, 1)
			d.adopt(d.holders(), d.holders()[:1], batch)()
			b.stop(2)
			if b.dealerAmong(4).InReach(b.t.Context(), 1) {
				b.t.Error("it would not wait for the relay that has staged a piece")
			}
			if b.start(2, b.disks[2]); !b.returnsAmong(4, 1, size) {
				b.t.Errorf("one relay has adopted its piece of %d bytes, one has staged it, and the batch is gone", batch.size)
			}
			recuts["mending"](b.t.Context(), b.dealerAmong(4), 1, size)
			synctest.Wait()
			for index := range 4 {
				s := b.shelf(2 * index)
				if !batch.sealed(index, sealOf(fixture.Must(s.files.Get(1)))) || s.parts.files.Has(1<<16|stagedPart) {
					b.t.Errorf("relay %d still has a piece of the old cut, or a staged one", 2*index)
				}
			}
			b.stop(0)
			if b.stop(6); !b.returnsAmong(4, 1, size) {
				b.t.Errorf("two adopted pieces of %d bytes don't rebuild the batch", batch.size)
			}
		})
	}
}

// The relay's round is only a look, which leaves out the others.
func TestARelayThatMissedARecutAdoptsItsPieceAlone(t *testing.T) {
	inBank(t, func(b *bank) {
		b.deal(b.dealerAmong(7), 1, 1000)
		d, batch := b.stageAt(4, 1000, 0)
		d.adopt(d.holders(), d.holders()[:1], batch)()
		d.mendBatch(b.t.Context(), d.holders()[3:], d.holders(), batch)
		if !batch.sealed(3, b.shelf(6).seal(1)) {
			b.t.Error("half of the group have the new cut, and it keeps the old one")
		}
	})
}

// A relay has room for one staged piece of a height.
func TestARecutThatBreaksOffAfterAnotherHasLosesNoBatch(t *testing.T) {
	inBank(t, func(b *bank) {
		b.deal(b.dealerAmong(7), 1, 1000)
		d, batch := b.stageAt(4, 1000, 0, 1)
		d.adopt(d.holders(), d.holders()[:1], batch)()
		b.stageAt(3, 1000, 1)
		knownbug.Expect(t, 2240, !b.returnsAmong(3, 1, 1000) && !b.returnsAmong(4, 1, 1000), "no relay has lost anything, and the batch is gone")
	})
}
