package live

import (
	"net/http"
	"strconv"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// A Process lets a visitor crash one node, and bring it back.
type Process interface {
	Running() bool
	// Kill ends it without warning.
	Kill()
	// Start starts it on the disk that it had, unless it is running.
	Start() error
}

func (p *Page) postKill(w http.ResponseWriter, r *http.Request) {
	if id, ok := p.nodeOf(w, r); ok && !p.processes[id].Running() {
		http.Error(w, "The devnet has no process of that node. If you started one yourself, stop it there.", http.StatusConflict)
	} else if ok {
		p.processes[id].Kill()
		p.update(func(s *state) { s.Nodes[id].observe(false, false) })
	}
}

func (p *Page) postStart(w http.ResponseWriter, r *http.Request) {
	id, ok := p.nodeOf(w, r)
	if !ok {
		return
	}
	if err := p.processes[id].Start(); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	p.update(func(s *state) { s.Nodes[id].Down = false })
}

func (p *Page) nodeOf(w http.ResponseWriter, r *http.Request) (genesis.Node, bool) {
	id, err := strconv.Atoi(r.URL.Query().Get("node"))
	if err != nil || id < 0 || id >= len(p.nodes) {
		http.Error(w, "node: want a place in the roster", http.StatusBadRequest)
		return 0, false
	}
	return id, true
}

// observe notes how a node is. It is away from the end of its process until the next is ready.
// One that is merely slow, or says that it isn't ready, is not away: that excuses nothing.
func (n *node) observe(running, ready bool) {
	n.Down, n.Ready = !running, running && ready
	if n.away && n.Ready {
		n.returned = now()
	}
	n.away = n.Down || n.away && !n.Ready
}

func (n *node) awaySince(t item.Time) bool { return n.away || n.returned >= t }
