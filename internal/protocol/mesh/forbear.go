package mesh

import "github.com/tidewater-chain/tidewater/internal/protocol/overlay"

// replaceEvery is how many ticks pass between replacements, for each eight links.
const replaceEvery = 8

// forbear passes off some ailing links as healthy, so that the overlay leaves them be.
//
// A new link costs both ends a handshake and a whole set's offer. When the
// network is overloaded, most links look poor from both ends, and replacing them
// all overloads it further. So a node that still gets news replaces poor links one at
// a time. And among 20,000 links some are always waiting out a lost packet, so
// it gives a few silent ones until they are dead.
func (m *Mesh) forbear(links []overlay.Link) []overlay.Link {
	silent, condemned := 0, 0
	for _, l := range m.links {
		if m.health(l) == overlay.Silent {
			silent++
		}
		if l.condemned {
			condemned++
		}
	}
	fed := m.now.Steady-m.feeding.newsAt <= newsWithin
	for i, l := range m.links {
		switch health := m.health(l); {
		case health == overlay.Silent:
			if 4*silent <= len(links) {
				links[i].Health = overlay.Healthy
			}
		case health != overlay.Useless && !l.lagging:
			l.condemned = false
		case l.condemned || !fed:
		case condemned <= len(links)/8 && m.ticks >= m.condemnAt:
			l.condemned, condemned = true, condemned+1
			m.condemnAt = m.ticks + uint64(replaceEvery*8/max(len(links), 8))
		default:
			links[i].Health = overlay.Healthy
		}
	}
	return links
}
