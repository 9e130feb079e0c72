package scenario

import (
	"math"
	"time"
)

// These model a link's TCP on a line that loses packets at random. journal/real-lines.md compares the two.
const (
	packetBytes = 1448
	// A write of more than burstPackets is paced over 1/pacedParts of a round trip.
	burstPackets, pacedParts = 10, 8
	// leastTimeout passes before a write's last packet is sent again, since no later packet shows that it is missing.
	leastTimeout = 200 * time.Millisecond
)

// Resending is how much later a write arrives for its lost packets. Each is sent again after a round trip, until it gets through.
// The draw depends only on the seed and the arguments.
func (p *Plan) Resending(from, to int, sent time.Duration, bytes int) time.Duration {
	if p.Network.LossPercent == 0 {
		return 0
	}
	trip, packets := p.RoundTrip(from, to), (bytes+packetBytes-1)/packetBytes
	draw := mix(mix(mix(p.Seed)^mix(streamLoss<<48|uint64(from)<<24|uint64(to))) ^ uint64(sent) + uint64(bytes)<<40)
	delay := max(p.mostLosses(draw, packets-1)*trip, p.mostLosses(mix(draw), 1)*(trip+leastTimeout))
	if packets > burstPackets {
		delay += trip / pacedParts
	}
	return delay
}

// mostLosses draws how often in a row the unluckiest of some packets is lost.
func (p *Plan) mostLosses(draw uint64, packets int) (losses time.Duration) {
	luck, share := float64(draw>>11)/(1<<53), p.Network.LossPercent/100
	for inARow := share; luck >= math.Pow(1-inARow, float64(packets)); inARow *= share {
		losses++
	}
	return losses
}
