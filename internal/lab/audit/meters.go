package audit

import (
	"math"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// The bounds on bytes: a second, except for the set encoding.
const (
	relayInHealthy   = 8.9e6
	relayInDisturbed = 13e6 // from honest peers
	relayOutHealthy  = 20e6
	builderInHealthy = 45e6
	setPerLinkTick   = 32_000
)

// meter is one quantity that is measured for each honest node of a role.
type meter struct {
	what               string
	builders           bool
	read               func(*record.Sample) float64
	healthy, disturbed float64 // its bounds; 0 for none
	into               *Usage
}

func (a *audit) meters() []meter {
	r := a.result
	in := func(s *record.Sample) float64 { return float64(s.In - s.InHostile) }
	rss := func(s *record.Sample) float64 { return float64(s.RSSKB) * 1024 / 1e6 }
	return []meter{
		{"bytes into a relay", false, in, relayInHealthy, relayInDisturbed, &r.RelayIn},
		{"bytes out of a relay", false, func(s *record.Sample) float64 { return float64(s.Out) }, relayOutHealthy, 0, &r.RelayOut},
		{"bytes into a builder", true, in, builderInHealthy, 0, &r.BuilderIn},
		{read: func(s *record.Sample) float64 { return float64(s.Uploads) }, into: &r.RelayUploads},
		{read: coresWithoutProver, into: &r.RelayCores},
		{read: rss, into: &r.RelayRSSMB},
		{builders: true, read: func(s *record.Sample) float64 { return float64(s.CPUMs) / 1000 }, into: &r.BuilderCores},
		{builders: true, read: rss, into: &r.BuilderRSSMB},
	}
}

func coresWithoutProver(s *record.Sample) float64 {
	if s.CPUMs == 0 { // not measured
		return 0
	}
	return float64(s.CPUMs-s.ProverMs) / 1000
}

// healthyUntil is when the first fault, overload or hostile relay came, or never.
func (a *audit) healthyUntil() record.Time {
	if len(a.result.Disturbances) == 0 {
		return never
	}
	return record.Time(a.result.Disturbances[0].FromS * float64(second))
}

// catchUp lists when a node was down, or had reason to fetch more than is new: for
// six ticks after its return, and after the healing of any cut, on either side of it.
func (a *audit) catchUp(node int) spans {
	var list spans
	for _, s := range a.world.nodes[node].down {
		list = append(list, span{from: s.from, until: after(s.until, coverWithin)})
	}
	for _, o := range a.plan.Outages {
		if o.Until != scenario.Never && (o.Kind == scenario.Partition || o.Kind == scenario.OneWay || o.Kind == scenario.Delay) {
			list = append(list, span{from: record.At(o.Until), until: record.At(o.Until) + coverWithin})
		}
	}
	return list
}

func (a *audit) checkBytes() {
	// A node's seconds are nil where it has no sample, or had turned hostile.
	samples := make([][]*record.Sample, len(a.world.nodes))
	for node := range samples {
		samples[node] = make([]*record.Sample, seconds(a.plan))
	}
	for i := range a.seen.Samples {
		s := &a.seen.Samples[i]
		if s.Second < 0 || record.Time(s.Second+1)*second > a.world.nodes[s.Node].hostile {
			continue
		}
		if s.Second < len(samples[s.Node]) {
			samples[s.Node][s.Second] = s
		}
	}
	for node := range a.world.nodes {
		for _, l := range a.world.nodes[node].links {
			a.checkSetBytes(l, l.Sets[0])
			a.checkSetBytes(l, l.Sets[1])
		}
	}
	for _, m := range a.meters() {
		a.checkMeter(m, samples)
	}
	a.plotBytes(samples[:a.plan.Network.Relays])
}

// checkSetBytes exempts a link in its first six ticks, or with an end that is catching
// up: such a link has a whole set to describe, not a change.
func (a *audit) checkSetBytes(l record.Link, s record.SetSent) {
	r, bytes := a.result, int64(s.Bytes)
	if s.At < 0 || s.At >= a.world.nodes[l.Node].hostile {
		return
	}
	if s.At <= l.Up+coverWithin || a.catchUp(l.Node).touch(s.At-tick, s.At) || a.catchUp(l.Peer).touch(s.At-tick, s.At) {
		r.SetBytesCatchUpMax = max(r.SetBytesCatchUpMax, bytes)
		return
	}
	if r.SetBytesMax = max(r.SetBytesMax, bytes); bytes > setPerLinkTick {
		a.found.add(Bounds, "set encoding on one link in one tick", "%s sent %d bytes at %v, and may send %d", a.name(l.Node), bytes, s.At, setPerLinkTick)
	}
}

func (a *audit) checkMeter(m meter, samples [][]*record.Sample) {
	sum, count := 0.0, 0
	for node, own := range samples {
		if a.plan.IsBuilder(node) != m.builders {
			continue
		}
		values := make([]float64, len(own))
		for i, s := range own {
			if s != nil {
				values[i] = m.read(s)
				sum, count = sum+values[i], count+1
			}
		}
		a.checkWindows(m, node, values)
	}
	m.into.Mean = sum / float64(max(count, 1))
}

// checkWindows takes the mean of each 10 s, or of the whole run if it is shorter,
// and reports a node's first that is over its bound.
func (a *audit) checkWindows(m meter, node int, values []float64) {
	length, catchUp, reported := min(len(values), int(window/second)), a.catchUp(node), false
	for first := 0; length > 0 && first+length <= len(values); first++ {
		from, until := record.Time(first)*second, record.Time(first+length)*second
		if catchUp.touch(from, until-1) {
			continue
		}
		sum, bound := 0.0, m.healthy
		for _, v := range values[first : first+length] {
			sum += v
		}
		if until > a.healthyUntil() {
			bound = m.disturbed
		}
		mean := sum / float64(length)
		m.into.Max = max(m.into.Max, mean)
		if bound > 0 && mean > bound && !reported {
			a.found.add(Bounds, m.what, "%s had %.2f MB/s in the 10 s from %v, and may have %.1f", a.name(node), mean/1e6, from, bound/1e6)
			reported = true
		}
	}
}

func (a *audit) plotBytes(relays [][]*record.Sample) {
	t := &a.result.Timeline
	for i := range t.RelayInMean {
		sum, count := 0.0, 0
		for _, own := range relays {
			if s := own[i]; s != nil {
				in := float64(s.In - s.InHostile)
				sum, count, t.RelayInMax[i] = sum+in, count+1, max(t.RelayInMax[i], in)
			}
		}
		t.RelayInMean[i] = math.Round(sum / float64(max(count, 1)))
	}
}
