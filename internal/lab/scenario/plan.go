package scenario

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/proof"
)

// Never is the end of a fault that is not undone.
const Never = time.Duration(math.MaxInt64)

// Plan is a scenario with every draw from its seed made. Nodes are numbered as in
// the roster: relays from 0, then builders. Times count from the moment when every
// node is first ready. A plan is immutable, and safe for concurrent use.
type Plan struct {
	Scenario

	// Outages has one entry for each of the scenario's faults, in the same order, and then one for each of its changes.
	Outages []Outage

	changes    []*PlannedChange
	seating    *genesis.Genesis
	turns      map[int]Turn
	loadRelays [][]int // for each load, its relays, busiest first
}

// Outage is a fault with its nodes chosen.
type Outage struct {
	Kind        FaultKind
	From, Until time.Duration // Until may be Never
	By          time.Duration
	Cores       int     // of a Starve
	Share       float64 // of a Steal
	Line        Bandwidth
	Nodes       []int          // in order
	Change      *PlannedChange // if the nodes are down for one
}

// Uplink is what a node's operator would tell it of its line, in bytes a second: the speed of
// one that it has throughout, or else 0. A line that comes or goes is a surprise.
func (p *Plan) Uplink(node int) float64 {
	var line Bandwidth
	for _, o := range p.Outages {
		if _, has := slices.BinarySearch(o.Nodes, node); has && o.Kind == Line && o.From == 0 && o.Until == Never {
			line = line.within(o.Line)
		}
	}
	return line.Up
}

// Bandwidth is what a node's line carries, in bytes a second. Zero is no limit.
type Bandwidth struct{ Down, Up float64 }

const bytesPerMbit = 1e6 / 8

// within returns the tighter of two limits, each way.
func (b Bandwidth) within(o Bandwidth) Bandwidth {
	if b == (Bandwidth{}) {
		return o
	}
	return Bandwidth{min(b.Down, o.Down), min(b.Up, o.Up)}
}

// Hits reports whether node is among the outage's nodes.
func (o *Outage) Hits(node int) bool {
	_, found := slices.BinarySearch(o.Nodes, node)
	return found
}

// ActiveAt reports whether the outage is in force at t.
func (o *Outage) ActiveAt(t time.Duration) bool { return o.From <= t && t < o.Until }

// Cuts reports whether the outage, while in force, loses what from sends to to.
func (o *Outage) Cuts(from, to int) bool {
	switch o.Kind {
	case Partition:
		return o.Hits(from) != o.Hits(to)
	case OneWay:
		return o.Hits(from) && !o.Hits(to)
	}
	return false
}

// Turn is how and when a node becomes hostile.
type Turn struct {
	Kind   HostileKind
	From   time.Duration
	Attack string // empty for all of the kind's
}

// Each kind of draw has its own random stream, so that adding a fault to a file
// does not change its traffic. A new kind goes last, or every seed would draw another workload.
const (
	streamLoadRelays = iota + 1
	streamTraffic
	streamFault
	streamHostile
	streamRoundTrip
	streamVictims
	streamChange
	streamAck
	streamTheft
	streamResend
	streamBundles
	streamBundleAcks
	streamFollowed
	streamLoss
)

func (p *Plan) stream(kind, index int) *rand.Rand {
	return rand.New(rand.NewPCG(mix(p.Seed), mix(uint64(kind)<<48|uint64(index))))
}

// mix is the SplitMix64 finalizer. It keeps streams with neighbouring seeds unrelated.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func newPlan(s Scenario, c *checker) *Plan {
	p := &Plan{Scenario: s, seating: newSeating(&s), turns: map[int]Turn{}}
	for i, load := range s.Loads {
		key := tableKey("load", i)
		relays := p.selectRelays(c, key, load.Relays, nil, p.stream(streamLoadRelays, i))
		c.require(len(relays) > 0, key+".relays", "selects no relay")
		c.require(len(relays) > 1 || load.DuplicateShare == 0, key+".duplicate_share", "needs a second relay to send to")
		p.loadRelays = append(p.loadRelays, relays)
	}
	for i, fault := range s.Faults {
		p.Outages = append(p.Outages, p.planOutage(c, i, fault))
	}
	p.planTurns(c)
	p.planChanges(c)
	return p
}

