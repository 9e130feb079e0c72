package deposit

import (
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// delay has some relays read nothing of a new stream for a while.
func (b *bank) delay(pause time.Duration, relays ...genesis.Node) {
	for _, relay := range relays {
		serve := b.handlers[relay]
		b.handlers[relay] = func(peer genesis.Node, c net.Conn) { time.Sleep(pause); serve(peer, c) }
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Bug 2243. The quick relays have their pieces already, as after a builder has lost its disk.
func TestSlowRelaysKeepNoHistoryInABuildersMemory(t *testing.T) {
	const batches, size = 64, 1 << 20
	inBank(t, func(b *bank) {
		first := b.dealer(dealerNode)
		for height := range uint64(batches) {
			b.deal(first, height+1, size)
		}
		time.Sleep(time.Minute)
		b.delay(patience-time.Second, 0, 2, 4)
		before := liveBytes()
		recuts["restoring"](b.t.Context(), b.dealer(dealerNode), batches, size)
		time.Sleep(raceStep)
		if held := liveBytes() - before; held > 2*lingerBytes {
			b.t.Errorf("it holds %d MB for %d MB of batches that are dealt", held>>20, batches*size>>20)
		}
		time.Sleep(time.Minute)
	})
}

// Bug 2242. One relay fails at once, and is tried again behind a busy stream. Most others fail later.
func TestADealThatHasFailedReplacesNoPieceOfTheNext(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		for _, relay := range ownRelays {
			b.stop(relay)
		}
		b.handlers[2] = func(_ genesis.Node, c net.Conn) { time.Sleep(2 * redialPause); _ = c.Close() }
		busy := d.holders()[0]
		time.AfterFunc(raceStep, func() { busy.turn <- struct{}{} })
		notice, file := contents(1, 1000)
		if d.Deal(b.t.Context(), 1, notice, file) == nil {
			b.t.Fatal("no relay is up, and the batch is dealt")
		}
		b.stop(2)
		b.start(0, b.disks[0])
		b.deal(b.dealerAmong(1), 1, 1000)
		<-busy.turn
		if time.Sleep(time.Minute); !b.returns(1, 1000) {
			b.t.Error("the batch was dealt without the newcomers, and is gone")
		}
	})
}

// Bug 2244. They would be ahead of the next deal.
func TestASlowRelaySendsNoHistoryThatOthersHaveRebuilt(t *testing.T) {
	const batches, size = 20, 400_000
	inBank(t, func(b *bank) {
		first := b.dealer(dealerNode)
		for height := range uint64(batches) {
			b.deal(first, height+1, size)
		}
		d, l := b.dealer(dealerNode), newLine(size)
		b.behind(l, unbroken, 0)
		serve := b.handlers[0]
		b.handlers[0] = func(peer genesis.Node, c net.Conn) { serve(peer, readAhead(c)) }
		for height := range uint64(batches) {
			if notice, _ := d.Withdraw(b.t.Context(), height+1, anything); notice == nil {
				b.t.Fatalf("batch %d is gone", height+1)
			}
			synctest.Wait()
		}
		if time.Sleep(time.Minute); l.carried.Load() > size {
			b.t.Errorf("it has sent %d pieces, and none was needed", l.carried.Load()/(size/4))
		}
	})
}

// buffered takes requests that its relay has yet to read, as a socket does.
type buffered struct {
	net.Conn
	requests chan byte
}

func readAhead(c net.Conn) buffered {
	b := buffered{c, make(chan byte, 1<<16)}
	go func() {
		defer close(b.requests)
		for one := make([]byte, 1); ; b.requests <- one[0] {
			if _, err := c.Read(one); err != nil {
				return
			}
		}
	}()
	return b
}

func (b buffered) Read(p []byte) (int, error) {
	next, more := <-b.requests
	if !more {
		return 0, net.ErrClosed
	}
	p[0] = next
	return 1, nil
}
