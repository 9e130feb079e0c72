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
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A jury is three relays on real disks, of which two are a quorum, and a builder.
type jury struct {
	*network
	apis  [4]*client.Node
	stops [4]func()
}

const juryBuilder = 3

func newJury(t *testing.T, changes ...func(*genesis.Genesis)) *jury {
	j := &jury{network: networkOf(t, fixture.NewChain(3, 1, 200*time.Millisecond).With(changes...))}
	j.up(0, 1, 2, juryBuilder)
	j.awaitLaunch(j.apis[:]...)
	for relay := range juryBuilder { // one that stopped before this would come back as if it had lost its disk
		j.eventually("a notice on each relay's disk", func(context.Context) error {
			saved, err := os.ReadFile(filepath.Join(j.folder(relay), "tip", "value"))
			if err == nil && bytes.Contains(saved, []byte(blankPrefix)) {
				err = errors.New("it is still blank")
			}
			return err
		})
	}
	return j
}

// awaitLaunch waits until the chain no longer needs every node.
func (w *network) awaitLaunch(nodes ...*client.Node) {
	for _, n := range nodes {
		w.awaitStatus("the launch", n, func(s client.Status) bool { return s.Chain != nil && s.Chain.Checkpoint != "" && s.Chain.Unsure == "" })
	}
}

func (j *jury) up(nodes ...int) {
	for _, n := range nodes {
		j.apis[n], j.stops[n] = j.start(n, vfs.Default)
	}
}

// giveUp starts the builder as an operator would who takes some relays to be gone for good.
func (j *jury) giveUp(relays ...int) {
	j.apis[juryBuilder], j.stops[juryBuilder] = j.start(juryBuilder, vfs.Default, func(o *Options) { o.AbsentRelays = relays })
}

func (j *jury) down(nodes ...int) {
	for _, n := range nodes {
		j.stops[n]()
	}
}

// awaitTicks lets a node run for long enough to have done what it must not.
func (j *jury) awaitTicks(n int, ticks uint64) client.Status {
	until := j.awaitStatus("its start", j.apis[n], func(s client.Status) bool { return s.Ready }).Ticks + ticks
	return j.awaitStatus("some ticks", j.apis[n], func(s client.Status) bool { return s.Ticks >= until })
}

func witnessedBy(s client.Status) uint64 {
	var checkpoint chain.Checkpoint
	_ = checkpoint.UnmarshalText([]byte(s.Chain.Checkpoint)) // it may have none
	return checkpoint.Height
}

func TestARelayThatWasAwayCannotVouchThatTheChainHasNothingMore(t *testing.T) {
	j := newJury(t)
	j.down(2)
	final := j.awaitHeight(j.apis[juryBuilder], 0) + 3
	j.awaitFile(j.apis[juryBuilder], final)
	file := fixture.Must(j.apis[juryBuilder].BatchFile(t.Context(), final))
	j.down(juryBuilder, 0, 1)

	j.wipe(juryBuilder)
	j.up(2, juryBuilder)
	if s := j.awaitTicks(juryBuilder, 14); s.Height >= final || s.Chain.NotVoting == "" {
		t.Fatalf("on the word of one relay of three it has gone on to height %d: %+v", s.Height, s.Chain)
	}
	j.up(0, 1)
	j.awaitFile(j.apis[juryBuilder], j.awaitHeight(j.apis[0], final)+2)
	if again, err := j.apis[juryBuilder].BatchFile(t.Context(), final); err == nil && !bytes.Equal(file, again) {
		t.Errorf("batch %d was served as final, and then replaced", final)
	}
}

