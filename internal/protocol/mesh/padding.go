package mesh

import (
	"slices"

	"github.com/tidewater-chain/tidewater/set"
)

// maxPaddingBytes is five seconds of all that the network carries at rated load.
// Honest peers' segments count only until their proofs come, within a tick or two.
const maxPaddingBytes = 32 << 20

// padding counts the bytes that came packed with others and have not become live.
// Throwing those out frees nothing while a live segment shares their memory, so a
// hostile peer could leave a megabyte behind each real segment that it delivers.
type padding struct {
	bytes int
	until map[set.Tick]int // the same bytes, by when nothing can be keeping them any more
}

// freedAt is when the last segment that can share memory with s has gone: see set.Pack.
func freedAt(s *set.Segment) set.Tick {
	row := s.Name().Tick
	lifetime := min(max(set.TickAt(s.Expiry())-row, 0)+1, horizonTicks)
	return row + min(2*lifetime, horizonTicks) + lingerTicks + 1
}

// admit returns an answer's segments as they may be kept: packed while there is
// room for all of them to be padding, and otherwise each on its own.
func (p *padding) admit(answer []*set.Segment) []*set.Segment {
	if p.bytes < maxPaddingBytes {
		for _, s := range answer {
			p.count(s, +1)
		}
		return answer
	}
	answer = slices.Clone(answer)
	for i, s := range answer {
		answer[i] = s.Unpacked()
	}
	return answer
}

func (p *padding) count(s *set.Segment, sign int) {
	if !s.Packed() {
		return
	}
	if p.until == nil {
		p.until = make(map[set.Tick]int)
	}
	at := freedAt(s)
	change := max(sign*(segmentOverhead+len(s.Bodies())), -p.until[at])
	p.until[at] += change
	p.bytes += change
}

func (p *padding) expire(now set.Tick) {
	for at, bytes := range p.until {
		if at <= now {
			p.bytes -= bytes
			delete(p.until, at)
		}
	}
}
