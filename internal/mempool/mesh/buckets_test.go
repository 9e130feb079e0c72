package mesh_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestAQueueThatDrainsAtOnceEndsItsLinkAndBansNobody(t *testing.T) {
	const relays, builders, queued = 2, 2, 1000
	for _, c := range []struct {
		from, to int
		message  wire.Message
	}{
		{0, 1, &wire.Beat{Wanted: true}},
		{0, 1, &wire.Offer{Reset: true}},
		{0, 1, new(wire.Pull)},
		{0, relays, new(wire.Ask)},
		{relays, relays + 1, new(wire.Have)},
		{relays, relays + 1, new(wire.Want)},
		{relays, relays + 1, new(wire.Export)},
	} {
		t.Run(c.message.Kind().String(), func(t *testing.T) {
			s := stage.New(fixture.NewChain(relays, builders, 0))
			rewrite(s, func(_, _ int, _ wire.Message) wire.Message { return nil }) // the sender expects no answers
			for range queued {
				s.Post(c.to, core.Received{Peer: c.from, Message: c.message})
			}
			s.Settle()
			if !slices.ContainsFunc(stage.Effects[core.Hangup](s.Nodes[c.to]), func(h core.Hangup) bool { return h.Peer == c.from }) {
				t.Error("the link was kept")
			}
			s.Intercept = nil
			s.Ticks(4)
			s.Submit(0, s.Body(0))
			s.Ticks(6)
			wantEverywhere(t, s, 1)
			if got, links := convicted(s), linksOf(s, c.to); got != nil || !slices.Contains(links, c.from) {
				t.Errorf("%v were convicted, and the receiver has the links %v", got, links)
			}
		})
	}
}
