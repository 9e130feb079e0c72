// Package live serves the devnet's page: the overlay, one item on its way
// through it, waits, bytes, what is pending, and batches. A visitor can look
// items up, and kill and restart nodes.
//
// The page is an ordinary client of the nodes. All that it shows comes from
// their public API, but for whether a process is running, and all its times are taken on its own clock.
package live

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
)

//go:embed web
var embedded embed.FS

// window is how far back the plots go.
const window = time.Minute

// state is what the browser draws.
type state struct {
	Now        item.Time    `json:"now_ms"`
	Network    item.Network `json:"network"`
	Prover     string       `json:"prover"`
	ProofBytes int          `json:"proof_bytes"`
	Chain      bool         `json:"chain"`
	Halt       string       `json:"halt"`     // empty while the chain goes on
	Surveyed   bool         `json:"surveyed"` // until then nothing is known of any node
	Nodes      []node       `json:"nodes"`
	Followed   *followed    `json:"followed"`
	Waits      []delay      `json:"waits"`
	Rates      []rate       `json:"rates"`
	Batches    []batchRow   `json:"batches"`
	Pending    *pending     `json:"pending"` // nil if no builder can say
	Fates      fates        `json:"fates"`
}

// A Page watches one network. It is an http.Handler, and is empty until it is Run.
type Page struct {
	http.Handler
	genesis   *genesis.Genesis
	transport *http.Transport
	nodes     []*client.Node
	processes []Process
	wallet    *client.Wallet
	requests  chan genesis.Node // relays at which a visitor wants to submit
	opened    chan struct{}

	mu      sync.Mutex
	state   state
	probes  map[item.ID]*probe
	covered []int // items that each builder has announced
}

// New returns the page of the network whose nodes have these base URLs and processes, in the roster's order.
func New(g *genesis.Genesis, urls []string, processes []Process) (*Page, error) {
	var seed [32]byte
	rand.Read(seed[:])
	wallet, err := client.NewWallet(g, item.NewKey(seed))
	if err != nil {
		return nil, err
	}
	p := &Page{
		genesis: g, processes: processes, covered: make([]int, len(g.Builders)), wallet: wallet, transport: client.HTTPClient().Transport.(*http.Transport).Clone(),
		requests: make(chan genesis.Node, 1), opened: make(chan struct{}, 1), probes: make(map[item.ID]*probe),
		state: state{
			Network: g.Network(), Prover: g.Prover, ProofBytes: g.ProofSizes().Mean(), Chain: g.BlockInterval() > 0,
			Waits: []delay{}, Rates: []rate{}, Batches: []batchRow{},
		},
	}
	for id, url := range urls {
		n := node{ID: id, Role: "relay", Index: id, URL: url, Peers: []genesis.Node{}}
		if g.IsRelay(id) {
			n.Shard = g.Seat(id).Shard
		} else {
			n.Role, n.Index = "builder", id-len(g.Relays)
		}
		p.state.Nodes = append(p.state.Nodes, n)
		p.nodes = append(p.nodes, client.NewNode(url, &http.Client{Transport: p.transport}))
	}
	files, err := fs.Sub(embedded, "web")
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /state", p.getState)
	mux.HandleFunc("POST /follow", p.postFollow)
	mux.HandleFunc("GET /search", p.getSearch)
	mux.HandleFunc("POST /kill", p.postKill)
	mux.HandleFunc("POST /start", p.postStart)
	p.Handler = onlyByAddress(http.NewCrossOriginProtection().Handler(mux))
	return p, nil
}

// onlyByAddress keeps other sites' pages from killing nodes.
func onlyByAddress(h http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !edge.NamesNoSite(r.Host) {
			http.Error(w, "open this page at the address that devnet printed", http.StatusForbidden)
			return
		}
		h.ServeHTTP(w, r)
	}
}

// Run watches the network, and sends it a few items a second, until ctx ends.
// It leaves the network alone until somebody first looks at the page.
func (p *Page) Run(ctx context.Context) {
	select {
	case <-p.opened:
	case <-ctx.Done():
		return
	}
	var watchers sync.WaitGroup
	watchers.Go(func() { p.survey(ctx) })
	watchers.Go(func() { p.sendProbes(ctx) })
	watchers.Go(func() { p.followItems(ctx) })
	for builder := range p.genesis.Builders {
		watchers.Go(func() { p.watchBuilder(ctx, builder) })
	}
	watchers.Wait()
	p.transport.CloseIdleConnections()
}

func (p *Page) getState(w http.ResponseWriter, _ *http.Request) {
	select {
	case p.opened <- struct{}{}:
	default:
	}
	var data []byte
	p.update(func(s *state) {
		s.Now = now()
		data, _ = json.Marshal(s) // plain data, which always encodes
	})
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(data) // a failure means that the browser has gone
}

func (p *Page) postFollow(w http.ResponseWriter, r *http.Request) {
	relay, err := strconv.Atoi(r.URL.Query().Get("relay"))
	if err != nil || relay < 0 || !p.genesis.IsRelay(relay) {
		http.Error(w, "relay: want the index of a relay", http.StatusBadRequest)
		return
	}
	select {
	case p.requests <- relay:
	default: // another click is about to be served
	}
}

func (p *Page) update(change func(*state)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.state)
}

// recent appends to a series, and drops what has left the window.
func recent[T interface{ time() item.Time }](series []T, newest T) []T {
	return slices.DeleteFunc(append(series, newest), func(v T) bool { return newest.time().Sub(v.time()) > window })
}

func now() item.Time { return item.TimeOf(time.Now()) }
