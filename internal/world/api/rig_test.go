package api

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fake is a node in both roles. To it, a proof is good if it starts with the last item's ID.
type fake struct {
	submits atomic.Int64

	mu       sync.Mutex
	refusal  error // of every item
	onSubmit func(context.Context) error
	onLogged func(context.Context) error // stands for the wait for vouchers
	sources  []fair.Source               // of each submission
	sent     item.Time                   // of the last
	notReady string
	stories  map[item.ID]core.Story
	segments []*set.Segment
	files    map[uint64][]byte
	choice   core.Choice // the last one
}

func (f *fake) change(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fake) Status(context.Context) (core.Status, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return core.Status{
		Role: "relay", Ready: f.notReady == "", NotReady: f.notReady, Clock: "ok", Allowance: 2.5,
		Links: []core.LinkStatus{{Peer: 3, State: "healthy", Use: "input"}},
	}, nil
}

func (f *fake) Story(_ context.Context, id item.ID) (core.Story, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if story, ok := f.stories[id]; ok {
		return story, nil
	}
	return core.Story{}, ErrNotFound
}

func (f *fake) Expect([]item.Body) (done func()) { return func() {} }

func (f *fake) Screen(context.Context, fair.Source, item.Time, []item.Body) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.refusal
}

func (f *fake) ScreenUnseen(ctx context.Context, from fair.Source, _ int) error {
	return f.Screen(ctx, from, 0, nil)
}

func (f *fake) Submit(ctx context.Context, s core.Submitted, logged func()) (core.Answer, error) {
	from, sent, body, p := s.Source, s.Sent, s.Bodies[len(s.Bodies)-1], s.Proof
	f.submits.Add(1)
	var hook func(context.Context) error
	if f.change(func() { hook, f.sources, f.sent = f.onSubmit, append(f.sources, from), sent }); hook != nil {
		if err := hook(ctx); err != nil {
			return core.Answer{}, err
		}
	}
	if !bytes.Equal(p, proofOf(body)) {
		return core.Answer{Refusal: core.Reject(core.CodeBadProof, "prove it again")}, nil
	}
	var answer core.Answer
	f.change(func() {
		_, answer.Repeat = f.stories[body.ID()]
		for _, body := range s.Bodies {
			story := core.Story{ID: body.ID(), State: core.StateAccepted, Expiry: body.Expiry()}
			f.stories[story.ID], answer.Stories = story, append(answer.Stories, story)
		}
		hook = f.onLogged
	})
	if logged(); hook != nil && s.Ack == core.AckReplicated {
		return answer, hook(ctx)
	}
	return answer, nil
}

func (f *fake) Segment(_ context.Context, name set.Name) (*set.Segment, error) {
	if i := slices.IndexFunc(f.segments, func(s *set.Segment) bool { return s.Name() == name }); i >= 0 {
		return f.segments[i], nil
	}
	return nil, ErrNotFound
}

func (f *fake) Coverage(_ context.Context, id item.ID) (*batch.Coverage, error) {
	for _, s := range f.segments {
		if slices.Contains(s.IDs(), id) {
			held, err := set.Of(s)
			return &batch.Coverage{Proof: make([]byte, proof.Size), Heads: held.Heads(), Row: held.Row(s.Name().Row()), Segment: s}, err
		}
	}
	return nil, ErrNotFound
}

// builderTime is before the expiry of an item that was given none.
const builderTime item.Time = -1

func (f *fake) Pool(_ context.Context, after set.Name, limit int) (page []*set.Segment, _ Pending, _ error) {
	for _, s := range f.segments {
		if s.Name().Compare(after) > 0 && limit > 0 {
			page, limit = append(page, s), limit-s.Len()
		}
	}
	return page, func(_ item.ID, expiry item.Time) (bool, error) { return expiry > builderTime, nil }, nil
}

func (f *fake) Seal(_ context.Context, choice core.Choice) (*batch.Batch, error) {
	f.change(func() { f.choice = choice })
	return batchOf(0, f.segments[0]), nil
}

func (f *fake) Witnessed() uint64 { return math.MaxUint64 }

func (f *fake) Settled(context.Context, func(item.Body) bool, []item.Body) error { return nil }

func (f *fake) Whole() error { return nil }

func (f *fake) WholeFor(item.ID, item.Time) error { return nil }

func (f *fake) Includes(item.ID, item.Time) bool { return false }

func (f *fake) Heights(from uint64) ([]uint64, error) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.files)), func(height uint64) bool { return height < from }), nil
}

// Head says that a batch was sealed at as many seconds as its height.
func (f *fake) Head(height uint64) (chain.Head, bool) {
	return chain.Head{Height: height, Time: item.Time(1000 * height), Previous: item.Time(1000 * (height - 1))}, f.files[height] != nil
}

