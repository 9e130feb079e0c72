package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// A rate is held if this share of all (valid item, builder) pairs arrive in time.
// An item that was refused counts as missed, as does one that was lost.
const (
	heldShare = 0.99
	inTime    = item.MinLifetime
)

// result is a heat's figures, over the items sent and the seconds passed after its warm-up.
type result struct {
	heat
	Held bool `json:"held"`

	Sent     int     `json:"sent"`
	Accepted int     `json:"accepted"`
	Refused  int     `json:"refused"` // the rest got no answer
	OnTime   float64 `json:"share_of_pairs_on_time"`
	// Broken is the share of pairs whose item was accepted, and then late or lost.
	Broken float64 `json:"share_of_accepted_pairs_not_on_time"`
	// Waits are of accepted items, from the intended send time; -1 is never.
	WaitP50Ms int `json:"wait_ms_p50"`
	WaitP99Ms int `json:"wait_ms_p99"`
	// LagP99Ms is how late the clients sent. If it is large, they were the limit.
	LagP99Ms int `json:"generator_lag_ms_p99"`

	RelayIn     float64 `json:"relay_in_bytes_per_s"`
	RelayCores  float64 `json:"relay_cores"`
	ProverCores float64 `json:"relay_cores_of_prover"`
	RelayRSSMB  float64 `json:"relay_rss_mb"`
	// PerCore is the items that arrived in time, for each second of the mean relay's CPU. Every relay carries every item.
	PerCore float64 `json:"items_per_s_per_core"`
	// MachineBusy includes the clients, and anything else that ran.
	MachineBusy  float64 `json:"machine_busy_percent"`
	MachineCores int     `json:"machine_cores"`

	// Only Tidewater makes promises, so only it is audited.
	Commit     string            `json:"commit,omitempty"`
	Audit      string            `json:"audit,omitempty"`
	Violations []audit.Violation `json:"violations,omitempty"`
}

// score judges every contestant alike, by the record of its run.
func score(h heat, plan *scenario.Plan, rec *record.Record) result {
	r := result{heat: h, MachineCores: rec.Machine.Cores}
	r.scoreWaits(plan, rec)

	relaySeconds := float64(h.Relays) * h.Measure.Seconds()
	for _, s := range rec.Samples {
		if h.measures(s.Second) && !plan.IsBuilder(s.Node) {
			r.RelayIn += float64(s.In) / relaySeconds
			r.RelayCores += float64(s.CPUMs) / 1000 / relaySeconds
			r.ProverCores += float64(s.ProverMs) / 1000 / relaySeconds
			r.RelayRSSMB += float64(s.RSSKB) * 1024 / 1e6 / relaySeconds
		}
	}
	if r.RelayCores > 0 {
		r.PerCore = r.OnTime * float64(r.Sent) / h.Measure.Seconds() / r.RelayCores
	}
	for second, percent := range rec.Machine.BusyPercent {
		if h.measures(second) {
			r.MachineBusy += float64(percent) / h.Measure.Seconds()
		}
	}
	return r
}

func (c course) measures(second int) bool {
	at := time.Duration(second) * time.Second
	return c.WarmUp <= at && at < c.WarmUp+c.Measure
}

func (r *result) scoreWaits(plan *scenario.Plan, rec *record.Record) {
	answers := make(map[int32]record.Answer)
	for _, a := range rec.Answers {
		answers[a.Seq] = a
	}
	var waits, lags []record.Time
	onTime := 0
	for send := range plan.Sends() {
		if send.At < r.WarmUp || send.Defect != scenario.Valid || send.Duplicate {
			continue
		}
		answer := answers[send.Seq]
		r.Sent, lags = r.Sent+1, append(lags, answer.Sent-record.At(send.At))
		if answer.Outcome == record.Refused {
			r.Refused++
		}
		if answer.Outcome != record.Accepted {
			continue
		}
		r.Accepted++
		for _, builder := range rec.Coverage {
			wait := builder.Time(send.Item)
			if wait != record.Never {
				wait -= record.At(send.At)
			}
			if waits = append(waits, wait); wait <= record.At(inTime) {
				onTime++
			}
		}
	}
	slices.Sort(waits)
	slices.Sort(lags)
	r.WaitP50Ms, r.WaitP99Ms, r.LagP99Ms = quantile(waits, 0.5), quantile(waits, 0.99), quantile(lags, 0.99)
	r.OnTime = float64(onTime) / float64(max(1, r.Sent*r.Builders))
	r.Broken = float64(r.Accepted*r.Builders-onTime) / float64(max(1, r.Accepted*r.Builders))
	r.Held = r.OnTime >= heldShare
}

func quantile(sorted []record.Time, q float64) int {
	i := int(math.Ceil(q*float64(len(sorted)))) - 1
	if i < 0 || sorted[i] == record.Never {
		return -1
	}
	return int(sorted[i])
}

func writeTable(w io.Writer, results []result) {
	ms := func(wait int) string {
		if wait < 0 {
			return "never"
		}
		return fmt.Sprint(wait)
	}
	fmt.Fprintln(w, "| items/s | carrier | held | not accepted | accepted, then late or lost | wait p50, ms | p99, ms | MB/s in | cores | of which prover | items/s for each core | RSS, MB | machine busy |")
	fmt.Fprintln(w, "| --: | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |")
	for _, r := range results {
		held := map[bool]string{true: "yes", false: "**no**"}[r.Held]
		fmt.Fprintf(w, "| %d | %s | %s | %.1f%% | %.1f%% | %s | %s | %.2f | %.2f | %.2f | %.0f | %.0f | %.0f%% |\n",
			r.Rate, r.Contestant, held, 100*float64(r.Sent-r.Accepted)/float64(max(1, r.Sent)), 100*r.Broken,
			ms(r.WaitP50Ms), ms(r.WaitP99Ms), r.RelayIn/1e6, r.RelayCores, r.ProverCores, r.PerCore, r.RelayRSSMB, r.MachineBusy)
	}
}
