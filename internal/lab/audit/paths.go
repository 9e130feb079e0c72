package audit

// paths is what remained, just after a fault, of the links that existed just before it.
// Any honest path counts: over standbys, and through builders, which always reach each other.
type paths struct {
	// island names the same node for all nodes that honest links still joined.
	island []int
	// unlinked is set for a node that had no link left at all.
	unlinked []bool
}

// findPaths returns nil if the fault that began e took no link away, since then it
// is not what left anybody without a path.
func (w *world) findPaths(e *epoch) *paths {
	p := &paths{island: make([]int, len(w.nodes)), unlinked: make([]bool, len(w.nodes))}
	for n := range w.nodes {
		p.island[n], p.unlinked[n] = n, true
	}
	tookLinks := false
	for n := range w.nodes {
		for _, link := range w.nodes[n].links {
			switch {
			case link.Up > e.from || link.Down < e.from:
			case e.side[n] == nowhere || e.side[n] != e.side[link.Peer]:
				tookLinks = true
			default:
				p.join(n, link.Peer)
				p.unlinked[n] = false
			}
		}
	}
	if !tookLinks {
		return nil
	}
	lastOn := map[int]int{}
	for b := w.plan.Network.Relays; b < len(w.nodes); b++ {
		if other, ok := lastOn[e.side[b]]; ok && e.side[b] != nowhere {
			p.join(b, other)
		}
		lastOn[e.side[b]] = b
	}
	for n := range p.island {
		p.island[n] = p.find(n)
	}
	return p
}

func (p *paths) join(a, b int) { p.island[p.find(a)] = p.find(b) }

func (p *paths) find(n int) int {
	for p.island[n] != n {
		p.island[n] = p.island[p.island[n]]
		n = p.island[n]
	}
	return n
}

func (p *paths) severed(a, b int) bool { return p.island[a] != p.island[b] }
