package status

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// maxEvidence files take 6 MB with 40 builders.
	maxEvidence = chain.MaxInquiry
	// evidenceFor lets a client that was told to try again find its file.
	evidenceFor = 5 * time.Second
)

// evidence is a file of inclusion that a client waits for. It comes with the findings of a search.
type evidence struct {
	askedAt time.Duration
	expiry  item.Time
	file    []byte
}

// Evidence returns the file for an item whose fate is chain.Final. It returns nil until a search has brought that, and sets about the search.
func (t *Tracker) Evidence(id item.ID, fate chain.Fate) []byte {
	if t.evidence[id] == nil && len(t.evidence) < maxEvidence {
		t.evidence[id] = &evidence{askedAt: t.mempool.Steady(), expiry: fate.Expiry}
	}
	switch wanted := t.evidence[id]; {
	case wanted == nil:
	case wanted.file != nil:
		return wanted.file
	case len(t.sought) < maxSought && !slices.Contains(t.sought, id):
		t.sought = append(t.sought, id)
	}
	return nil
}

func (t *Tracker) keepEvidence(found chain.Found) {
	for i, body := range found.Bodies {
		if wanted := t.evidence[body.ID()]; wanted != nil && wanted.file == nil {
			wanted.file = found.Evidence(i)
		}
	}
}

func (t *Tracker) forgetEvidence() {
	maps.DeleteFunc(t.evidence, func(_ item.ID, e *evidence) bool { return t.mempool.Steady()-e.askedAt > evidenceFor })
}
