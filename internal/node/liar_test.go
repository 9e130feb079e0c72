package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// A liar is an upstream that passes on an honest node's answers, but for those that its lie takes.
type liar struct {
	*client.Node
	honest atomic.Pointer[client.Node]
	lie    atomic.Pointer[func(http.ResponseWriter, *http.Request) (taken bool)]
}

func newLiar(t *testing.T, honest *client.Node) *liar {
	listener := fixture.Must(virtual.Listen())
	l := &liar{Node: client.NewNode(listener.Addr().String(), nil)}
	l.speakFor(honest)
	proxy := &httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.SetURL(fixture.Must(url.Parse(l.honest.Load().URL()))) },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if lie := l.lie.Load(); lie == nil || !(*lie)(w, r) {
			proxy.ServeHTTP(w, r)
		}
	})}
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return l
}

func (l *liar) speakFor(honest *client.Node) { l.honest.Store(honest) }

func (l *liar) repent() { l.lie.Store(nil) }

// answer takes the requests whose paths match a pattern.
func (l *liar) answer(pattern string, with http.HandlerFunc) {
	matches := regexp.MustCompile(pattern).MatchString
	l.lie.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if matches(r.URL.Path) {
			with(w, r)
		}
		return matches(r.URL.Path)
	}))
}

func problem(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(client.Problem{Type: "urn:tidewater:problem:" + code, Status: status, Code: code})
	}
}

func sending(data []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(data)
	}
}

func (l *liar) refuse(pattern string) { l.answer(pattern, problem(503, "not_ready")) }

func (l *liar) attest(a chain.Attestation) { l.answer("/attestation$", sending(a.Bytes())) }

// attestation is of a head, by the only builder's seat, with a key.
func (w *network) attestation(head chain.Head, key int) chain.Attestation {
	return chain.Attestation{Heads: []chain.Head{head}, Signatures: map[int][]byte{0: chain.ClaimOf(w.ID, head).Sign(fixture.Key(key))}}
}

func (w *network) finalHead(builder *client.Node) (head chain.Head) {
	w.eventually("an attestation", func(ctx context.Context) error {
		encoded, err := builder.Attestation(ctx, 0)
		if err == nil {
			head = fixture.Must(chain.ParseAttestation(encoded)).Heads[0]
		}
		return err
	})
	return head
}

// awaitFailure waits until a follower has counted one more failure of an upstream.
func (w *network) awaitFailure(follower *client.Node, upstream interface{ URL() string }, cause string) {
	w.t.Helper()
	series := regexp.MustCompile(regexp.QuoteMeta(fmt.Sprintf("upstream_failures_total{cause=%q,upstream=%q} ", cause, upstream.URL())) + "[1-9].*")
	count := func() []byte { return series.Find(fixture.Must(follower.Metrics(w.t.Context()))) }
	before := count()
	w.eventually("a failure that is "+cause, func(context.Context) error {
		if bytes.Equal(count(), before) {
			return errors.New("it has counted none")
		}
		return nil
	})
}

func TestAFollowerTakesNoBatchButTheOneThatIsAttested(t *testing.T) {
	f := newFollowed(t)
	f.awaitFile(f.builder, f.height+1)
	path, ctx := fmt.Sprintf("^/v1/batches/%d$", f.height), t.Context()
	file := fixture.Must(f.builder.CommittedBatch(ctx, f.height))
	certificate, bare, _ := batch.CutCertificate(file)
	emptied := fixture.Must(batch.Decode(bare))
	emptied.Parts[0].Entries[0].Body = nil // its proof still holds
	unsigned := bytes.Clone(certificate)
	unsigned[len(unsigned)-100] ^= 1
	for lie, told := range map[string][]byte{
		"the item is taken out": append(batch.Certify(certificate), fixture.Must(emptied.MarshalBinary())...),
		"its commit is spoilt":  append(batch.Certify(unsigned), bare...),
		"it has no commit":      bare,
		"it is the next batch":  fixture.Must(f.builder.CommittedBatch(ctx, f.height+1)),
		"it is cut short":       file[:len(file)-1],
	} {
		l := newLiar(t, f.builder)
		l.answer(path, sending(told))
		follower, stop := f.startFollower(vfs.NewMem(), from(l.Node))
		f.awaitFailure(follower, l, "false")
		if served, err := follower.BatchFile(ctx, f.height); err == nil {
			t.Errorf("%s, and the follower serves %d bytes", lie, len(served))
		}
		stop()

		follower, stop = f.startFollower(vfs.NewMem(), from(l.Node, f.builder))
		f.agree(follower, f.builder, f.body)
		stop()
	}
}

