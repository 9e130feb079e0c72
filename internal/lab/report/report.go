// Package report writes an audit's result: as JSON, as a short table, or as a
// self-contained page with plots.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/set"
)

// WriteJSON writes the whole result, one top-level key to a line.
func WriteJSON(w io.Writer, r *audit.Result) error {
	compact, err := json.Marshal(r)
	if err != nil {
		return err
	}
	// Indenting all the way down would give each second of each series its own line.
	decoder := json.NewDecoder(strings.NewReader(string(compact)))
	var lines []string
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		var key json.Token
		var value json.RawMessage
		if key, err = decoder.Token(); err == nil {
			err = decoder.Decode(&value)
			lines = append(lines, fmt.Sprintf("  %q: %s", key, value))
		}
	}
	if err == nil {
		_, err = fmt.Fprintf(w, "{\n%s\n}\n", strings.Join(lines, ",\n"))
	}
	return err
}

// WriteTable writes which promises were kept, and the main figures.
func WriteTable(w io.Writer, r *audit.Result) error {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n\n", r.Scenario, setting(r))
	for _, row := range promiseRows(r) {
		fmt.Fprintln(&b, strings.TrimRight(fmt.Sprintf("  %-6s  %-45s %s", row.State, row.Subject, row.Evidence), " "))
		for _, v := range row.Violations {
			example, _, _ := strings.Cut(v.Examples[0], "\n") // a crash's stack is for the JSON
			fmt.Fprintf(&b, "          - %s (%s), such as:\n            %s\n", v.What, count(v.Count), example)
		}
	}
	fmt.Fprintln(&b)
	for _, f := range figures(r) {
		fmt.Fprintf(&b, "  %-10s %s\n", f.Name, f.Value)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(&b, "  %-10s %s\n", "warning", warning)
	}
	fmt.Fprintf(&b, "\n%s\n", strings.ToUpper(r.Verdict))
	_, err := io.WriteString(w, b.String())
	return err
}

func setting(r *audit.Result) string {
	where := "simulated"
	if r.Mode == record.Processes {
		where = "real processes on " + plural(r.Machines, "machine")
	} else if r.Measured > 0 {
		where += fmt.Sprintf(" with builders' work at %v times its real CPU time", r.Measured)
	}
	if tick := time.Duration(r.TickMs) * time.Millisecond; tick > set.DefaultTick {
		where += fmt.Sprint(", a tick of ", tick)
	}
	if r.QuietMesh {
		where += ", with the quiet mesh"
	}
	if r.Target != "" {
		where += fmt.Sprintf(", held to the %q target", r.Target)
	}
	return fmt.Sprintf("%s and %s, %s, stand-in prover at the %q profile", plural(r.Relays, "relay"), plural(r.Builders, "builder"), where, r.Prover)
}

// promiseRow is one subject, how much was checked for it, and what was found.
type promiseRow struct {
	Subject    audit.Subject
	State      string
	Evidence   string
	Violations []audit.Violation
}

func promiseRows(r *audit.Result) []promiseRow {
	evidence := map[audit.Subject]string{
		audit.OnlyProven: fmt.Sprintf("%s batches and %s coverage proofs verified", count(r.BatchesVerified), count(r.SpotChecks)),
		audit.Durable:    fmt.Sprintf("%s accepted, %s invalid sent", count(r.Accepted), count(r.InvalidSent)),
		audit.SixTicks:   fmt.Sprintf("%s pairs, %s counted apart; worst %.2f ticks", count(r.PairsChecked), count(r.PairsExcused), r.AckToCoveredTicks),
		audit.OneProof:   fmt.Sprintf("%s proofs", count(r.ProofsSent)),
		audit.NeverDrop:  fmt.Sprintf("%s refused, %s unanswered", count(r.Refused), count(r.Unanswered)),
		audit.Inclusion:  fmt.Sprintf("%s, %s stories checked", included(r), count(r.StoriesChecked)),
	}
	var rows []promiseRow
	for _, subject := range audit.Subjects {
		if subject == audit.Recovery && !slices.ContainsFunc(r.Recoveries, func(f audit.Recovered) bool { return f.Unjudged == "" }) {
			continue
		}
		row := promiseRow{Subject: subject, State: "kept", Evidence: evidence[subject]}
		if r.SafetyOnly && subject.OfSafety() && !slices.Contains(r.InDoubt, subject) {
			row.State = "safe"
		} else if r.SafetyOnly {
			row.State, row.Evidence = "-", "not judged"
		}
		for _, v := range r.Violations {
			if v.Subject == subject {
				row.State, row.Violations = "BROKEN", append(row.Violations, v)
			}
		}
		rows = append(rows, row)
	}
	return rows
}

