package hops

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// shortBlames is how many phases the short form names.
const shortBlames = 4

func (r *run) ticks(d record.Time) float64 { return ratio(d, r.tick) }

type class struct {
	name string
	*group
}

func (t *Tables) classes() []class {
	return slices.DeleteFunc([]class{{"around blocks", &t.around}, {"between blocks", &t.between}}, func(c class) bool { return c.waits.total == 0 })
}

// culprits lists the phases that slow pairs were blamed on, the worst first.
func (g *group) culprits() (list []phase) {
	for p := range phases {
		if g.blames[p].pairs > 0 {
			list = append(list, p)
		}
	}
	slices.SortStableFunc(list, func(a, b phase) int { return cmp.Compare(g.blames[b].pairs, g.blames[a].pairs) })
	return list
}

// WriteShort writes which phases made pairs slow, in a few lines.
func (t *Tables) WriteShort(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "\nWhere the time went, for the %.1f%% of pairs that were traced, with nothing apart and the clocks corrected:\n", 100*ratio(t.whole.waits.total, t.pairs()))
	for _, c := range t.classes() {
		fmt.Fprintf(&text, "  %-14s  %.0f%% of them: p50 %.2f, p99 %.2f ticks; %.2f%% over %d ticks\n", c.name, 100*ratio(c.waits.total, t.whole.waits.total),
			t.ticks(c.waits.quantile(0.5)), t.ticks(c.waits.quantile(0.99)), 100*ratio(c.slow, c.waits.total), slowTicks)
		culprits := c.culprits()
		for _, p := range culprits[:min(len(culprits), shortBlames)] {
			b := c.blames[p]
			fmt.Fprintf(&text, "    %3.0f%% of those lost %4.0f ms in %q\n", 100*ratio(b.pairs, c.slow), ratio(b.lost, b.pairs), p)
		}
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// Write writes all the tables.
func (t *Tables) Write(w io.Writer) error {
	if err := t.WriteShort(w); err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, write := range []func(io.Writer){
		t.writeBlames, t.writePhases, t.writeCauses, t.writeByMachine, t.writeBlamedMachines, t.writeSlowest, t.writeUse, t.writeBlocks, t.writeSteps, t.writeClocks,
	} {
		write(table)
	}
	return table.Flush()
}

func (t *Tables) writeBlames(w io.Writer) {
	for _, c := range t.classes() {
		fmt.Fprintf(w, "\n# Where the %d slow pairs %s lost their time\nphase\twaiting for\t%% of slow pairs\t%% of all\tms lost\t%% that missed a slot\t%% in another feed\t%% by the mesh\t%% in a collection\t%% robbed\n", c.slow, c.name)
		for _, p := range c.culprits() {
			b := c.blames[p]
			fmt.Fprintf(w, "%v\t%s\t%.1f\t%.3f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", p, described[p].cause, 100*ratio(b.pairs, c.slow), 100*ratio(b.pairs, c.waits.total),
				ratio(b.lost, b.pairs), 100*ratio(b.missed, b.pairs), 100*ratio(b.passedOn, b.pairs),
				100*ratio(b.overtaken, b.pairs), 100*ratio(b.collecting, b.pairs), 100*ratio(b.robbed, b.pairs))
		}
	}
}

func spreadOf(l *lengths) string {
	return fmt.Sprintf("%.1f\t%d\t%d\t%d\t%d", l.mean(), l.quantile(0.5), l.quantile(0.9), l.quantile(0.99), l.longest)
}

func (t *Tables) writePhases(w io.Writer) {
	fmt.Fprint(w, "\n# Each phase of a pair's wait, in ms\nphase\tmean\tp50\tp90\tp99\tlast")
	for _, c := range t.classes() {
		fmt.Fprintf(w, "\t%s: mean\tp99", c.name)
	}
	row := func(name any, of func(*group) *lengths) {
		fmt.Fprintf(w, "\n%v\t%s", name, spreadOf(of(t.whole)))
		for _, c := range t.classes() {
			fmt.Fprintf(w, "\t%.1f\t%d", of(c.group).mean(), of(c.group).quantile(0.99))
		}
	}
	for p := range phases {
		row(p, func(g *group) *lengths { return &g.spent[p] })
	}
	row("the whole wait", func(g *group) *lengths { return &g.waits })
	fmt.Fprint(w, "\n\n# From an item's intended send, in ms\nuntil it was at\tmean\tp50\tp90\tp99\tlast\n")
	for i, name := range []string{"half of the builders", "nine tenths", "the last"} {
		fmt.Fprintf(w, "%s\t%s\n", name, spreadOf(&t.reach[i]))
	}
}

func (t *Tables) writeCauses(w io.Writer) {
	fmt.Fprint(w, "\n# What the mean pair waited for, in ms\npairs")
	for _, cause := range causes {
		fmt.Fprint(w, "\t", cause)
	}
	for _, c := range t.classes() {
		sums := map[cause]float64{}
		for p := range phases {
			sums[described[p].cause] += c.spent[p].mean()
		}
		fmt.Fprint(w, "\n", c.name)
		for _, cause := range causes {
			fmt.Fprintf(w, "\t%.1f", sums[cause])
		}
	}
	fmt.Fprintln(w)
}
