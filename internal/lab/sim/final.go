package sim

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// A waiter is a wallet that waits for `final`. It asks only its own relay, which does nothing on that account.
type waiter struct {
	number int32
	id     item.ID
}

// follow has a wallet wait, if the plan draws its item.
func (h *host) follow(s *scenario.Send) {
	if s.Defect == scenario.Valid && h.plan.Followed(s.Item) {
		h.waiters = append(h.waiters, waiter{s.Item, h.items.Body(*s, wallAt(0)).ID()})
		h.tellWaiters()
	}
}

// noteEndings wakes the wallets as a node's API does: when endings have reached the disk. At a start they ask again.
func (p *process) noteEndings() {
	if saved := p.relay.SavedEndings() + 1; saved != p.toldEndings {
		p.toldEndings = saved
		p.tellWaiters()
	}
}

func (h *host) tellWaiters() {
	if h.process == nil {
		return
	}
	h.waiters = slices.DeleteFunc(h.waiters, func(w waiter) bool {
		story, _ := h.process.relay.Story(w.id)
		if story.Final && story.State == core.StateIncluded {
			h.recorder.Final(record.Final{Item: w.number, Heard: record.At(h.now)})
		}
		return story.Final
	})
}
