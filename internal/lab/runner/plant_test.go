package runner

import (
	"context"
	"net"
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	asSleepyChecker = "sleep-in-checks"
	asSleepyReader  = "sleep-in-reads"
	plantedDelay    = 900 * time.Millisecond
)

// plantDelay has the first builder sleep where the command line says: in each check of a peer's proof, or in some reads of its links.
func plantDelay(o *node.Options) {
	switch seat, _ := o.Genesis.Find(o.Key.Relay("").MemberKey); {
	case seat != len(o.Genesis.Relays):
	case slices.Contains(os.Args, asSleepyChecker):
		o.Prover = sleepyProver{o.Prover}
	case slices.Contains(os.Args, asSleepyReader):
		listen, dial := o.Listen, o.Dial
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return sleepy(dial(ctx, address))
		}
		o.Listen = func(address string) (net.Listener, error) {
			l, err := listen(address)
			return sleepyListener{l}, err
		}
	}
}

type sleepyProver struct{ proof.System }

func (s sleepyProver) Verify(statement set.Statement, p proof.Proof) error {
	time.Sleep(plantedDelay)
	return s.System.Verify(statement, p)
}

type sleepyListener struct{ net.Listener }

func (l sleepyListener) Accept() (net.Conn, error) { return sleepy(l.Listener.Accept()) }

func sleepy(c net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return sleepyConn{c}, nil
}

// A sleepyConn gives nothing for the first part of every three seconds.
type sleepyConn struct{ net.Conn }

func (c sleepyConn) Read(p []byte) (int, error) {
	defer func() { time.Sleep(time.Until(time.Now().Truncate(3 * time.Second).Add(plantedDelay))) }()
	return c.Conn.Read(p)
}
