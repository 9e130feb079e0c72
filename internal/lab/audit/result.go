package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Infinite stands for the wait of a pair that was never covered, since JSON has no infinity.
const Infinite = 1e9

// The verdicts. A void run says nothing of the system's speed, since too many of its machines were short.
const (
	Pass = "pass"
	Fail = "fail"
	Void = "void"
)

// Result is an audit's verdict and figures. Its JSON form is a run's report.
type Result struct {
	Scenario string      `json:"scenario"`
	Seed     uint64      `json:"seed,string"`
	Commit   string      `json:"commit"`
	Mode     record.Mode `json:"mode"`
	Measured float64     `json:"measured,omitempty"` // as in record.Run
	Machines int         `json:"machines"`
	Prover   string      `json:"prover"`
	TickMs   int         `json:"tick_ms"`
	Relays   int         `json:"relays"`
	Builders int         `json:"builders"`
	Shards   int         `json:"shards"`
	FanIn    int         `json:"fan_in"`
	Chain    bool        `json:"chain"` // without one nothing is included, and every item expires
	Rated    int         `json:"rated_items_per_s"`

	QuietMesh     bool `json:"quiet_mesh,omitempty"`
	RosterChanges int  `json:"roster_changes,omitempty"`

	Target     scenario.Target `json:"target,omitempty"`
	Verdict    string          `json:"verdict"` // Pass, Fail or Void
	Violations []Violation     `json:"violations"`
	SafetyOnly bool            `json:"safety_only,omitempty"` // see CheckSafety
	// InDoubt has the subjects in which CheckSafety left unjudged what may be a loss or a wrong answer.
	InDoubt []Subject `json:"in_doubt,omitempty"`
	// KnownBug is the scenario's mark. It changes no verdict.
	KnownBug *knownbug.Mark `json:"known_bug,omitempty"`
	// Warnings do not fail a run, but qualify its figures.
	Warnings []string `json:"warnings"`

	// These count valid items, a duplicate once. Sent = Accepted + Refused + Unanswered,
	// and Accepted = Included + Expired + Undecided. With no chain, all leave by expiry.
	Sent       int `json:"sent"`
	Accepted   int `json:"accepted"`
	Refused    int `json:"refused"`
	Unanswered int `json:"unanswered"`
	Included   int `json:"included"`
	Expired    int `json:"expired"`
	Undecided  int `json:"undecided"`
	// Betrayed is those of the last two that only hostile relays had accepted. No network
	// can carry what its relay keeps to itself, so max_expired leaves them out.
	Betrayed int `json:"accepted_by_hostile_and_not_included"`
	// Expiries splits Expired, in a run with a chain.
	Expiries Expiries `json:"expiries,omitempty"`

	// OvertookLogged counts items that passed one which their relay had only logged. That breaks no promise.
	OvertookLogged int `json:"overtook_logged"`

	InvalidSent int            `json:"invalid_sent"`
	Refusals    map[string]int `json:"refusals"` // of valid submissions, by code
	// RefusedShare is of valid items sent after the first 10 s to honest relays
	// that were up and connected.
	RefusedShare float64 `json:"refused_share"`
	// FirstRefusedShare is of all valid items, with nothing left out, whatever became of their later tries.
	FirstRefusedShare float64 `json:"first_refused_share"`
	PendingMax        int     `json:"pending_max"`
	// These shares are of the requests for `replicated` at honest relays that reached over a third
	// of the builders. UnconfirmedApart counts the unconfirmed answers of relays that did not.
	UnconfirmedShare              float64 `json:"unconfirmed_share"`
	UnconfirmedShareOutsideRepair float64 `json:"unconfirmed_share_outside_repair"`
	UnconfirmedApart              int     `json:"unconfirmed_with_too_few_builders"`

	// PairsChecked is every (accepted item, builder) pair. PairsExcused of them had
	// their clock restarted or stopped, and are left out of the waits.
	PairsChecked      int            `json:"pairs_checked"`
	PairsExcused      int            `json:"pairs_excused"`
	Excuses           map[string]int `json:"excuses"`
	PairsNeverCovered int            `json:"pairs_never_covered"` // and not excused

	ShortMachines ShortMachines `json:"short_machines"`
	Bundles       Bundles       `json:"bundles,omitzero"`
	Fees          Fees          `json:"fees,omitzero"`
	// GatewayWaitTicks is of the pairs whose items went to gateways.
	GatewayWaitTicks Spread `json:"gateway_wait_ticks,omitzero"`

	WaitTicks         Wait    `json:"wait_ticks"`
	AckToCoveredTicks float64 `json:"ack_to_covered_ticks_max"`
	SyncMs            Spread  `json:"sync_ms"`       // from a send until its relay had it on its disk
	AckMs             Spread  `json:"ack_ms"`        // to `logged`
	ReplicatedMs      Spread  `json:"replicated_ms"` // to `replicated`; infinite if it ended unconfirmed
	// SparedSyncMs is in place of SyncMs for the items that ask a busy relay for `replicated`.
	SparedSyncMs Spread `json:"spared_sync_ms,omitzero"`
	ReturnMsMax  int    `json:"return_ms_max"` // from a node's restart to ready

	// FinalMs is from a followed item's intended send until its wallet heard `final`, and infinite for the unheard.
	FinalMs       Spread  `json:"final_ms,omitzero"`
	FinalFollowed int     `json:"final_followed,omitzero"`
	FinalUnheard  int     `json:"final_unheard,omitzero"`
	FinalStages   []Stage `json:"-"` // for the details

	Recoveries []Recovered `json:"recoveries,omitempty"`
	History    History     `json:"-"` // for the details

	// Consensus is what builders spent on the chain. Aims are the fourth target's, for a healthy run under `fast`.
	Consensus Consensus `json:"consensus,omitzero"`
	Aims      []Aim     `json:"aims,omitempty"`

	BatchesVerified int `json:"batches_verified"`
	SpotChecks      int `json:"spot_checks"`
	StoriesChecked  int `json:"stories_checked"`
	ProofsSent      int `json:"proofs_sent"`

	// In each Usage, Max is the worst honest node over any 10 s outside catch-up; for memory, in any second.
	RelayIn                 Usage `json:"relay_in_bytes_per_s"`
	RelayOut                Usage `json:"relay_out_bytes_per_s"`
	RelayUploads            Usage `json:"relay_upload_bytes_per_s"`
	RelayCores              Usage `json:"relay_cores"`
	RelayCoresWithoutProver Usage `json:"relay_cores_without_prover"`
	RelayRSSMB              Usage `json:"relay_rss_mb"`
	BuilderIn               Usage `json:"builder_in_bytes_per_s"`
	BuilderCores            Usage `json:"builder_cores"`
	BuilderRSSMB            Usage `json:"builder_rss_mb"`

	BuilderCoresSplit Split `json:"builder_cores_split"`
	RelayLoop         Loops `json:"relay_loop"`
	BuilderLoop       Loops `json:"builder_loop"`

	// ExtraWorkMax is the most that max_extra_work was used.
	ExtraWorkMax float64 `json:"extra_work_max,omitempty"`

	ProverSeconds float64 `json:"prover_seconds"` // what the formula charged all nodes
	// RelayInBound is the bound on RelayIn in a healthy network of this shape.
	RelayInBound float64 `json:"relay_in_bytes_per_s_bound"`

	// SetBytesCatchUpMax is the largest whole set that passed the bound in a catch-up.
	SetBytesMax        int        `json:"set_bytes_per_link_tick"`
	SetBytesCatchUpMax int        `json:"set_bytes_per_link_tick_in_catch_up"`
	LinksMax           LinkCounts `json:"links_max"`

	GeneratorLagMs Spread        `json:"generator_lag_ms"`
	Hosts          []Host        `json:"hosts"`
	Disturbances   []Disturbance `json:"disturbances"`
	Timeline       Timeline      `json:"timeline"`
	// WaitShares[i] is the share of pairs that waited at most i tenths of a tick.
	WaitShares []float64 `json:"wait_shares"`
	// Slowest is for the details, and not the report.
	Slowest []SlowPair `json:"-"`
}

