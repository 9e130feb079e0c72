package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// spec is the first thing on a node's standard input. The start time follows,
// and when the input ends the node writes what it observed, and exits.
type spec struct {
	Heat   heat
	Secret [32]byte // all keys derive from it
	Port   int      // of node 0
	Node   genesis.Node
}

func (s spec) peerAddress(n genesis.Node) string { return fmt.Sprint("127.0.0.1:", s.Port+2*n) }
func (s spec) apiAddress() string                { return fmt.Sprint("127.0.0.1:", s.Port+2*s.Node+1) }

type observed struct {
	Samples  []record.Sample
	Coverage *record.Coverage // of a builder
}

// A carrier is a rival's way to spread messages. It hands each new message from a peer to [node.take].
type carrier interface {
	publish(ctx context.Context, message []byte) error
	received() (bytes int64)
}

// node is a rival's relay or builder. It has no disk, no pool and no
// admission, which can only make it faster.
type node struct {
	spec
	plan    *scenario.Plan
	genesis *genesis.Genesis
	keys    []genesis.Key
	prover  *proof.StandIn
	carrier carrier

	mu       sync.Mutex
	clock    record.Clock
	coverage *record.Coverage // of a builder, from the start to the end
}

func runNode(ctx context.Context, in io.Reader, out io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	parent := json.NewDecoder(in)
	n, err := newNode(parent)
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(n.Heat.Threads)
	if n.Heat.Contestant != withProofs {
		debug.SetGCPercent(400) // the heap is small, so memory is cheaper than collecting
	}
	join := n.joinGossip
	if n.Heat.Contestant == comet {
		join = n.joinFlood
	}
	if n.carrier, err = join(ctx); err != nil {
		return err
	}
	clients, err := net.Listen("tcp", n.apiAddress())
	if err != nil {
		return err
	}
	defer clients.Close()
	api := http.NewServeMux()
	api.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	api.HandleFunc("POST /v1/items", n.submit)
	api.HandleFunc("POST /v1/bundles", n.submit)
	go http.Serve(clients, api) // a failure shows as unanswered sends

	var start item.Time
	if err := parent.Decode(&start); err != nil {
		return fmt.Errorf("reading the start: %w", err)
	}
	clock := record.NewClock(start)
	var seen observed
	var watchers sync.WaitGroup
	watchers.Go(func() { seen.Samples = n.sample(ctx, clock) })
	if !n.genesis.IsRelay(n.Node) {
		seen.Coverage = &record.Coverage{Builder: n.Node}
	}
	n.watch(clock, seen.Coverage)
	_, err = io.Copy(io.Discard, in)
	stop()
	watchers.Wait()
	n.watch(clock, nil)
	return errors.Join(err, json.NewEncoder(out).Encode(seen))
}

func newNode(parent *json.Decoder) (n *node, err error) {
	n = new(node)
	if err = parent.Decode(&n.spec); err != nil {
		return nil, fmt.Errorf("reading the node's description: %w", err)
	}
	if n.plan, err = scenario.Parse(n.Heat.scenario()); err != nil {
		return nil, err
	}
	if n.genesis, n.keys, err = n.plan.Genesis(n.Secret, n.peerAddress); err != nil {
		return nil, err
	}
	n.prover, err = proof.NewStandIn(n.genesis)
	return n, err
}

// uploads spares a relay that drops the proof from allocating room for each.
var uploads = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// submit checks a client's item or bundle and its proof, and publishes it.
func (n *node) submit(w http.ResponseWriter, r *http.Request) {
	upload := uploads.Get().(*bytes.Buffer)
	defer uploads.Put(upload)
	upload.Reset()
	_, cut := upload.ReadFrom(r.Body)
	bodies, err := n.check(upload.Bytes(), true)
	if cut != nil || err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	for _, message := range n.Heat.messages(upload.Bytes(), bodies) {
		if err := n.carrier.publish(r.Context(), bytes.Clone(message)); err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
	}
	stories := make([]string, len(bodies))
	for i, body := range bodies {
		stories[i] = `{"id":"` + body.ID().String() + `"}`
	}
	if len(stories) == 1 {
		fmt.Fprint(w, stories[0])
	} else {
		fmt.Fprintf(w, `{"items":[%s]}`, strings.Join(stories, ","))
	}
}

// messages is what a rival's relay passes on of an upload.
func (h heat) messages(upload []byte, bodies []item.Body) (messages [][]byte) {
	switch {
	case h.Contestant == withProofs:
		return [][]byte{upload}
	case h.Whole:
		return [][]byte{upload[:len(upload)-proof.Size]}
	}
	for _, body := range bodies {
		messages = append(messages, body)
	}
	return messages
}

// cutProof divides a message into its bodies and its proof.
func cutProof(message []byte, hasProof bool) ([]byte, proof.Proof) {
	if !hasProof {
		return message, nil
	}
	at := max(0, len(message)-proof.Size)
	return message[:at], message[at:]
}

var errExpired = errors.New("an item has expired")

func (n *node) check(message []byte, hasProof bool) (bodies []item.Body, err error) {
	rest, p := cutProof(message, hasProof)
	for len(rest) > 0 {
		var body item.Body
		if body, rest, err = item.Cut(rest); err != nil {
			return nil, err
		}
		bodies = append(bodies, body)
	}
	var ids []item.ID
	now := item.TimeOf(time.Now())
	for _, body := range bodies {
		if body.Expiry() <= now {
			return nil, errExpired
		}
		if hasProof {
			ids = append(ids, body.ID())
		}
	}
	if hasProof {
		err = n.prover.VerifyBundle(ids, p)
	}
	return bodies, err
}

// take checks a message before it is passed on, and notes when its items reach a builder.
func (n *node) take(message []byte) error {
	bodies, err := n.check(message, n.Heat.Contestant == withProofs)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && n.coverage != nil {
		now := n.clock.Now()
		for _, body := range bodies {
			n.coverage.Mark(int32(body.Decode().Nonce), now) // a scenario's item has its number as its nonce
		}
	}
	return err
}

func (n *node) watch(clock record.Clock, into *record.Coverage) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.clock, n.coverage = clock, into
}

func (n *node) sample(ctx context.Context, clock record.Clock) (samples []record.Sample) {
	var last record.Sample
	for second := 0; clock.SleepUntil(ctx, time.Duration(second)*time.Second); second++ {
		total := record.Sample{
			In: n.carrier.received(), CPUMs: usage.ProcessCPU().Milliseconds(), ProverMs: n.prover.Charged().Milliseconds(),
		}
		samples = append(samples, record.Sample{
			Node: n.Node, Second: second - 1, RSSKB: usage.ProcessRSS() >> 10,
			In: total.In - last.In, CPUMs: total.CPUMs - last.CPUMs, ProverMs: total.ProverMs - last.ProverMs,
		})
		last = total
	}
	return samples
}