func (f *fake) BatchFile(height uint64) ([]byte, error) {
	if file, ok := f.files[height]; ok {
		return file, nil
	}
	return nil, ErrNotFound
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error { return nil }

func (f *fake) OpenBatch(height uint64) (File, error) {
	file, err := f.BatchFile(height)
	return memoryFile{bytes.NewReader(file)}, err
}

type memoryPeek struct{ *bytes.Reader }

func (memoryPeek) Close() {}

func (f *fake) Peek(height uint64) (Peek, error) {
	file, err := f.BatchFile(height)
	return memoryPeek{bytes.NewReader(file)}, err
}

func (f *fake) FinalHead(height uint64) (chain.Head, error) {
	_, err := f.BatchFile(height)
	return chain.Head{Height: height}, err
}

func (f *fake) Certificate(context.Context, uint64) ([]byte, error) { return []byte("signed"), nil }

var testGenesis = sync.OnceValue(func() *genesis.Genesis { return fixture.NewChain(1, 1, time.Second).Genesis })

var nonces atomic.Uint64

func newBody() item.Body {
	body, _ := item.Item{Kind: item.Transaction, Expiry: 1e12, Nonce: nonces.Add(1), Payload: make([]byte, 193)}.Encode()
	return body
}

func proofOf(body item.Body) proof.Proof {
	id := body.ID()
	return append(id[:], make([]byte, proof.Size-len(id))...)
}

func newSegment(tick set.Tick, origin, items int) *set.Segment {
	var bodies []byte
	for range items {
		bodies = append(bodies, newBody()...)
	}
	s, _ := set.NewSegment(set.Name{Tick: tick, Origin: origin}, 0, bodies)
	return s
}

func batchOf(height uint64, s *set.Segment) *batch.Batch {
	all := func(item.ID, item.Body) bool { return true }
	return &batch.Batch{Height: height, Time: item.Time(1000 * height), Proof: make([]byte, proof.Size), Parts: []batch.Part{batch.NewPart(s, all)}}
}

// A rig is a server on a real socket. Every answer that its clients get is
// checked against the OpenAPI document.
type rig struct {
	*fake
	t      testing.TB
	server *Server
	addr   string
	http   *http.Client
	client *client.Node
	stop   func()
}

// newRig serves five segments of three items, and a batch of each at heights 11 to 15.
func newRig(t testing.TB, adjust ...func(*Server)) *rig {
	r := &rig{t: t, fake: &fake{stories: map[item.ID]core.Story{}, files: map[uint64][]byte{}}}
	for i := range 5 {
		s, height := newSegment(set.Tick(100+i/2), i, 3), uint64(11+i)
		r.segments = append(r.segments, s)
		r.files[height] = must(batchOf(height, s).MarshalBinary())(t)
	}
	r.server = New(Config{
		Node: r.fake, Relay: r.fake, Builder: r.fake, Feed: NewFeed(), Final: true, Genesis: testGenesis(),
		Registry: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	})
	for _, adjust := range adjust {
		adjust(r.server)
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- r.server.Serve(ctx, listener) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(r.stop)

	transport := new(http.Transport)
	t.Cleanup(transport.CloseIdleConnections)
	r.addr = listener.Addr().String()
	r.http = &http.Client{Transport: conforming{t, transport}}
	r.client = client.NewNode(r.addr, r.http)
	return r
}

// send makes a request that the client package wouldn't. Headers are names and values in turn.
func (r *rig) send(method, path string, body io.Reader, headers ...string) (*http.Response, []byte) {
	r.t.Helper()
	req := must(http.NewRequest(method, "http://"+r.addr+path, body))(r.t)
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp := must(r.http.Do(req))(r.t)
	defer resp.Body.Close()
	return resp, must(io.ReadAll(resp.Body))(r.t)
}

func (r *rig) submitGood() error {
	body := newBody()
	_, err := r.client.Submit(context.Background(), body, proofOf(body))
	return err
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func wantProblem(t testing.TB, err error, status int, code core.Code) {
	t.Helper()
	if p := client.AsProblem(err); p == nil || p.Status != status || p.Code != string(code) {
		t.Errorf("got %v, want %s (%d)", err, code, status)
	}
}

func wantAnswer(t testing.TB, resp *http.Response, answer []byte, status int, code core.Code) {
	t.Helper()
	if resp.StatusCode != status || code != "" && !bytes.Contains(answer, []byte(`"code":"`+code+`"`)) {
		t.Errorf("got %d %.300q, want %d %s", resp.StatusCode, answer, status, code)
	}
}
