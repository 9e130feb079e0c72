package report

import (
	"fmt"
	"io"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

func recoveryFigures(r *audit.Result) (list []figure) {
	for _, f := range r.Recoveries {
		text := fmt.Sprintf("from %v s: all ready after %s, a new batch final after %s, later gaps up to %s; a backlog of %s final after %s, %s expired",
			f.FromS, secs(f.ReadyS), secs(f.FirstFinalS), secs(f.LongestGapS), count(f.Backlog), secs(f.BacklogFinalS), count(f.Expired))
		if f.Unjudged != "" {
			text += "; no bounds, since " + f.Unjudged
		}
		list = append(list, figure{"recovery", text})
	}
	return list
}

func secs(seconds float64) string {
	if seconds >= audit.Infinite {
		return "never"
	}
	return fmt.Sprintf("%.1f s", seconds)
}

func writeHistory(w io.Writer, h audit.History) {
	if len(h.Cohorts) == 0 {
		return
	}
	fmt.Fprint(w, "\n# The chain\nheight\tproposer\titems\tdated\tdecided\tfinal\n")
	for _, b := range h.Blocks {
		fmt.Fprintf(w, "%d\t%d\t%d\t%v\t%v\t%v\n", b.Height, b.Proposer, b.Items, b.Dated, b.Decided, b.Final)
	}
	fmt.Fprint(w, "\n# Items, by when they were meant to be sent\nfrom\taccepted\tincluded\texpired\tto final: p50\tworst\tanswers to all tries\n")
	for i, c := range h.Cohorts {
		fmt.Fprintf(w, "%v\t%d\t%d\t%d\t%s\t%s\t%s\n", record.Time(i)*audit.CohortLength, c.Accepted, c.Included, c.Expired,
			ms(c.ToFinalMs.P50), ms(c.ToFinalMs.Max), strings.TrimPrefix(fmt.Sprint(c.Answers), "map"))
	}
}

func writeReturns(w io.Writer, result *audit.Result, records []*record.Record) {
	fmt.Fprint(w, "\n# When builders were not ready, after the launch\nbuilder\tfrom\tuntil\twhy\n")
	for _, r := range records {
		for _, life := range r.Lives {
			if life.Node >= result.Relays && life.Started > 0 {
				fmt.Fprintf(w, "%d\t%v\t%v\tit was starting\n", life.Node-result.Relays, life.Started, life.Ready)
			}
		}
		for _, l := range r.Lapses {
			fmt.Fprintf(w, "%d\t%v\t%v\t%s\n", l.Builder-result.Relays, l.From, l.Until, l.Why)
		}
	}
}