type figure struct{ Name, Value string }

func figures(r *audit.Result) []figure {
	wait, links := r.WaitTicks, r.LinksMax
	list := []figure{
		{"wait", fmt.Sprintf("p50 %s, p99 %s, worst %s ticks; p99 of the worst 10 s %s", ticks(wait.P50), ticks(wait.P99), ticks(wait.Max), ticks(wait.Worst10sP99))},
		{"logged", fmt.Sprintf("p50 %.0f, p99 %.0f, worst %.0f ms", r.AckMs.P50, r.AckMs.P99, r.AckMs.Max)},
		{"replicated", fmt.Sprintf("p50 %s, p99 %s; %.3f%% unconfirmed, %.3f%% outside repair, and %s with too few builders",
			ms(r.ReplicatedMs.P50), ms(r.ReplicatedMs.P99), 100*r.UnconfirmedShare, 100*r.UnconfirmedShareOutsideRepair, count(r.UnconfirmedApart))},
		{"items", fmt.Sprintf("%s sent, %s accepted, %s; at most %s pending", count(r.Sent), count(r.Accepted), fates(r), count(r.PendingMax))},
		{"refused", fmt.Sprintf("%.3f%% at relays that were up and connected%s", 100*r.RefusedShare, breakdown("; in all: ", r.Refusals))},
		{"relay", fmt.Sprintf("MB/s in %s, out %s", usage(r.RelayIn, 1e6), usage(r.RelayOut, 1e6))},
		{"builder", fmt.Sprintf("MB/s in %s, from at most %d feeds", usage(r.BuilderIn, 1e6), links.BuilderToRelays)},
		{"links", fmt.Sprintf("at most %d relays and %d builders a relay", links.RelayToRelays, links.RelayToBuilders)},
		{"sets", fmt.Sprintf("at most %.1f KB a link and tick%s", float64(r.SetBytesMax)/1000, wholeSets(r))},
	}
	list = slices.Concat(list, chainFigures(r), recoveryFigures(r))
	for _, told := range slices.Backward(audit.Told) {
		if counts := r.Expiries[told]; len(counts) > 0 {
			list = append(list, figure{"expired", breakdown(told+": ", counts)})
		}
	}
	if b := r.Bundles; b.Sent > 0 {
		list = append(list, figure{"bundles", fmt.Sprintf("%s items came in %s; before any wait, a client's core folds one for p50 %s, worst %s",
			count(b.Items), count(b.Sent), ms(b.FoldMs.P50), ms(b.FoldMs.Max))})
	}
	if f := r.Fees; f.OfBestPossible > 0 {
		list = append(list, figure{"fees", fmt.Sprintf("%.2f%% of the best-paying quarter refused; %.1f%% of the best possible accepted", 100*f.BestQuarterRefused, 100*f.OfBestPossible)})
	}
	if w := r.GatewayWaitTicks; w.Max > 0 {
		list = append(list, figure{"gateways", fmt.Sprintf("their items waited p50 %s, p99 %s ticks", ticks(w.P50), ticks(w.P99))})
	}
	if r.RelayRSSMB.Max > 0 {
		list = append(list, figure{"relay cost", fmt.Sprintf("cores %s, without the prover %s, MB %s",
			usage(r.RelayCores, 1), usage(r.RelayCoresWithoutProver, 1), usage(r.RelayRSSMB, 1))})
	}
	if s := r.BuilderCoresSplit; r.BuilderLoop.Cores.Max > 0 {
		list = append(list, figure{"cores", fmt.Sprintf("a builder's %s: folds %.2f, checks %.2f, loop %.2f, the rest %.2f",
			usage(r.BuilderCores, 1), s.Folds, s.Checks, s.Loop, s.Rest)})
		list = append(list, figure{"loops", "builders: " + loops(r.BuilderLoop)}, figure{"", "relays: " + loops(r.RelayLoop)})
	}
	if s := r.ShortMachines; len(s.Machines) > 0 {
		list = append(list, figure{"short", fmt.Sprintf("%s; apart for that: %s pairs, %s of them late, and %s refusals; p99 with nothing apart %s ticks",
			plural(len(s.Machines), "machine"), count(s.PairsApart), count(s.PairsLate), count(s.RefusalsApart), ticks(s.P99Ticks))})
	}
	for _, v := range r.ShortMachines.Violations {
		list = append(list, figure{"", fmt.Sprintf("with nothing apart: %s (%s)", v.What, count(v.Count))})
	}
	if r.ExtraWorkMax > 0 {
		list = append(list, figure{"extra work", fmt.Sprintf("at most %.0f%% at a node that was not slowed", 100*r.ExtraWorkMax)})
	}
	if why := r.ShortMachines.Void; why != "" {
		list = append(list, figure{"void", why})
	}
	if r.PairsExcused > 0 {
		list = append(list, figure{"apart", breakdown("", r.Excuses)})
		list = append(list, figure{"", fmt.Sprintf("the longest wait of those that were covered was %s ticks", ticks(slices.Max(append([]float64{0}, r.Timeline.ApartMax...))))})
	}
	return list
}

