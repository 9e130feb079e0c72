package p2p

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

// introductionService is a farewell the other way round: a builder shows a relay the amendments that gave its key a seat.
// A relay that has missed a change of every builder's key has no other way to hear of that.
//
// Invariant: any key may call, so a call takes a stranger's turn at the door, gets no signature, and has one certificate in memory at a time.
const introductionService = "introduction"

// maxIntroductions is as many as the door lets in while one that is silent lasts.
const maxIntroductions = 64

// Introduce answers a relay that refuses this node's key, until it has no more questions. Its hello gets none in return: amendments are public.
// It fails only if the call did not get through.
func (h *Host) Introduce(relay genesis.Node) error {
	c, err := h.connect(h.ctx, relay, introductionService, wire.Column{})
	if err != nil {
		return err
	}
	defer c.close()
	defer context.AfterFunc(h.ctx, c.close)()
	for least := uint32(0); ; {
		late := time.AfterFunc(handshakeTimeout, c.close)
		after, err := h.giveAmendment(c, least)
		if late.Stop(); err != nil || after >= h.cfg.Roster().Number() {
			return nil
		}
		least = after + 1
	}
}

func (h *Host) hearIntroduction(c *conn) {
	defer c.close()
	defer context.AfterFunc(h.ctx, c.close)()
	defer h.introductions.Enter(edge.SourceOf(c.stream.RemoteAddr()), 1, c.close).Leave()
	h.cfg.Introduced(h.ctx, c.key, func(after uint32) ([]byte, error) {
		defer time.AfterFunc(handshakeTimeout, c.close).Stop()
		return h.askAmendment(c, after)
	})
}
