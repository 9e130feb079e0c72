package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// errFalse marks an answer that fails its check, which no honest upstream gives.
var errFalse = errors.New("its answer is false")

func falsely(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errFalse, err)
}

// The bounds on a request for anything but the stream.
const (
	// askPatience is for an answer to begin, or to go on. It is above the 4 s for which a builder tries to gather an attestation.
	askPatience = 6 * time.Second
	// leastBytesPerS is the pace below which an answer counts as stopped.
	leastBytesPerS = 16 << 10
	// askBytes holds a page of amendments, or an attestation by a thousand builders.
	askBytes = 32 << 20
)

// terms go with a request, in its context.
type terms struct {
	mostBytes int64           // of the answer, or 0 for a stream
	client    string          // for X-Forwarded-For
	moved     func(bytes int) // if set, hears of the answer's bytes
}

type termsKey struct{}

func (t terms) on(ctx context.Context) context.Context { return context.WithValue(ctx, termsKey{}, t) }

func (t terms) within(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(t.on(ctx), patience)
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
	if err == nil && terms.moved != nil {
		response.Body = struct {
			io.Reader
			io.Closer
		}{wait.Counted(response.Body, terms.moved), response.Body}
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
	// due is when an honest node on a good line has answered. One that takes longer is still listened to, so do may run at several nodes at once.
	due       time.Duration
	mostBytes int64
	// urgent is for what the tip waits for. A source that fails at it gives way to a node that succeeds.
	urgent bool
	do     func(context.Context, *client.Node) error
}

func small(do func(context.Context, *client.Node) error) request {
	return request{due: askPatience, mostBytes: askBytes, do: do}
}

// failures has each upstream's.
type failures []error

func (f failures) Error() string   { return errors.Join(f...).Error() }
func (f failures) Unwrap() []error { return f }

// ask tries the source and then the others, until one succeeds. Its error is a failures.
//
// Invariant: no answer is given up while its bytes keep coming, and none that is slow keeps another node from being asked.
// Each that is late makes it slower to ask one more, since the fault may be this follower's own line.
func (u *upstreams) ask(ctx context.Context, r request) error {
	source, session := u.current()
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		turn int
		err  error
	}
	answers, all := make(chan answer, len(u.nodes)), make(failures, len(u.nodes))
	var idle []int // the turns of the nodes that are not being asked; those that have failed come last
	for turn := range u.nodes {
		idle = append(idle, turn)
	}
	for overdue := false; ; {
		if len(idle) > 0 && (overdue || all[idle[0]] == nil) {
			turn := idle[0]
			asking.Go(func() { answers <- answer{turn, u.try(ctx, (source+turn)%len(u.nodes), r)} })
			idle = idle[1:]
		}
		awaited := len(u.nodes) - len(idle)
		if awaited == 0 {
			return all
		}
		select {
		case <-time.After((r.due + hedgeSlack) << min(awaited-1, maxDoublings)):
			overdue = true
		case a := <-answers:
			if a.err == nil && a.turn > 0 && r.urgent {
				u.change(session, source+a.turn, cmp.Or(all[0], errSlower))
			}
			if a.err == nil {
				return nil
			}
			all[a.turn], idle, overdue = a.err, append(idle, a.turn), false
			if ctx.Err() != nil {
				return slices.DeleteFunc(all, func(err error) bool { return err == nil })
			}
		}
	}
}

const (
	// hedgeSlack lets a node that is silent fail before it is late.
	hedgeSlack = time.Second
	// maxDoublings make an hour and more.
	maxDoublings = 10
)

var errSlower = errors.New("another upstream has answered sooner")

// try ends when the answer's bytes stop. It gives up on a source that has gone silent as soon as that is left, unless this answer is coming.
func (u *upstreams) try(ctx context.Context, at int, r request) error {
	asking, watch := wait.WhileMoving(ctx, askPatience, leastBytesPerS)
	defer watch.Stop()
	var begun atomic.Bool
	moved := func(bytes int) {
		begun.Store(true)
		watch.Moved(bytes)
	}
	if source, session := u.current(); at == source && len(u.nodes) > 1 {
		defer context.AfterFunc(session, func() {
			if errors.Is(context.Cause(session), errSilent) && !begun.Load() {
				watch.Stop()
			}
		})()
	}
	if err := r.do(terms{mostBytes: r.mostBytes, moved: moved}.on(asking), u.nodes[at]); err != nil && ctx.Err() == nil {
		return u.failed(u.nodes[at], err)
	} else if err != nil {
		return ctx.Err()
	}
	return nil
}
