package hostile

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// An attack is one way to misbehave on a link. Any of its parts may be missing,
// but within a kind either all attacks compose or none does.
type attack struct {
	kind scenario.HostileKind
	name string

	// compose returns this tick's offer and proof, in one or more versions that
	// are dealt out among the peers. A version with no proof is only offered.
	compose func(*author) []proof.Aggregate
	// rewrite returns what to send in place of a message, or nil.
	rewrite func(*traitor, *link, wire.Message) wire.Message
	// eachTick sends things unasked.
	eachTick func(*traitor, *link)
	// deaf attacks read nothing, and never hang up.
	deaf bool
}

var attacks = []*attack{
	{kind: scenario.Forge, name: "flipped-bit", compose: flipBit},
	{kind: scenario.Forge, name: "unproven-items", compose: plantUnderProof},
	{kind: scenario.Forge, name: "squatting", compose: squat},
	{kind: scenario.Forge, name: "item-proof", compose: passOffItemProof},
	{kind: scenario.Forge, name: "false-prints", compose: truth, rewrite: falsifyPrints},

	{kind: scenario.Withhold, name: "no-answer", rewrite: answering(ignore)},
	{kind: scenario.Withhold, name: "empty-answer", rewrite: answering(omit)},
	{kind: scenario.Withhold, name: "late-answer", rewrite: answering(delay(4 * set.TickLength))},
	{kind: scenario.Withhold, name: "slow-answer", rewrite: answering(delay(set.TickLength / 2))},
	{kind: scenario.Withhold, name: "wrong-answer", rewrite: answering(substitute)},
	{kind: scenario.Withhold, name: "no-proof", rewrite: dropProofs},

	{kind: scenario.Equivocate, name: "rival-segments", compose: equivocate},

	{kind: scenario.Replay, name: "old-proof", compose: repeatOld},
	{kind: scenario.Replay, name: "seesaw", compose: seesaw},
	{kind: scenario.Replay, name: "hoarding", compose: hoard},
	{kind: scenario.Replay, name: "all-expired", compose: denyAll, rewrite: runFast},

	{kind: scenario.Flood, name: "full-segments", compose: flood},

	{kind: scenario.Garbage, name: "repeated-pulls", deaf: true, rewrite: ignoreAll, eachTick: pullAgain},
	{kind: scenario.Garbage, name: "malformed", eachTick: sendMalformed},
	{kind: scenario.Garbage, name: "oversized", eachTick: sendOversized},
	{kind: scenario.Garbage, name: "too-often", rewrite: stutter},
	{kind: scenario.Garbage, name: "out-of-turn", eachTick: sendUnasked},
	{kind: scenario.Garbage, name: "extreme-values", eachTick: sendExtremes},

	{kind: scenario.Silent, name: "mute", deaf: true, rewrite: ignoreAll},
	{kind: scenario.Silent, name: "beats-only", deaf: true, rewrite: ignoreAll, eachTick: beat},
}

// Attacks names the attacks of a kind.
func Attacks(kind scenario.HostileKind) (names []string) {
	for _, a := range attacks {
		if a.kind == kind {
			names = append(names, a.name)
		}
	}
	return names
}

// Forging.

func truth(a *author) []proof.Aggregate { return []proof.Aggregate{a.honest} }

func flipBit(a *author) []proof.Aggregate {
	lie := a.honest
	lie.Proof = slices.Clone(lie.Proof)
	lie.Proof[a.random.IntN(len(lie.Proof))] ^= 1
	return []proof.Aggregate{lie}
}

// plantUnderProof sends a good proof, of a set that lacks one of the segments offered.
func plantUnderProof(a *author) []proof.Aggregate {
	return []proof.Aggregate{{Set: a.planted(a.cfg.Node.Self), Cutoff: a.honest.Cutoff, Proof: a.honest.Proof}}
}

// squat offers and delivers false segments in other relays' names, and sends no
// proof by which it could be convicted.
func squat(a *author) []proof.Aggregate {
	return []proof.Aggregate{{Set: a.planted(a.random.IntN(len(a.cfg.Node.Genesis.Relays))), Cutoff: a.now}}
}

func passOffItemProof(a *author) []proof.Aggregate {
	lie := a.honest
	lie.Proof = a.own(a.invent(set.Name{}, shape{items: 1, lifetime: time.Minute})).Parts[0].Proof
	return []proof.Aggregate{lie}
}

