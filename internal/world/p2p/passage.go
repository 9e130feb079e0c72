package p2p

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// A Passage is a message's way into a link's socket, or out of it.
type Passage struct {
	Peer    genesis.Node
	Message wire.Message
	In      bool
	// Began is when the write began, or when the reader was free for the message. Ended is when the last byte had been written or read.
	Began, Ended time.Time
	// Held is how long the reader waited for the peer's quota.
	Held time.Duration
}

func (l *Link) tell(p Passage, m wire.Message) {
	if p.Message = m; l.passed != nil {
		l.passed(p)
	}
}
