package audit

// paths is what remained, just after a fault or a turn to hostility, of the links that existed just before.
// Any honest path counts: over standbys, and through builders, which always reach each other.
type paths struct {
	// island names the same node for all nodes that honest links still joined. It is nil
	// unless a fault took an honest link away.
	island []int
	// stranded is set for a node whose last link a fault took, and surrounded for a relay whose
	// last honest link turned hostile.
	stranded, surrounded []bool
}

// findPaths compares an epoch with the sides that the nodes were on before it.
func (w *world) findPaths(e *epoch, last []int) *paths {
	p := &paths{stranded: make([]bool, len(w.nodes)), surrounded: make([]bool, len(w.nodes))}
	var kept [][2]int
	for n := range w.nodes {
		var honest, hostile, turned, taken bool
		for _, link := range w.nodes[n].links {
			switch turn := w.nodes[link.Peer].hostile; {
			case link.Up > e.from || link.Down < e.from || w.nodes[n].hostile <= e.from:
			case turn <= e.from:
				hostile, turned = hostile || e.region[n] == e.region[link.Peer], turned || turn == e.from
			case e.side[n] != nowhere && e.side[n] == e.side[link.Peer]:
				honest, kept = true, append(kept, [2]int{n, link.Peer})
			case last[n] != nowhere && last[n] == last[link.Peer]:
				taken = true
			}
		}
		p.stranded[n] = taken && !honest && !hostile && e.side[n] != nowhere
		p.surrounded[n] = turned && !honest && !w.plan.IsBuilder(n)
		if taken && p.island == nil {
			p.island = make([]int, len(w.nodes))
		}
	}
	if p.island != nil {
		w.findIslands(p, e, kept)
	}
	return p
}

func (w *world) findIslands(p *paths, e *epoch, links [][2]int) {
	for n := range p.island {
		p.island[n] = n
	}
	for _, ends := range links {
		p.join(ends[0], ends[1])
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
}

func (p *paths) join(a, b int) { p.island[p.find(a)] = p.find(b) }

func (p *paths) find(n int) int {
	for p.island[n] != n {
		p.island[n] = p.island[p.island[n]]
		n = p.island[n]
	}
	return n
}

// severed reports whether promise 3's clock waits for a new path from a holder to a builder.
func (p *paths) severed(holder, builder int) bool {
	return p.island != nil && p.island[holder] != p.island[builder] || p.surrounded[holder]
}
