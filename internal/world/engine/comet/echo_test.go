package comet

import (
	"net"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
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
	c.start()
	c.advance(1, c.seats...)
}

func TestUnderAThirdOfTheBuildersAddNothingToTheDelayThatIsAllowedFor(t *testing.T) {
	const builders, near, far = 40, 100 * time.Millisecond, time.Hour
	for _, c := range []struct {
		far, down int
		want      time.Duration
	}{{13, 0, near / 2}, {13, 13, near / 2}, {14, 0, far / 2}, {14, 13, far / 2}} {
		board, voters := switchboard{peers: p2p.NewPeerSet()}, []int{0}
		for builder := 1; builder < builders; builder++ {
			p := &peer{builder: builder}
			if p.roundTrip.Store(int64(near)); builder <= c.far {
				p.roundTrip.Store(int64(far))
			}
			if voters = append(voters, builder); builder < builders-c.down {
				_ = board.peers.Add(p) // it is new
			}
		}
		if delay := board.delay(voters); delay != c.want {
			t.Errorf("%+v: the delay is %v", c, delay)
		}
	}
}
