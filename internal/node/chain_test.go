package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/world/engine/validator"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func (w *network) folder(n int) string { return filepath.Join(w.dir, strconv.Itoa(n)) }

// wipe returns an empty disk. The engine's log is in the real folder, whatever disk a node is given.
func (w *network) wipe(n int) vfs.FS {
	if err := os.RemoveAll(w.folder(n)); err != nil {
		w.t.Fatal(err)
	}
	return vfs.NewMem()
}

func (w *network) awaitStatus(what string, node *client.Node, want func(client.Status) bool) (status client.Status) {
	w.t.Helper()
	w.eventually(what, func(ctx context.Context) (err error) {
		if status, err = node.Status(ctx); err == nil && !want(status) {
			err = fmt.Errorf("it says %+v, %+v", status, status.Chain)
		}
		return err
	})
	return status
}

func (w *network) awaitHeight(node *client.Node, height uint64) uint64 {
	w.t.Helper()
	return w.awaitStatus("the height", node, func(s client.Status) bool { return s.Height >= height }).Height
}

// awaitFarHeight gives each block a wait of its own, since the limit of a wait is for a chain that stands.
func (w *network) awaitFarHeight(node *client.Node, height uint64) {
	w.t.Helper()
	for at := uint64(0); at < height; {
		at = w.awaitHeight(node, at+1)
	}
}

func (w *network) awaitFinal(builder *client.Node, id item.ID) {
	w.t.Helper()
	var height uint64
	w.awaitIn(id, func(ctx context.Context) ([]byte, error) {
		file, err := builder.BatchFile(ctx, height+1)
		if err == nil {
			height++
		}
		return file, err
	})
}

func (w *network) wantMetric(node *client.Node, line string) {
	w.t.Helper()
	if metrics := fixture.Must(node.Metrics(w.t.Context())); !bytes.Contains(metrics, []byte("\n"+line+"\n")) {
		w.t.Errorf("no metric says %s", line)
	}
}

// newLoneChain has one builder, so that one lost disk is all of them.
func newLoneChain(t *testing.T, changes ...func(*genesis.Genesis)) *network {
	return networkOf(t, fixture.NewChain(2, 1, 200*time.Millisecond).With(changes...))
}

// newChainOfTwo has one relay too, which is then all the witnesses. The other's seat is vacant.
func newChainOfTwo(t *testing.T, changes ...func(*genesis.Genesis)) *network {
	n := fixture.NewChain(2, 1, 200*time.Millisecond).With(changes...)
	n.Genesis.Relays[1] = genesis.Member{}
	n.ID, n.Prover = n.Genesis.Network(), fixture.Must(proof.NewStandIn(n.Genesis)).Unmetered()
	return networkOf(t, n)
}

func givingUpOn(relays ...int) func(*Options) { return func(o *Options) { o.AbsentRelays = relays } }

func TestAChainGoesOnWithABuilderWhoseAddressLeadsNowhere(t *testing.T) {
	for _, builders := range []int{1, 2} {
		t.Run(fmt.Sprint(builders, " builders"), func(t *testing.T) {
			w := networkOf(t, fixture.NewChain(2, builders, 200*time.Millisecond))
			relay, _ := w.start(0, vfs.NewMem())
			w.start(1, vfs.NewMem())
			builder, _ := w.start(theBuilder, vfs.NewMem(), unlisted)
			if builders > 1 {
				builder, _ = w.start(theBuilder+1, vfs.NewMem())
			}
			w.awaitFinal(builder, w.submit(relay))
		})
	}
}

// The other builder never starts, so no block takes the segment.
func TestABuilderHearsOfTheRivalsThatItsValidatorFinds(t *testing.T) {
	w, apps := networkOf(t, fixture.NewChain(2, 2, time.Second)), make(chan chain.App, 1)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	builder, stop := w.start(theBuilder, vfs.NewMem(), func(o *Options) {
		o.App = func(app chain.App) chain.App { apps <- app; return app }
	})
	w.submit(relay.WithAck(client.AckLogged)) // the chain never launches
	w.eventually("readiness", builder.Ready)
	v := (<-apps).(*validator.Validator)
	if v.ShowUp == nil {
		t.Fatal("the validator has nobody to tell")
	}
	seat := v.Pool.(*chainSeat)
	var held []*set.Segment
	w.eventually("a segment", func(ctx context.Context) error {
		if err := seat.call(ctx, func() { held = seat.builder.Pool(set.Name{}, 1) }); err != nil || len(held) > 0 {
			return err
		}
		return errors.New("it has none yet")
	})
	v.ShowUp(t.Context(), held)
	stop()
	if name := held[0].Name(); !seat.builder.Equivocators(name.Shard).Has(name.Origin) {
		t.Error("the builder does not hold it against the relay")
	}
}

