package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// mostNodes is how many of the busiest nodes the details list.
const mostNodes = 60

// WriteDetails writes what the records hold beyond the verdict, for someone who has
// to find out why a run went as it did, and can't cheaply run it again.
func WriteDetails(w io.Writer, result *audit.Result, records []*record.Record) error {
	records = slices.SortedStableFunc(slices.Values(records), func(a, b *record.Record) int { return a.Machine.Index - b.Machine.Index })
	at := locate(records)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	writeComplaints(table, records)
	writeSlowest(table, result, at)
	writeFinalStages(table, result)
	writeHistory(table, result.History)
	writeReturns(table, result, records)
	writeBuilders(table, result, at)
	writeMachines(table, records)
	writeShares(table, result, records)
	writeNodes(table, records)
	writeMetrics(table, records)
	return table.Flush()
}

func writeComplaints(w io.Writer, records []*record.Record) {
	counts, first := map[string]int{}, map[string]string{}
	for _, r := range records {
		for _, logged := range r.Machine.Logged {
			counts[logged.Message] += logged.Count
			first[logged.Message] = cmp.Or(first[logged.Message], logged.First)
		}
	}
	fmt.Fprintln(w, "# Warnings and errors in the nodes' logs: how many, and one of them")
	for _, message := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(w, "%d\t%s\n", counts[message], first[message])
	}
}

func writeMachines(w io.Writer, records []*record.Record) {
	fmt.Fprint(w, "\n# Machines\nindex\thost\tclock\tlast ready\tslowest answer\tturned down\tbusy % every 5 s\n")
	for _, r := range records {
		ready, slowest, codes := -record.Never, record.Time(0), map[string]int{}
		for _, life := range r.Lives {
			if life.Started < 0 || ready == -record.Never {
				ready = max(ready, life.Ready)
			}
		}
		for _, a := range r.Answers {
			slowest = max(slowest, a.Answered-a.Sent)
			if a.Outcome != record.Accepted && a.Outcome != record.Rejected {
				codes[cmp.Or(a.Code, a.Outcome.String())]++
			}
		}
		var busy []uint8
		for seconds := range slices.Chunk(r.Machine.BusyPercent, 5) {
			busy = append(busy, slices.Max(seconds))
		}
		m := r.Machine
		fmt.Fprintf(w, "%d\t%s\t%+d ms\t%v\t%v\t%s\t%d\n", m.Index, m.Host, m.ClockOffset.Milliseconds(),
			ready, slowest, strings.TrimPrefix(fmt.Sprint(codes), "map"), busy)
	}
}

// use is one node's samples, summed or at their most.
type use struct {
	node, machine, seconds                   int
	cpuMs, proverMs, in, out, uploads, rssKB int64
}

func (u *use) mean(total int64, unit float64) float64 {
	return float64(total) / float64(u.seconds) / unit
}

func writeNodes(w io.Writer, records []*record.Record) {
	uses := map[int]*use{}
	for _, r := range records {
		for _, s := range r.Samples {
			u := cmp.Or(uses[s.Node], &use{node: s.Node, machine: r.Machine.Index})
			uses[s.Node] = u
			u.seconds, u.cpuMs, u.proverMs = u.seconds+1, u.cpuMs+s.CPUMs, u.proverMs+s.ProverMs
			u.in, u.out, u.uploads, u.rssKB = u.in+s.In, u.out+s.Out, u.uploads+s.Uploads, max(u.rssKB, s.RSSKB)
		}
	}
	busiest := slices.SortedFunc(maps.Values(uses), func(a, b *use) int { return cmp.Or(cmp.Compare(b.cpuMs, a.cpuMs), a.node-b.node) })
	fmt.Fprint(w, "\n# The busiest nodes, on average over the whole run\nnode\tmachine\tcores\tof which prover\tmost MB\tMB/s in\tout\tuploads\n")
	for _, u := range busiest[:min(len(busiest), mostNodes)] {
		fmt.Fprintf(w, "%d\t%d\t%.2f\t%.2f\t%d\t%.1f\t%.1f\t%.1f\n", u.node, u.machine, u.mean(u.cpuMs, 1e3), u.mean(u.proverMs, 1e3),
			u.rssKB*1024/1e6, u.mean(u.in, 1e6), u.mean(u.out, 1e6), u.mean(u.uploads, 1e6))
	}
}

func writeMetrics(w io.Writer, records []*record.Record) {
	sums := map[string]float64{}
	for _, r := range records {
		for series, value := range r.Machine.Metrics {
			sums[series] += value
		}
	}
	fmt.Fprint(w, "\n# The nodes' own metrics when the load ended, summed by role; zeros are left out\n")
	for _, series := range slices.SortedFunc(maps.Keys(sums), compareSeries) {
		if sums[series] != 0 {
			fmt.Fprintf(w, "%s %s\n", series, strconv.FormatFloat(sums[series], 'f', -1, 32))
		}
	}
}

// compareSeries orders series by name, and a histogram's buckets by their bounds.
func compareSeries(a, b string) int {
	split := func(series string) (string, float64) {
		name, rest, _ := strings.Cut(series, `le="`)
		bound, _ := strconv.ParseFloat(strings.TrimSuffix(rest, `"}`), 64) // 0 if it is no bucket
		return name, bound
	}
	nameA, boundA := split(a)
	nameB, boundB := split(b)
	return cmp.Or(strings.Compare(nameA, nameB), cmp.Compare(boundA, boundB), strings.Compare(a, b))
}
