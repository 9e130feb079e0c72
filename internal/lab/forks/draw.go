package forks

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// episodes is how many times a seed strikes its network.
const episodes = 3

// A cast says who plays what. Builders are named by their index.
type cast struct {
	builders, shards int
	hostile          map[int]vice
	// sides has 0 or 1 for each node: which of each pair of twins it deals with.
	sides []int
}

// A vice is the rest of a scenario's [[hostile]] table, or else twins.
type vice string

const (
	// twins are two honest processes with one key, each of which reaches a part of the network. Between
	// them they equivocate and forget their locks, with no hostile code in their votes: see Bano and others, "Twins".
	twins vice = "twins"
	// Relays soon ban a builder that gives them false notices, and it then has fewer items to propose.
	proposer    vice = `kind = "propose"` + "\n" + `attack = "wrong-blocks"`
	forger      vice = `kind = "propose"`
	equivocator vice = `kind = "equivocate"`
)

// drawCast gives a hostile network as many hostile builders as the chain can bear.
func drawCast(random *rand.Rand, builders int, hostile bool) cast {
	c := cast{builders: builders, shards: 1, hostile: map[int]vice{}, sides: make([]int, 2*builders)}
	if !hostile {
		return c
	}
	c.shards += random.IntN(2)
	vices := []vice{twins, twins, proposer, forger, equivocator, equivocator}
	for _, builder := range random.Perm(builders)[:builders-chain.Quorum(builders)] {
		c.hostile[builder] = vices[random.IntN(len(vices))]
	}
	for n := range c.sides {
		if !c.twinned(n) {
			c.sides[n] = n % 2 // so each twin has relays and builders
		}
	}
	return c
}

// feedTwins moves a relay to the side of a twin that could not otherwise start to vote. It needs
// a relay of its own, or the word of over a third of the builders, which other attackers withhold.
func (c cast) feedTwins(g *genesis.Genesis) {
	for twin := c.builders; twin < len(c.sides); twin++ {
		for side := 0; side < 2 && c.twinned(twin); side++ {
			var feeds []genesis.Node
			fed, vouchers := false, 0
			for _, peer := range overlay.Peers(g, twin) {
				if g.IsRelay(peer) {
					feeds, fed = append(feeds, peer), fed || c.sides[peer] == side
				} else if c.twinned(peer) || c.hostile[peer-c.builders] == "" && c.sides[peer] == side {
					vouchers++
				}
			}
			if !fed && len(feeds) > 0 && vouchers <= c.builders-chain.Quorum(c.builders) {
				c.sides[feeds[0]] = side
			}
		}
	}
}

func (c cast) twinned(n genesis.Node) bool { return c.hostile[n-c.builders] == twins }

func (c cast) String() string {
	return fmt.Sprintf("%d builders, %d shards, hostile %q", c.builders, c.shards, c.vices())
}

func (c cast) vices() (vices []string) {
	for _, builder := range slices.Sorted(maps.Keys(c.hostile)) {
		vices = append(vices, fmt.Sprint(builder, ": ", strings.NewReplacer(`kind = `, "", "\nattack =", "", `"`, "").Replace(string(c.hostile[builder]))))
	}
	return vices
}

// scenario describes the network. Its load is only there to be valid: the run makes its own.
func (c cast) scenario() []byte {
	file := fmt.Appendf(nil, `name = "forks"
seed = 1
load = [{from = "0s", until = "1h", items_per_s = 1, lifetime = ["10s", "10s"]}]
network = {relays = %d, builders = %[1]d, shards = %d, prover = "free", rated_items_per_s = 100, block_interval = "%v"}
`, c.builders, c.shards, blockInterval)
	for _, builder := range slices.Sorted(maps.Keys(c.hostile)) {
		if v := c.hostile[builder]; v != twins {
			file = fmt.Appendf(file, "[[hostile]]\nbuilders = \"%d\"\n%s\n", builder, v)
		}
	}
	return file
}

// A fate is what happens to a builder's disk while it is down.
type fate string

const (
	old     fate = "old"     // one of its backups
	empty   fate = "empty"   // nothing
	damaged fate = "damaged" // some files flipped, truncated or deleted
	foreign fate = "foreign" // another builder's backup
)

// An episode is one strike at the chain. Builders are named by their index.
type episode struct {
	// lagging builders are stopped first, and the chain goes on without them.
	lagging []int
	frozen  bool // they are paused, and not killed
	// Every disk is backed up before each of these waits.
	waits [2]time.Duration
	// killed builders then die together. Those that have a fate lose their disks to it.
	killed []int
	fates  map[int]fate
	relays bool // they all restart too, on their own disks
	// absent builders stay down until the rest have had time to go on without them.
	absent []int

	// behind relays are away from the start, and come back with the builders. Those that are away go as the builders die, and come back last.
	behind, away []int
	cut          bool // they are frozen, and not killed
}

func (e episode) String() string {
	return fmt.Sprintf("lagging %v, killed %v, disks %v, absent %v; relays restart: %v, behind %v, away %v, cut off: %v",
		e.lagging, e.killed, e.fates, e.absent, e.relays, e.behind, e.away, e.cut)
}

// draw leans towards what is hard: many disks lost at once, while the builders that know most are away.
func draw(random *rand.Rand, builders int) episode {
	spare := builders - chain.Quorum(builders)
	order := random.Perm(builders)
	e := episode{
		lagging: order[:min(spare, random.IntN(spare+2))],
		frozen:  random.IntN(3) == 0,
		waits:   [2]time.Duration{between(random, 2*time.Second, 4*time.Second), between(random, 0, 2*time.Second)},
		relays:  random.IntN(4) == 0,
		fates:   map[int]fate{},
	}
	active := order[len(e.lagging):]
	e.killed = active[:min(len(active), 1+random.IntN(2*len(active)))]
	e.absent = e.killed[:min(spare, len(e.killed), random.IntN(spare+2))]

	// Disks are lost from the other end of the list, so the absent keep theirs longest.
	losers := slices.Concat(e.lagging, e.killed)
	if e.frozen {
		losers = e.killed
	}
	lost := min(len(losers), random.IntN(len(losers)+1)+random.IntN(2))
	fates := []fate{old, old, old, empty, damaged, damaged, foreign}
	same, all := random.IntN(2) == 0, fates[random.IntN(len(fates))]
	for _, builder := range losers[len(losers)-lost:] {
		if e.fates[builder] = all; !same {
			e.fates[builder] = fates[random.IntN(len(fates))]
		}
	}
	return e
}

// addOutage takes away some relays, and then in their place all or most of those that know more. Every other time, no builder then has a good disk.
func (e *episode) addOutage(random *rand.Rand, relays int) {
	order, behind := random.Perm(relays), 1+min(random.IntN(relays-1), random.IntN(relays-1))
	e.behind, e.away, e.cut = order[:behind], order[behind:relays-random.IntN(4)/3], random.IntN(2) == 0
	if random.IntN(2) == 0 {
		e.lagging, e.absent, e.killed = nil, nil, order // there are as many builders
		all := []fate{old, empty}[random.IntN(2)]
		for _, builder := range e.killed {
			e.fates[builder] = all
		}
	}
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
