package audit

import (
	"cmp"
	"math"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// meter is one quantity that is measured for each honest node of a role.
type meter struct {
	what               string
	builders           bool
	read               func(*record.Sample) float64
	over               record.Time // the window of its bounds
	healthy, disturbed float64     // its bounds for the worst node; 0 for none
	mean               float64     // its bound for the mean node, while the network is healthy
	into               *Usage
}

func (a *audit) meters() []meter {
	r, t := a.result, a.target
	if a.seen.Run.Mode != record.Processes { // the simulator has no true CPU or memory
		t.relayCoresMean, t.relayMB, t.builderCores, t.builderMB = 0, 0, 0, 0
	}
	in := func(s *record.Sample) float64 { return float64(s.In - s.InHostile) }
	out := func(s *record.Sample) float64 { return float64(s.Out) }
	rss := func(s *record.Sample) float64 { return float64(s.RSSKB) * 1024 / 1e6 }
	return []meter{
		{what: "bytes a second into a relay", read: in, over: window, healthy: t.relayIn, disturbed: t.relayInDisturbed, mean: t.relayInMean, into: &r.RelayIn},
		{what: "bytes a second out of a relay", read: out, over: window, healthy: t.relayOut, into: &r.RelayOut},
		{what: "the mean relay's cores", read: cores, over: window, mean: t.relayCoresMean, into: &r.RelayCores},
		{what: "a relay's memory, in MB", read: rss, over: second, healthy: t.relayMB, into: &r.RelayRSSMB},
		{what: "bytes a second into a builder", builders: true, read: in, over: window, healthy: t.builderIn, into: &r.BuilderIn},
		{what: "a builder's cores", builders: true, read: cores, over: window, healthy: t.builderCores, into: &r.BuilderCores},
		{what: "a builder's memory, in MB", builders: true, read: rss, over: second, healthy: t.builderMB, into: &r.BuilderRSSMB},
		{read: func(s *record.Sample) float64 { return float64(s.Uploads) }, over: window, into: &r.RelayUploads},
		{builders: true, read: func(s *record.Sample) float64 { return float64(s.Chain.In) }, over: window, into: &r.Consensus.In},
		{builders: true, read: func(s *record.Sample) float64 { return float64(s.Chain.Out) }, over: window, into: &r.Consensus.Out},
		{builders: true, read: func(s *record.Sample) float64 { return float64(s.Chain.Pieces) }, over: window, into: &r.Consensus.PiecesOut},
		{read: coresWithoutProver, over: window, into: &r.RelayCoresWithoutProver},
	}
}

// cores is the prover's charges alone where no CPU time was measured.
func cores(s *record.Sample) float64 { return float64(cmp.Or(s.CPUMs, s.ProverMs)) / 1000 }

func coresWithoutProver(s *record.Sample) float64 { return cores(s) - float64(s.ProverMs)/1000 }

// healthyUntil is when the first fault, overload or hostile relay came, or never.
func (a *audit) healthyUntil() record.Time {
	if len(a.result.Disturbances) == 0 {
		return never
	}
	return record.Time(math.Round(a.result.Disturbances[0].FromS * float64(second)))
}

func (a *audit) checkMeters() {
	// A node's seconds are nil where it has no sample, or had turned hostile.
	samples := make([][]*record.Sample, len(a.world.nodes))
	for node := range samples {
		samples[node] = make([]*record.Sample, seconds(a.plan))
	}
	for i := range a.seen.Samples {
		s := &a.seen.Samples[i]
		if s.Second >= 0 && s.Second < len(samples[s.Node]) && record.Time(s.Second+1)*second <= a.world.nodes[s.Node].hostile {
			samples[s.Node][s.Second] = s
		}
	}
	for _, m := range a.meters() {
		a.checkMeter(m, samples)
	}
	relays, builders := samples[:a.plan.Network.Relays], samples[a.plan.Network.Relays:]
	a.result.RelayLoop, a.result.BuilderLoop = a.loops(relays, 0), a.loops(builders, len(relays))
	a.result.BuilderCoresSplit = split(builders)
	a.countCopies()
	a.plotBytes(relays)
}

// average is a running mean.
type average struct{ sum, count float64 }

func (m *average) add(v float64) { m.sum, m.count = m.sum+v, m.count+1 }
func (m average) value() float64 { return m.sum / max(m.count, 1) }

func (a *audit) checkMeter(m meter, samples [][]*record.Sample) {
	var all, healthy average
	healthySeconds := int(a.healthyUntil() / second)
	for node, own := range samples {
		if a.plan.IsBuilder(node) != m.builders {
			continue
		}
		values := make([]float64, len(own))
		for i, s := range own {
			if s == nil {
				continue
			}
			values[i] = m.read(s)
			if all.add(values[i]); i < healthySeconds {
				healthy.add(values[i])
			}
		}
		a.checkWindows(m, node, values)
	}
	if m.into.Mean = all.value(); m.mean > 0 && healthy.value() > m.mean {
		a.found.add(Bounds, m.what, "%.3g while the network was healthy, and may be %v", healthy.value(), m.mean).by(healthy.value() - m.mean)
	}
}

// checkWindows takes the mean of each window, or of the whole run if it is shorter,
// and reports a node's first that is over its bound.
func (a *audit) checkWindows(m meter, node int, values []float64) {
	length, catchUp, reported := min(len(values), int(m.over/second)), a.world.catchUp(node), false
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
			a.found.add(Bounds, m.what, "%s had %.4g in the %v from %v, and may have %.4g", a.name(node), mean, m.over, from, bound).by(mean - bound)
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