func TestAFollowerNeverDeniesAnItemOfABatchThatItCannotGet(t *testing.T) {
	f := newFollowed(t)
	f.awaitFate(f.builder, f.bodyFor(1, 6*time.Second), client.StateNever) // so the item's own expiry is closed
	for _, says := range []http.HandlerFunc{problem(503, "not_ready"), problem(404, "not_found")} {
		l := newLiar(t, f.builder)
		l.answer(fmt.Sprintf("^/v1/batches/%d$", f.height), says)
		follower, stop := f.startFollower(vfs.NewMem(), from(l.Node))
		f.awaitFate(follower, f.body, client.StatePruned)
		_, err := follower.Story(t.Context(), f.body.ID())
		if p := client.AsProblem(err); p == nil || !p.Refused() || follower.Synced(t.Context()) == nil {
			t.Errorf("of the item it says %v, or it claims to lack nothing", err)
		}
		f.awaitFate(follower, f.bodyFor(2, time.Second), client.StateNever) // which outlives all that the batch has
		l.repent()
		f.awaitFate(follower, f.body, client.StateIncluded)
		stop()
	}
}

// The builder commits batches that no relay witnesses, and a liar has all that it takes to show those, but for an attestation.
func TestAFollowerCallsNoBatchFinalOnItsCommit(t *testing.T) {
	f := newFollowed(t)
	l := newLiar(t, f.builder)
	follower, _ := f.startFollower(vfs.NewMem(), from(l.Node))
	f.awaitSynced(follower)
	f.stopRelay()
	s := f.awaitStatus("batches that are not witnessed", f.builder, func(s client.Status) bool { return s.Height > witnessedBy(s)+20 })
	final := witnessedBy(s)
	notice := fixture.Must(vfs.Default.Open(fmt.Sprintf("%s/chain/notices/%020d.batch", f.folder(theBuilder), final+1)))
	defer notice.Close()
	stored, last := fixture.Must(io.ReadAll(notice)), fixture.Must(chain.ParseTrail(fixture.Must(f.builder.Heads(t.Context(), final, 1))))[0]
	hash := last.Hash()
	end := bytes.Index(stored, hash[:]) + len(hash) // a head ends with its parent's hash
	decided := fixture.Must(chain.ParseHead(stored[end-chain.HeadBytes : end]))
	replayed := f.attestation(last, theBuilder)
	replayed.Heads[0] = decided
	for _, a := range []chain.Attestation{replayed, f.attestation(decided, 0), {Heads: []chain.Head{decided}}} {
		l.attest(a)
		f.awaitFailure(follower, l, "other")
		if s := fixture.Must(follower.Status(t.Context())); witnessedBy(s) > final || !strings.HasPrefix(s.Chain.Unwitnessed, fmt.Sprint(final, ":")) {
			t.Errorf("batch %d is the last that is witnessed, and it says %+v", final, s.Chain)
		}
	}
}

// framing sends a stream whose frames are a name and some JSON, one every 50 ms.
func framing(frame func(i int) (name, data string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", client.FramesType)
		for i := 0; r.Context().Err() == nil; i++ {
			name, data := frame(i)
			_, _ = fmt.Fprintf(w, "\x00\x00\x00%c%c%s\x00%s", 2+len(name)+len(data), len(name), name, data)
			_ = http.NewResponseController(w).Flush()
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func TestAFollowerLeavesAnUpstreamThatHoldsTheChainBack(t *testing.T) {
	f := newFollowed(t)
	old := f.finalHead(f.builder)
	listed := func(height uint64) string { return fmt.Sprintf(`{"decided":%d,"final":%[1]d}`, height) }
	for lie, tell := range map[string]func(*liar){
		"it shows an old tip": func(l *liar) {
			l.answer("/attestation$|/segments$", func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "attestation") {
					sending(f.attestation(old, theBuilder).Bytes())(w, r)
					return
				}
				framing(func(i int) (string, string) { return []string{"listed", "alive"}[min(i, 1)], listed(old.Height) })(w, r)
			})
		},
		"its pool never ends": func(l *liar) { l.answer("/segments$", framing(func(int) (string, string) { return "alive", "" })) },
		"it lists its pool again and again": func(l *liar) {
			l.answer("/segments$", framing(func(int) (string, string) { return "listed", listed(old.Height) }))
		},
		"it sends batches slowly": func(l *liar) {
			l.lie.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
				if strings.Count(r.URL.Path, "/") == 3 && strings.Contains(r.URL.Path, "batches") {
					wait.For(r.Context(), 4*time.Second)
				}
				return false
			}))
		},
	} {
		l := newLiar(t, f.builder)
		tell(l)
		follower, stop := f.startFollower(vfs.NewMem(), from(l.Node, f.builder))
		f.awaitStatus(lie, follower, func(s client.Status) bool { return s.Ready && s.Upstream == f.builder.URL() })
		f.awaitFate(follower, f.sendLiving(f.relay, 1, time.Minute), client.StateIncluded)
		stop()
	}
}

