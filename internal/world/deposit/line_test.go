package deposit

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

const packetBytes = 16 << 10

// A line carries so many bytes a second, shared evenly among its streams, and counts them.
type line struct {
	*rate.Limiter
	carried atomic.Int64
}

func newLine(bytesPerS int) *line {
	return &line{Limiter: rate.NewLimiter(rate.Limit(bytesPerS), packetBytes)}
}

func (l *line) takes(bytes int) time.Duration {
	return time.Duration(float64(bytes) / float64(l.Limit()) * float64(time.Second))
}

// overLine is a relay's end of a stream, which breaks once it has carried some bytes.
type overLine struct {
	net.Conn
	line *line
	left int
	open context.Context
}

func (c *overLine) carry(bytes int) error {
	c.line.carried.Add(int64(bytes))
	if c.left -= bytes; c.left < 0 {
		return errors.Join(net.ErrClosed, c.Close())
	}
	return c.line.WaitN(c.open, bytes)
}

func (c *overLine) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packetBytes)])
	if err == nil {
		err = c.carry(n)
	}
	return n, err
}

func (c *overLine) Write(p []byte) (int, error) {
	for packet := range slices.Chunk(p, packetBytes) {
		if err := c.carry(len(packet)); err != nil {
			return 0, err
		}
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

const unbroken = 1 << 40

var ownRelays = []genesis.Node{0, 2, 4, 6, 8, 10, 12}

// behind puts some relays behind a line, where each stream breaks after so many bytes.
func (b *bank) behind(l *line, breaksAfter int, relays ...genesis.Node) {
	for _, relay := range relays {
		serve := b.handlers[relay]
		b.handlers[relay] = func(peer genesis.Node, c net.Conn) { serve(peer, &overLine{c, l, breaksAfter, b.t.Context()}) }
	}
}

// timed returns how long a deal takes.
func (b *bank) timed(d *Dealer, height uint64, size int) time.Duration {
	b.t.Helper()
	began := time.Now()
	b.deal(d, height, size)
	return time.Since(began)
}

func TestTheLargestBatchIsDealtOverAThinLineInTheTimeOfItsBytes(t *testing.T) {
	g := fixture.NewChain(dealerNode, 2, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS = 1000 }).Genesis
	size := chain.LimitsOf(g).BatchBytes
	inBank(t, func(b *bank) {
		for _, relay := range ownRelays {
			b.stop(relay)
			b.vaults[relay] = fixture.Must(OpenVault(g, relay, plug{b, relay}, seated, noHeads, vfs.NewMem(), "/", quiet))
		}
		d, l := NewDealer(g, dealerNode, plug{b, dealerNode}, seated), newLine(25e6/8)
		defer d.Close()
		b.behind(l, unbroken, ownRelays...)
		if took, least := b.timed(d, 1, size), l.takes(size); took > least*11/10+overdue {
			t.Errorf("%d MB have taken %v, and the line needs %v for them", size/1e6, took, least)
		}
		if time.Sleep(l.takes(size)); !b.returns(1, size) {
			t.Error("it can't be rebuilt over the same line")
		}
	})
}

func TestABacklogOfBatchesIsDealtBeforeItsSparePiecesWhichComeLater(t *testing.T) {
	const batches, size = 4, 8 << 20
	inBank(t, func(b *bank) {
		d, l, began := b.dealer(dealerNode), newLine(25e6/8), time.Now()
		b.behind(l, unbroken, ownRelays...)
		var dealing sync.WaitGroup
		for height := range uint64(batches) {
			time.Sleep(time.Second / 2)
			dealing.Go(func() {
				notice, file := contents(height+1, size)
				if err := d.Deal(b.t.Context(), height+1, notice, file); err != nil {
					t.Error(err)
				}
			})
		}
		if dealing.Wait(); time.Since(began) > l.takes(batches*size)*12/10+overdue {
			t.Errorf("they have taken %v, and the line needs %v for them", time.Since(began), l.takes(batches*size))
		}
		time.Sleep(time.Minute)
		b.mend(d, batches+1, size)
		for _, relay := range ownRelays {
			if have := b.shelf(relay).files.Heights(); len(have) != batches+1 {
				t.Errorf("in the end relay %d has %v", relay, have)
			}
		}
	})
}

func TestStreamsThatKeepBreakingCarryNoByteTwice(t *testing.T) {
	for _, size := range []int{8 << 20, 40 << 20} { // whole pieces, and parts
		inBank(t, func(b *bank) {
			d, l := b.dealer(dealerNode), newLine(25e6/8)
			b.behind(l, 700<<10, ownRelays...)
			notice, file := contents(1, size)
			for tries := 0; d.Deal(b.t.Context(), 1, notice, file) != nil; tries++ {
				if time.Sleep(redialPause); tries == 100 {
					t.Fatalf("%d MB are never dealt", size/1e6)
				}
			}
			time.Sleep(time.Minute)
			all := int64(size * 7 / 4 * 11 / 10)
			if sent := l.carried.Swap(0); sent > all {
				t.Errorf("%d bytes have crossed the line, for a batch of %d", sent, size)
			}
			if !b.returns(1, size) || l.carried.Load() > all {
				t.Errorf("the batch of %d bytes is not rebuilt, or %d have crossed the line for that", size, l.carried.Load())
			}
		})
	}
}

func TestADealThatIsTriedAgainSendsNoPieceThatARelayHas(t *testing.T) {
	const size = 4 << 20
	inBank(t, func(b *bank) {
		d, l := b.dealer(dealerNode), newLine(1e9)
		b.behind(l, unbroken, ownRelays[:3]...)
		for _, relay := range ownRelays[3:] {
			b.stop(relay)
		}
		notice, file := contents(1, size)
		for range 5 {
			if time.Sleep(redialPause); d.Deal(b.t.Context(), 1, notice, file) == nil {
				t.Fatal("it is content with three of seven")
			}
		}
		if sent := l.carried.Load(); sent > size {
			t.Errorf("three relays have been sent %d bytes, and each piece has %d", sent, size/4)
		}
	})
}

// They are dealt to first. Those that slow down late can add about the time of all seven pieces, which is 1.75 times that of the batch.
func TestRelaysThatDripHoldNoPlaceOnAThinLine(t *testing.T) {
	const size = 20 << 20
	for name, c := range map[string]struct {
		after  time.Duration
		factor float64
	}{"from the start": {0, 1.4}, "near their end": {6 * time.Second, 3}} {
		inBank(t, func(b *bank) {
			d, l, drip := b.dealer(dealerNode), newLine(25e6/8), newLine(1e12)
			b.behind(l, unbroken, ownRelays...)
			b.behind(drip, unbroken, ownRelays[:3]...)
			time.AfterFunc(c.after, func() { drip.SetLimit(3 * 2 * streamBytesPerS) })
			if took := b.timed(d, 1, size); took.Seconds() > c.factor*l.takes(size).Seconds() {
				t.Errorf("with three that drip %s, the deal has taken %v, and the line needs %v", name, took, l.takes(size))
			}
		})
	}
}

func TestDeadAndSlowRelaysDelayNoHealthyDeal(t *testing.T) {
	inBank(t, func(b *bank) {
		const size = 4 << 20
		d := b.dealer(dealerNode)
		healthy := b.timed(d, 1, size)
		b.silence(0)
		b.stop(2)
		b.start(4, b.disks[4])
		b.behind(newLine(2*streamBytesPerS), unbroken, 4)
		for height := range uint64(30) {
			if time.Sleep(time.Second); b.timed(d, height+2, size) > healthy {
				t.Fatalf("deal %d has taken over %v", height+2, healthy)
			}
		}
	})
}

func TestADealWaitsForNoDripOnceOtherRelaysAreBack(t *testing.T) {
	inBank(t, func(b *bank) {
		const back = 3 * time.Second
		var away atomic.Bool
		away.Store(true)
		for _, relay := range ownRelays[:3] {
			serve := b.handlers[relay]
			b.handlers[relay] = func(peer genesis.Node, c net.Conn) {
				if away.Load() {
					_ = c.Close()
					return
				}
				serve(peer, c)
			}
		}
		b.behind(newLine(2*streamBytesPerS), unbroken, 6)
		time.AfterFunc(back, func() { away.Store(false) })
		if took := b.timed(b.dealer(dealerNode), 1, 8<<20); took > back+2*redialPause {
			t.Errorf("it has taken %v", took)
		}
	})
}

func TestARelayThatDripsHoldsUpNoWithdrawalSurveyOrMending(t *testing.T) {
	inBank(t, func(b *bank) {
		b.lie(0, frame{height: 9, piece: make([]byte, maxPiece)})
		b.behind(newLine(2*usefulBytesPerS), unbroken, 0)
		d, began := b.dealer(dealerNode), time.Now()
		if notice, _ := d.Withdraw(b.t.Context(), 9, anything); notice != nil || time.Since(began) > patience+time.Second {
			t.Errorf("no other relay has a piece, and it has waited for %v", time.Since(began))
		}
		began = time.Now()
		if _, err := d.Survey(b.t.Context(), 9); err != nil || time.Since(began) > patience {
			t.Errorf("a survey has taken %v: %v", time.Since(began), err)
		}
		b.start(2, vfs.NewMem())
		b.behind(newLine(2*streamBytesPerS), unbroken, 2)
		notice, file := contents(1, 8<<20)
		if began = time.Now(); !d.Mending()(b.t.Context(), 1, notice, file) || time.Since(began) > 3*patience {
			t.Errorf("mending has ended, or has taken %v over one batch", time.Since(began))
		}
	})
}

func TestAWithdrawalThatIsCutOffGoesOnFromThere(t *testing.T) {
	const size = 40 << 20
	inBank(t, func(b *bank) {
		b.deal(b.dealer(dealerNode), 1, size)
		b.deal(b.dealer(dealerNode), 2, 1000)
		d, l := b.dealer(dealerNode), newLine(25e6/8)
		b.behind(l, unbroken, ownRelays...)
		_, want := contents(1, size)
		for range 20 {
			ctx, cancel := context.WithTimeout(b.t.Context(), 3*time.Second)
			_, file := d.Withdraw(ctx, 1, anything)
			if cancel(); bytes.Equal(file, want) {
				if l.carried.Load() > size*7/4*11/10 {
					break
				}
				return
			}
			d.Withdraw(b.t.Context(), 2, anything)
		}
		t.Errorf("it has not come, or too late, and %d bytes have crossed the line", l.carried.Load())
	})
}

func TestARelaysLimitsHoldUpNoBacklog(t *testing.T) {
	const few, rating, batches = 2, 1000, 4
	g := fixture.NewChain(few, 1, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS = rating }).Genesis
	synctest.Test(t, func(t *testing.T) {
		b, all := &bank{t: t}, func(genesis.Node) bool { return true }
		for relay := range few {
			b.vaults[relay] = fixture.Must(OpenVault(g, relay, plug{b, relay}, all, noHeads, vfs.NewMem(), "/", quiet))
			defer b.stop(relay)
		}
		d := NewDealer(g, few, plug{b, few}, all)
		defer d.Close()
		for height := range uint64(batches) {
			if took := b.timed(d, height+1, chain.RatedBytes(g, 150*time.Second)/batches); took > g.BlockInterval() {
				t.Errorf("batch %d of the longest backlog has taken %v", height+1, took)
			}
		}
		if burst, most := b.vaults[0].shelves[few].allowed.Burst(), max(vaultBytes, chain.RatedBytes(g, 150*time.Second)); burst > most {
			t.Errorf("a relay takes %d bytes with no pause, and the longest backlog has %d", burst, most)
		}
	})
}
