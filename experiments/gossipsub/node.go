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
	"sync"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/shaper"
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

// node is a GossipSub relay or builder. It has no disk, no pool and no
// admission, which can only make it faster.
type node struct {
	spec
	plan    *scenario.Plan
	genesis *genesis.Genesis
	keys    []genesis.Key
	prover  *proof.StandIn
	meter   shaper.Meter
	topic   *pubsub.Topic
}

func runNode(ctx context.Context, in io.Reader, out io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	parent := json.NewDecoder(in)
	n, err := newNode(parent)
	if err != nil {
		return err
	}
	arrivals, err := n.join(ctx)
	if err != nil {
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
	go http.Serve(clients, api) // a failure shows as unanswered sends

	var start item.Time
	if err := parent.Decode(&start); err != nil {
		return fmt.Errorf("reading the start: %w", err)
	}
	clock := record.NewClock(start)
	var seen observed
	var watchers sync.WaitGroup
	watchers.Go(func() { seen.Samples = n.sample(ctx, clock) })
	if arrivals != nil {
		watchers.Go(func() { seen.Coverage = n.watch(ctx, clock, arrivals) })
	}
	_, err = io.Copy(io.Discard, in)
	stop()
	watchers.Wait()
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

const maxUpload = item.MaxSize + proof.Size

// uploads spares a relay that drops the proof from allocating room for each.
var uploads = sync.Pool{New: func() any { return new([maxUpload]byte) }}

// submit checks a client's item and its proof, and publishes it.
func (n *node) submit(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength < 0 || r.ContentLength > maxUpload {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	}
	buffer := uploads.Get().(*[maxUpload]byte)
	defer uploads.Put(buffer)
	data := buffer[:r.ContentLength]
	_, err := io.ReadFull(r.Body, data)
	if err != nil || n.check(data, true) != pubsub.ValidationAccept {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	body := item.Body(data[:len(data)-proof.Size])
	if n.Heat.Contestant == bodiesOnly {
		data = body
	}
	if err := n.topic.Publish(r.Context(), bytes.Clone(data)); err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintf(w, `{"id":"%v"}`, body.ID())
}

// validate is what GossipSub asks before it forwards a message, once for each item.
func (n *node) validate(self peer.ID) pubsub.ValidatorEx {
	return func(_ context.Context, from peer.ID, m *pubsub.Message) pubsub.ValidationResult {
		if from == self {
			return pubsub.ValidationAccept // submit has checked it
		}
		return n.check(m.Data, n.Heat.Contestant == withProofs)
	}
}

func (n *node) check(data []byte, hasProof bool) pubsub.ValidationResult {
	body, rest, err := item.Cut(data)
	switch {
	case err != nil:
		return pubsub.ValidationReject
	case body.Expiry() <= item.TimeOf(time.Now()):
		return pubsub.ValidationIgnore
	case hasProof && n.prover.VerifyItem(body.ID(), rest) != nil:
		return pubsub.ValidationReject
	}
	return pubsub.ValidationAccept
}

// watch notes when each item reaches this builder. A scenario's item has its number as its nonce.
func (n *node) watch(ctx context.Context, clock record.Clock, arrivals *pubsub.Subscription) *record.Coverage {
	coverage := &record.Coverage{Builder: n.Node}
	for {
		m, err := arrivals.Next(ctx)
		if err != nil {
			return coverage
		}
		body, _, _ := item.Cut(m.Data) // it has been validated
		coverage.Mark(int32(body.Decode().Nonce), clock.Now())
	}
}

func (n *node) sample(ctx context.Context, clock record.Clock) (samples []record.Sample) {
	var last record.Sample
	for second := 0; clock.SleepUntil(ctx, time.Duration(second)*time.Second); second++ {
		total := record.Sample{
			In: n.meter.In.Load(), CPUMs: usage.ProcessCPU().Milliseconds(), ProverMs: n.prover.Charged().Milliseconds(),
		}
		samples = append(samples, record.Sample{
			Node: n.Node, Second: second - 1, RSSKB: usage.ProcessRSS() >> 10,
			In: total.In - last.In, CPUMs: total.CPUMs - last.CPUMs, ProverMs: total.ProverMs - last.ProverMs,
		})
		last = total
	}
	return samples
}
