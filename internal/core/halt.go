package core

// A Halt is a chain that has stood for longer than a late block explains, as one node sees it.
type Halt struct {
	ForMs    int64   `json:"for_ms"`
	WaitsFor Awaited `json:"waits_for"`
	Detail   string  `json:"detail"`
}

// Awaited is what a chain that stands waits for.
type Awaited string

const (
	// ForBuilders says that a third of the builders or more are away.
	ForBuilders Awaited = "builders"
	// ForVotes says that a quorum of the builders run, and yet decide nothing.
	ForVotes Awaited = "votes"
	// ForWitnesses says that batches are decided, and do not become final.
	ForWitnesses Awaited = "witnesses"
	// ForContact says that the node hears so few builders that the chain may be going on without it.
	ForContact Awaited = "contact"
)
