package sim

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// walletPoll is as in package client.
const walletPoll = 250 * time.Millisecond

// follow has a wallet wait for `final`, if the plan draws its item. The wallet asks only this relay, which does nothing on that account.
func (h *host) follow(s *scenario.Send) {
	if s.Defect == scenario.Valid && h.plan.Followed(s.Item) {
		h.awaitFinal(s.Item, h.items.Body(*s, wallAt(0)).ID())
	}
}

func (h *host) awaitFinal(number int32, id item.ID) {
	h.after(walletPoll, func() {
		var story core.Story
		if p := h.process; p != nil && p.running() {
			story, _ = p.relay.Story(id)
		}
		if !story.Final {
			h.awaitFinal(number, id)
		} else if story.State == core.StateIncluded {
			h.recorder.Final(record.Final{Item: number, Heard: record.At(h.now)})
		}
	})
}
