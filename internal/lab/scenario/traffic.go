package scenario

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// Send is one planned submission.
type Send struct {
	// Seq numbers the run's sends from 0, in time order.
	Seq int32
	// Item numbers the run's items from 0, in time order. A duplicate is the send
	// after its original, with the same Item and another Relay.
	Item      int32
	Relay     int32
	Sender    int32
	At        time.Duration // when the client means to send it
	Expiry    time.Duration // whole milliseconds; before At for an Expired send
	Fee       uint64        // or 0, if its load names none
	Defect    Defect
	Ack       core.Ack
	Blob      bool // a blob root, not a transaction
	Duplicate bool
	Load      int16
	Bundled   int16 // how many items its bundle has, or 0 if it goes alone
	// Try counts the client's earlier tries: see Plan.Retry. After the first, FirstRelay is the planned one.
	Try        int16
	FirstRelay int32
}

// Defect says why a send must be rejected.
type Defect uint8

// The defects. An invalid send has an item of its own, never sent validly.
const (
	Valid       Defect = iota
	ForgedProof        // random bytes for a proof
	WrongProof         // another item's proof
	AlteredBody        // changed after it was proven
	Expired            // proven properly, but its time has passed
	Truncated          // cut short
	Oversized          // longer than any item and its proof
	defects
)

func (d Defect) String() string {
	return [...]string{"valid", "forged proof", "another item's proof", "altered body", "expired", "truncated", "oversized"}[d]
}

// expiredAge is how long ago an Expired item expired.
const expiredAge = time.Second

// Sends yields every send of the run in time order. Each machine draws them all
// and keeps those for its own relays: that takes a fraction of a second for a
// million, and gives every item a number that all machines agree on.
func (p *Plan) Sends() iter.Seq[Send] {
	return func(yield func(Send) bool) {
		var sources []*source
		for i := range p.Loads {
			sources = append(sources, p.newSources(i)...)
		}
		var seq, item int32
		for from := earliest(sources); from != nil; from = earliest(sources) {
			send, second := from.draw()
			for i := range max(1, send.Bundled) {
				if i > 0 {
					from.drawItem(&send)
				}
				send.Seq, send.Item = seq, item
				if seq, item = seq+1, item+1; !yield(send) {
					return
				}
				if second == send.Relay {
					continue
				}
				duplicate := send
				duplicate.Seq, duplicate.Relay, duplicate.Duplicate = seq, second, true
				if seq++; !yield(duplicate) {
					return
				}
			}
		}
	}
}

// PeakRates gives the most valid items a second that each relay is offered, on
// average over the loads in force together.
func (p *Plan) PeakRates() []float64 { return p.peak(p.RatesAt) }

// PeakSingles is like PeakRates, but leaves out the items of bundles.
func (p *Plan) PeakSingles() []float64 {
	return p.peak(func(t time.Duration) []float64 { return p.ratesAt(t, (*Load).singles) })
}

func (p *Plan) peak(ratesAt func(time.Duration) []float64) []float64 {
	peak := make([]float64, p.Network.Relays)
	for _, load := range p.Loads {
		for relay, rate := range ratesAt(load.From.Duration) {
			peak[relay] = max(peak[relay], rate)
		}
	}
	return peak
}

// RatesAt gives the valid items a second that each relay is offered at t, on
// average, without duplicates.
func (p *Plan) RatesAt(t time.Duration) []float64 {
	return p.ratesAt(t, func(_ *Load, items float64) float64 { return items })
}

func (p *Plan) ratesAt(t time.Duration, count func(l *Load, items float64) float64) []float64 {
	rates := make([]float64, p.Network.Relays)
	for i, load := range p.Loads {
		if t < load.From.Duration || t >= load.Until.Duration {
			continue
		}
		z := newZipf(len(p.loadRelays[i]), load.RelaySkew)
		for rank, relay := range p.loadRelays[i] {
			rates[relay] += count(&load, load.ItemsPerS*z.share(rank))
		}
	}
	return rates
}