func TestAnArchiveKeepsTheBatchesThatAnUpstreamFirstDenied(t *testing.T) {
	f := newFollowed(t)
	f.awaitFarHeight(f.builder, f.height+150)
	l := newLiar(t, f.builder)
	l.answer(fmt.Sprintf("^/v1/batches/%d$", f.height+5), problem(404, "not_found"))
	follower, _ := f.startFollower(vfs.NewMem(), from(l.Node))
	f.awaitFate(follower, f.body, client.StatePruned)
	f.awaitSynced(follower)
	l.refuse(fmt.Sprintf("^/v1/batches/%d$", fixture.Must(f.builder.Status(t.Context())).Height+5)) // a hole has it search again
	f.awaitFate(follower, f.body, client.StateIncluded)
	time.Sleep(2 * time.Second)
	f.awaitFile(follower, 1)
}

// Only builders beyond the fault model attest two batches at one height.
func TestAFollowerThatSeesAForkAnswersNothingMore(t *testing.T) {
	f := newFollowed(t)
	l, disk := newLiar(t, f.builder), vfs.NewMem()
	follower, stop := f.startFollower(disk, from(l.Node))
	f.awaitSynced(follower)
	rival := fixture.Must(chain.ParseTrail(fixture.Must(follower.Heads(t.Context(), f.height, 1))))[0]
	rival.Items++

	l.attest(f.attestation(rival, 0))
	f.awaitFailure(follower, l, "false")
	f.awaitFate(follower, f.body, client.StateIncluded)

	l.attest(f.attestation(rival, theBuilder))
	f.awaitStatus("the fork", follower, func(s client.Status) bool { return s.Chain.Fork != "" && !s.Ready })
	stop()
	follower, _ = f.startFollower(disk, from(f.builder))
	time.Sleep(2 * time.Second)
	ctx, id := t.Context(), f.body.ID()
	for _, err := range []error{
		failure(follower.Fates(ctx, client.About(f.body))), failure(follower.Story(ctx, id)), failure(follower.BatchFile(ctx, f.height)), failure(follower.Inclusion(ctx, f.height, id)),
	} {
		if p := client.AsProblem(err); p == nil || !p.Refused() {
			t.Errorf("after a fork and a restart it answers with %v", err)
		}
	}
}

func TestAFollowerPassesOnNoEndingThatARelayMakesUp(t *testing.T) {
	f := newFollowed(t)
	l := newLiar(t, f.relay)
	follower, _ := f.startFollower(vfs.NewMem(), Upstreams{From: urlsOf(f.builder), Relays: urlsOf(l.Node)})
	f.awaitSynced(follower)
	body, ctx := f.bodyFor(1, time.Minute), t.Context()
	submit := func(n *client.Node) (client.Story, error) { return n.Submit(ctx, body, f.Part(body).Proof) }
	for _, state := range []client.State{client.StateIncluded, client.StateExpired} {
		told := client.Story{ID: body.ID(), State: state, Final: true, Height: 1}
		l.answer("/bundles", sending(fixture.Must(json.Marshal(client.Stories{Items: []client.Story{told}}))))
		receipt := fixture.Must(submit(follower))
		l.answer("/items", sending(fixture.Must(json.Marshal(told))))
		for _, heard := range []client.Story{receipt, fixture.Must(follower.Story(ctx, body.ID()))} {
			if heard.Final || heard.State != client.StateUndecided || heard.Height != 0 {
				t.Errorf("the relay says %s, and the follower %+v", state, heard)
			}
		}
	}
	for said, want := range map[string]string{"expired": "expires_too_soon", "order_broken": "out_of_order"} {
		l.answer("/bundles", problem(422, said))
		if p := client.AsProblem(failure(submit(follower.After(item.ID{1})))); p == nil || p.Code != want {
			t.Errorf("the relay says %s, and the follower %v", said, p)
		}
	}
}

func TestNoRefusalOfASecondRelayHidesTheSilenceOfTheFirst(t *testing.T) {
	f := newFollowed(t)
	var asked atomic.Int32
	relays := []*liar{newLiar(t, f.relay), newLiar(t, f.relay)}
	for _, l := range relays {
		l.answer("/bundles", func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 1 {
				_, _ = io.Copy(io.Discard, r.Body)
				panic(http.ErrAbortHandler)
			}
			problem(429, "relay_busy")(w, r)
		})
	}
	follower, _ := f.startFollower(vfs.NewMem(), Upstreams{From: urlsOf(f.builder), Relays: urlsOf(relays[0].Node, relays[1].Node)})
	body := f.bodyFor(1, time.Minute)
	for _, want := range []string{"timeout", "relay_busy"} {
		if p := client.AsProblem(failure(follower.Submit(t.Context(), body, f.Part(body).Proof))); p == nil || p.Code != want {
			t.Errorf("it answers %v, want %s", p, want)
		}
	}
	if asked.Load() != 3 {
		t.Errorf("relays were asked %d times, want once for the first submission and twice for the second", asked.Load())
	}
}
