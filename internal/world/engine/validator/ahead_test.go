package validator

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// A lineConn shares a line with all the others.
type lineConn struct {
	net.Conn
	line      chan struct{}
	bytesPerS int
}

func (c lineConn) Write(p []byte) (int, error) {
	c.line <- struct{}{}
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(c.bytesPerS))
	<-c.line
	return c.Conn.Write(p)
}

// Each call costs three round trips of 150 ms before its first byte.
// On the thinnest line every answer is late, so all three builders are asked for each batch.
func TestOlderBatchesComeAtHalfOfTheLinesRate(t *testing.T) {
	for _, c := range []struct{ heights, items, bytesPerS, slower int }{{1200, 1, 12_500_000, 2}, {50, 200, 1_250_000, 2}, {12, 1, thinBytesPerS, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, full, ledger, bytes := newRuin(), newRuin(), new(chain.Ledger), 0
				nonces := make([]int, c.items)
				var last *chain.Draft
				for height := range c.heights {
					for i := range nonces {
						nonces[i] = 30_000 + 1000*height + i
					}
					last = r.draft(ledger, r.Segment(r.v.Tick.At(max(fixture.Now, ledger.Tip().Time)), 0, nonces...))
					ledger.Apply(last.Head, last.Batch)
					full.store(t, last)
					bytes += full.v.Batches.Size(last.Head.Height)
				}
				line := make(chan struct{}, 1)
				for service, serve := range full.services[2] {
					for n := 3; n <= 5; n++ {
						r.services[n][service] = func(_ genesis.Node, conn net.Conn) {
							time.Sleep(450 * time.Millisecond)
							serve(n, lineConn{conn, line, c.bytesPerS})
						}
					}
				}
				r.store(t, last)
				r.restart()
				r.v.ledger, r.v.applied, r.v.Now = ledger, last.Head.Height, func() item.Time { return last.Head.Time }
				r.v.holes.fillFrom(1)
				defer r.run(t)()
				began, least := time.Now(), time.Duration(bytes)*time.Second/time.Duration(c.bytesPerS)
				for len(r.v.Batches.Heights()) < c.heights && time.Since(began) < time.Hour {
					time.Sleep(100 * time.Millisecond)
				}
				t.Logf("%d bytes took %v, and the line could carry them in %v", bytes, time.Since(began), least)
				if time.Since(began) > time.Duration(c.slower)*least {
					t.Fail()
				}
			})
		})
	}
}

// The liar has a whole branch with good commits, and answers first. The builder's old disk has some of that branch too.
func TestFetchingAheadServesNothingOfAnotherBranch(t *testing.T) {
	const heights = 4 * runHeights
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		var branches [2][]*chain.Draft
		for i, delay := range []time.Duration{300 * time.Millisecond, 0} {
			holder, ledger := newRuin(), new(chain.Ledger)
			for height := range heights {
				d := r.draft(ledger, r.Segment(r.v.Tick.At(max(fixture.Now, ledger.Tip().Time)), 0, 30_000+1000*height+i))
				ledger.Apply(d.Head, d.Batch)
				branches[i] = append(branches[i], d)
			}
			holder.store(t, branches[i]...)
			for service, serve := range holder.services[2] {
				r.services[3+i][service] = func(_ genesis.Node, conn net.Conn) {
					time.Sleep(delay)
					serve(3+i, conn)
				}
			}
		}
		tip := branches[0][heights-1]
		r.store(t, append(branches[1][30:40:40], tip)...)
		r.restart()
		r.v.ledger, r.v.applied, r.v.Now = new(chain.Ledger), heights, func() item.Time { return tip.Head.Time }
		r.v.ledger.Apply(tip.Head, tip.Batch)
		r.v.holes.fillFrom(1)
		defer r.run(t)()
		for began := time.Now(); len(r.v.History().Heights) < heights; {
			if time.Sleep(200 * time.Millisecond); time.Since(began) > 5*time.Minute {
				t.Fatalf("it has only %v", r.v.History().Heights)
			}
			for _, height := range r.v.History().Heights {
				if file, err := r.v.File(height); err == nil && !slices.Equal(file, fixture.Must(branches[0][height-1].Batch.MarshalBinary())) {
					t.Fatalf("it serves the other branch's batch %d", height)
				}
			}
		}
	})
}
