package boundary

import (
	"errors"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// NoChain returns the Finality of a network that has no chain. Nothing is ever committed, and the roster never changes.
func NoChain(members *roster.Roster) Finality { return noChain{members} }

type noChain struct{ members *roster.Roster }

func (noChain) Exists() bool                        { return false }
func (noChain) NotReady() string                    { return "" }
func (c noChain) Roster() *roster.Roster            { return c.members }
func (noChain) Tip() *chain.Notice                  { return nil }
func (noChain) AllKept() []*chain.Notice            { return nil }
func (noChain) Kept(uint64) *chain.Notice           { return nil }
func (noChain) Settling(*set.Segment) *chain.Notice { return nil }
func (noChain) Deferring() []*chain.Notice          { return nil }
func (noChain) Check(*set.Segment) chain.Check      { return chain.Check{} }
func (noChain) Witnessed() *chain.Notice            { return nil }
func (noChain) Firm(*chain.Notice) bool             { return false }
func (noChain) FirmEpoch() roster.Epoch             { return roster.Epoch{} }
func (noChain) AgreedTime() (_, _ item.Time)        { return 0, 0 }
func (noChain) LatestAt(time.Duration) item.Time    { return 0 }
func (noChain) BearsOutClock() bool                 { return false }
func (noChain) RosterAsOf() item.Time               { return 0 }

func (noChain) Missed(uint64)                        {}
func (noChain) BeforeBeats()                         {}
func (noChain) AfterBeats(item.Time)                 {}
func (noChain) Beat(genesis.Node, *wire.Beat)        {}
func (noChain) Heard(genesis.Node, bool, *wire.Beat) {}
func (noChain) Unlinked(genesis.Node)                {}

func (noChain) Receive(genesis.Node, wire.Message) error {
	return errors.New("this network has no chain")
}