// Spread summarizes a distribution.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Wait is the spread of waits, from the intended send time to covered.
type Wait struct {
	Spread
	Worst10sP99 float64 `json:"worst_10s_p99"`
}

// Usage is what the nodes of one role used while there was load.
type Usage struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

// LinkCounts are the most links of each kind that an honest node had at once.
type LinkCounts struct {
	RelayToRelays   int `json:"relay_to_relays"`
	RelayToBuilders int `json:"relay_to_builders"`
	BuilderToRelays int `json:"builder_to_relays"`
}

// Host is one machine of the run.
type Host struct {
	Index         int     `json:"index"`
	Name          string  `json:"name"`
	Cores         int     `json:"cores"`
	BusyPercent   Usage   `json:"busy_percent"`
	StolenPercent Usage   `json:"stolen_percent"`
	ProbeMs       float64 `json:"probe_ms"`
	ClockOffsetMs float64 `json:"clock_offset_ms"`
}

// Disturbance is a fault, an overload or a turn to hostility, for marking on plots.
type Disturbance struct {
	Kind   string  `json:"kind"`
	Nodes  int     `json:"nodes,omitempty"`
	FromS  float64 `json:"from_s"`
	UntilS float64 `json:"until_s"` // the end of the run, if it was never undone
}

// Timeline has a value for each second of the run. Items count in the second of
// their intended send.
type Timeline struct {
	Sent     []float64 `json:"sent"`
	Accepted []float64 `json:"accepted"`
	Refused  []float64 `json:"refused"`
	Pending  []float64 `json:"pending"`
	WaitP50  []float64 `json:"wait_ticks_p50"`
	WaitP99  []float64 `json:"wait_ticks_p99"`
	WaitMax  []float64 `json:"wait_ticks_max"`
	// The pairs that were counted apart: how many, how many of them were never covered,
	// and how long the others waited.
	Apart          []float64 `json:"apart_pairs"`
	ApartUncovered []float64 `json:"apart_pairs_never_covered"`
	ApartP50       []float64 `json:"apart_wait_ticks_p50"`
	ApartMax       []float64 `json:"apart_wait_ticks_max"`
	RelayInMean    []float64 `json:"relay_in_bytes_mean"`
	RelayInMax     []float64 `json:"relay_in_bytes_max"`
}

