package live

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	surveyInterval = time.Second
	// smoothing is how many surveys a rate is averaged over, since bytes move in bursts once a tick.
	smoothing = 4
)

type node struct {
	ID    genesis.Node   `json:"id"`
	Role  string         `json:"role"`
	Index int            `json:"index"`
	Shard int            `json:"shard"` // a relay's
	URL   string         `json:"url"`
	Ready bool           `json:"ready"`
	Down  bool           `json:"down"` // it has no process
	Peers []genesis.Node `json:"peers"`
	Why   string         `json:"why,omitempty"` // it is not ready

	chain    *client.Chain // nil if it didn't answer
	away     bool
	returned item.Time
}

type rate struct {
	At      item.Time `json:"at_ms"`
	Items   float64   `json:"items_per_s"`
	RelayIn float64   `json:"relay_in_bytes_per_s"` // the mean
}

func (r rate) time() item.Time { return r.At }

// A reading is the network's counters at one moment.
type reading struct {
	at      item.Time
	covered []int     // by builder
	bytesIn []float64 // by relay; 0 if it didn't answer
}

// survey asks every node how it is, once a second.
func (p *Page) survey(ctx context.Context) {
	var readings []reading
	for ok := true; ok; ok = wait.For(ctx, surveyInterval) {
		r := reading{at: now(), bytesIn: make([]float64, len(p.genesis.Relays))}
		p.update(func(*state) { r.covered = slices.Clone(p.covered) })
		var visits sync.WaitGroup
		for id := range p.nodes {
			visits.Go(func() { p.visit(ctx, id, &r) })
		}
		visits.Wait()
		p.listPending(ctx)
		p.update(func(s *state) {
			s.Surveyed = true
			s.Waits = slices.DeleteFunc(s.Waits, func(d delay) bool { return now().Sub(d.At) > window })
		})
		if readings = append(readings, r); len(readings) > smoothing {
			p.update(func(s *state) { s.Rates = recent(s.Rates, rateBetween(readings[0], r, s.Nodes[len(r.bytesIn):])) })
			readings = readings[1:]
		}
	}
}

func (p *Page) visit(ctx context.Context, id genesis.Node, r *reading) {
	ctx, cancel := context.WithTimeout(ctx, surveyInterval)
	defer cancel()
	status, err := p.nodes[id].Status(ctx) // a node that doesn't answer is not ready, and has no links
	peers := []genesis.Node{}
	for _, link := range status.Links {
		peers = append(peers, link.Peer)
	}
	p.update(func(s *state) {
		s.Nodes[id].observe(err == nil || p.processes[id].Running(), status.Ready) // a visitor may have started it by hand
		s.Nodes[id].Peers, s.Nodes[id].chain = peers, status.Chain
		s.Halt = haltOf(s.Nodes)
		if s.Nodes[id].Why = status.NotReady; err != nil {
			s.Nodes[id].Why = "it does not answer"
		}
	})
	if p.genesis.IsRelay(id) {
		metrics, _ := p.nodes[id].Metrics(ctx)
		_, rest, _ := bytes.Cut(metrics, []byte("\ntidewater_peer_socket_bytes_total{direction=\"in\"} "))
		value, _, _ := bytes.Cut(rest, []byte("\n"))
		r.bytesIn[id], _ = strconv.ParseFloat(string(value), 64)
	}
}

// haltOf says nothing while any node that answers sees the chain go on. It prefers the word of one that hears the builders.
func haltOf(nodes []node) string {
	var told *client.Halt
	for _, n := range nodes {
		switch {
		case n.chain == nil:
		case n.chain.Halt == nil:
			return ""
		case told == nil || told.WaitsFor == "contact":
			told = n.chain.Halt
		}
	}
	if told == nil {
		return ""
	}
	return told.String()
}

// rateBetween leaves out nodes that were down at either end, or restarted in between.
func rateBetween(from, to reading, builders []node) rate {
	seconds := to.at.Sub(from.at).Seconds()
	var total, relays float64
	for i, before := range from.bytesIn {
		if after := to.bytesIn[i]; before > 0 && after >= before {
			total, relays = total+after-before, relays+1
		}
	}
	items := 0
	if b := slices.IndexFunc(builders, func(n node) bool { return !n.awaySince(from.at) }); b >= 0 {
		items = to.covered[b] - from.covered[b]
	}
	return rate{At: to.at, Items: float64(items) / seconds, RelayIn: total / max(relays, 1) / seconds}
}
