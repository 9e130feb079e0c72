// Command admission races ways of holding a network to its rating, on a model of gates alone.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

func main() {
	var (
		names   = flag.String("designs", "credit", "any of credit, hasty, forecast, fixed-parts, estimator and lease")
		network = flag.String("shape", "64", "14, 64, 250, 1000, 4000 or 16x250 relays")
		only    = flag.String("only", "", "a pattern for the trials' names")
		seed    = flag.Uint64("seed", 1, "the first seed")
		draws   = flag.Uint64("draws", 0, "run so many random small networks instead")
		rating  = flag.Int("rating", 0, "draw only long overloads, at this rating")
	)
	flag.Parse()
	for name := range strings.SplitSeq(*names, ",") {
		d, known := designs[name]
		if !known || shapes[*network].relays == 0 {
			log.Fatal("no such design or shape; try --help")
		}
		if fmt.Println(name); *draws > 0 {
			search(d, *seed, *draws, *rating)
		} else {
			table(d, shapes[*network].trials(*seed), regexp.MustCompile(*only), *seed)
		}
	}
}

func each(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait() // none fails
}

func table(d design, trials []*trial, only *regexp.Regexp, seed uint64) {
	trials = slices.DeleteFunc(trials, func(t *trial) bool { return !only.MatchString(t.name) })
	scores := make([]score, len(trials))
	each(len(trials), func(i int) {
		w := run(trials[i], d, seed)
		scores[i] = w.score()
		if len(trials) == 1 {
			w.trace()
		}
	})
	for i, t := range trials {
		fmt.Printf("  %-26s %v\n", t.name, scores[i])
	}
}

func (w *world) trace() {
	for t := range w.ticks {
		f := func(c []int) float64 { return sum(c[t*steps:(t+1)*steps]) * 2 / float64(w.rating) }
		fmt.Printf("%3d offered %.2f accepted %.2f refused %.4f over %.4f\n", t, f(w.offered), f(w.accepted), f(w.refused), f(w.overRating))
	}
}

// search counts, by rating, the random trials that break each part of promise 5.
func search(d design, first, draws uint64, rating int) {
	type tally struct{ runs, late, over, under, slow, deferred int }
	var lock sync.Mutex
	tallies := map[int]*tally{}
	each(int(draws), func(i int) {
		t := draw(first+uint64(i), rating)
		w := run(t, d, first+uint64(i))
		s := w.score()
		if draws == 1 {
			w.trace()
		}
		lock.Lock()
		defer lock.Unlock()
		if tallies[t.rating] == nil {
			tallies[t.rating] = &tally{}
		}
		n := tallies[t.rating]
		n.runs++
		for count, broken := range map[*int]bool{&n.late: s.refused > 0.001 || s.overRating > 0, &n.over: s.most > 1.25, &n.under: s.least < 0.9, &n.slow: s.slow > 0.01, &n.deferred: s.wronged > 0} {
			if broken {
				if *count++; *count <= 12 {
					fmt.Printf("  %s\n    %v\n", t.name, s)
				}
			}
		}
	})
	for _, rating := range slices.Sorted(maps.Keys(tallies)) {
		fmt.Printf("  rating %3d: %+v\n", rating, *tallies[rating])
	}
}
