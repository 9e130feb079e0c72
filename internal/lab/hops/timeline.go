package hops

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// A chore is a kind of span at one role.
type chore struct {
	builder bool
	kind    string
}

func (c chore) String() string {
	if c.builder {
		return "builders: " + c.kind
	}
	return "relays: " + c.kind
}

func compareChores(a, b chore) int { return cmp.Compare(a.String(), b.String()) }

func (t *Tables) writeBlocks(w io.Writer) {
	fmt.Fprint(w, "\n# The blocks that were proposed under load\nheight\tready at\tits work lasted, ms\n")
	const mostListed = 30
	for _, b := range t.blocks.list[:min(len(t.blocks.list), mostListed)] {
		fmt.Fprintf(w, "%d\t%v\t%d\n", b.height, b.zero, b.done-b.zero)
	}
	fmt.Fprint(w, "\n# A block's own work: each node's first beginning and last end, in ms since the block was ready\nwork\tbegan, p50\tended, p50\tp90\tlast\tat machine\tbusy for, p50\tp99\n")
	for _, kind := range slices.Concat([]string{record.Proposing, record.Gossip, record.Vetting}, blockWork) {
		var began, ended, busy []record.Time
		var last *machine
		latest := -record.Never
		for i := range t.nodes {
			for of, s := range t.workOn(&t.nodes[i], kind) {
				zero := t.blocks.list[of].zero
				if began, ended, busy = append(began, s.From-zero), append(ended, s.Until-zero), append(busy, s.CPU); s.Until-zero > latest {
					latest, last = s.Until-zero, t.nodes[i].machine
				}
			}
		}
		if last != nil {
			fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", kind, quantileOf(began, 0.5), quantileOf(ended, 0.5), quantileOf(ended, 0.9), latest, last.Machine.Index,
				quantileOf(busy, 0.5), quantileOf(busy, 0.99))
		}
	}
}

// workOn joins a node's spans of one kind for each block, with the sum of their lengths as the CPU.
func (t *Tables) workOn(n *node, kind string) map[int]record.Span {
	joined := map[int]record.Span{}
	for _, s := range n.spans {
		if s.Kind != kind {
			continue
		}
		if of := t.blocks.of(s); of >= 0 {
			all, seen := joined[of]
			if !seen {
				all.From = s.From
			}
			all.Until, all.CPU = s.Until, all.CPU+s.Until-s.From
			joined[of] = all
		}
	}
	return joined
}

// A grid is a table with a column for each step since a block that had load.
type grid struct {
	w     io.Writer
	lasts [steps]float64 // in milliseconds, over all the blocks
}

func (g *grid) heading(title string) {
	fmt.Fprintf(g.w, "\n# %s\nseconds since the block was ready", title)
	g.cells(func(step int) string {
		switch seconds := float64(step-stepsBefore) * stepLength.Duration().Seconds(); step {
		case noBlock:
			return "none"
		case noBlock - 1:
			return "later"
		default:
			return fmt.Sprint(seconds)
		}
	})
}

func (g *grid) cells(text func(step int) string) {
	for step, ms := range g.lasts {
		if ms > 0 {
			fmt.Fprint(g.w, "\t", text(step))
		}
	}
	fmt.Fprintln(g.w)
}

// row leaves out a row that would have nothing but zeros.
func (g *grid) row(name any, format string, value func(step int) float64) {
	var texts [steps]string
	zero, empty := fmt.Sprintf(format, 0.0), true
	for step, ms := range g.lasts {
		if texts[step] = fmt.Sprintf(format, value(step)); texts[step] == zero || texts[step] == "-"+zero {
			texts[step] = "."
		} else if ms > 0 {
			empty = false
		}
	}
	if !empty {
		fmt.Fprint(g.w, name)
		g.cells(func(step int) string { return texts[step] })
	}
}

func (t *Tables) writeSteps(w io.Writer) {
	g := &grid{w: w}
	t.blocks.spread(&g.lasts, 0, t.blocks.loaded, float64(t.blocks.loaded))
	g.heading("Pairs, by when they were sent")
	g.row("p50, ticks", "%.2f", func(s int) float64 { return t.ticks(t.steps[s].waits.quantile(0.5)) })
	g.row("p99, ticks", "%.2f", func(s int) float64 { return t.ticks(t.steps[s].waits.quantile(0.99)) })
	g.row("slow %", "%.1f", func(s int) float64 { return 100 * ratio(t.steps[s].slow, t.steps[s].waits.total) })
	byPhase := func(title string, value func(*group, phase) float64) {
		g.heading(title)
		for p := range phases {
			g.row(p, "%.0f", func(s int) float64 { return value(&t.steps[s], p) })
		}
	}
	byPhase("Slow pairs that lost their time in each phase, of 10,000 that began it then", func(g *group, p phase) float64 { return 1e4 * ratio(g.blames[p].pairs, g.spent[p].total) })
	byPhase("Each phase's p99 in ms, by when it began", func(g *group, p phase) float64 { return float64(g.spent[p].quantile(0.99)) })
	byPhase("Each phase's mean in ms, by when it began", func(g *group, p phase) float64 { return g.spent[p].mean() })
	t.writeChores(g)
	t.writeGauges(g)
}

func (t *Tables) writeChores(g *grid) {
	busy, cpu := map[chore]*[steps]float64{}, map[chore]*[steps]float64{}
	for i := range t.nodes {
		for _, s := range t.nodes[i].spans {
			c := chore{t.plan.IsBuilder(i), s.Kind}
			if busy[c] == nil {
				busy[c], cpu[c] = new([steps]float64), new([steps]float64)
			}
			t.blocks.spread(busy[c], s.From, s.Until, float64(s.Until-s.From))
			t.blocks.spread(cpu[c], s.From, s.Until, float64(s.CPU))
		}
	}
	rows := func(title string, sums map[chore]*[steps]float64) {
		g.heading(title)
		for _, c := range slices.SortedFunc(maps.Keys(sums), compareChores) {
			nodes := t.plan.Network.Relays
			if c.builder {
				nodes = t.plan.Network.Builders
			}
			g.row(c, "%.0f", func(s int) float64 { return 1e3 * ratio(sums[c][s], g.lasts[s]) / float64(nodes) })
		}
	}
	rows("What else the nodes did, in ms a second at the mean node", busy)
	rows("The CPU time of that, likewise", cpu)
}

func (t *Tables) writeGauges(g *grid) {
	g.heading("What the mean machine of each role did")
	for _, role := range roles {
		for _, meter := range meters {
			var sums, lasts [steps]float64
			for _, m := range t.withRole(role) {
				for _, gauge := range m.Gauges.Readings {
					ms := gauge.Until - gauge.From
					t.blocks.spread(&sums, gauge.From-m.ahead, gauge.Until-m.ahead, meter.read(gauge.Used, ms)*float64(ms))
					t.blocks.spread(&lasts, gauge.From-m.ahead, gauge.Until-m.ahead, float64(ms))
				}
			}
			g.row(role+": "+meter.name, "%.0f", func(s int) float64 { return ratio(sums[s], lasts[s]) })
		}
	}
}
