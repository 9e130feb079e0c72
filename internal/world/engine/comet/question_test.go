package comet

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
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

func TestAPauseDuringAnAnswerPassesForNoThinLine(t *testing.T) {
	s := newCouncil(t, 4).seats[0]
	s.start()
	answered := &s.engine.Backbone.Budgets()[1]
	s.stop()
	arrived := restIfSlow(answered)
	arrived(1, 2)
	time.Sleep(2 * backbone.Patience)
	arrived(0, 2)
	if rest := answered.Charge(0); rest <= 0 || rest > slowTestimonyRests*backbone.Patience {
		t.Errorf("it asks again in %v", rest)
	}
}