func (p *Plan) planOutage(c *checker, index int, f Fault) Outage {
	key, rng := tableKey("fault", index), p.stream(streamFault, index)
	relays, builders := p.selectRelays(c, key, f.Relays, nil, rng), p.selectBuilders(c, key, f.Builders, nil, rng)
	o := Outage{
		Kind: f.Kind, From: f.At.Duration, Until: Never, Nodes: append(relays, builders...),
		By: f.By.Duration, Cores: f.Cores, Share: f.Share, Line: Bandwidth{f.DownMbit * bytesPerMbit, f.UpMbit * bytesPerMbit},
	}
	if f.For.Duration > 0 {
		o.Until = o.From + f.For.Duration
	}
	return o
}

// planTurns gives each hostile node one kind: a draw passes over nodes that an
// earlier table took.
func (p *Plan) planTurns(c *checker) {
	taken := map[int]bool{}
	for i, h := range p.Hostile {
		key, rng := tableKey("hostile", i), p.stream(streamHostile, i)
		for _, node := range append(p.selectRelays(c, key, h.Relays, taken, rng), p.selectBuilders(c, key, h.Builders, taken, rng)...) {
			role, index := p.role(node)
			c.require(!taken[node], key+"."+role+"s", "names %s %d, which is already hostile", role, index)
			taken[node], p.turns[node] = true, Turn{Kind: h.Kind, From: h.From.Duration, Attack: h.Attack}
		}
	}
}

// role names a node as a file does.
func (p *Plan) role(node int) (role string, index int) {
	if p.IsBuilder(node) {
		return "builder", node - p.Network.Relays
	}
	return "relay", node
}

func (p *Plan) selectBuilders(c *checker, table string, s Selection, taken map[int]bool, rng *rand.Rand) []int {
	key := table + ".builders"
	c.require(s.around == everyone && !s.inShard, key, "cannot be %q, which are relays", s)
	builders, err := s.pick(span(p.Network.Relays, p.Network.Nodes()), taken, rng)
	c.require(err == nil, key, "%v", err)
	return builders
}

func (p *Plan) selectRelays(c *checker, table string, s Selection, taken map[int]bool, rng *rand.Rand) []int {
	key, pool := table+".relays", span(0, p.Network.Relays)
	if s.around != everyone {
		centres := pool
		if s.around == feedsOfBuilder {
			centres = span(p.Network.Relays, p.Network.Nodes())
		}
		c.require(s.centre < len(centres), key, "%q names index %d, but there are only %d, counted from 0", s, s.centre, len(centres))
		pool = p.Neighbours(centres[min(s.centre, len(centres)-1)])
	}
	if s.inShard {
		c.require(s.shard < p.Network.Shards, key, "%q names shard %d, but there are only %d, counted from 0", s, s.shard, p.Network.Shards)
		pool = slices.DeleteFunc(pool, func(relay int) bool { return p.Seat(relay).Shard != s.shard })
	}
	relays, err := s.pick(pool, taken, rng)
	c.require(err == nil, key, "%v", err)
	return relays
}

// Neighbours lists the relays that a node links to while the network is healthy.
func (p *Plan) Neighbours(node int) []int {
	return slices.DeleteFunc(overlay.Peers(p.seating, node), p.IsBuilder)
}

// Phases says for each node how long after a tick's start it does its tick's work. Relays
// align with builders that have the cores for it, as those with machines to themselves may.
func (p *Plan) Phases() []time.Duration {
	profile, _ := proof.ProfileNamed(p.Network.Prover)
	aligned := p.Expect.Target != "" && export.Aligns(p.seating, profile, BuilderMachineCores)
	layout, phases := overlay.NewLayout(p.seating), make([]time.Duration, p.seating.Nodes())
	for node := range phases {
		if phases[node] = layout.Phase(node); aligned && !p.IsBuilder(node) {
			_, closes := overlay.Aligned(p.seating, layout.Home(node))
			phases[node] = closes % p.Tick().Length()
		}
	}
	return phases
}

// Seat returns a relay's shard, and its place in it.
func (p *Plan) Seat(relay int) genesis.Seat { return p.seating.Seat(relay) }

