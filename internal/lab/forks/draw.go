package forks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// episodes is how many times a seed strikes its network.
const episodes = 3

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
}

func (e episode) String() string {
	return fmt.Sprintf("lagging %v, killed %v, disks %v, absent %v, relays restart: %v", e.lagging, e.killed, e.fates, e.absent, e.relays)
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

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
