package comet

import (
	"context"
	"net"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// intercept has a function run before a builder answers any call for its history. It may close the connection.
func (s *seat) intercept(first func(service string, conn net.Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, service := range []string{"chain-notice", "chain-batch", "chain-run"} {
		answer := s.services[service]
		s.services[service] = func(from genesis.Node, conn net.Conn) {
			first(service, conn)
			answer(from, conn)
		}
	}
}

// feeds stands for a builder's relays, which are all of one shard. The first lies.
type feeds struct {
	shard   int
	notices map[uint64]*chain.Notice
}

func (f feeds) Part(_ context.Context, height uint64, shard int, except []genesis.Node) (genesis.Node, []byte, error) {
	switch n := f.notices[height]; {
	case shard != f.shard || n == nil:
		return 0, nil, nil
	case !slices.Contains(except, 0):
		return 0, n.Part(1 - shard), nil
	default:
		return 1, n.Part(shard), nil
	}
}

func TestBuildersPutLostNoticesTogetherFromEachOthersRelays(t *testing.T) {
	c := newCouncil(t, 4)
	c.Genesis.Shards = 2
	c.ID, c.Prover, c.verifier = c.Genesis.Network(), fixture.Must(proof.NewStandIn(c.Genesis)).Unmetered(), fixture.Must(NewVerifier(c.Genesis))
	c.witnessed.Store(true)
	c.start()
	const other = doomed + 10
	c.offer(c.Segment(fixture.Tick, 0, doomed), fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Shard: 1}, 1, c.Body(other))))
	c.seats[0].awaitIncluded(doomed)
	c.advance(3, c.seats...)
	c.stopAll()
	heard := c.tip
	notices := map[uint64]*chain.Notice{}
	for _, s := range c.seats {
		files := fixture.Must(store.OpenBatches(s.disk, "/notices"))
		for _, height := range files.Heights() {
			notices[height] = fixture.Must(chain.OpenNotice(fixture.Must(files.Get(height)), c.verifier))
		}
	}
	c.tip = fixture.Must(chain.OpenPart(heard.Part(1), 1, c.verifier))
	clear(c.signed) // no copy is left of any
	for i, s := range c.seats {
		s.wipe()
		s.relays = feeds{i % 2, notices}
	}
	c.start()
	c.offer(c.Segment(fixture.Tick+1, 0, earlier, doomed, other))
	for _, s := range c.seats {
		s.awaitIncluded(earlier)
		if included := s.inclusions(); len(included) != 1 {
			t.Errorf("builder %d has %d items in new batches, want only the new one", s.index, len(included))
		}
	}
}