func TestWithEveryBuildersDiskLostARestartedRelayStillWitnessesTheChain(t *testing.T) {
	w := newChainOfTwo(t)
	relay, stopRelay := w.start(0, vfs.Default)
	builder, stopBuilder := w.start(theBuilder, vfs.NewMem())
	included := w.submit(relay)
	w.awaitFinal(builder, included)
	heard := w.awaitHeight(relay, w.awaitHeight(builder, 3))
	stopBuilder()
	stopRelay()

	relay, _ = w.start(0, vfs.Default)
	builder, _ = w.start(theBuilder, w.wipe(theBuilder), piecesGone)
	w.awaitHeight(relay, heard+2)
	status := w.awaitStatus("the report", builder, func(s client.Status) bool { return s.Chain != nil && s.Chain.LostHeight > 0 })
	if status.Chain.LostHeight < heard || status.Chain.Missing < int(heard) || status.Chain.Fork != "" {
		t.Errorf("it says %+v; the relay had heard of %d batches", status.Chain, heard)
	}
	w.awaitStatus("the relay's report", relay, func(s client.Status) bool { return s.Ready && s.Chain.LostHeight == status.Chain.LostHeight })
	for height := uint64(1); height <= heard; height++ {
		if _, err := builder.BatchFile(t.Context(), height); client.AsProblem(err) == nil {
			t.Errorf("asked for the lost batch %d, it gave a second one or no answer: %v", height, err)
		}
	}
	w.eventually("word that a batch is lost", func(ctx context.Context) error {
		_, ofBatch := builder.BatchFile(ctx, 1)
		_, ofItem := builder.Story(ctx, included)
		for _, err := range []error{ofBatch, ofItem} {
			if wantNotReady(t, "a batch that was final, or its item", err); !strings.Contains(fmt.Sprint(err), "lost for good") && !t.Failed() {
				return err
			}
		}
		return nil
	})
	w.eventually("an account's list", func(ctx context.Context) error {
		page, err := builder.Included(ctx, client.From(item.Hash{1}), "", 0)
		if err == nil && !page.Incomplete {
			t.Errorf("it gives %+v for the whole list", page)
		}
		return err
	})
}

func TestABuilderCallsNoSecondCopyOfALostBatchsItemPending(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 1, time.Second))
	first, _ := w.start(0, vfs.NewMem())
	second, _ := w.start(1, vfs.NewMem())
	builder, stopBuilder := w.start(theBuilder, vfs.NewMem())
	body := w.liveBody(0)
	submit := func(relay *client.Node) {
		w.eventually("submit", func(ctx context.Context) error {
			_, err := relay.Submit(ctx, body, w.Part(body).Proof)
			return err
		})
	}
	submit(first)
	w.awaitFinal(builder, body.ID())
	stopBuilder()
	builder, _ = w.start(theBuilder, w.wipe(theBuilder), piecesGone)
	w.awaitStatus("the report", builder, func(s client.Status) bool { return s.Ready && s.Chain != nil && s.Chain.LostHeight > 0 })
	w.awaitFile(builder, w.awaitHeight(builder, 0)+1)

	submit(second)
	since := w.awaitHeight(builder, 0)
	w.awaitStatus("two more batches", builder, func(s client.Status) bool {
		if story, err := builder.Story(t.Context(), body.ID()); err == nil && story.State != client.StateIncluded {
			t.Fatalf("the item was final, and it says %+v", story)
		}
		return s.Height >= since+2
	})
}

