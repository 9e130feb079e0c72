package hostile

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/proof"
)

// An attack is one way to misbehave. Any of its parts may be missing.
type attack struct {
	name    string
	towards audience // everyone, if it is not set

	// compose returns this tick's offer and proof, in one or more versions that
	// are dealt out among the peers. A version with no proof is only offered.
	compose func(*author) []proof.Aggregate
	// prompt attacks compose as soon as the honest machine has folded, and only then.
	prompt bool
	// afresh attacks describe each set from nothing, under a new salt.
	afresh bool
	// rewrite returns what to send in place of a message, or nil.
	rewrite func(*traitor, *link, wire.Message) wire.Message
	// restore returns what the honest machine is to hear in place of a message.
	restore func(*traitor, *link, wire.Message) wire.Message
	// eachTick sends things unasked.
	eachTick func(*traitor, *link)
	// deaf attacks read nothing, and never hang up.
	deaf bool

	// intrude begins the attack on a link that the honest machine knows nothing of.
	intrude func(*intrusion) intruder

	// propose returns the effect to have in place of a builder's proposal, or nil.
	propose func(*traitor, core.Proposed) core.Effect
}

// none is for a peer that no attack is for.
var none = new(attack)

// betrays reports whether the attack does anything on the honest machine's links.
func (a *attack) betrays() bool {
	return a.compose != nil || a.rewrite != nil || a.restore != nil || a.eachTick != nil
}

func (a *attack) intrudes() bool { return a.intrude != nil }

func (a *attack) begin(in *intrusion) intruder {
	if a == none {
		return idler{in}
	}
	return a.intrude(in)
}

// An audience is one role, or both.
type audience uint8

const (
	relays audience = 1 << iota
	builders
	everyone = relays | builders
)

func (a audience) has(plan *scenario.Plan, node genesis.Node) bool {
	if plan.IsBuilder(node) {
		return a&builders != 0
	}
	return a&relays != 0
}

// towardsBuilders returns copies of some attacks that leave relays alone.
func towardsBuilders(attacks ...*attack) (copies []*attack) {
	for _, a := range attacks {
		c := *a
		c.towards = builders
		copies = append(copies, &c)
	}
	return copies
}

// A kind is a family of attacks. A node tries a different one on each link.
type kind struct {
	attacks []*attack
	// variants are used only where they are named.
	variants []*attack
	// oneEach deals the attacks out among the kind's relays instead: each has one
	// column, and would equivocate if it filled that in several ways.
	oneEach bool
	// seizes leaves the honest machine no links to these nodes: they are all for raids.
	seizes audience
}

var relayKinds = map[scenario.HostileKind]kind{
	scenario.Forge:      {attacks: forgeAttacks},
	scenario.Withhold:   {attacks: withholdAttacks},
	scenario.Equivocate: {attacks: equivocateAttacks},
	scenario.Replay:     {attacks: replayAttacks},
	scenario.Flood:      {attacks: floodAttacks, oneEach: true},
	scenario.Garbage:    {attacks: garbageAttacks},
	scenario.Silent:     {attacks: silentAttacks},
	scenario.Stall:      {attacks: stallAttacks, variants: stallVariants, seizes: everyone},
	scenario.Squat:      {attacks: squatAttacks, oneEach: true},
	scenario.Lie:        {attacks: lieAttacks, variants: lieVariants, oneEach: true},
	scenario.Censor:     {attacks: censorAttacks, variants: censorVariants},
	scenario.Random:     {attacks: randomAttacks, variants: randomVariants},
	scenario.Amplify:    {attacks: amplifyAttacks, seizes: builders},
}

var builderKinds = map[scenario.HostileKind]kind{
	scenario.Forge:      {attacks: builderForgeAttacks},
	scenario.Withhold:   {attacks: builderWithholdAttacks},
	scenario.Equivocate: {attacks: builderEquivocateAttacks},
	scenario.Replay:     {attacks: builderReplayAttacks},
	scenario.Flood:      {attacks: builderFloodAttacks, variants: builderFloodVariants},
	scenario.Garbage:    {attacks: garbageAttacks},
	scenario.Silent:     {attacks: silentAttacks},
	scenario.Stall:      {attacks: builderStallAttacks, seizes: relays},
	scenario.Squat:      {attacks: builderSquatAttacks},
	scenario.Lie:        {attacks: builderLieAttacks},
	scenario.Censor:     {attacks: builderCensorAttacks, variants: builderCensorVariants},
	scenario.Random:     {attacks: randomAttacks, variants: randomVariants},
	scenario.Amplify:    {attacks: builderAmplifyAttacks, seizes: builders},
	scenario.Propose:    {attacks: proposeAttacks},
}

// Attacks names the attacks of a kind of relay.
func Attacks(kind scenario.HostileKind) []string { return relayKinds[kind].names() }

// BuilderAttacks names the attacks of a kind of builder.
func BuilderAttacks(kind scenario.HostileKind) []string { return builderKinds[kind].names() }

func (k kind) names() (names []string) {
	for _, a := range slices.Concat(k.attacks, k.variants) {
		names = append(names, a.name)
	}
	return names
}

func kindOf(cfg Config) kind {
	turn, _ := cfg.Plan.Turn(cfg.Node.Self)
	if cfg.isBuilder() {
		return builderKinds[turn.Kind]
	}
	return relayKinds[turn.Kind]
}

// chosen returns the attacks that one node has, in a list of its own.
func chosen(cfg Config) []*attack {
	turn, _ := cfg.Plan.Turn(cfg.Node.Self)
	k := kindOf(cfg)
	i := slices.Index(k.names(), cmp.Or(cfg.Attack, turn.Attack))
	if i < 0 && k.oneEach {
		i = int((cfg.Plan.Seed + uint64(cfg.Plan.Rank(cfg.Node.Self))) % uint64(len(k.attacks)))
	}
	if i < 0 {
		return slices.Clone(k.attacks)
	}
	return []*attack{slices.Concat(k.attacks, k.variants)[i]}
}

// choose returns the index of the attack for a peer's so-manyth link, among those that suit; or of none.
func (t *traitor) choose(peer genesis.Node, turn int, suits func(*attack) bool) int {
	var choices []int
	for i, a := range t.attacks {
		if suits(a) && cmp.Or(a.towards, everyone).has(t.cfg.Plan, peer) {
			choices = append(choices, i)
		}
	}
	if choices == nil {
		return len(t.attacks) - 1
	}
	return choices[(t.cfg.Node.Self+peer+turn)%len(choices)]
}
