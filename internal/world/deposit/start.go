package deposit

import (
	"time"

	"github.com/zeebo/blake3"
)

const (
	// startPart asks a relay how many bytes it has of a piece that broke off, and for their hash.
	startPart = firstCover - 1
	// startKeptFor outlasts the pause between two rounds of mending.
	startKeptFor = 2 * lookEvery
)

// A start is what has come of a piece, or of a part, whose stream broke. It is in memory only, and a shelf has one.
//
// Invariant: only a longer start takes its place. So however often streams break, some piece grows until it is whole.
type start struct {
	bytes, hash []byte
	brokeAt     time.Time
}

// complete puts the start before a request that goes on from there. It reports false if the request needs another start.
func (s *start) complete(request *frame) bool {
	if time.Since(s.brokeAt) > startKeptFor {
		*s = start{}
	}
	if request.from == 0 || len(request.piece) == 0 {
		return true
	}
	if request.from != len(s.bytes) || request.from+len(request.piece) > maxPiece {
		return false
	}
	request.piece, request.from, *s = append(s.bytes, request.piece...), 0, start{}
	return true
}

func (s *start) keep(bytes []byte) {
	if len(bytes) > len(s.bytes) {
		*s = start{bytes, digest(bytes), time.Now()}
	}
}

func (s *start) answer() frame { return frame{height: uint64(len(s.bytes)), piece: s.hash} }

// digest is empty if the bytes are.
func digest(bytes []byte) []byte {
	if len(bytes) == 0 {
		return nil
	}
	hash := blake3.Sum256(bytes)
	return hash[:]
}
