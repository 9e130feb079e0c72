package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Limits on a file. They are far above any run that fits a real cluster, and keep
// node numbers, item numbers and times in milliseconds inside the record's types.
const (
	maxBuilders  = 1_000
	maxSends     = 100_000_000
	maxSenders   = 10_000_000
	maxSkew      = 10.0
	maxExtraWork = 10.0
	maxCores     = 100_000
	// A line is from a modem's to a data centre's.
	minMbit, maxMbit = 0.01, 100_000.0
	// A machine that has less than a twentieth of its time is as good as paused.
	minStolen, maxStolen = 0.01, 0.95
	maxTime              = 7 * 24 * time.Hour
)

const (
	defaultProver      = "rated"
	defaultSenders     = 10_000
	defaultLoggedShare = 0.5
	defaultMostSingles = 4000
)

func (c *checker) fillDefaults(s *Scenario) {
	if s.Network.Prover == "" && !c.has("network.prover") {
		s.Network.Prover = defaultProver
	}
	if s.Network.Shards == 0 && !c.has("network.shards") {
		s.Network.Shards = 1
	}
	if s.Network.FanIn == 0 && !c.has("network.fan_in") {
		s.Network.FanIn = 2 * genesis.Rings
	}
	for i := range s.Loads {
		load := &s.Loads[i]
		if !load.Relays.isSet() {
			load.Relays = selectAll
		}
		if load.Senders == 0 && !c.has(tableKey("load", i)+".senders") {
			load.Senders = defaultSenders
		}
		if load.LoggedShare == 0 && !c.has(tableKey("load", i)+".logged_share") {
			load.LoggedShare = defaultLoggedShare
		}
		if load.BundleItems == nil {
			load.BundleItems = []int{2, item.MaxBundle}
		}
		if load.MostSinglesPerS == 0 && !c.has(tableKey("load", i)+".most_singles_per_s") {
			load.MostSinglesPerS = defaultMostSingles
		}
	}
}

func (c *checker) checkScenario(s *Scenario) {
	c.require(s.Name != "", "name", "is missing")
	c.checkNetwork(s.Network)
	sends := 0.0
	for i, load := range s.Loads {
		key := tableKey("load", i)
		c.checkLoad(key, load)
		sends += load.ItemsPerS * (load.Until.Duration - load.From.Duration).Seconds() * (1 + load.DuplicateShare + load.InvalidShare)
		c.require(sends <= maxSends, key+".items_per_s", "brings the run to %.0f sends, over the limit of %d", sends, maxSends)
	}
	for i, fault := range s.Faults {
		c.checkFault(tableKey("fault", i), fault)
		c.require(fault.Kind != Starve && fault.Kind != Steal || !s.Network.ProverSocket, tableKey("fault", i)+".kind", "would not starve a prover in its own process")
	}
	for i, hostile := range s.Hostile {
		c.checkHostile(tableKey("hostile", i), hostile, s.Network)
	}
	for i, change := range s.Changes {
		c.checkChange(tableKey("change", i), change, s.Network)
	}
	c.checkRaises(s)
	c.checkFinal("expect.final_p50_ms", s.Expect.FinalP50Ms, s.Network)
	c.checkFinal("expect.final_p99_ms", s.Expect.FinalP99Ms, s.Network)
	if c.checkExpect(s.Expect); s.Expect.MaxExtraWork != nil {
		c.checkSlowing(s)
	}
	if mark := s.KnownBug; mark != nil {
		c.require(mark.Number > 0 && len(mark.Violations) > 0, "known_bug", "needs a number and its violations")
		for violation := range mark.Most {
			c.require(slices.Contains(mark.Violations, violation), "known_bug.most", "has %q, which is not among the violations", violation)
		}
		c.require(slices.Contains([]knownbug.Harm{knownbug.Service, knownbug.Loss, knownbug.Wrong}, mark.Harm), "known_bug.harm", "must be %q or %q, or be left out", knownbug.Loss, knownbug.Wrong)
	}
}

