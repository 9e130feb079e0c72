package labnode

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/item"
)

// A Kind says what a Note is about.
type Kind uint8

// The kinds of note.
const (
	LinkUp Kind = iota
	LinkDown
	ProofSent
	ItemProofSent
	SetSent
	Sealed
	Sampled
	Amended
	Traced
)

// A Note is one thing that the taps saw. Notes travel as JSON arrays, one a line.
type Note struct {
	Kind    Kind
	At      record.Time
	Peer    genesis.Node   `json:",omitzero"`
	Bytes   int            `json:",omitzero"` // of set encoding
	Claimed item.Time      `json:",omitzero"` // a sealed batch's timestamp
	Sample  *record.Sample `json:",omitzero"`

	Amendment *record.Amendment `json:",omitzero"`
	Trace     *record.Trace     `json:",omitzero"`

	at time.Time // At, while the run's start may be unknown
}

// A notebook passes notes on as soon as it can, so that a kill loses next to none,
// and never makes the node wait. It fills up only until the start is fixed, or
// while the parent doesn't read: by some tens of notes a second.
type notebook struct {
	mu     sync.Mutex
	unsent []Note
	added  chan struct{}
}

func newNotebook() notebook { return notebook{added: make(chan struct{}, 1)} }

func (b *notebook) add(at time.Time, n Note) {
	n.at = at
	b.mu.Lock()
	b.unsent = append(b.unsent, n)
	b.mu.Unlock()
	select {
	case b.added <- struct{}{}:
	default:
	}
}

func (b *notebook) copyTo(ctx context.Context, out io.Writer, clock record.Clock) {
	for parent := json.NewEncoder(out); ; {
		select {
		case <-b.added:
		case <-ctx.Done():
			return
		}
		b.mu.Lock()
		notes := b.unsent
		b.unsent = nil
		b.mu.Unlock()
		for i := range notes {
			notes[i].At = clock.Of(notes[i].at)
		}
		if parent.Encode(notes) != nil {
			return // the parent is gone, which ends this process too
		}
	}
}
