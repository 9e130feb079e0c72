package mesh

const (
	// A segment is young for youngTicks. Older ones arrive by catching up, which says nothing of a peer.
	youngTicks = 12

	// A trial looks back trialTicks. What we gained from gainedFrom to gainedUntil
	// ticks ago, an honest peer has proven within it: a little before us, or a few
	// ticks after. Without those margins, every start and end of traffic would look like idling.
	trialTicks  = 12
	gainedFrom  = 9
	gainedUntil = 5
	leastGained = 8 // segments; fewer prove nothing
)

// trial finds the peer that keeps its link alive and passes nothing on. An honest
// relay offers all that it holds, so it proves as many young segments as we gain.
type trial struct {
	proven  int // young segments that the peer has offered and proven, ever
	samples []trialSample
}

type trialSample struct{ proven, gained int }

// idle is called once a tick, with the mesh's count of young segments gained.
func (t *trial) idle(gained int) bool {
	t.samples = append(t.samples, trialSample{t.proven, gained})
	if len(t.samples) <= trialTicks {
		return false
	}
	ago := func(ticks int) trialSample { return t.samples[trialTicks-ticks] }
	ours, theirs := ago(gainedUntil).gained-ago(gainedFrom).gained, t.proven-ago(trialTicks).proven
	t.samples = t.samples[1:]
	return ours >= leastGained && 4*theirs < ours
}
