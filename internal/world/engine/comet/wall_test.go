package comet

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// A setBack leaves consensus as a wall clock does that goes back an hour while a block is committed.
type setBack struct {
	chain.App
	seat  *seat
	armed *atomic.Bool
}

func (a setBack) Tip() *chain.Notice {
	if a.armed.Load() && bytes.Contains(debug.Stack(), []byte("application.Commit")) {
		consensus := a.seat.engine.latest.Load().consensus
		consensus.CommitTime = consensus.CommitTime.Add(time.Hour)
		a.armed.Store(false)
	}
	return a.App.Tip()
}

func TestAClockThatIsSetBackDuringACommitPutsNoBuilderToSleep(t *testing.T) {
	c, armed := newCouncil(t, 4), new(atomic.Bool)
	up := c.seats[:3]
	up[0].wrap = func(app chain.App) chain.App { return setBack{app, up[0], armed} }
	c.start()
	c.advance(2, c.seats...)
	c.seats[3].stop()
	armed.Store(true)
	c.await("the clock's step", func() bool { return !armed.Load() })
	c.advance(3, up...)
}
