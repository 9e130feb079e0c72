package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/item"
)

// followersFolder is no member's.
const followersFolder = 99

func urlsOf(nodes ...*client.Node) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.URL())
	}
	return urls
}

func from(nodes ...*client.Node) Upstreams { return Upstreams{From: urlsOf(nodes...)} }

// startFollower runs one until stop is called, or the test ends.
func (w *network) startFollower(disk vfs.FS, upstreams Upstreams, changes ...func(*Options)) (api *client.Node, stop func()) {
	clients := fixture.Must(virtual.Listen())
	opts := Options{Genesis: w.Genesis, Dir: w.folder(followersFolder), Log: slog.New(slog.NewTextHandler(w.t.Output(), nil)).With("node", "follower"), Seams: Seams{APIListener: clients, FS: disk}}
	for _, change := range changes {
		change(&opts)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := RunFollower(ctx, opts, upstreams); err != nil {
			w.t.Errorf("the follower: %v", err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	w.t.Cleanup(stop)
	return client.NewNode("http://"+clients.Addr().String(), nil), stop
}

// A followed is a chain with one relay and one builder, and an item that is final.
type followed struct {
	*network
	relay, builder         *client.Node
	stopRelay, stopBuilder func()
	body                   item.Body
	height                 uint64
}

func newFollowed(t *testing.T, changes ...func(*genesis.Genesis)) *followed {
	return followedOn(newChainOfTwo(t, changes...))
}

func followedOn(w *network) *followed {
	f := &followed{network: w}
	f.relay, f.stopRelay = f.start(0, vfs.Default)
	f.builder, f.stopBuilder = f.start(theBuilder, vfs.Default)
	f.awaitLaunch(f.relay, f.builder)
	f.body = f.sendLiving(f.relay, 0, 2*time.Second+f.Genesis.MinLifetime()+f.Genesis.BlockInterval())
	f.height = f.awaitFate(f.builder, f.body, client.StateIncluded).Height
	return f
}

func (w *network) bodyFor(nonce int, life time.Duration) item.Body {
	it := w.Body(nonce).Decode()
	it.Expiry = item.TimeOf(time.Now().Add(life))
	return fixture.Must(it.Encode())
}

func (w *network) sendLiving(relay *client.Node, nonce int, life time.Duration) (body item.Body) {
	w.t.Helper()
	w.eventually("submit", func(ctx context.Context) error {
		body = w.bodyFor(nonce, life)
		_, err := relay.Submit(ctx, body, w.Part(body).Proof)
		return err
	})
	return body
}

// awaitFate fails the test at once if it hears another ending.
func (w *network) awaitFate(node *client.Node, body item.Body, want client.State) (fate client.Fate) {
	w.t.Helper()
	w.eventually(fmt.Sprint("the fate ", want), func(ctx context.Context) error {
		fates, err := node.Fates(ctx, client.About(body))
		if err != nil {
			return err
		}
		if fate = fates[0]; fate.State != want && fate.Final {
			w.t.Fatalf("it tells %+v, want %s", fate, want)
		} else if fate.State != want {
			return fmt.Errorf("it tells %+v", fate)
		}
		return nil
	})
	return fate
}

func (w *network) awaitSynced(node *client.Node) { w.t.Helper(); w.eventually("/syncz", node.Synced) }

// agree compares what a follower tells of an included item with what a builder does, and verifies its evidence.
func (w *network) agree(follower, builder *client.Node, body item.Body) {
	w.t.Helper()
	fate, id := w.awaitFate(follower, body, client.StateIncluded), body.ID()
	w.awaitFate(builder, body, client.StateIncluded)
	for what, ask := range map[string]func(context.Context, *client.Node) (any, error){
		"the fate":  func(ctx context.Context, n *client.Node) (any, error) { return n.Fates(ctx, client.About(body)) },
		"the story": func(ctx context.Context, n *client.Node) (any, error) { return n.Story(ctx, id) },
		"the batch": func(ctx context.Context, n *client.Node) (any, error) { return n.BatchFile(ctx, fate.Height) },
		"its items": func(ctx context.Context, n *client.Node) (any, error) { return n.BatchContents(ctx, fate.Height, 0, 0) },
		"its heads": func(ctx context.Context, n *client.Node) (any, error) {
			trail, err := n.Heads(ctx, fate.Height, 64)
			if whole, _ := builder.Heads(ctx, fate.Height, 64); err == nil && len(trail) < len(whole) && bytes.HasPrefix(whole, trail) {
				err = errors.New("it has yet to fetch the oldest")
			}
			return trail, err
		},
		"the list": func(ctx context.Context, n *client.Node) (any, error) { return n.Batches(ctx, 0, 1) },
		"the account": func(ctx context.Context, n *client.Node) (any, error) {
			page, err := n.Included(ctx, client.From(body.Sender()), "", 0)
			return page.Items, err
		},
	} {
		var answers [2]any
		for i, n := range []*client.Node{follower, builder} {
			w.eventually(what, func(ctx context.Context) (err error) {
				answers[i], err = ask(ctx, n)
				return err
			})
		}
		if !reflect.DeepEqual(answers[0], answers[1]) {
			w.t.Errorf("%s: the follower tells %.200v, and the builder %.200v", what, answers[0], answers[1])
		}
	}
	ctx := w.t.Context()
	var checkpoint verify.Checkpoint
	fixture.Must(0, checkpoint.UnmarshalText([]byte(fixture.Must(builder.Status(ctx)).Chain.Checkpoint)))
	offline := fixture.Must(fixture.Must(verify.New(w.Genesis)).Trusting(checkpoint, func(after uint32) ([][]byte, error) { return follower.History(ctx, after) }))
	if shown, err := offline.Inclusion(fixture.Must(follower.Inclusion(ctx, fate.Height, id)), id); err != nil || !shown.Final {
		w.t.Errorf("the follower's evidence: %+v, %v", shown, err)
	}
}

func TestAFollowerAndItsOwnFollowerTellWhatABuilderDoes(t *testing.T) {
	f := newFollowed(t)
	first, _ := f.startFollower(vfs.NewMem(), from(f.builder))
	second, _ := f.startFollower(vfs.NewMem(), from(first))
	f.awaitSynced(second)
	f.agree(second, f.builder, f.body)

	later := f.sendLiving(f.relay, 1, time.Minute)
	f.agree(first, f.builder, later)
	f.awaitHeight(second, f.height+2*chain.MaxAttested) // so that its newest attestation is out of reach
	f.agree(second, f.builder, f.body)
	f.awaitFate(second, f.bodyFor(2, time.Second), client.StateNever)
	f.wantMetric(second, `tidewater_ready{role="follower"} 1`)

	_, err := second.Submit(t.Context(), later, f.Part(later).Proof)
	if p := client.AsProblem(err); p == nil || p.Code != "wrong_role" {
		t.Errorf("with no relays it answers a submission with %v", err)
	}
}

func TestAWalletNeedsOnlyAFollowersAddress(t *testing.T) {
	f := newFollowed(t)
	dead := fixture.Must(virtual.Listen())
	dead.Close()
	follower, _ := f.startFollower(vfs.NewMem(), Upstreams{From: urlsOf(f.builder), Relays: []string{dead.Addr().String(), f.builder.URL(), f.relay.URL()}})
	f.awaitSynced(follower)
	wallet := fixture.Must(client.NewWallet(f.Genesis, item.NewKey([32]byte{7}), follower))
	receipt := fixture.Must(wallet.Submit(t.Context(), fixture.Must(wallet.Prove(item.Item{Amount: 1}))))
	story, err := wallet.Wait(t.Context(), receipt, nil)
	if want := f.awaitFate(f.builder, receipt.Body, client.StateIncluded); err != nil || !receipt.Story.Replicated || story.Height != want.Height || story.Item == nil {
		t.Errorf("it heard %+v, then %+v, %v; the builder tells %+v", receipt.Story, story, err, want)
	}
	body := f.bodyFor(1, time.Minute)
	if story, err := follower.SubmitAndWait(t.Context(), body, f.Part(body).Proof, client.StateIncluded); err != nil || !story.Final {
		t.Errorf("a submission that waits got %+v, %v", story, err)
	}
	_, err = follower.Submit(t.Context(), f.bodyFor(2, time.Minute), f.Part(body).Proof)
	if p := client.AsProblem(err); p == nil || p.Code != "bad_proof" {
		t.Errorf("another item's proof got %v", err)
	}
}

func TestAFollowersStreamGoesOnUnbrokenWhenItsUpstreamStops(t *testing.T) {
	f := newFollowed(t)
	one, stopOne := f.startFollower(vfs.NewMem(), from(f.builder))
	f.awaitSynced(one)
	follower, _ := f.startFollower(vfs.NewMem(), from(one, f.builder))
	f.awaitSynced(follower)
	stream := fixture.Must(follower.StreamBodies(t.Context(), client.Filter{}, client.FromNow))
	defer stream.Close()
	stopOne()
	body := f.sendLiving(f.relay, 1, time.Minute)
	height := f.awaitFate(follower, body, client.StateIncluded).Height
	seen := false
	for last := uint64(0); last < height; {
		switch e := fixture.Must(stream.Next()); {
		case e.Gap != nil, e.Batch != nil && last != 0 && e.Batch.Height != last+1:
			t.Fatalf("after batch %d came %+v, %+v", last, e.Gap, e.Batch)
		case e.Batch != nil:
			last = e.Batch.Height
		case e.Bodies != nil:
			seen = seen || bytes.Equal(e.Bodies.Items[0], body)
		}
	}
	if s := fixture.Must(follower.Status(t.Context())); !seen || s.Upstream != f.builder.URL() {
		t.Errorf("the item came: %v, and it follows %s", seen, s.Upstream)
	}
}

func TestAFollowerOnAnOldDiskDeniesNothingUntilItHasCaughtUp(t *testing.T) {
	f := newFollowed(t)
	disk := vfs.NewCrashableMem()
	follower, stop := f.startFollower(disk, from(f.builder))
	f.awaitSynced(follower)
	old := disk.CrashClone(vfs.CrashCloneCfg{})
	stop()
	missed := f.sendLiving(f.relay, 1, 5*time.Second)
	f.awaitFarHeight(f.builder, f.awaitFate(f.builder, missed, client.StateIncluded).Height+150)

	cut := newLiar(t, f.builder)
	cut.refuse("/")
	follower, _ = f.startFollower(old, from(cut.Node))
	f.awaitFate(follower, f.body, client.StateIncluded)
	for what, err := range map[string]error{
		"its probe": follower.Ready(t.Context()), "a fate": failure(follower.Fates(t.Context(), client.About(missed))), "a story": failure(follower.Story(t.Context(), missed.ID())),
		"the pool": failure(follower.Pool(t.Context(), "", 0)), "the newest batch": failure(follower.BatchContents(t.Context(), 0, 0, 0)),
		"an account": failure(follower.Included(t.Context(), client.From(missed.Sender()), "", 0)),
	} {
		if p := client.AsProblem(err); p == nil || p.Code != "not_ready" {
			t.Errorf("cut off, it answers for %s with %v", what, err)
		}
	}
	cut.repent()
	f.awaitFate(follower, missed, client.StateIncluded)
	f.awaitSynced(follower)
	f.agree(follower, f.builder, missed)
}

func failure[T any](_ T, err error) error { return err }

func TestAFollowerFetchesAgainWhatItsDiskHasLost(t *testing.T) {
	f := newFollowed(t)
	follower, stop := f.startFollower(vfs.Default, from(f.builder))
	f.awaitHeight(f.builder, f.height+4)
	f.awaitSynced(follower)
	stop()
	f.spoil(followersFolder)
	folder := f.folder(followersFolder)
	fixture.Must(0, errors.Join(os.RemoveAll(filepath.Join(folder, "heads")), os.Truncate(filepath.Join(folder, "certificates", fmt.Sprintf("%020d.batch", f.height)), 99)))
	follower, _ = f.startFollower(vfs.Default, from(f.builder))
	for height := range uint64(3) {
		f.awaitFile(follower, height+1)
	}
	f.eventually("evidence", func(ctx context.Context) error { return failure(follower.Inclusion(ctx, f.height, f.body.ID())) })
	f.agree(follower, f.builder, f.body)
	if s := fixture.Must(follower.Status(t.Context())); s.Damage == 0 {
		t.Error("it reports no damage")
	}
}

func TestAFollowerTakesNoOtherNodesFolder(t *testing.T) {
	f := newFollowed(t)
	f.stopBuilder()
	if err := RunFollower(t.Context(), Options{Genesis: f.Genesis, Dir: f.folder(theBuilder)}, from(f.relay)); !errors.Is(err, ErrWrongFolder) {
		t.Errorf("on a builder's folder: %v", err)
	}
}

func TestAFollowerVerifiesAChangeOfTheBuilders(t *testing.T) {
	f := newFollowed(t, fixture.NoExitQueue)
	gate := newLiar(t, f.builder)
	present, _ := f.startFollower(vfs.NewMem(), from(gate.Node))
	f.awaitSynced(present)
	f.agree(present, f.builder, f.body)
	q := f.Request(roster.New(f.Genesis), theBuilder, fixture.Key(100).Builder("new:1"), fixture.Key(theBuilder))
	fixture.Must(0, present.RequestChange(t.Context(), fixture.Must(json.Marshal(q))))
	f.awaitStatus("the old key's end", f.builder, func(s client.Status) bool { return strings.Contains(s.NotReady, "left the roster") })
	f.stopBuilder()
	builder, _ := f.start(theBuilder, vfs.Default, rekeyed)
	gate.speakFor(builder)

	later := f.sendLiving(f.relay, 1, time.Minute)
	fresh, _ := f.startFollower(vfs.NewMem(), from(builder))
	for _, follower := range []*client.Node{present, fresh} {
		f.agree(follower, builder, later)
		f.agree(follower, builder, f.body) // only the new builder's attestation makes that final
	}

	// The former builder can sign anything.
	next := f.finalHead(builder)
	next.Parent, next.Height, next.Time = next.Hash(), next.Height+1000, next.Time.Add(time.Minute)
	gate.attest(f.attestation(next, theBuilder))
	f.awaitFailure(present, gate, "other")
	if s := fixture.Must(present.Status(t.Context())); witnessedBy(s) >= next.Height || s.Chain.Fork != "" {
		t.Errorf("on a former builder's word it says %+v", s.Chain)
	}
	gate.repent()
	f.agree(present, builder, f.sendLiving(f.relay, 2, time.Minute))
}

func TestAFollowerNeedsACheckpointOnceGenesisIsTooOld(t *testing.T) {
	f := newFollowed(t, func(g *genesis.Genesis) {
		g.TimeMs, g.TrustingPeriodMs = time.Now().UnixMilli(), time.Hour.Milliseconds()
	})
	f.awaitHeight(f.builder, f.height+25)
	var checkpoint chain.Checkpoint
	fixture.Must(0, checkpoint.UnmarshalText([]byte(fixture.Must(f.builder.Status(t.Context())).Chain.Checkpoint)))
	lead := time.Until(time.UnixMilli(f.Genesis.TimeMs).Add(time.Hour))
	anHourOn := func(o *Options) { o.Wall = func() time.Time { return time.Now().Add(lead) } }

	doubting, _ := f.startFollower(vfs.NewMem(), from(f.builder), anHourOn)
	f.awaitFailure(doubting, f.builder, "other")
	if s := fixture.Must(doubting.Status(t.Context())); s.Ready || s.Chain.TooFarBehind == "" || witnessedBy(s) > 0 {
		t.Errorf("with no checkpoint it says %+v, %+v", s, s.Chain)
	}
	told, _ := f.startFollower(vfs.NewMem(), from(f.builder), anHourOn, func(o *Options) { o.Checkpoint = checkpoint })
	f.awaitFate(told, f.body, client.StateIncluded)
	f.awaitSynced(told)
}

func TestAFollowerPrunesOnlyBatchesWhoseFatesAreNoLongerOwed(t *testing.T) {
	f := newFollowed(t, func(g *genesis.Genesis) { g.BlockIntervalMs = 10_000 })
	follower, _ := f.startFollower(vfs.NewMem(), from(f.builder), func(o *Options) { o.KeepBatches = 2 })
	if !virtual.Active() {
		return // the rest takes a quarter of an hour
	}
	time.Sleep(11 * time.Minute)
	f.awaitFate(follower, f.body, client.StateIncluded)
	time.Sleep(3 * time.Minute)
	f.awaitFate(follower, f.body, client.StatePruned)
	f.awaitSynced(follower)
	if p := client.AsProblem(failure(follower.BatchFile(t.Context(), f.height))); p == nil || p.Code != "not_found" {
		t.Errorf("of a pruned batch it says %v", p)
	}
}