func TestARestartedNodeGivesNoOlderCheckpoint(t *testing.T) {
	j := newJury(t)
	j.awaitStatus("a checkpoint", j.apis[2], func(s client.Status) bool { return witnessedBy(s) > 0 })
	j.down(2)
	away := j.awaitHeight(j.apis[juryBuilder], 0)
	nodes, given := []int{juryBuilder, 0}, map[int]uint64{}
	for _, n := range nodes {
		j.awaitStatus("a later one", j.apis[n], func(s client.Status) bool { return witnessedBy(s) > away+2 })
	}
	j.down(juryBuilder, 0, 1)
	for _, n := range nodes {
		var saved chain.Checkpoint
		cell := fixture.Must(store.OpenCell(vfs.Default, filepath.Join(j.folder(n), "roster", "witnessed")))
		_, _ = saved.UnmarshalText(fixture.Must(cell.Load())), cell.Close()
		given[n] = saved.Height
	}

	j.start(2, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error { // it pledges no more than it had
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, filepath.Join(j.folder(2), "tip")) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	j.up(0, juryBuilder)
	for _, n := range nodes {
		j.awaitStatus("some ticks", j.apis[n], func(s client.Status) bool {
			if height := witnessedBy(s); height > 0 && height < given[n] {
				t.Fatalf("node %d gives height %d, after %d", n, height, given[n])
			}
			return s.Ticks > 12
		})
	}
	j.up(1)
	j.awaitStatus("a checkpoint", j.apis[0], func(s client.Status) bool { return witnessedBy(s) >= given[0] })
}

func TestAWitnessThatLostItsDiskCannotVouchThatTheChainHasNothingMore(t *testing.T) {
	j := newJury(t)
	j.awaitHeight(j.apis[2], 1)
	j.down(2)
	final := j.awaitHeight(j.apis[juryBuilder], 0) + 3
	j.awaitFile(j.apis[juryBuilder], final)
	file := fixture.Must(j.apis[juryBuilder].BatchFile(t.Context(), final))
	j.down(juryBuilder, 0, 1)

	j.wipe(1)
	j.wipe(juryBuilder)
	j.up(1, 2)
	j.awaitHeight(j.apis[1], 1) // from relay 2
	j.down(1)                   // so that it starts again with a notice on its disk
	j.up(1, juryBuilder)
	s := j.awaitStatus("the survey", j.apis[juryBuilder], func(s client.Status) bool {
		return s.Height >= final || s.Chain != nil && strings.Contains(s.Chain.NotVoting, "started on empty disks")
	})
	if s = j.awaitTicks(juryBuilder, 8); s.Height >= final || s.Chain.NotVoting == "" {
		t.Fatalf("on the word of a stale relay and a wiped one it has gone on to height %d: %+v", s.Height, s.Chain)
	}
	j.up(0)
	j.awaitFile(j.apis[juryBuilder], j.awaitHeight(j.apis[0], final)+2)
	if again, err := j.apis[juryBuilder].BatchFile(t.Context(), final); err == nil && !bytes.Equal(file, again) {
		t.Errorf("batch %d was served as final, and then replaced", final)
	}
}

func TestOneRelayOfThreeWitnessesNothing(t *testing.T) {
	j := newJury(t)
	j.leaveOneWitness()
	builder := j.apis[juryBuilder]
	unwitnessed := j.awaitHeight(builder, 0) + 1
	j.awaitHeight(j.apis[0], unwitnessed)
	j.awaitTicks(juryBuilder, 8)
	_, err := builder.BatchFile(t.Context(), unwitnessed)
	wantNotReady(t, "a batch that one relay has saved", err)
	for _, n := range []int{0, juryBuilder} {
		if height := witnessedBy(j.awaitTicks(n, 0)); height >= unwitnessed {
			t.Errorf("node %d gives a checkpoint of height %d, which may yet be replaced", n, height)
		}
	}
	j.up(1)
	j.awaitFile(builder, unwitnessed)
}

func TestABuilderThatRestartsNeedsNoWordFromAnEarlierRoster(t *testing.T) {
	n := fixture.NewChain(3, 1, 200*time.Millisecond)
	newcomer := n.Genesis.Relays[2]
	n.Genesis.Relays[2] = genesis.Member{}
	n.ID, n.Prover = n.Genesis.Network(), fixture.Must(proof.NewStandIn(n.Genesis)).Unmetered()
	j := &jury{network: networkOf(t, n)}
	j.up(0, 1, juryBuilder)
	builder := j.apis[juryBuilder]
	j.awaitFile(builder, 1)
	q := j.Request(roster.New(j.Genesis), 2, newcomer, fixture.Key(juryBuilder))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	relay, _ := j.start(2, vfs.Default, func(o *Options) { o.Join = []string{builder.URL()} })
	j.awaitStatus("its seat", relay, func(s client.Status) bool { return s.Ready })
	j.awaitFile(builder, j.awaitHeight(builder, 0)+2)
	j.awaitTicks(juryBuilder, 6) // in which it saves that
	j.down(1, juryBuilder)

	j.up(juryBuilder) // with two relays of three, but one of the first two
	j.awaitFile(j.apis[juryBuilder], j.awaitHeight(relay, 0)+2)
}

func TestABuilderThatIsCutOffDeniesNothingAndServesWhatItHas(t *testing.T) {
	w, relay := newChain(t, 2)
	_, stopOther := w.start(theBuilder+1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem())
	included := w.submit(relay)
	w.awaitFinal(builder, included)
	w.eventually("a denial", func(ctx context.Context) error {
		if _, err := builder.BatchFile(ctx, 1<<20); client.AsProblem(err) == nil || client.AsProblem(err).Refused() {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
	stopOther()
	pending := w.submit(relay)
	w.awaitCovered(builder, pending)
	since := w.awaitStatus("its ticks", builder, func(client.Status) bool { return true }).Ticks
	w.awaitStatus("six ticks", builder, func(s client.Status) bool { return s.Ticks > since+6 })

	_, err := builder.BatchFile(t.Context(), 1<<20)
	wantNotReady(t, "a batch that it lacks", err)
	_, err = builder.Batches(t.Context(), 0, 0)
	wantNotReady(t, "the list", err)
	_, err = builder.Pool(t.Context(), "", 0)
	wantNotReady(t, "the pool", err)
	for what, id := range map[string]item.ID{"an unknown item": {1}, "a pending item": pending} {
		_, err = builder.Story(t.Context(), id)
		wantNotReady(t, what, err)
	}
	story, err := builder.Story(t.Context(), included)
	if err == nil {
		_, err = builder.BatchFile(t.Context(), story.Height)
	}
	if err != nil || !story.Final {
		t.Errorf("of a witnessed batch's item it says %+v, %v", story, err)
	}
}

func TestTheStreamHasAGapForEachBatchThatItDoesNotAnnounce(t *testing.T) {
	var c curtain
	feed := api.NewFeed()
	for _, height := range []uint64{4, 5, 6, 20, 21, 22, 23} {
		if c.decided(feed, client.Batch{Height: height}, height != 22); height != 6 { // which was replaced while it was away
			c.raise(feed, height)
		}
	}
	listener := fixture.Must(virtual.Listen())
	server := api.New(api.Config{
		Node: waiting{}, Genesis: fixture.NewChain(1, 1, time.Second).Genesis, Builder: new(builderRole), Feed: feed,
		Registry: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	})
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	serving.Go(func() { _ = server.Serve(ctx, listener) })
	var told []string
	for e := range client.NewNode(listener.Addr().String(), nil).Follow(ctx, client.FromOldest) {
		if e.Gap != nil {
			told = append(told, fmt.Sprint("gap of ", e.Gap.Missed))
		} else if e.Decided != nil {
			told = append(told, fmt.Sprint("decided ", e.Decided.Height))
		} else if e.Batch != nil {
			if told = append(told, fmt.Sprint(e.Batch.Height)); e.Batch.Height == 23 {
				break
			}
		}
	}
	if got, want := strings.Join(told, ", "), "decided 4, 4, decided 5, 5, decided 6, gap of 14, decided 20, 20, decided 21, 21, gap of 1, decided 23, 23"; got != want {
		t.Errorf("it told %s, want %s", got, want)
	}
}

// A builder serves what it has up to that height unchecked, and a checkpoint doesn't say which branch its disk has.
func TestAnOperatorsCheckpointVouchesForNoBatchOnTheDisk(t *testing.T) {
	w, now := newLoneChain(t), item.TimeOf(time.Now())
	builder, stop := w.start(theBuilder, vfs.Default, func(o *Options) {
		o.Checkpoint = chain.Checkpoint{Height: 100, Time: now, AsOf: now, Head: item.Hash{1}}
	})
	w.awaitStatus("some ticks", builder, func(s client.Status) bool { return s.Ticks >= 3 })
	stop()
	cell := fixture.Must(store.OpenCell(vfs.Default, filepath.Join(w.folder(theBuilder), "roster", "witnessed")))
	defer cell.Close()
	if text := fixture.Must(cell.Load()); text != nil {
		t.Errorf("it takes its own batches as witnessed up to %s", text)
	}
}

func TestThePoolListsNoSecondCopyOfAnIncludedItem(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 1, time.Second))
	first, _ := w.start(0, vfs.NewMem())
	second, _ := w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem())
	body := w.liveBody(0)
	for _, relay := range []*client.Node{first, second} {
		w.eventually("submit", func(ctx context.Context) error {
			_, err := relay.Submit(ctx, body, w.Part(body).Proof)
			return err
		})
		w.awaitFinal(builder, body.ID())
	}
	since := w.awaitHeight(builder, 1)
	w.awaitStatus("two more batches", builder, func(s client.Status) bool {
		if page, err := builder.Pool(t.Context(), "", 0); err == nil && len(page.Items) > 0 {
			t.Fatalf("its only item is final, and the pool has %+v", page.Items)
		}
		return s.Height >= since+2
	})
}

func TestALaunchWaitsForEveryRelayUntilItsOperatorGivesUp(t *testing.T) {
	j := &jury{network: networkOf(t, fixture.NewChain(3, 1, 200*time.Millisecond))}
	j.up(0, 1, juryBuilder)
	if s := j.awaitTicks(juryBuilder, 20); s.Height > 0 || !strings.HasSuffix(s.Chain.NotVoting, "--give-up-on-relays): [2]") {
		t.Errorf("relay 2 may know of a chain, and it is at height %d: %+v", s.Height, s.Chain)
	}
	j.down(juryBuilder)
	j.giveUp(2)
	j.awaitLaunch(j.apis[0], j.apis[1], j.apis[juryBuilder])
	j.down(juryBuilder)
	j.up(juryBuilder)
	j.awaitFile(j.apis[juryBuilder], j.awaitHeight(j.apis[0], 0)+3)
}

// One of the two that answer could be on an old disk that doesn't show.
func TestABuilderThatMayHaveForgottenWaitsForEveryRelay(t *testing.T) {
	for name, lost := range map[string]string{"its disk is empty": ".", "its operator says that it is old": "chain/signed"} {
		t.Run(name, func(t *testing.T) {
			j := newJury(t)
			j.down(juryBuilder, 0)
			if err := os.RemoveAll(filepath.Join(j.folder(juryBuilder), lost)); err != nil {
				t.Fatal(err)
			}
			j.up(juryBuilder)
			if s := j.awaitTicks(juryBuilder, 30); !strings.HasSuffix(s.Chain.NotVoting, "--give-up-on-relays): [0]") {
				t.Errorf("two relays of three have answered, and it says %+v", s.Chain)
			}
			j.up(0)
			j.awaitFile(j.apis[juryBuilder], j.awaitHeight(j.apis[1], 0)+3)
		})
	}
}

func TestAWitnessOnACopyOfItsFolderCannotVouchThatTheChainHasNothingMore(t *testing.T) {
	j, backup := newJury(t), t.TempDir()
	if store.Birth(vfs.Default, backup) == 0 {
		t.Skip("this file system doesn't say when a folder was made")
	}
	j.awaitHeight(j.apis[1], 1)
	j.awaitHeight(j.apis[2], 1)
	j.awaitTicks(2, 6) // so that neither is blank
	j.down(1, 2)
	if err := os.CopyFS(backup, os.DirFS(j.folder(1))); err != nil {
		t.Fatal(err)
	}
	j.up(1)
	final := j.awaitHeight(j.apis[juryBuilder], 0) + 3
	j.awaitFile(j.apis[juryBuilder], final)
	j.down(juryBuilder, 0, 1)

	j.wipe(1)
	j.wipe(juryBuilder)
	if err := os.CopyFS(j.folder(1), os.DirFS(backup)); err != nil {
		t.Fatal(err)
	}
	j.up(1, 2, juryBuilder)
	s := j.awaitStatus("the survey", j.apis[juryBuilder], func(s client.Status) bool {
		return s.Height >= final || s.Chain != nil && strings.Contains(s.Chain.NotVoting, "started on empty disks")
	})
	if s.Height >= final {
		t.Errorf("on the word of a stale relay and a restored one it has gone on to height %d", s.Height)
	}
}

func TestARelayOnACopyOfItsFolderCountsTheClaimsThatItMayHaveForgotten(t *testing.T) {
	j, backup := newJury(t), t.TempDir()
	if store.Birth(vfs.Default, backup) == 0 {
		t.Skip("this file system doesn't say when a folder was made")
	}
	j.awaitHeight(j.apis[1], 1)
	j.awaitTicks(1, 6)
	j.down(1)
	if err := os.CopyFS(backup, os.DirFS(j.folder(1))); err != nil {
		t.Fatal(err)
	}
	j.wipe(1)
	if err := os.CopyFS(j.folder(1), os.DirFS(backup)); err != nil {
		t.Fatal(err)
	}
	j.up(1)
	j.awaitTicks(1, 16) // until its first checkpoint
	j.down(1)
	disk, recovered, err := store.OpenLog(vfs.Default, j.folder(1), j.Genesis.Network(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	if recovered.Spent == 0 {
		t.Error("the relay has its whole claim")
	}
}

// A slowApp holds up the first block with items, once that has its votes.
type slowApp struct {
	chain.App
	holding *atomic.Bool
	release <-chan struct{}
}

func (a slowApp) Finalize(n *chain.Notice) error {
	if n.Head.Items > 0 {
		a.holding.Store(true)
		<-a.release
	}
	return a.App.Finalize(n)
}

// A farApp is a slowApp that no block with items reaches before it is decided.
type farApp struct{ slowApp }

func (farApp) Propose(context.Context, time.Duration) (*chain.Block, error) {
	return nil, errors.New("it proposes nothing")
}

func (a farApp) Vet(ctx context.Context, p chain.Proposal) error {
	if p.Head.Items > 0 {
		return errors.New("it has not come")
	}
	return a.App.Vet(ctx, p)
}

// missedInBothLists has an item expire while every builder holds up its block. It reports whether the first builder's lists then lack it, or else refuse.
func missedInBothLists(t *testing.T, builders int, first func(slowApp) chain.App) bool {
	w, relay := newChain(t, builders)
	holding, release := new(atomic.Bool), make(chan struct{})
	defer close(release)
	builder, _ := w.start(theBuilder, vfs.NewMem(), func(o *Options) {
		o.App = func(app chain.App) chain.App { return first(slowApp{app, holding, release}) }
	})
	for other := 1; other < builders; other++ {
		w.start(theBuilder+other, vfs.NewMem(), func(o *Options) {
			o.App = func(app chain.App) chain.App { return slowApp{app, holding, release} }
		})
	}
	w.awaitFile(builder, 1)
	it := w.Body(0).Decode()
	w.eventually("a block with an item", func(ctx context.Context) error {
		if holding.Load() {
			return nil
		}
		it.Expiry = item.TimeOf(time.Now().Add(w.Genesis.MinLifetime() + time.Second))
		body := fixture.Must(it.Encode())
		_, _ = relay.Submit(ctx, body, w.Part(body).Proof)
		return errors.New("it has none yet")
	})
	w.awaitStatus("every expiry", builder, func(s client.Status) bool { return s.Time > it.Expiry })
	missed := false
	w.eventually("both lists, or word of the block", func(ctx context.Context) error {
		pending, err := builder.Pending(ctx, client.From(it.Sender), "", 0)
		if strings.Contains(fmt.Sprint(err), "is being decided") {
			return nil
		}
		included, failure := builder.Included(ctx, client.From(it.Sender), "", 0)
		missed = err == nil && failure == nil && len(pending.Items)+len(included.Items) == 0
		return errors.Join(err, failure)
	})
	return missed
}

func TestAnAccountsListsMissNoItemThatExpiresWhileItsBlockIsDecided(t *testing.T) {
	if missedInBothLists(t, 1, func(app slowApp) chain.App { return app }) {
		t.Error("an item is about to be final, and is in neither list")
	}
}

func TestNorDoThoseOfABuilderThatTheBlockHasNotReached(t *testing.T) {
	if missedInBothLists(t, 4, func(app slowApp) chain.App { return farApp{app} }) {
		t.Error("an item is about to be final, and is in neither list")
	}
}