func loops(l audit.Loops) string {
	return fmt.Sprintf("cores %.3f (worst %.3f, %s), busy %.0f%% (worst %.0f%%); longest step %.1f ms (%s, %s at %d s), usually %.1f",
		l.Cores.Mean, l.Cores.Max, l.Busiest, 100*l.Busy.Mean, 100*l.Busy.Max, l.Longest.Ms, l.Longest.Event, l.Longest.Node, l.Longest.Second, l.UsualLongestMs)
}

func wholeSets(r *audit.Result) string {
	if r.SetBytesCatchUpMax == 0 {
		return ""
	}
	return fmt.Sprintf(", and %.1f KB for a whole set in a catch-up", float64(r.SetBytesCatchUpMax)/1000)
}

func included(r *audit.Result) string {
	if !r.Chain {
		return "no chain"
	}
	return count(r.Included) + " included"
}

func fates(r *audit.Result) string {
	if !r.Chain {
		return "no chain to include them"
	}
	if r.Betrayed > 0 {
		return fmt.Sprintf("%s, %s expired (%s were a hostile relay's)", included(r), count(r.Expired), count(r.Betrayed))
	}
	return fmt.Sprintf("%s, %s expired", included(r), count(r.Expired))
}

func usage(u audit.Usage, unit float64) string {
	return fmt.Sprintf("%.3g (worst %.3g)", u.Mean/unit, u.Max/unit)
}

func ticks(t float64) string {
	if t >= audit.Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.2f", t)
}

func ms(t float64) string {
	if t >= audit.Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.0f ms", t)
}

// breakdown lists counts, largest first, after a prefix. It is empty if there are none.
func breakdown(prefix string, counts map[string]int) string {
	if len(counts) == 0 {
		return ""
	}
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	for i, name := range names {
		names[i] = fmt.Sprintf("%s %s", count(counts[name]), name)
	}
	return prefix + strings.Join(names, ", ")
}

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return count(n) + " " + noun
}

// count writes n with commas.
func count(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", count(n/1000), n%1000)
}
