package core

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// FatesWithin is how long a node tries to find out fates. It leaves a client's 2 s the time to hear that it could not.
const FatesWithin = 1900 * time.Millisecond

// Fates, at a relay.
type (
	// AskFates is an event, and gets exactly one ToldFates.
	AskFates struct {
		Request   uint64
		Source    fair.Source
		Questions []chain.Question // 1 to chain.MaxQuestions
	}
	// ToldFates is an effect. It has chain.Untold for each question that too few builders answered in time.
	ToldFates struct {
		Request uint64
		Fates   []chain.Reply
	}
)
