package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// A relay that is up to date asks one of its builders for the next notice beforehand, and that pull stands until the builder may show the notice.
// So the notice takes one hop, and nobody has to announce it first.
//
// Invariant: a standing pull holds up no other, since the next pull on its link has it answered at once. A builder that sits on it
// delays the relay only until some peer's Beat names the height.

// standing is a link's last standing pull, at either end.
type standing struct {
	height uint64
	open   bool // it has no answer yet

	// The rest is the relay's.
	cutShort bool   // by a pull of another height
	encoded  []byte // the answer, until the peer's turn to have a notice checked
}

// stand makes a relay's standing pull, if none has been made for the next height. Relays with the same builders choose different ones.
func (h *Follower) stand() {
	first, _ := h.find(len(h.genesis.Relays))
	next, builders := h.tip.Height()+1, h.peers[first:]
	if !h.relay || len(builders) == 0 || !h.checkable(next) || slices.ContainsFunc(builders, func(p *peer) bool { return p.standing.height == next }) {
		return
	}
	for i := range builders {
		if p := builders[(h.self+i)%len(builders)]; p.height < next && p.asked == 0 && !p.standing.open && p.standing.encoded == nil {
			p.standing = standing{height: next, open: true}
			h.send(p, &wire.NoticePull{Height: next, Standing: true})
			return
		}
	}
}

func (h *Follower) receiveStanding(from *peer, encoded []byte) {
	switch from.standing.open = false; {
	case len(encoded) > 0:
		from.standing.encoded, from.height = encoded, max(from.height, from.standing.height)
	case from.standing.cutShort: // so it may be made again
		from.standing.height = 0
	}
	h.pull()
}

// checkStanding has the answers checked, as if they had just been asked for.
func (h *Follower) checkStanding() {
	for _, p := range h.peers {
		if s := &p.standing; s.encoded != nil && p.asked == 0 && p.unread == nil {
			if h.wants(p, s.height) && !h.tooOld(s.height) {
				h.noteAsked(p, s.height)
				h.check(p, s.encoded)
			}
			s.encoded = nil
		}
	}
}

// hold takes a relay's standing pull.
func (h *Follower) hold(from *peer, height uint64) {
	from.standing, h.desk.owes = standing{height: height, open: true}, h.desk.owes || height <= h.Shown(from.node)
}

// Owes reports whether a builder has standing pulls to answer, though it may show no more than when it last looked.
func (h *Follower) Owes() bool { return h.desk.owes }

// AnswerStanding answers the pulls that need stand no longer, until it has sent about so many bytes. Which relay goes first changes with each block.
func (h *Follower) AnswerStanding(bytes int) {
	relays, _ := h.find(len(h.genesis.Relays))
	if h.desk.owes = false; h.relay || relays == 0 {
		return
	}
	shown := h.Shown(h.peers[0].node)
	for i := range relays {
		p := h.peers[(i+int(shown%uint64(relays)))%relays]
		if !p.standing.open || p.standing.height > max(shown, p.height) {
			continue
		}
		if h.desk.owes = bytes <= 0; h.desk.owes {
			return
		}
		bytes -= h.answerStanding(p)
	}
}

// answerStanding ends a pull that stands at a builder, and returns the bytes that it has sent. A relay that has had the notice from another peer gets none.
func (h *Follower) answerStanding(p *peer) int {
	if h.relay || !p.standing.open {
		return 0
	}
	answer := new(wire.Notice)
	if p.standing.open = false; p.standing.height > p.height {
		answer.Encoded = h.serve(p, p.standing.height)
	}
	h.send(p, answer)
	return len(answer.Encoded)
}
