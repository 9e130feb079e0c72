package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// worstWindow is the ticks in the 10 s over which the bounds on bytes are stated.
const worstWindow = 20

// Result is what a run measured. Versions are compared by these fields, so each
// keeps its name and meaning. Bytes are counted at the socket.
type Result struct {
	// TickMsP99 is of the CPU time that the whole process used in a tick: prover,
	// protocol, links, kernel and garbage collector. It is what one core would need.
	TickMsP99 float64 `json:"tick_ms_p99"`
	// CoresWithoutProver is the process's CPU time less what the prover's formula charged.
	CoresWithoutProver float64 `json:"cores_without_prover"`
	// RSSMB is the peak over the process's life, catching up included, in 10^6 bytes.
	RSSMB       float64 `json:"rss_mb"`
	InBytesPerS int     `json:"in_bytes_per_s"`
	// SetBytesPerLinkTick is the mean of offers, pulls and digests on the worst link and direction.
	SetBytesPerLinkTick int `json:"set_bytes_per_link_tick"`

	TickMsP50             float64 `json:"tick_ms_p50"`
	Cores                 float64 `json:"cores"`
	InBytesPerSWorst10s   int     `json:"in_bytes_per_s_worst_10s"`
	OutBytesPerS          int     `json:"out_bytes_per_s"`
	ProofBytesPerLinkTick int     `json:"proof_bytes_per_link_tick"` // on the worst link and direction
	CatchUpS              float64 `json:"catch_up_s"`
	BatchItems            int     `json:"batch_items,omitempty"`
	SealMs                float64 `json:"seal_ms,omitempty"` // from the request to the file's last byte

	// ExportsPerTick is the subject's, to each other builder. Where builders export, less than 1 means that it shed work.
	ExportsPerTick float64 `json:"exports_per_tick,omitempty"`

	// LoopCores is the CPU time of the node's one loop, and LoopBusy the share of the time that it took.
	LoopCores float64 `json:"loop_cores,omitempty"`
	LoopBusy  float64 `json:"loop_busy_share"`
	// LongestStepMs is in CPU time, and counts catching up too.
	LongestStepMs float64 `json:"longest_step_ms,omitempty"`
	LongestStep   string  `json:"longest_step,omitempty"` // its kind of event

	Role      string `json:"role"`
	Prover    string `json:"prover"`
	ItemsPerS int    `json:"items_per_s"`
	Pending   int    `json:"pending"` // as the node counted them at the end
	Ticks     int    `json:"ticks"`
	Shards    int    `json:"shards"`
	FanIn     int    `json:"fan_in"`
}

// sample is the subject's running totals at one moment.
type sample struct {
	cpu     time.Duration
	reading // in the first and last samples, and a few others: asking costs the subject CPU
	in, out uint64
	imports int64
	// These have an entry for each link and direction.
	setBytes, proofBytes []uint64
}

func (r *run) sample(ctx context.Context, withReading bool) (s sample, err error) {
	if s.cpu, err = r.process.cpu(); err != nil {
		return s, err
	}
	s.imports = r.imports.Load()
	for _, p := range r.peers {
		t := p.host.Traffic()
		s.in, s.out = s.in+t.Links.Out.Load(), s.out+t.Links.In.Load()
		s.setBytes = append(s.setBytes, t.In.SetBytes.Load(), t.Out.SetBytes.Load())
		s.proofBytes = append(s.proofBytes, t.In.ProofBytes.Load(), t.Out.ProofBytes.Load())
	}
	if withReading {
		s.reading, err = r.process.read(ctx)
	}
	return s, err
}

// summarize takes two or more samples, a tick apart.
func summarize(samples []sample) Result {
	ticks := len(samples) - 1
	first, last := samples[0], samples[ticks]
	perSecond := func(total float64, ticks int) float64 { return total / (float64(ticks) * set.DefaultTick.Seconds()) }

	tickMs := make([]float64, ticks)
	for i := range tickMs {
		tickMs[i] = milliseconds(samples[i+1].cpu - samples[i].cpu)
	}
	slices.Sort(tickMs)
	window, worstIn := min(worstWindow, ticks), uint64(0)
	for i, s := range samples[window:] {
		worstIn = max(worstIn, s.in-samples[i].in)
	}
	cpu := (last.cpu - first.cpu).Seconds()
	longest := slices.MaxFunc(samples, func(a, b sample) int { return cmp.Compare(a.longestStep, b.longestStep) })
	return Result{
		LoopCores:             round(perSecond(last.loopCPU-first.loopCPU, ticks), 4),
		LoopBusy:              round(perSecond(last.loopBusy-first.loopBusy, ticks), 4),
		LongestStepMs:         round(1000*longest.longestStep, 1),
		LongestStep:           longest.longestEvent,
		TickMsP99:             round(quantile(tickMs, 0.99), 1),
		TickMsP50:             round(quantile(tickMs, 0.5), 1),
		Cores:                 round(perSecond(cpu, ticks), 4),
		CoresWithoutProver:    round(perSecond(cpu-(last.prover-first.prover), ticks), 4),
		InBytesPerS:           int(perSecond(float64(last.in-first.in), ticks)),
		InBytesPerSWorst10s:   int(perSecond(float64(worstIn), window)),
		OutBytesPerS:          int(perSecond(float64(last.out-first.out), ticks)),
		SetBytesPerLinkTick:   mostGrowth(first.setBytes, last.setBytes) / ticks,
		ProofBytesPerLinkTick: mostGrowth(first.proofBytes, last.proofBytes) / ticks,
		ExportsPerTick:        round(float64(last.imports-first.imports)/float64(ticks*(builders-1)), 2),
		Ticks:                 ticks,
	}
}

func mostGrowth(before, after []uint64) (most int) {
	for i := range after {
		most = max(most, int(after[i]-before[i]))
	}
	return most
}

// quantile is by nearest rank, so it is a value that was measured.
func quantile(sorted []float64, q float64) float64 {
	return sorted[int(math.Ceil(q*float64(len(sorted))))-1]
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

func round(x float64, decimals int) float64 {
	scale := math.Pow10(decimals)
	return math.Round(x*scale) / scale
}
