package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-chain/tidewater/item"
)

// ErrTooFewNodes means that every node that a wallet knows may be lying, so that it could believe no ending.
var ErrTooFewNodes = errors.New("too few nodes to ask how a payment has ended")

var errUnconfirmed = fmt.Errorf("%w: a node says that the item has expired, and may be lying: %w", ErrUndecided, ErrTooFewNodes)

// A panel is some nodes of one kind. No evidence shows a `never`, so a wallet must hear it from more of them than may lie.
type panel struct {
	kind  string
	role  string // that its members must have, if any
	nodes []*Node
	liars int // the most that the fault model allows
	// lyingBuilders is that number for builders, which may be named in place of relays.
	lyingBuilders int
}

func (w *Wallet) lyingRelays() int { return len(w.genesis.Relays) / 10 }

// panels are those of a wallet's that have an honest node. Liars are counted from seats, since those are fixed, and only nodes could say which are taken.
func (w *Wallet) panels() ([]panel, error) {
	var able []panel
	var wants []string
	builders := (len(w.genesis.Builders) - 1) / 3
	for _, p := range []panel{
		{"trusted nodes", "", w.Trusted, 0, builders},
		{"builders", "builder", w.Builders, builders, builders},
		{"relays", "relay", w.relays, w.lyingRelays(), builders},
	} {
		p.nodes = slices.SortedFunc(slices.Values(p.nodes), func(a, b *Node) int { return cmp.Compare(a.URL(), b.URL()) })
		if p.nodes = slices.CompactFunc(p.nodes, func(a, b *Node) bool { return a.URL() == b.URL() }); len(p.nodes) > p.liars {
			able = append(able, p)
		}
		wants = append(wants, fmt.Sprintf("%s: %d of %d", p.kind, len(p.nodes), p.liars+1))
	}
	if able == nil {
		return nil, fmt.Errorf("%w. The wallet needs enough of one kind, and has %s", ErrTooFewNodes, strings.Join(wants, "; "))
	}
	return able, nil
}

// A word is what one address has said of an item.
type word struct {
	Fate
	seat  string // who it says that it is, if it does
	place string // where its connection led, if that is known
}

// A poll is what nodes have said of one item. Those that gave no answer, or `unknown`, are left out.
type poll map[*Node]word

// redials is how often a poll that is short of members is tried again. Two balancers before ten relays reach the same one once in ten tries.
const redials = 8

// poll asks all the nodes at once, and returns what they said of each item.
func (w *Wallet) poll(ctx context.Context, panels []panel, bodies ...item.Body) []poll {
	said := w.pollOnce(ctx, panels, bodies, false)
	for try := 0; try < redials && len(said) > 0 && said[0].short(panels) != nil; try++ {
		said = w.pollOnce(ctx, panels, bodies, true)
	}
	return said
}

// pollOnce can ask for an answer at once and then hang up, so that a balancer chooses again.
func (w *Wallet) pollOnce(ctx context.Context, panels []panel, bodies []item.Body, hangUp bool) []poll {
	var mu sync.Mutex
	var asking sync.WaitGroup
	said, questions := make([]poll, len(bodies)), About(bodies...)
	for i := range said {
		said[i] = poll{}
	}
	for _, p := range panels {
		for _, node := range p.nodes {
			asking.Go(func() {
				waiting := node.WithWait(mostPollPause)
				if hangUp {
					waiting = node.WithWait(0)
				}
				waiting.seat, waiting.hangUp = new(string), hangUp
				traced, place := node.tracePlace(ctx)
				fates, err := fatesAtAny(traced, []*Node{waiting}, questions, cmp.Or(w.UploadTime, uploadTime))
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					w.complain(ctx, err)
				}
				for i, f := range fates {
					if f.State != StateUnknown {
						said[i][node] = word{f, *waiting.seat, place()}
					}
				}
			})
		}
	}
	asking.Wait()
	return said
}

// count is how many of a panel's members say something. Builders among its addresses count instead, if they are too many to be all liars.
func (said poll) count(p panel, is func(Fate) bool) int {
	members := said.countAs(p.role, p.nodes, is)
	if builders := said.countAs("builder", p.nodes, is); builders > p.lyingBuilders {
		return max(members, builders)
	}
	return members
}

// countAs is how many nodes of a role say something. Two addresses are one member if they name one seat, or lead to one place.
// Only those that say it are compared, so a liar takes no honest node's vote by naming its seat.
func (said poll) countAs(role string, nodes []*Node, is func(Fate) bool) int {
	seats, places := map[string]bool{}, map[string]bool{}
	for _, node := range nodes {
		if w, ok := said[node]; ok && is(w.Fate) && (w.seat == "" || strings.HasPrefix(w.seat, role)) {
			seats[cmp.Or(w.seat, node.URL())], places[cmp.Or(w.place, node.URL())] = true, true
		}
	}
	return min(len(seats), len(places))
}

// able is how many members a panel may have that don't say something.
func (said poll) able(p panel, isNot func(Fate) bool) int {
	n := said.count(p, func(f Fate) bool { return !isNot(f) })
	for _, node := range p.nodes {
		if _, answered := said[node]; !answered {
			n++
		}
	}
	return n
}

// short fails if the answers show that no panel has enough members.
func (said poll) short(panels []panel) error {
	if slices.ContainsFunc(panels, func(p panel) bool { return said.able(p, func(Fate) bool { return false }) > p.liars }) {
		return nil
	}
	return fmt.Errorf("%w: some of the addresses are followers or of another kind, or lead to one node", ErrTooFewNodes)
}

// ending is the final fate that more of some panel tell than may lie, unless a panel disputes it.
func (said poll) ending(panels []panel) (Fate, bool) {
	for _, told := range said {
		end := told.Fate
		alike := func(f Fate) bool { return f.Final && f.State == end.State && f.Height == end.Height }
		bearsOut := func(p panel) bool { return said.count(p, alike) > p.liars }
		// Honest nodes come to agree, so this costs only a wait. It guards a network that is too small to be allowed a liar.
		disputes := func(p panel) bool {
			against := said.count(p, func(f Fate) bool { return !alike(f) && f.State != StatePruned })
			return against > p.liars && against >= said.count(p, alike)
		}
		if (end.State == StateIncluded || end.State == StateNever) && slices.ContainsFunc(panels, bearsOut) && !slices.ContainsFunc(panels, disputes) {
			return end, true
		}
	}
	return Fate{}, false
}

// forgotten reports whether so many have pruned the item's batches that no panel is left to tell its ending.
func (said poll) forgotten(panels []panel) bool {
	pruned := func(f Fate) bool { return f.State == StatePruned }
	return said.short(panels) == nil && !slices.ContainsFunc(panels, func(p panel) bool { return said.able(p, pruned) > p.liars && said.count(p, pruned) <= p.liars })
}

// carried reports whether all that answered know the item to be on its way, or in a batch.
func (said poll) carried() bool {
	for _, f := range said {
		if f.State != StatePending && f.State != StateIncluded {
			return false
		}
	}
	return len(said) > 0
}
