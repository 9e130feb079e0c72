package hostile

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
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

// A builder first offers all that it holds, so that it is asked.
var builderWithholdAttacks = append(offering(withholdAttacks), noNotices)

func offering(attacks []*attack) []*attack {
	attacks = towardsBuilders(attacks...)
	for _, a := range attacks {
		a.compose = truth
	}
	return attacks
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
			if altered, err := set.NewTitledSegment(s.Name(), s.Title(), s.Demand(), bodies); err == nil {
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
