package wire

// Need is TEMPORARY.
type Need uint8

// TEMPORARY.
const (
	NeedNone Need = iota
	NeedNews
	NeedFeed
)