// source draws one load's arrivals, valid and invalid together.
type source struct {
	load                  *Load
	index                 int
	relays                []int
	relayZipf, senderZipf zipf
	rng, acks             *rand.Rand
	next                  time.Duration
	perS                  float64 // valid uploads
	bundles               bool
}

func (p *Plan) newSource(index int) *source {
	load := &p.Loads[index]
	return &source{
		load:       load,
		index:      index,
		relays:     p.loadRelays[index],
		relayZipf:  newZipf(len(p.loadRelays[index]), load.RelaySkew),
		senderZipf: newZipf(load.Senders, load.SenderSkew),
		rng:        p.stream(streamTraffic, index),
		acks:       p.stream(streamAck, index),
		next:       load.From.Duration,
		perS:       load.ItemsPerS,
	}
}

func (s *source) started() *source {
	s.advance()
	return s
}

// earliest returns the source with the next arrival, or nil when all have ended.
func earliest(sources []*source) *source {
	var first *source
	for _, s := range sources {
		if s.next < s.load.Until.Duration && (first == nil || s.next < first.next) {
			first = s
		}
	}
	return first
}

func (s *source) advance() {
	gap := s.rng.ExpFloat64() / (s.perS * (1 + s.load.InvalidShare))
	s.next += time.Duration(min(gap, maxTime.Seconds()) * float64(time.Second))
}

// draw returns the next send, and the relay that gets its duplicate: the send's
// own if there is none.
func (s *source) draw() (send Send, second int32) {
	rank := s.relayZipf.draw(s.rng)
	send = Send{Load: int16(s.index), At: s.next, Relay: int32(s.relays[rank])}
	if s.drawItem(&send); s.bundles {
		send.Bundled = int16(s.load.drawBundle(s.rng))
	}
	if s.acks.Float64() < s.load.LoggedShare {
		send.Ack = core.AckLogged
	}
	s.advance()
	switch {
	case s.rng.Float64()*(1+s.load.InvalidShare) >= 1:
		send.Defect = 1 + Defect(s.rng.IntN(int(defects)-1))
		if send.Defect == Expired {
			send.Expiry = (send.At - expiredAge).Truncate(time.Millisecond)
		}
	case s.rng.Float64() < s.load.DuplicateShare:
		rank = (rank + 1 + s.rng.IntN(len(s.relays)-1)) % len(s.relays)
	}
	return send, int32(s.relays[rank])
}

// drawItem draws all that differs between the items of a bundle.
func (s *source) drawItem(send *Send) {
	least, most := s.load.Lifetime[0].Duration, s.load.Lifetime[1].Duration
	if send.Sender = int32(s.senderZipf.draw(s.rng)); send.Defect != Expired {
		send.Expiry = (send.At + least + time.Duration(s.rng.Int64N(int64(most-least)+1))).Truncate(time.Millisecond)
	}
	send.Blob = s.rng.Float64() < s.load.BlobShare
	if fees := s.load.Fees; fees != nil { // log-uniform
		send.Fee = min(fees[1], uint64(float64(fees[0])*math.Pow((float64(fees[1])+1)/float64(fees[0]), s.rng.Float64())))
	}
}

// zipf holds the running totals of the weights 1/rank^exponent. The standard
// library's Zipf needs an exponent above 1; scenarios use 0 to 1.
type zipf []float64

func newZipf(n int, exponent float64) zipf {
	z, total := make(zipf, n), 0.0
	for rank := range z {
		total += math.Pow(float64(rank+1), -exponent)
		z[rank] = total
	}
	return z
}

func (z zipf) draw(rng *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, rng.Float64()*z[len(z)-1])
	return rank
}

func (z zipf) share(rank int) float64 {
	weight := z[rank]
	if rank > 0 {
		weight -= z[rank-1]
	}
	return weight / z[len(z)-1]
}
