package record

// ChainBytes is what a builder's part in the chain carried, at the socket.
type ChainBytes struct {
	In, Out int64 // of consensus, and of fetches from other builders
	Pieces  int64 // sent to relays
	Decided int64 // one copy of each proposal that was decided, and of its votes
}
