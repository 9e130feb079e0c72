package overlay

import "github.com/tidewater-chain/tidewater/genesis"

// Bounds on a relay's links.
const (
	MaxRelayLinks   = 8 // the target allows 12 for 10 s after a fault, but no relay can tell when that is
	MaxBuilderLinks = 2
)

// A builder may have feedLinks for each feedsPer relays in the network.
const feedLinks, feedsPer = 128, 4000

// MaxFeeds is how many relays of one shard a builder links to.
func MaxFeeds(g *genesis.Genesis) int {
	return feedLinks * max(1, len(g.Relays)/feedsPer) / g.ShardCount()
}

// usualFeeds leaves an eighth of those places for the feeds of builders that have failed.
func usualFeeds(g *genesis.Genesis) int { return ceilDiv(7*MaxFeeds(g), 8) }

// feed is a relay's list of builders. The ring of feeds is cut into one run for each
// builder, which heads the lists of that run. Their second choices all differ, so
// that when a builder fails no other inherits more than its share.
type feed struct {
	g      *genesis.Genesis
	first  int // its first choice, among the builders
	offset int // its place in the run
	want   int
}

func (l *Layout) feedOf(seat genesis.Seat) feed {
	feeds, builders := l.shard(seat.Shard).feeds, len(l.g.Builders)
	size, place := len(feeds.order), feeds.place(seat.Origin)
	run := place * builders / size
	f := feed{g: l.g, first: (run + seat.Shard) % builders, offset: place - ceilDiv(run*size, builders)}
	switch usual := usualFeeds(l.g); {
	case MaxBuilderLinks*ceilDiv(size, builders) <= usual:
		f.want = min(MaxBuilderLinks, builders)
	case f.offset < usual: // or else the builders are too few for every relay to have one
		f.want = 1
	}
	return f
}

func (f feed) lane() Lane { return Lane{f.choice, len(f.g.Builders), f.want} }

func (f feed) choice(step int) genesis.Node {
	builders, index := len(f.g.Builders), f.first
	if step > 0 {
		index += 1 + (f.offset+step-1)%(builders-1)
	}
	return len(f.g.Relays) + index%builders
}

func (f feed) rank(builder genesis.Node) Rank {
	builders, step := len(f.g.Builders), 0
	if past := mod(builder-len(f.g.Relays)-f.first, builders); past > 0 {
		step = 1 + mod(past-1-f.offset, builders-1)
	}
	return Rank{Detour: max(0, step+1-f.want), Order: step*len(f.g.Relays) + f.offset}
}

// builderLanes is every other builder, and in each shard a feed of last resort. Relays
// dial their builders, so a builder dials one only when its first has failed.
func (l *Layout) builderLanes(self genesis.Node) []Lane {
	relays, builders := len(l.g.Relays), len(l.g.Builders)
	other := func(step int) genesis.Node { return relays + (self-relays+1+step)%builders }
	lanes := []Lane{{other, builders - 1, builders - 1}}
	for shard := range l.shards {
		feeds, run := l.shard(shard).feeds, mod(self-relays-shard, builders)
		size := len(feeds.order)
		start, end := ceilDiv(run*size, builders), ceilDiv((run+1)*size, builders)
		fromStart := func(step int) genesis.Node { return l.relayAt(shard, feeds, start+step) }
		lanes = append(lanes, Lane{fromStart, size, min(1, end-start)})
	}
	return lanes
}
