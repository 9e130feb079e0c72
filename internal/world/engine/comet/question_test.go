package comet

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// Each question has a handshake, and on a thin line those would crowd out the answers.
func TestAStartingBuilderAsksLessOftenWhileNoAnswerComes(t *testing.T) {
	const watched = 20 * time.Second
	c := newCouncil(t, 4)
	var asked atomic.Int32
	c.seats[1].start()
	c.await("its service", func() bool {
		c.seats[1].mu.Lock()
		defer c.seats[1].mu.Unlock()
		return c.seats[1].services[witnessService] != nil
	})
	c.seats[1].Handle(witnessService, func(_ genesis.Node, conn net.Conn) {
		asked.Add(1)
		_, _ = io.Copy(io.Discard, conn)
	})
	c.seats[0].start()
	began := time.Now()
	time.Sleep(watched)
	if n := time.Duration(asked.Load()); n < 2 || n > time.Since(began)/(2*askPause) {
		t.Errorf("it has asked %d times in %v", int(n), time.Since(began))
	}
}
