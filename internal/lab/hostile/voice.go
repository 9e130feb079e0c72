package hostile

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// voice is the state of a traitor that offers sets of its own making in place of
// the honest machine's. It takes over between two ticks, when each peer has had
// an offer and its proof, and starts afresh on the same links.
type voice struct {
	honest    proof.Aggregate // the honest machine's latest; of a builder's, the young rows
	authors   []*author       // one for each attack; a running task owns them all
	speaking  bool
	composing bool
}

// overheard is the result of the honest machine's fold, and what it proved.
type overheard struct {
	result    core.Event
	aggregate proof.Aggregate
}

// composed is, for each attack, the versions of this tick's offer and proof.
type composed [][]proof.Aggregate

type eavesdropper struct {
	proof.System
	aggregate proof.Aggregate
}

func (e *eavesdropper) Fold(f proof.Fold) (proof.Proof, error) {
	p, err := e.System.Fold(f)
	e.aggregate = proof.Aggregate{Set: f.Output, Cutoff: f.Cutoff, Proof: p}
	return p, err
}

func eavesdrop(task core.Task) core.Task {
	return core.Task{Lane: task.Lane, Run: func(system proof.System) core.Event {
		e := &eavesdropper{System: system}
		result := task.Run(e)
		return overheard{result, e.aggregate}
	}}
}

func (t *traitor) overhear(e overheard, turned bool) {
	if e.aggregate.Proof == nil {
		return
	}
	if t.honest = e.aggregate; t.cfg.isBuilder() {
		t.honest = t.young(t.honest)
	}
	if t.prompt() {
		t.compose()
	}
	if t.speaking || !turned || !slices.ContainsFunc(t.attacks, func(a *attack) bool { return a.compose != nil }) {
		return
	}
	t.speaking = true
	for _, l := range t.links {
		if t.attacks[l.attack].compose != nil {
			l.sender, l.told[0] = t.cfg.newOfferer(l.salt), t.honest.Set
		}
	}
}

func (t *traitor) prompt() bool { return t.attacks[0].prompt }

// young cuts a builder's aggregate down to the newest rows that one export holds.
func (t *traitor) young(a proof.Aggregate) proof.Aggregate {
	var rows []*set.Row
	weight := wire.MaxExportBytes(t.cfg.Node.Genesis)
	for _, row := range slices.Backward(a.Set.Rows()) {
		if !spend(&weight, (&wire.Segments{Segments: row.Segments()}).Bytes()) {
			break
		}
		rows = append(rows, row)
	}
	return t.cfg.fold(setOf(rows), a.Cutoff, nil, a)
}

func (t *traitor) compose() {
	if !t.speaking || t.composing {
		return
	}
	t.composing = true
	attacks, authors, honest, now, victims := t.attacks, t.authors, t.honest, t.now.Wall, t.victims
	t.effects = append(t.effects, core.Task{Lane: core.LaneSpare, Run: func(proof.System) core.Event {
		versions := make(composed, len(attacks))
		for i, a := range authors {
			if a.honest, a.now, a.victims = honest, now, victims; attacks[i].compose != nil {
				versions[i] = attacks[i].compose(a)
			}
		}
		return versions
	}})
}

func (t *traitor) speak(versions composed) {
	t.composing = false
	for _, l := range t.links {
		if l.sender == nil || !l.subscribed && !t.cfg.isBuilder() {
			continue
		}
		a := versions[l.attack][l.peer%len(versions[l.attack])]
		var message wire.Message = &wire.Export{Cutoff: a.Cutoff, Set: a.Set}
		if !t.cfg.isBuilder() {
			if t.attacks[l.attack].afresh {
				l.sender = t.cfg.newOfferer(t.newSalt())
			}
			message, a.Proof = l.sender.tell(a)
			l.told = [2]set.Set{l.sender.last, l.told[0]}
		}
		if t.twist(l, message); a.Proof != nil {
			t.twist(l, &wire.Proof{Proof: a.Proof})
		}
	}
}

func (t *traitor) newSalt() (salt set.Salt) {
	binary.BigEndian.PutUint64(salt[:], t.random.Uint64())
	return salt
}

// mostHonestPull is more cells than fit in an honest node's window, even at the smallest segments.
const mostHonestPull = 6000

// serve answers a pull faithfully, so that the peer has no cause to look elsewhere.
// But an attacker has no reason to exhaust itself on another attacker's barrage.
func (t *traitor) serve(l *link, pull *wire.Pull) {
	asked := 0
	for _, ask := range pull.Rows {
		asked += ask.Whole.Len()
	}
	if asked > mostHonestPull {
		return
	}
	t.twist(l, t.cfg.answer(pull, among(l.told)))
}

// among finds a cell in the latest of two sets, or else in the one before.
func among(sets [2]set.Set) func(set.Name) *set.Segment {
	return func(name set.Name) *set.Segment { return cmp.Or(sets[0].Segment(name), sets[1].Segment(name)) }
}
