package report

import (
	"fmt"
	"io"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
)

// chainFigures are the time to `final`, what consensus cost, and the fourth target's aims.
func chainFigures(r *audit.Result) (list []figure) {
	if f := r.FinalMs; r.FinalFollowed > 0 {
		list = append(list, figure{"final", fmt.Sprintf("p50 %s, p99 %s, worst %s, at the wallets of %s; %s never heard",
			ms(f.P50), ms(f.P99), ms(f.Max), plural(r.FinalFollowed, "item"), count(r.FinalUnheard))})
	}
	if r.OvertookLogged > 0 {
		list = append(list, figure{"order", plural(r.OvertookLogged, "item") + " overtook one that was only logged"})
	}
	if c := r.Consensus; c.Copies > 0 {
		list = append(list, figure{"consensus", fmt.Sprintf("a builder's MB/s in %s, out %s, at worst %.1f copies of what was decided; pieces out %s",
			usage(c.In, 1e6), usage(c.Out, 1e6), c.Copies, usage(c.PiecesOut, 1e6))})
	}
	for _, aim := range r.Aims {
		state := "missed"
		if aim.Met {
			state = "met"
		}
		list = append(list, figure{"aim " + state, fmt.Sprintf("%s: %s, %.4g of %v", aim.Name, aim.What, aim.Got, aim.Most)})
	}
	return list
}

func writeFinalStages(w io.Writer, r *audit.Result) {
	if r.FinalFollowed == r.FinalUnheard {
		return
	}
	fmt.Fprint(w, "\n# The time to final, by stage, of the items whose wallets heard it\nstage\tp50\tp99\tworst\n")
	for _, s := range r.FinalStages {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", s.Name, ms(s.Ms.P50), ms(s.Ms.P99), ms(s.Ms.Max))
	}
}
