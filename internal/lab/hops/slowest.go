package hops

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// slowestListed is how many paths the details have, and longestListed how many phases of each.
const slowestListed, longestListed = 25, 4

// slowest has each relay's slowest path, if that was slow. One segment's pairs would otherwise fill the list.
type slowest map[int]*path

func compareWaits(p, q *path) int {
	return cmp.Or(cmp.Compare(q.wait(), p.wait()), cmp.Compare(p.intended, q.intended), slices.Compare(p.nodes[:], q.nodes[:]))
}

func (s slowest) note(p *path) {
	if known := s[p.nodes[relay]]; known == nil || compareWaits(p, known) < 0 {
		s[p.nodes[relay]] = new(*p)
	}
}

func (t *Tables) writeSlowest(w io.Writer) {
	fmt.Fprint(w, "\n# The slowest pairs, one for each relay, with each node's machine\nticks\tsent at\trelay\tits builder\tfar builder\tits longest phases, in ms\n")
	paths := slices.SortedFunc(maps.Values(t.slowest), compareWaits)
	for _, p := range paths[:min(len(paths), slowestListed)] {
		fmt.Fprintf(w, "%.2f\t%v\t", t.ticks(p.wait()), p.intended)
		for who := relay; who < actors; who++ {
			fmt.Fprintf(w, "%d at %d\t", p.nodes[who], p.machines[who].Machine.Index)
		}
		var longest []phase
		for of := range phases {
			longest = append(longest, of)
		}
		slices.SortStableFunc(longest, func(a, b phase) int { return cmp.Compare(p.spent[b], p.spent[a]) })
		for _, of := range longest[:longestListed] {
			fmt.Fprintf(w, "%d %q  ", p.spent[of], of)
		}
		fmt.Fprintln(w)
	}
}