// Here the batch's notice is out of reach as well, at every relay.
func TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp(t *testing.T) {
	w := newLoneChain(t)
	relay, stopRelay := w.start(0, vfs.Default)
	builder, stopBuilder := w.start(theBuilder, vfs.NewMem())
	_, stopPeer := w.start(1, vfs.NewMem())
	early, earlier := w.liveBody(1), w.liveBody(2)
	first := w.liveBody(0) // which expires after both
	w.place(relay, first)
	w.awaitFinal(builder, first.ID())
	w.heightOf(relay, first) // or its next life would rightly carry that one too
	w.awaitHeight(relay, w.awaitHeight(builder, 0)+2)
	stopBuilder()
	w.place(relay.WithAck(client.AckLogged), early)
	stopPeer()
	stopRelay()
	recent := filepath.Join(w.folder(0), "tip", "recent")
	if err := os.Rename(recent, recent+".away"); err != nil {
		t.Fatal(err)
	}
	relay, stopRelay = w.start(0, vfs.Default)
	w.start(1, vfs.NewMem())

	builder, _ = w.start(theBuilder, w.wipe(theBuilder), piecesGone)
	heard := w.awaitStatus("the bar", relay, func(s client.Status) bool { return s.Ready && s.Chain.LostUntil > 0 }).Height
	_, err := relay.Submit(t.Context(), earlier, w.Part(earlier).Proof)
	if problem := client.AsProblem(err); problem == nil || problem.Code != string(core.CodeNotReady) {
		t.Errorf("for an item that the chain may never include, got %v", err)
	}
	w.awaitHeight(relay, heard+20) // and a checkpoint after the blocks that barred it
	w.eventually("word that the pool may have the lost batch's item", func(ctx context.Context) error {
		page, err := builder.Pool(ctx, "", 0)
		if len(page.Items) > 0 {
			t.Fatalf("the builder lists %+v as pending", page.Items)
		} else if !strings.Contains(fmt.Sprint(err), "has lost a batch") {
			return fmt.Errorf("it says %v", err)
		}
		return nil
	})
	w.eventually("word that it still has the item, and can't tell whether the lost batch had it", func(ctx context.Context) error {
		story, err := relay.Story(ctx, early.ID())
		problem := client.AsProblem(err)
		if err != nil && (problem == nil || !strings.Contains(problem.Detail, "has lost a batch and its tags")) {
			return err
		}
		if held := fixture.Must(relay.Status(ctx)).Items; err == nil || problem.Code != string(core.CodeNotReady) || held != 1 {
			t.Fatalf("it holds %d items, and of the barred one it says %+v, %v", held, story, err)
		}
		return nil
	})
	stopRelay()
	if err := errors.Join(os.RemoveAll(recent), os.Rename(recent+".away", recent)); err != nil {
		t.Fatal(err)
	}
	relay, _ = w.start(0, vfs.Default)
	if status := w.awaitStatus("its return", relay, func(s client.Status) bool { return s.Ready }); status.Lost > 0 {
		t.Errorf("its disk is sound, and it says that it has lost %d items", status.Lost)
	}
	w.place(relay, earlier)
	if a, b := w.heightOf(relay, early), w.heightOf(relay, earlier); min(a, b) <= heard+20 {
		t.Errorf("the items that were barred at height %d are in batches %d and %d", heard+20, a, b)
	}
}

func TestABatchThatNoRelayHasSavedIsNotServedAsFinal(t *testing.T) {
	w := newChainOfTwo(t)
	relay, stopRelay := w.start(0, vfs.Default)
	builder, stopBuilder := w.start(theBuilder, vfs.NewMem())
	w.awaitFinal(builder, w.submit(relay))
	stopRelay()
	unheard := w.awaitHeight(builder, 0) + 1
	w.awaitHeight(builder, unheard+10)
	served := map[uint64][]byte{}
	for _, listed := range fixture.Must(builder.Batches(t.Context(), 0, 0)).Batches {
		served[listed.Height] = fixture.Must(builder.BatchFile(t.Context(), listed.Height))
	}
	_, err := builder.BatchFile(t.Context(), unheard)
	wantNotReady(t, "a batch that only its builder has heard of", err)
	stopBuilder()

	w.start(0, vfs.Default)
	builder, _ = w.start(theBuilder, w.wipe(theBuilder))
	w.awaitFile(builder, unheard+10)
	for height, file := range served {
		if again, err := builder.BatchFile(t.Context(), height); err == nil && !bytes.Equal(file, again) {
			t.Errorf("batch %d was served as final, and then replaced", height)
		}
	}
}

