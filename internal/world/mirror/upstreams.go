package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/client"
)

// errFalse marks an answer that fails its check, which no honest upstream gives.
var errFalse = errors.New("its answer is false")

func falsely(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errFalse, err)
}

// The bounds on a request for anything but a batch or the stream.
const (
	// askPatience is above the 4 s for which a builder tries to gather an attestation.
	askPatience = 6 * time.Second
	// askBytes holds a page of amendments, or an attestation by a thousand builders.
	askBytes = 32 << 20
)

// terms go with a request, in its context.
type terms struct {
	mostBytes int64  // of the answer, or 0 for a stream
	client    string // for X-Forwarded-For
}

type termsKey struct{}

func (t terms) within(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithValue(ctx, termsKey{}, t), patience)
}

// termsTransport applies them.
type termsTransport struct{ *http.Transport }

func (t termsTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	terms, _ := r.Context().Value(termsKey{}).(terms)
	if terms.client != "" {
		r = r.Clone(r.Context())
		r.Header.Set("X-Forwarded-For", terms.client)
	}
	response, err := t.Transport.RoundTrip(r)
	if err == nil && terms.mostBytes > 0 {
		response.Body = http.MaxBytesReader(nil, response.Body, terms.mostBytes)
	}
	return response, err
}

// upstreams are the nodes that a follower reads from. One of them is its source, whose stream it takes, and which it asks first.
type upstreams struct {
	http     *http.Client
	nodes    []*client.Node
	failures *prometheus.CounterVec
	log      *slog.Logger

	mu      sync.Mutex
	source  int
	session context.Context // ends when the source is left
	leave   context.CancelCauseFunc
}

func newUpstreams(addresses []string, metrics promauto.Factory, log *slog.Logger) *upstreams {
	u := &upstreams{log: log, http: &http.Client{
		Transport: termsTransport{client.HTTPClient().Transport.(*http.Transport).Clone()},
	}}
	u.failures = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "upstream_failures_total", Help: "A follower's requests and streams that failed: refused, false, or other, such as no answer or too few signatures.",
	}, []string{"upstream", "cause"})
	for _, address := range addresses {
		node := client.NewNode(address, u.http)
		u.nodes = append(u.nodes, node)
		u.failures.WithLabelValues(node.URL(), "false") // from 0, or Prometheus would miss the first
	}
	u.session, u.leave = context.WithCancelCause(context.Background())
	return u
}

func (u *upstreams) current() (source int, session context.Context) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.source, u.session
}

// change ends a session and makes a node the source, unless that session has ended already.
func (u *upstreams) change(session context.Context, to int, why error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if session == u.session {
		u.leave(why)
		u.source = to % len(u.nodes)
		u.session, u.leave = context.WithCancelCause(context.Background())
	}
}

// failed counts a node's failure, and names the node in it.
func (u *upstreams) failed(node *client.Node, err error) error {
	cause := "other"
	if errors.Is(err, errFalse) {
		cause = "false"
		u.log.Warn("an upstream gave a false answer", "upstream", node.URL(), "err", err)
	} else if client.AsProblem(err) != nil {
		cause = "refused"
	}
	u.failures.WithLabelValues(node.URL(), cause).Inc()
	return fmt.Errorf("%s: %w", node.URL(), err)
}

// A request is some calls to one node, and the check of their answers.
type request struct {
	patience  time.Duration
	mostBytes int64
	// urgent is for what the tip waits for. A source that fails at it gives way to a node that succeeds.
	urgent bool
	do     func(context.Context, *client.Node) error
}

func small(do func(context.Context, *client.Node) error) request {
	return request{patience: askPatience, mostBytes: askBytes, do: do}
}

// failures has each upstream's.
type failures []error

func (f failures) Error() string   { return errors.Join(f...).Error() }
func (f failures) Unwrap() []error { return f }

// ask tries the source and then the others, until one succeeds. Its error is a failures.
func (u *upstreams) ask(ctx context.Context, r request) error {
	source, session := u.current()
	var all failures
	for i := range u.nodes {
		at := (source + i) % len(u.nodes)
		err := u.try(ctx, at, r)
		if err == nil {
			if i > 0 && r.urgent {
				u.change(session, at, all[0])
			}
			return nil
		}
		if all = append(all, err); ctx.Err() != nil {
			break
		}
	}
	return all
}

// try gives up on the source as soon as that is left, since a node that has gone silent would hold a request for all of its patience.
func (u *upstreams) try(ctx context.Context, at int, r request) error {
	asking, cancel := terms{mostBytes: r.mostBytes}.within(ctx, r.patience)
	defer cancel()
	if source, session := u.current(); at == source && len(u.nodes) > 1 {
		defer context.AfterFunc(session, func() {
			if errors.Is(context.Cause(session), errSilent) {
				cancel()
			}
		})()
	}
	if err := r.do(asking, u.nodes[at]); err != nil && ctx.Err() == nil {
		return u.failed(u.nodes[at], err)
	} else if err != nil {
		return ctx.Err()
	}
	return nil
}