// falsifyPrints makes true segments look like rivals, under a proof that verifies.
func falsifyPrints(t *traitor, _ *link, message wire.Message) wire.Message {
	offer, ok := message.(*wire.Offer)
	if !ok {
		return message
	}
	for _, row := range offer.Rows { // the traitor's own offer, which nobody has yet
		for i := range row.Prints {
			row.Prints[i] = set.Print(t.random.Uint32())
		}
	}
	return offer
}

// Withholding.

// answering makes a peer pull all that it wants, and changes the answers.
func answering(answer func(*traitor, *link, *wire.Segments) wire.Message) func(*traitor, *link, wire.Message) wire.Message {
	return func(t *traitor, l *link, message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Offer:
			bare := *m
			bare.Pushed = nil
			return &bare
		case *wire.Segments:
			return answer(t, l, m)
		}
		return message
	}
}

func ignore(*traitor, *link, *wire.Segments) wire.Message { return nil }

func omit(_ *traitor, _ *link, m *wire.Segments) wire.Message {
	if m.More {
		return nil
	}
	return &wire.Segments{}
}

func delay(by time.Duration) func(*traitor, *link, *wire.Segments) wire.Message {
	return func(t *traitor, l *link, m *wire.Segments) wire.Message {
		l.kept = append(l.kept, kept{m, t.now.Steady + by})
		return nil
	}
}

// substitute changes the last byte of each segment's last item.
func substitute(_ *traitor, _ *link, m *wire.Segments) wire.Message {
	wrong := &wire.Segments{More: m.More}
	for _, s := range m.Segments {
		if bodies := slices.Clone(s.Bodies()); len(bodies) > 0 {
			bodies[len(bodies)-1] ^= 1
			if altered, err := set.NewSegment(s.Name(), s.Demand(), bodies); err == nil {
				s = altered
			}
		}
		wrong.Segments = append(wrong.Segments, s)
	}
	return wrong
}

func dropProofs(_ *traitor, _ *link, message wire.Message) wire.Message {
	if _, ok := message.(*wire.Proof); ok {
		return nil
	}
	return message
}

// Equivocating and flooding.

func equivocate(a *author) []proof.Aggregate {
	return a.columns(3, shape{items: 2, payload: 100, lifetime: 10 * time.Second, demand: 2})
}

// flood fills every segment to the ceiling with the largest, longest-lived
// items. Half of the flooders overstate their demand, and the others hide it.
func flood(a *author) []proof.Aggregate {
	return a.columns(1, shape{
		items: a.cfg.Node.Genesis.SegmentCeiling(), payload: item.MaxPayload, lifetime: item.MaxLifetime - time.Second,
		demand: uint16(a.cfg.Node.Self%2) * math.MaxUint16,
	})
}

// Replaying.

// oldTicks is long enough for much of a set to have expired or been included.
const oldTicks = 30

func repeatOld(a *author) []proof.Aggregate { return []proof.Aggregate{a.remembered(oldTicks)} }

// seesaw takes back what it offered a tick ago, and brings back what is gone.
func seesaw(a *author) []proof.Aggregate {
	if old := a.remembered(oldTicks); set.TickAt(a.now)%2 == 0 {
		return []proof.Aggregate{old}
	}
	return truth(a)
}

// hoard stays up to date, but keeps each row at its largest, under a cutoff from long ago.
func hoard(a *author) []proof.Aggregate {
	if a.past == nil {
		a.past = []proof.Aggregate{a.honest}
	}
	last := a.past[0]
	rows := slices.DeleteFunc(slices.Clone(a.honest.Set.Rows()), func(r *set.Row) bool {
		return len(r.Segments()) <= len(last.Set.Row(r.Tick()).Segments())
	})
	grown := setOf(slices.Clone(rows))
	for _, r := range last.Set.Rows() {
		if grown.Row(r.Tick()) == nil && r.Tick() > set.TickAt(a.now)-wire.MaxRows+8 {
			rows = append(rows, r)
		}
	}
	a.past[0] = a.fold(setOf(rows), last.Cutoff, nil, a.honest, last)
	return slices.Clone(a.past)
}

// denyAll proves, truthfully, a set whose cutoff is after every expiry.
func denyAll(a *author) []proof.Aggregate {
	return []proof.Aggregate{a.fold(a.honest.Set, a.now.Add(time.Hour), nil, a.honest)}
}

func runFast(_ *traitor, _ *link, message wire.Message) wire.Message {
	if b, ok := message.(*wire.Beat); ok {
		fast := *b
		fast.Time = b.Time.Add(time.Hour)
		return &fast
	}
	return message
}

// Silence.

func ignoreAll(*traitor, *link, wire.Message) wire.Message { return nil }

func beat(t *traitor, l *link) { t.send(l, &wire.Beat{Time: t.now.Wall, Wanted: true}) }
