package hostile

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/proof"
)

// An attack is one way to misbehave. Any of its parts may be missing, but of the
// attacks that one relay has, either all compose or none does.
type attack struct {
	name string

	// compose returns this tick's offer and proof, in one or more versions that
	// are dealt out among the peers. A version with no proof is only offered.
	compose func(*author) []proof.Aggregate
	// prompt attacks compose as soon as the honest machine has folded, and only then.
	prompt bool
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
}

// A kind is a family of attacks. A relay tries a different one on each link.
type kind struct {
	attacks []*attack
	// oneEach deals the attacks out among the kind's relays instead: each has one
	// column, and would equivocate if it filled that in several ways.
	oneEach bool
	// onlyRaids leaves the honest machine no links at all.
	onlyRaids bool
}

var kinds = map[scenario.HostileKind]kind{
	scenario.Forge:      {attacks: forgeAttacks},
	scenario.Withhold:   {attacks: withholdAttacks},
	scenario.Equivocate: {attacks: equivocateAttacks},
	scenario.Replay:     {attacks: replayAttacks},
	scenario.Flood:      {attacks: floodAttacks, oneEach: true},
	scenario.Garbage:    {attacks: garbageAttacks},
	scenario.Silent:     {attacks: silentAttacks},
	scenario.Stall:      {attacks: stallAttacks, onlyRaids: true},
	scenario.Squat:      {attacks: squatAttacks, oneEach: true},
	scenario.Lie:        {attacks: lieAttacks, oneEach: true},
	scenario.Censor:     {attacks: censorAttacks},
	scenario.Random:     {attacks: randomAttacks},
}

// Attacks names the attacks of a kind.
func Attacks(kind scenario.HostileKind) (names []string) {
	for _, a := range kinds[kind].attacks {
		names = append(names, a.name)
	}
	return names
}

// chosen returns the attacks that one relay has.
func chosen(cfg Config) []*attack {
	turn, _ := cfg.Plan.Turn(cfg.Node.Self)
	k := kinds[turn.Kind]
	i := slices.Index(Attacks(turn.Kind), cmp.Or(cfg.Attack, turn.Attack))
	if i < 0 && k.oneEach {
		i = int((cfg.Plan.Seed + uint64(cfg.Plan.Rank(cfg.Node.Self))) % uint64(len(k.attacks)))
	}
	if i < 0 {
		return k.attacks
	}
	return k.attacks[i : i+1]
}
