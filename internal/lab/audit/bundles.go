package audit

import (
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Bundles says how much of the proving a run's clients did in the relays' place. No wait includes it.
type Bundles struct {
	Sent  int `json:"sent"` // valid ones, a duplicate once
	Items int `json:"items"`
	// FoldMs is what the profile charges a client's core for a bundle's inputs.
	FoldMs Spread `json:"client_fold_ms"`
}

func (a *audit) countBundles() {
	var folds histogram
	b, profile := &a.result.Bundles, profileOf(a.plan)
	for i := 0; i < len(a.ledger.items); i += max(1, int(a.ledger.items[i].bundled)) {
		if e := &a.ledger.items[i]; e.bundled > 0 && e.defect == scenario.Valid {
			b.Sent, b.Items = b.Sent+1, b.Items+int(e.bundled)
			folds.add(record.At(profile.FoldCost(int(e.bundled), 0)))
		}
	}
	b.FoldMs = folds.spread(1)
}
