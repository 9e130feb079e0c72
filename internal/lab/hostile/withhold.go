package hostile

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var withholdAttacks = []*attack{
	{name: "no-answer", rewrite: answering(ignore)},
	{name: "empty-answer", rewrite: answering(omit)},
	{name: "late-answer", rewrite: answering(delay(4))},
	{name: "slow-answer", rewrite: answering(delay(0.5))},
	{name: "wrong-answer", rewrite: answering(substitute)},
	{name: "no-proof", rewrite: dropProofs},
}

// A builder announces what it has, and then keeps back its exports, or a part of each.
var builderWithholdAttacks = []*attack{
	{name: "no-export", towards: builders, rewrite: exporting(func(*traitor, *link, wire.Message) wire.Message { return nil })},
	{name: "late-export", towards: builders, rewrite: exporting(func(t *traitor, l *link, m wire.Message) wire.Message {
		l.kept = append(l.kept, kept{m, t.now.Steady + t.cfg.tick().Of(1.5)})
		return nil
	})},
	// Its feeds never have two late segments in a row, and the others never come to expect the worst of them.
	{name: "some-rows", towards: builders, rewrite: recasting(func(_ *traitor, _ *link, n set.Name) bool { return n.Tick%4 == 0 })},
	{name: "no-proof", towards: builders, rewrite: dropProofs},
	noNotices,
}

// exporting changes exports and their proofs, and the stripes that the builder deals or bears.
func exporting(change func(*traitor, *link, wire.Message) wire.Message) func(*traitor, *link, wire.Message) wire.Message {
	return func(t *traitor, l *link, message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Export:
			l.export = m
			return change(t, l, m)
		case *wire.Striped:
			l.export = new(wire.Export)
			return change(t, l, m)
		case *wire.Stripe:
			return change(t, l, m)
		case *wire.Proof:
			if l.export != nil { // or else its export went before the turn
				return change(t, l, m)
			}
		}
		return message
	}
}

// recasting leaves some cells out of all that a builder exports and announces. The proofs are good. It keeps back all of what is in stripes.
func recasting(leftOut func(*traitor, *link, set.Name) bool) func(*traitor, *link, wire.Message) wire.Message {
	return func(t *traitor, l *link, message wire.Message) wire.Message {
		hidden := func(n set.Name) bool { return leftOut(t, l, n) }
		return exporting(func(t *traitor, l *link, message wire.Message) wire.Message {
			proven, ok := message.(*wire.Proof)
			if !ok || l.export.Cutoff == 0 {
				return nil
			}
			rest := t.cfg.without(proof.Aggregate{Set: l.export.Set, Cutoff: l.export.Cutoff, Proof: proven.Proof}, hidden)
			t.send(l, &wire.Export{Cutoff: rest.Cutoff, Set: rest.Set})
			return &wire.Proof{Proof: rest.Proof}
		})(t, l, hiding(message, hidden))
	}
}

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

func omit(_ *traitor, _ *link, _ *wire.Segments) wire.Message { return new(wire.Segments) }

func delay(by set.Ticks) func(*traitor, *link, *wire.Segments) wire.Message {
	return func(t *traitor, l *link, m *wire.Segments) wire.Message {
		l.kept = append(l.kept, kept{m, t.now.Steady + t.cfg.tick().Of(by)})
		return nil
	}
}

// substitute changes the last byte of each segment's last item.
func substitute(_ *traitor, _ *link, m *wire.Segments) wire.Message {
	wrong := new(wire.Segments)
	for _, s := range m.Segments {
		if bodies := slices.Clone(s.Bodies()); len(bodies) > 0 {
			bodies[len(bodies)-1] ^= 1
			if altered, err := set.NewTitledSegment(s.Name(), s.Title(), s.Demand(), bodies, s.Links()...); err == nil {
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