func (c *checker) checkNetwork(n Network) {
	within(c, "network.relays", n.Relays, 1, set.MaxOrigins)
	within(c, "network.builders", n.Builders, 1, maxBuilders)
	c.require(n.Builders <= 2*n.Relays, "network.builders", "is %d, but %d relays can feed only two each", n.Builders, n.Relays)
	within(c, "network.shards", n.Shards, 1, min(n.Relays, set.MaxShards))
	within(c, "network.fan_in", n.FanIn, genesis.Rings, 2*genesis.Rings)
	c.require(!n.QuietMesh || n.Shards > 1 && n.FanIn == genesis.Rings && !n.Lockstep, "network.quiet_mesh", "needs 2 shards or more, a fan_in of %d, and no lockstep", genesis.Rings)
	_, err := proof.ProfileNamed(n.Prover)
	c.require(err == nil, "network.prover", "is unknown (%v)", err)
	within(c, "network.rated_items_per_s", n.RatedItemsPerS, 1, maxSends)
	within(c, "network.block_interval", n.BlockInterval.Duration, 0, maxTime)
	tick := cmp.Or(n.Tick.Duration, set.DefaultTick)
	within(c, "network.tick", tick, genesis.ShortestTick, genesis.LongestTick)
	c.require(tick%time.Millisecond == 0, "network.tick", "is %v, which is not whole milliseconds", tick)
	within(c, "network.fold_ms", n.FoldMs, 0, set.Cadence(tick).Of(genesis.Delivery).Milliseconds())
	if kib := n.ProofKiB; kib != nil {
		c.require(len(kib) == 2 && genesis.SmallestProof>>10 <= kib[0] && kib[0] <= kib[1] && kib[1] <= genesis.LargestProof>>10,
			"network.proof_kib", "is %v, want the least and the most, from %d to %d", kib, genesis.SmallestProof>>10, genesis.LargestProof>>10)
	}
	if every := n.ProverKilledEvery.Duration; every != 0 {
		c.require(n.ProverSocket, "network.prover_killed_every", "needs prover_socket")
		within(c, "network.prover_killed_every", every, time.Second, maxTime)
	}
	within(c, "network.most_cores", n.MostCores, 0, maxCores)
	within(c, "network.pool_items", n.PoolItems, 0, maxSends)
	within(c, "network.keep_batches", n.KeepBatches, 0, maxSends)
	within(c, "network.loss_percent", n.LossPercent, 0, 20)
	if n.RoundTrip != nil {
		c.checkRange("network.round_trip", n.RoundTrip, 0, time.Minute)
	}
}

func (c *checker) checkLoad(key string, l Load) {
	within(c, key+".from", l.From.Duration, 0, maxTime)
	within(c, key+".until", l.Until.Duration, l.From.Duration+time.Millisecond, maxTime)
	c.require(l.ItemsPerS > 0, key+".items_per_s", "is %v, but must be more than 0", l.ItemsPerS)
	within(c, key+".relay_skew", l.RelaySkew, 0, maxSkew)
	within(c, key+".senders", l.Senders, 1, maxSenders)
	within(c, key+".sender_skew", l.SenderSkew, 0, maxSkew)
	c.checkRange(key+".lifetime", l.Lifetime, time.Millisecond, item.MaxLifetime)
	within(c, key+".logged_share", l.LoggedShare, 0, 1)
	within(c, key+".blob_share", l.BlobShare, 0, 1)
	within(c, key+".duplicate_share", l.DuplicateShare, 0, 1)
	within(c, key+".invalid_share", l.InvalidShare, 0, maxSends)
	within(c, key+".bundle_share", l.BundleShare, 0, 1)
	within(c, key+".most_singles_per_s", l.MostSinglesPerS, 0, maxSends)
	c.require(l.Fees == nil || len(l.Fees) == 2 && 1 <= l.Fees[0] && l.Fees[0] <= l.Fees[1], key+".fees", "is %v, want the least and the most, from 1", l.Fees)
	sizes := l.BundleItems
	c.require(len(sizes) == 2 && 2 <= sizes[0] && sizes[0] <= sizes[1] && sizes[1] <= item.MaxBundle,
		key+".bundle_items", "is %v, want the least and the most, from 2 to %d", sizes, item.MaxBundle)
}

