package node

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// An evenNetwork has four relays and four builders. Those with even numbers are one half of each.
type evenNetwork struct {
	*network
	apis  [8]*client.Node
	stops [8]func()
}

func newEvenNetwork(t *testing.T) *evenNetwork {
	return &evenNetwork{network: networkOf(t, fixture.NewChain(4, 4, 500*time.Millisecond))}
}

func (e *evenNetwork) up(nodes ...int) {
	for _, n := range nodes {
		e.apis[n], e.stops[n] = e.start(n, vfs.Default)
	}
}

// runTo starts every node, and stops them once all take a height as witnessed.
func (e *evenNetwork) runTo(height uint64) {
	e.up(0, 1, 2, 3, 4, 5, 6, 7)
	e.awaitLaunch(e.apis[:]...)
	for _, api := range e.apis {
		e.awaitFarHeight(api, height)
		e.awaitStatus("some batches", api, func(s client.Status) bool { return witnessedBy(s) >= height })
	}
	for _, stop := range e.stops {
		stop()
	}
}

// fork leaves half of the nodes with a first chain, and the rest with a second that was launched on empty disks.
func (e *evenNetwork) fork(first, second uint64) {
	e.runTo(first)
	for n := range e.apis {
		e.check(os.Rename(e.folder(n), e.folder(n)+".first"))
	}
	e.runTo(second)
	for n := 0; n < len(e.apis); n += 2 {
		e.check(errors.Join(os.RemoveAll(e.folder(n)), os.Rename(e.folder(n)+".first", e.folder(n))))
	}
}

func (e *evenNetwork) check(err error) {
	if err != nil {
		e.t.Fatal(err)
	}
}

// calm starts some nodes, lets them run for longer than any alarm takes, and lists those that have none.
func (e *evenNetwork) calm(nodes ...int) (calm []int) {
	e.up(nodes...)
	for _, n := range nodes {
		s := e.awaitStatus("some ticks", e.apis[n], func(s client.Status) bool { return s.Chain != nil && s.Ticks >= 80 })
		if s.Chain.Fork == "" {
			calm = append(calm, n)
		}
	}
	return calm
}

func TestBothSidesOfAnEvenForkHaveTheAlarmThoughAllHaveRestarted(t *testing.T) {
	e := newEvenNetwork(t)
	e.fork(40, 10)
	if calm := e.calm(0, 1, 2, 3, 4, 5, 6, 7); calm != nil {
		t.Errorf("nodes %v have no alarm", calm)
	}
}

func TestAnEvenForkRaisesEveryAlarmThoughItsEarlierChainIsTheShorter(t *testing.T) {
	e := newEvenNetwork(t)
	e.fork(10, 40)
	if calm := e.calm(0, 1, 2, 3, 4, 5, 6, 7); calm != nil {
		t.Errorf("nodes %v have no alarm", calm)
	}
}

// The later chain's nodes keep no notice as old as the earlier chain's last, so only its builders can tell them.
func TestAnEvenForkRaisesEveryAlarmThoughItsEarlierChainIsFarShorter(t *testing.T) {
	e := &evenNetwork{network: networkOf(t, fixture.NewChain(4, 4, 5*time.Second))}
	e.fork(3, 35)
	if calm := e.calm(0, 1, 2, 3, 4, 5, 6, 7); calm != nil {
		t.Errorf("nodes %v have no alarm", calm)
	}
}

func TestBuildersThatRestartWithoutAQuorumOfRelaysRaiseNoAlarm(t *testing.T) {
	e := newEvenNetwork(t)
	e.runTo(10)
	if calm := e.calm(0, 2, 4, 5, 6, 7); len(calm) != 6 {
		t.Errorf("only nodes %v have no alarm", calm)
	}
	e.up(1, 3)
	for _, api := range e.apis {
		e.awaitStatus("more batches", api, func(s client.Status) bool { return s.Chain != nil && s.Ready && witnessedBy(s) >= 30 })
	}
}