// Passed reports whether every promise and expectation held, in a run that counts.
func (r *Result) Passed() bool { return len(r.Violations) == 0 && r.ShortMachines.Void == "" }

func (a *audit) newResult() *Result {
	plan, seen, n := a.plan, a.seen, a.plan.Network
	r := &Result{
		Scenario: plan.Name, Seed: plan.Seed, Commit: seen.Run.Commit, Mode: seen.Run.Mode, Measured: seen.Run.Measured, Machines: seen.Run.Machines,
		Prover: n.Prover, TickMs: int(a.tick), Relays: n.Relays, Builders: n.Builders, Shards: n.Shards, FanIn: n.FanIn, QuietMesh: n.QuietMesh, Chain: n.HasChain(), Rated: n.RatedItemsPerS,
		Target: plan.Expect.Target, RelayInBound: a.target.relayIn, Disturbances: a.disturbances(), KnownBug: plan.KnownBug, RosterChanges: len(plan.Changes),
		Warnings: []string{}, Refusals: map[string]int{}, Excuses: map[string]int{}, Expiries: Expiries{},
	}
	t := &r.Timeline
	for _, series := range []*[]float64{
		&t.Sent, &t.Accepted, &t.Refused, &t.Pending, &t.WaitP50, &t.WaitP99, &t.WaitMax,
		&t.Apart, &t.ApartUncovered, &t.ApartP50, &t.ApartMax, &t.RelayInMean, &t.RelayInMax,
	} {
		*series = make([]float64, seconds(plan))
	}
	return r
}

// seconds is the length of a timeline: every planned send falls inside it.
func seconds(plan *scenario.Plan) int { return int((record.At(plan.End()) + second - 1) / second) }

func (a *audit) disturbances() []Disturbance {
	plan := a.plan
	list, end := []Disturbance{}, plan.End()
	for _, o := range a.world.faults {
		list = append(list, Disturbance{string(o.Kind), len(o.Nodes), o.From.Seconds(), min(o.Until, end).Seconds()})
	}
	for _, o := range a.overloads {
		list = append(list, Disturbance{"overload", 0, o.from.Duration().Seconds(), o.until.Duration().Seconds()})
	}
	turned := map[float64]int{}
	for node := range plan.Network.Nodes() {
		if turn, ok := plan.Turn(node); ok {
			turned[turn.From.Seconds()]++
		}
	}
	for from, count := range turned {
		list = append(list, Disturbance{"hostile", count, from, end.Seconds()})
	}
	slices.SortStableFunc(list, func(a, b Disturbance) int { return cmp.Compare(a.FromS, b.FromS) })
	return list
}

func (r *Result) conclude(found findings) {
	r.Violations = append([]Violation{}, found...)
	slices.SortStableFunc(r.Violations, func(a, b Violation) int {
		return slices.Index(Subjects, a.Subject) - slices.Index(Subjects, b.Subject)
	})
	switch {
	case r.Passed():
		r.Verdict = Pass
	case r.ShortMachines.Void != "" && !slices.ContainsFunc(r.Violations, failsAVoidRun):
		r.Verdict = Void
	default:
		r.Verdict = Fail
	}
}
