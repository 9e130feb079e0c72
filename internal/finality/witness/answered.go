package witness

import "github.com/tidewater-chain/tidewater/genesis"

// Answered reports whether a relay has answered this life of a builder.
func (t *Tally) Answered(relay genesis.Node) bool { return t.words.of(relay).surveyed }