// Here the operator gives up on the relay that knows, so the chain begins again, and the other witnesses have lost their disks.
func TestARelayThatMeetsAChainBehindItsOwnIsNotReady(t *testing.T) {
	j := newJury(t)
	j.awaitStatus("word of the witnesses", j.apis[0], func(s client.Status) bool { return s.Chain != nil && witnessedBy(s) >= 15 })
	j.down(juryBuilder, 0, 1, 2)

	for _, n := range []int{1, 2, juryBuilder} {
		j.wipe(n)
	}
	j.up(1, 2)
	j.giveUp(0)
	j.awaitHeight(j.apis[juryBuilder], 1)
	j.up(0)
	j.awaitStatus("the alarm", j.apis[0], func(s client.Status) bool { return !s.Ready && strings.Contains(s.NotReady, "forked") })
	j.wantMetric(j.apis[0], "tidewater_chain_forked 1")
}

func TestABuilderRefusesAnotherNetworksFolder(t *testing.T) {
	w := newChainOfTwo(t)
	w.start(0, vfs.NewMem())
	builder, stop := w.start(theBuilder, vfs.Default)
	w.awaitHeight(builder, 2)
	stop()

	other := *w.Genesis
	other.Name = "another"
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	err := Run(ctx, Options{
		Genesis: &other, Key: fixture.Key(theBuilder), Dir: w.folder(theBuilder), Log: slog.New(slog.NewTextHandler(io.Discard, nil)),
		Seams: Seams{Dial: w.dial, Listen: w.listen, APIListener: fixture.Must(virtual.Listen())},
	})
	if err == nil || !strings.Contains(err.Error(), "belongs to network") {
		t.Errorf("got %v, want a refusal", err)
	}
}

// spoil flips one batch's file, truncates the next and deletes a third.
func (w *network) spoil(builder int) {
	file := func(height int) string { return filepath.Join(w.folder(builder), fmt.Sprintf("%020d.batch", height)) }
	data := fixture.Must(os.ReadFile(file(1)))
	data[len(data)/2] ^= 1
	if err := errors.Join(os.WriteFile(file(1), data, 0o600), os.Truncate(file(2), 100), os.Remove(file(3))); err != nil {
		w.t.Fatal(err)
	}
}

func (w *network) awaitFile(builder *client.Node, height uint64) {
	w.t.Helper()
	w.eventually("a batch", func(ctx context.Context) error {
		_, err := builder.BatchFile(ctx, height)
		return err
	})
}

func TestDamagedBatchesAreReportedAndFetchedAgain(t *testing.T) {
	w, _ := newChain(t, 2)
	w.start(theBuilder+1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.Default)
	w.awaitFile(builder, 5)
	w.spoil(theBuilder)

	var page client.BatchPage
	w.eventually("the list", func(ctx context.Context) (err error) {
		if page, err = builder.Batches(ctx, 0, 5); err != nil {
			wantNotReady(t, "the batches", err)
		}
		return err
	})
	if len(page.Batches) != 5 || page.Batches[4].Height != 5 {
		t.Errorf("want heights 1 to 5, got %v", page.Batches)
	}
	w.awaitStatus("the report", builder, func(s client.Status) bool { return s.Damage == 3 && s.Chain.Missing == 0 })
}

func TestDamagedBatchesThatNobodyElseHasAreReportedAndLeftOut(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(*testing.T) *network{"with a chain": func(t *testing.T) *network { return newLoneChain(t) }, "without": newNetwork} {
		t.Run(name, func(t *testing.T) {
			w := open(t)
			relay, _ := w.start(0, vfs.NewMem())
			w.start(1, vfs.NewMem())
			builder, _ := w.start(theBuilder, vfs.Default, piecesGone)
			for height := range uint64(4) {
				w.submit(relay)
				w.awaitFile(builder, height+1)
			}
			w.spoil(theBuilder)
			w.eventually("the list", func(ctx context.Context) error {
				page, err := builder.Batches(ctx, 0, 1)
				if err == nil && (len(page.Batches) == 0 || page.Batches[0].Height != 4 || !page.Incomplete) {
					t.Errorf("want an incomplete list with height 4 first, got %+v", page)
				}
				return err
			})
			for height := range uint64(3) { // the list reads nothing below a hole that the index has found first
				_, err := builder.BatchFile(t.Context(), height+1)
				wantNotReady(t, fmt.Sprint("the damaged batch ", height+1), err)
			}
			w.awaitStatus("the report", builder, func(s client.Status) bool {
				return s.Damage >= 2 && (s.Chain == nil || s.Chain.Missing == 3)
			})
		})
	}
}
