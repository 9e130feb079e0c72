package credit

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/set"
)

// shardedBuilder is a builder of 16 shards at the rated load, whose segments may be a gateway's.
type shardedBuilder []*bigBuilder

const gatewayItems = 2500

func newShardedBuilder() shardedBuilder {
	shards := unheardBuilder()
	shards.run(2*window, 0, nil)
	return shards
}

func unheardBuilder() (shards shardedBuilder) {
	g := network(4000, 16, 20_000)
	g.Builders, g.SegmentItems = make([]genesis.Member, 40), gatewayItems
	var ledgers []*Ledger
	for shard := range g.ShardCount() {
		ledgers = append(ledgers, NewLedger(g, shard, true))
		shards = append(shards, &bigBuilder{Ledger: ledgers[shard], row: fixture.Tick, deferred: map[int][]cell{}})
	}
	NewBudget(ledgers...)
	return shards
}

// run has all but the first few origins of each shard send two items a tick, and returns how many others were carried.
func (shards shardedBuilder) run(ticks, hostile int, attack func(n *bigBuilder, origin int)) (carried int) {
	for range ticks {
		for _, n := range shards {
			for origin := hostile; origin < len(n.accounts); origin++ {
				n.hear(cell{n.row, origin, 2})
			}
			n.held = 0 // blocks take it all
			for origin := range hostile {
				attack(n, origin)
			}
			n.tick()
			n.Heed(unlimited)
			carried += n.held
		}
	}
	return carried
}

func TestAFewRelaysThatFillOldRowsCostABuilderLittle(t *testing.T) {
	const ticks, rating = 90, 10_000
	for name, age := range map[string]set.Tick{"just late": maxLag + 2, "long past": 100} {
		carried := newShardedBuilder().run(ticks, 4, func(n *bigBuilder, origin int) { n.hear(cell{n.row - age, origin, gatewayItems}) })
		if carried > ticks*rating*2/3 {
			t.Errorf("in rows %s, 64 relays of 4,000 had %d items a tick carried, and the rating is %d", name, carried/ticks, rating)
		}
	}
}

func TestAGatewayThatWasCutOffHasItsBacklogCarriedAtOnce(t *testing.T) {
	shards, items := newShardedBuilder()[:1], 10
	shards.run(2*window, 1, func(n *bigBuilder, origin int) {
		items = min(items*5/4, 2000)
		n.hear(cell{n.row, origin, items})
	})
	shards.run(100, 1, func(*bigBuilder, int) {})
	shards[0].heal(100, func(origin int) bool { return origin == 0 }, func(int, set.Tick) int { return gatewayItems })
	if waiting := shards[0].deferredOf(all); waiting > 0 {
		t.Errorf("%d items wait", waiting)
	}
}

func TestWhatIsOrderedOfARationedOriginIsCarried(t *testing.T) {
	shards := newShardedBuilder()
	shards.run(1, 4, func(n *bigBuilder, origin int) {
		for n.take(cell{n.row - 100, origin, gatewayItems}) {
		}
	})
	orders := 0
	for range 2 * window {
		ordered := map[*bigBuilder][]cell{}
		for _, n := range shards {
			for origin := range n.Rationed().All() {
				for i := 0; i < 10 && n.Order(n.row-100, origin); i++ {
					ordered[n], orders = append(ordered[n], cell{n.row - 100, origin, gatewayItems}), orders+1
				}
				if !n.Order(n.row, origin) {
					t.Fatal("an origin's old segments kept a young one from being asked for")
				}
			}
		}
		for n, cells := range ordered {
			for _, c := range cells {
				if !n.take(c) {
					t.Fatalf("%+v was ordered, and then thrown away", c)
				}
			}
		}
		shards.run(1, 4, func(*bigBuilder, int) {})
	}
	if orders == 0 {
		t.Error("nothing was ever ordered")
	}
}

func TestOneOldSegmentOpensNoReserveToYoungOnes(t *testing.T) {
	n := newShardedBuilder()[0]
	for range 4 {
		n.hear(cell{n.row - 100, 0, gatewayItems})
	}
	if n.hear(cell{n.row, 0, gatewayItems}) {
		t.Error("an origin of two items a tick had a full young segment carried")
	}
}

func TestAShardedRelayPassesOnABacklogButNoFloodOfOldRows(t *testing.T) {
	g := network(4000, 16, 20_000)
	g.SegmentItems = gatewayItems
	n := &bigBuilder{Ledger: NewLedger(g, 0, false), row: fixture.Tick, deferred: map[int][]cell{}}
	const quiet, busy = 0, 1
	shardedBuilder{n}.run(2*window, 2, func(n *bigBuilder, origin int) { n.hear(cell{n.row, origin, 2 + 78*origin}) })
	shardedBuilder{n}.run(100, 2, func(*bigBuilder, int) {})
	if n.hear(cell{n.row - 100, quiet, gatewayItems}) {
		t.Error("an origin of two items a tick had a full old segment passed on")
	}
	isBusy := func(origin int) bool { return origin == busy }
	if n.heal(100, isBusy, func(int, set.Tick) int { return 80 }); n.deferredOf(isBusy) > 0 {
		t.Errorf("%d items of a busy relay's backlog wait", n.deferredOf(isBusy))
	}
}

func TestRelaysThatWereNeverHeardCannotFloodABuilder(t *testing.T) {
	shards := unheardBuilder()
	shards.run(5*window, 4, func(*bigBuilder, int) {})
	carried := shards.run(4, 4, func(n *bigBuilder, origin int) { n.hear(cell{n.row - 50, origin, gatewayItems}) })
	knownbug.Expect(t, 410, carried > 200_000, "64 relays had %d items carried in four ticks, which is over 10 s of the rating", carried)
}
