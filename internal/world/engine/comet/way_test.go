package comet

import (
	"net"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// lagging returns an end for a connection's traffic, which takes some time longer each way.
func lagging(conn net.Conn, lag time.Duration) net.Conn {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	near, far := net.Pipe()
	for from, to := range map[net.Conn]net.Conn{conn: near, near: conn} {
		onTheWay := make(chan piece, 1<<12)
		go func() {
			defer close(onTheWay)
			for buffer := make([]byte, 64<<10); ; {
				n, err := from.Read(buffer)
				if err != nil {
					return
				}
				onTheWay <- piece{append([]byte(nil), buffer[:n]...), time.Now().Add(lag)}
			}
		}()
		go func() {
			defer to.Close()
			for p := range onTheWay {
				time.Sleep(time.Until(p.due))
				_, _ = to.Write(p.bytes) // its reader sees that it is closed
			}
		}()
	}
	return far
}

func TestTheChainGoesOnWhileTheWayTakesLongerThanABlockMayBeOld(t *testing.T) {
	c := newCouncil(t, 4)
	c.lag = 1700 * time.Millisecond
	for _, s := range c.seats {
		s.wrap = func(app chain.App) chain.App {
			return hooked{App: app, vetted: func(p chain.Proposal, err error) {
				age, early := p.Arrived.Sub(p.Head.Date()), p.Head.Date().Sub(c.now())
				if limit := c.Genesis.Tick().Of(chain.MaxAge); err == nil && !p.Endorsed && max(age, early) > limit {
					t.Errorf("builder %d votes for a block that came %v after its time, and %v before that time", s.index, age, early)
				}
			}}
		}
	}
	c.start()
	c.advance(1, c.seats...)
}

// A late round lets a block come early, from a hostile proposer too.
func TestNoBuilderVotesForABlockLongBeforeItsTime(t *testing.T) {
	c := newCouncil(t, 4)
	voter := c.seats[1]
	voter.start()
	p := chain.Proposal{Block: *c.draft(new(chain.Ledger), c.proveAt(c.now().Add(2*time.Second))), Round: 9}
	p.Arrived = p.Head.Date().Add(-2 * time.Second)
	if err := voter.validator.Vet(t.Context(), p); err != nil {
		t.Fatal(err)
	}
	if early := p.Head.Date().Sub(c.now()); early > c.Genesis.Tick().Of(chain.MaxAge) {
		t.Errorf("it votes %v before the block's time", early)
	}
}