func (c *checker) checkFault(key string, f Fault) {
	oneOf(c, key+".kind", f.Kind, slices.Concat(FaultKinds, ShortageKinds, TenancyKinds))
	within(c, key+".at", f.At.Duration, 0, maxTime)
	if f.For.Duration != 0 || c.has(key+".for") {
		within(c, key+".for", f.For.Duration, time.Millisecond, maxTime)
	}
	c.require(f.Relays.isSet() || f.Builders.isSet(), key, "needs relays, builders or both")
	switch f.Kind {
	case Delay, SlowDisk:
		within(c, key+".by", f.By.Duration, time.Millisecond, maxTime)
	case Skew:
		c.require(f.By.Duration != 0, key+".by", "must say how far the clocks are off")
		within(c, key+".by", f.By.Duration, -maxTime, maxTime)
	default:
		c.require(f.By.Duration == 0, key+".by", "applies only to skew, delay and slow-disk, not to %s", f.Kind)
	}
	if f.Kind == Starve {
		within(c, key+".cores", f.Cores, 1, maxCores)
	} else {
		c.require(f.Cores == 0, key+".cores", "applies only to starve, not to %s", f.Kind)
	}
	if f.Kind == Steal {
		within(c, key+".share", f.Share, minStolen, maxStolen)
	} else {
		c.require(f.Share == 0, key+".share", "applies only to steal, not to %s", f.Kind)
	}
	c.checkRate(key+".down_mbit", f.Kind, f.DownMbit)
	c.checkRate(key+".up_mbit", f.Kind, f.UpMbit)
}

func (c *checker) checkHostile(key string, h Hostile, n Network) {
	kinds, attacks := RelayKinds, Attacks
	if h.Builders.isSet() {
		kinds, attacks = BuilderKinds, BuilderAttacks
	}
	c.require(h.Relays.isSet() != h.Builders.isSet(), key, "needs either relays or builders")
	oneOf(c, key+".kind", h.Kind, kinds)
	c.require(h.Kind != Propose || n.HasChain(), key+".kind", "needs a chain to propose to, and network.block_interval is 0")
	if h.Attack != "" || c.has(key+".attack") {
		oneOf(c, key+".attack", h.Attack, attacks[h.Kind])
	}
	within(c, key+".from", h.From.Duration, 0, maxTime)
}

func (c *checker) checkRate(key string, kind FaultKind, mbit float64) {
	if kind == Line {
		within(c, key, mbit, minMbit, maxMbit)
	} else {
		c.require(mbit == 0, key, "applies only to line, not to %s", kind)
	}
}

func (c *checker) checkFinal(key string, most *float64, n Network) {
	if most != nil {
		c.require(*most > 0, key, "is %v, but must be more than 0", *most)
		c.require(n.HasChain(), key, "needs a chain: set network.block_interval")
	}
}

func (c *checker) checkExpect(e Expect) {
	if e.Target != "" || c.has("expect.target") {
		oneOf(c, "expect.target", e.Target, Targets)
	}
	if e.MinAccepted != nil {
		within(c, "expect.min_accepted", *e.MinAccepted, 0, maxSends)
	}
	if e.MaxRefusedWithinRating != nil {
		within(c, "expect.max_refused_within_rating", *e.MaxRefusedWithinRating, 0, 1)
	}
	if e.MaxRefusedShare != nil {
		within(c, "expect.max_refused_share", *e.MaxRefusedShare, 0, 1)
	}
	if e.MaxExpired != nil {
		within(c, "expect.max_expired", *e.MaxExpired, 0, math.MaxInt)
	}
	if e.P99Ticks != nil {
		c.require(*e.P99Ticks > 0, "expect.p99_ticks", "is %v, but must be more than 0", *e.P99Ticks)
	}
}

// checkSlowing makes sure that there is work to compare: 10 s of it before the faults, and as much from 10 s after them.
func (c *checker) checkSlowing(s *Scenario) {
	const key, before, after = "expect.max_extra_work", 10 * time.Second, 20 * time.Second
	within(c, key, *s.Expect.MaxExtraWork, 0, maxExtraWork)
	from, until := s.Slowed()
	c.require(len(s.Faults) > 0 && len(s.Hostile)+len(s.Changes) == 0 && until != Never, key, "needs faults that end, and no hostile node or change")
	for _, load := range s.Loads {
		steady := load.From.Duration+before <= from.Truncate(time.Second) && until <= load.Until.Truncate(time.Second)-after
		c.require(steady, key, "needs every load to run from %v before the faults until %v after them", before, after)
	}
}

func (c *checker) checkRange(key string, r []Duration, least, most time.Duration) {
	c.require(len(r) == 2, key, "must be two durations, the least and the most")
	if len(r) == 2 {
		within(c, key, r[0].Duration, least, most)
		within(c, key, r[1].Duration, r[0].Duration, most)
	}
}