func span(from, until int) []int {
	nodes := make([]int, until-from)
	for i := range nodes {
		nodes[i] = from + i
	}
	return nodes
}

// IsBuilder reports whether node is a builder.
func (p *Plan) IsBuilder(node int) bool { return node >= p.Network.Relays }

// Turn says how and when node becomes hostile, if it ever does.
func (p *Plan) Turn(node int) (Turn, bool) {
	turn, ok := p.turns[node]
	return turn, ok
}

// HostileAt reports whether node has turned hostile by t.
func (p *Plan) HostileAt(node int, t time.Duration) bool {
	turn, ok := p.turns[node]
	return ok && turn.From <= t
}

// RoundTrip is the fixed round trip between two nodes: zero if the scenario sets none.
func (p *Plan) RoundTrip(a, b int) time.Duration {
	r := p.Network.RoundTrip
	if r == nil || a == b {
		return 0
	}
	draw := mix(mix(p.Seed) ^ mix(streamRoundTrip<<48|uint64(min(a, b))<<24|uint64(max(a, b))))
	return r[0].Duration + time.Duration(draw%uint64(r[1].Duration-r[0].Duration+1))
}

// Cut reports whether what from sends to to at t is lost to a partition or a one-way fault.
func (p *Plan) Cut(from, to int, t time.Duration) bool {
	for i := range p.Outages {
		if o := &p.Outages[i]; o.ActiveAt(t) && o.Cuts(from, to) {
			return true
		}
	}
	return false
}

// Condition is the sum of the faults on one node at one moment, cuts apart.
type Condition struct {
	Killed, Paused, DiskFull bool
	Delay, Skew, SlowSync    time.Duration
	Line                     Bandwidth
}

// Condition works out what the faults do to node at t. Faults may overlap: a node
// is back only when all that stop it are undone, delays and skews add up, and
// the thinnest line counts.
func (p *Plan) Condition(node int, t time.Duration) Condition {
	var c Condition
	for i := range p.Outages {
		o := &p.Outages[i]
		if !o.ActiveAt(t) || !o.Hits(node) {
			continue
		}
		c.Killed = c.Killed || o.Kind.Kills()
		switch o.Kind {
		case Pause:
			c.Paused = true
		case DiskFull:
			c.DiskFull = true
		case Delay:
			c.Delay += o.By
		case Skew:
			c.Skew += o.By
		case SlowDisk:
			c.SlowSync += o.By
		case Line:
			c.Line = c.Line.within(o.Line)
		}
	}
	return c
}

// OutagesOf yields the outages of one kind, in the order of the file.
func (p *Plan) OutagesOf(kind FaultKind) iter.Seq[*Outage] {
	return func(yield func(*Outage) bool) {
		for i := range p.Outages {
			if o := &p.Outages[i]; o.Kind == kind && !yield(o) {
				return
			}
		}
	}
}

// Starving returns the starve whose cores node is held to at t, or nil. Of several,
// that is the one with the fewest.
func (p *Plan) Starving(node int, t time.Duration) (tightest *Outage) {
	for o := range p.OutagesOf(Starve) {
		if o.ActiveAt(t) && o.Hits(node) && (tightest == nil || o.Cores < tightest.Cores) {
			tightest = o
		}
	}
	return tightest
}

// Step is the start or the undoing of an outage.
type Step struct {
	At     time.Duration
	Outage *Outage
	Undo   bool
}

// Steps lists every start and undoing in time order. Steps at one moment keep the
// order of the file.
func (p *Plan) Steps() []Step {
	var steps []Step
	for i := range p.Outages {
		o := &p.Outages[i]
		steps = append(steps, Step{At: o.From, Outage: o})
		if o.Until != Never {
			steps = append(steps, Step{At: o.Until, Outage: o, Undo: true})
		}
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return steps
}

// End is the time of the last load, fault or turn. A run goes on past it until
// every accepted item's fate is known.
func (p *Plan) End() time.Duration {
	var end time.Duration
	for _, load := range p.Loads {
		end = max(end, load.Until.Duration)
	}
	for _, step := range p.Steps() {
		end = max(end, step.At)
	}
	for _, c := range p.changes {
		end = max(end, c.At+c.For)
	}
	for _, h := range p.Hostile {
		end = max(end, h.From.Duration)
	}
	return end
}
