package scenario

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// An Upload is the sends that go in one request, under one proof: a single item, or a bundle.
// They differ only in their numbers, senders, kinds and expiries.
type Upload []Send

// Lead is the send that expires first. It decides how long the client goes on trying.
func (u Upload) Lead() Send {
	return slices.MinFunc(u, func(a, b Send) int { return cmp.Compare(a.Expiry, b.Expiry) })
}

// As returns the upload for a later try of its lead.
func (u Upload) As(try Send) Upload {
	u = slices.Clone(u)
	for i := range u {
		u[i].Try, u[i].At, u[i].Relay, u[i].FirstRelay = try.Try, try.At, try.Relay, try.FirstRelay
	}
	return u
}

// Uploads yields the sends of Sends as their clients make them, in time order.
func (p *Plan) Uploads() iter.Seq[Upload] {
	return func(yield func(Upload) bool) {
		var original, duplicate Upload
		for s := range p.Sends() {
			u := &original
			if s.Duplicate {
				u = &duplicate
			}
			if *u = append(*u, s); len(*u) >= int(s.Bundled) {
				if !yield(*u) {
					return
				}
				*u = nil
			}
		}
	}
}

// A gateway has a core, and one more for each singlesPerCore a second. A relay that needs under leastGatewayCores is none.
const singlesPerCore, leastGatewayCores = 130, 5

// Gateways gives the cores of each relay that is one. An overload earns no relay any, and a free prover needs none.
func (p *Plan) Gateways() map[int]int {
	cores, total := map[int]int{}, 0.0
	for relay, rate := range p.PeakSingles() {
		if need := 1 + int(math.Ceil(rate/singlesPerCore)); need >= leastGatewayCores {
			cores[relay] = need
		}
		total += rate
	}
	if math.Round(total) > float64(p.RatingAt(Never)) || p.Network.Prover == "free" {
		return nil
	}
	return cores
}

// split divides what a load offers one relay, in items a second, into single items and bundled ones.
func (l *Load) split(rate float64) (single, bundled float64) {
	if l.BundleShare == 0 {
		return rate, 0
	}
	single = min(rate*(1-l.BundleShare), l.MostSinglesPerS)
	return single, rate - single
}

func (l *Load) singles(rate float64) float64 {
	single, _ := l.split(rate)
	return single
}

// A bundle's size is the whole part of a log-uniform number, from the least size to one above the most.
func (l *Load) drawBundle(rng *rand.Rand) int {
	least, most := l.BundleItems[0], l.BundleItems[1]
	return min(most, int(float64(least)*math.Pow(float64(most+1)/float64(least), rng.Float64())))
}

func (l *Load) meanBundle() float64 {
	least, above := float64(l.BundleItems[0]), float64(l.BundleItems[1]+1)
	top, _ := math.Lgamma(above)
	bottom, _ := math.Lgamma(least)
	// The sum of n × ln((n+1)/n) over the sizes telescopes to this.
	return ((above-1)*math.Log(above) - (least-1)*math.Log(least) - top + bottom) / math.Log(above/least)
}

// newSources returns a load's one source, or with bundles, one for each kind of upload.
func (p *Plan) newSources(index int) []*source {
	load, singles := &p.Loads[index], p.newSource(index)
	if load.BundleShare == 0 {
		return []*source{singles.started()}
	}
	bundles, shares := *singles, singles.relayZipf
	bundles.bundles, bundles.rng, bundles.acks = true, p.stream(streamBundles, index), p.stream(streamBundleAcks, index)
	singles.perS, singles.relayZipf, bundles.perS, bundles.relayZipf = 0, nil, 0, nil
	for rank := range shares {
		single, bundled := load.split(load.ItemsPerS * shares.share(rank))
		singles.perS, bundles.perS = singles.perS+single, bundles.perS+bundled/load.meanBundle()
		singles.relayZipf, bundles.relayZipf = append(singles.relayZipf, singles.perS), append(bundles.relayZipf, bundles.perS)
	}
	return []*source{singles.started(), bundles.started()}
}

// HeadStart is how long before its time an upload is signed, proven and folded. That is the user's cost, and no part of the wait.
func (p *Plan) HeadStart(bundle bool) time.Duration {
	most := 0
	for i := range p.Loads {
		if load := &p.Loads[i]; bundle && load.BundleShare > 0 {
			most = max(most, load.BundleItems[1])
		}
	}
	return 100*time.Millisecond + time.Duration(most)*4*time.Millisecond
}

// HasBundles reports whether any load has.
func (p *Plan) HasBundles() bool {
	return slices.ContainsFunc(p.Loads, func(l Load) bool { return l.BundleShare > 0 })
}
