package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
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
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARelayWithANewKeyProvesThroughASocketAndItsOldKeyIsDone(t *testing.T) {
	virtual.Exempt() // its prover is behind a socket
	w := newLoneChain(t)
	w.start(1, vfs.Default)
	builder, _ := w.start(theBuilder, vfs.Default, givingUpOn(0))
	w.awaitHeight(builder, 1)
	ask := func(signer int) error {
		q := w.Request(roster.New(w.Genesis), 0, fixture.Key(100).Relay("new:1"), fixture.Key(signer))
		return builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q)))
	}
	if problem, ok := errors.AsType[*client.Problem](ask(1)); !ok || problem.Code != "bad_change" {
		t.Errorf("another relay's request got %v", problem)
	}
	if err := ask(0); err != nil {
		t.Fatal(err)
	}

	stopProver := w.serveProver(prover.Titled(w.Genesis, w.Prover))
	relay, stop := w.start(0, vfs.Default, func(o *Options) { o.Key, o.Join = fixture.Key(100), []string{builder.URL()} })
	w.awaitStatus("the new key's seat", relay, func(s client.Status) bool { return s.Ready })
	stopProver() // a prover that has restarted asks for the title again
	w.serveProver(prover.Titled(w.Genesis, w.Prover))
	id := w.submit(relay)
	var story client.Story
	w.eventually("inclusion", func(ctx context.Context) (err error) {
		if story, err = relay.Story(ctx, id); err == nil && story.State != client.StateIncluded {
			err = errUnready
		}
		return err
	})
	w.awaitFile(builder, story.Height) // the relay can tell before the builder has heard that the batch is witnessed
	// The builders have not changed, so genesis is enough.
	if _, err := fixture.Must(verify.New(w.Genesis)).SignedOnly().Batch(fixture.Must(builder.FinalBatch(t.Context(), story.Height))); err != nil {
		t.Error(err)
	}

	w.awaitStatus("a witnessed batch", relay, func(s client.Status) bool { return witnessedBy(s) >= story.Height })
	stop()
	old := Options{Genesis: w.Genesis, Key: fixture.Key(0), Dir: w.folder(0), Log: slog.New(slog.DiscardHandler)}
	if err := Run(t.Context(), old); !errors.Is(err, ErrNoSeat) {
		t.Errorf("the old key's start: %v", err)
	}
}

func TestARestartedProverGetsTheTitleThoughItsFileIsDamaged(t *testing.T) {
	virtual.Exempt() // its prover is behind a socket
	w := newLoneChain(t)
	w.start(1, vfs.Default)
	builder, _ := w.start(theBuilder, vfs.Default, givingUpOn(0))
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), 0, fixture.Key(100).Relay("new:1"), fixture.Key(0))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	stopProver := w.serveProver(prover.Titled(w.Genesis, w.Prover))
	relay, _ := w.start(0, vfs.Default, func(o *Options) { o.Key, o.Join = fixture.Key(100), []string{builder.URL()} })
	w.eventually("a saved tip, which follows the saved roster", func(context.Context) error {
		_, err := os.Stat(filepath.Join(w.folder(0), "tip", "value"))
		return err
	})
	if err := os.Truncate(fixture.Must(filepath.Glob(filepath.Join(w.folder(0), "roster", "*.batch")))[0], 10); err != nil {
		t.Fatal(err)
	}
	stopProver()
	w.serveProver(prover.Titled(w.Genesis, w.Prover))
	w.submit(relay) // which waits until the builder has it under a proof
}

func TestACheckpointThatANodeHasPassedDoesNotKeepItDownWhenAnAmendmentIsDamaged(t *testing.T) {
	w := newLoneChain(t)
	relay, stop := w.start(1, vfs.Default)
	builder, _ := w.start(theBuilder, vfs.Default, givingUpOn(0))
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), 0, fixture.Key(100).Relay("new:1"), fixture.Key(0))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	w.start(0, vfs.NewMem(), func(o *Options) { o.Key, o.Join = fixture.Key(100), []string{builder.URL()} })
	var passed chain.Checkpoint
	w.awaitStatus("a witnessed amendment", relay, func(s client.Status) bool {
		return s.Chain != nil && passed.UnmarshalText([]byte(s.Chain.Checkpoint)) == nil && passed.Amendments == 1
	})
	w.awaitStatus("later batches", relay, func(s client.Status) bool { return witnessedBy(s) > passed.Height+2 })
	stop()
	if err := os.Truncate(fixture.Must(filepath.Glob(filepath.Join(w.folder(1), "roster", "*.batch")))[0], 10); err != nil {
		t.Fatal(err)
	}
	relay, _ = w.start(1, vfs.Default, func(o *Options) { o.Checkpoint = passed })
	w.awaitStatus("readiness", relay, func(s client.Status) bool { return s.Ready })
}

func TestANodeThatIsHigherThanACheckpointWithFewerAmendmentsHasNotPassedIt(t *testing.T) {
	w := newLoneChain(t)
	relay, stop := w.start(0, vfs.Default)
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	w.awaitStatus("witnessed batches", relay, func(s client.Status) bool { return witnessedBy(s) > 4 })
	stop()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	opts := Options{Genesis: w.Genesis, Key: fixture.Key(0), Dir: w.folder(0), Checkpoint: chain.Checkpoint{Height: 1, Amendments: 1}, Log: slog.New(slog.DiscardHandler)}
	opts.Dial, opts.Listen, opts.APIListener = w.dial, w.listen, fixture.Must(virtual.Listen())
	defer opts.APIListener.Close()
	if err := Run(ctx, opts); !errors.Is(err, ErrCheckpoint) {
		t.Errorf("its start: %v", err)
	}
}

func TestANodeRefusesAnotherNetworksCheckpoint(t *testing.T) {
	w := newLoneChain(t)
	_, builder := w.startAll()
	var foreign chain.Checkpoint
	w.awaitStatus("a checkpoint", builder, func(s client.Status) bool {
		return s.Chain != nil && foreign.UnmarshalText([]byte(s.Chain.Checkpoint)) == nil
	})
	other := *w.Genesis
	other.Name = "another"
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	opts := Options{Genesis: &other, Key: fixture.Key(0), Dir: t.TempDir(), Checkpoint: foreign, Log: slog.New(slog.DiscardHandler)}
	opts.Dial, opts.Listen, opts.APIListener = w.dial, w.listen, fixture.Must(virtual.Listen())
	defer opts.APIListener.Close()
	if err := Run(ctx, opts); !errors.Is(err, ErrCheckpoint) {
		t.Errorf("its start: %v", err)
	}
}

// Every node refuses its key by the time it is back, so it has no link on which to hear.
func TestARelayThatWasRemovedWhileAwayIsToldSo(t *testing.T) {
	w := newLoneChain(t)
	other, _ := w.start(1, vfs.Default)
	builder, _ := w.start(theBuilder, vfs.Default, givingUpOn(0))
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), 0, genesis.Member{}, fixture.Key(theBuilder))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	heard := w.awaitStatus("the amendment", other, func(s client.Status) bool { return s.Roster == 1 })
	w.awaitStatus("the end of its lead", other, func(s client.Status) bool { return s.Ticks > heard.Ticks+roster.LeadTicks+1 })

	// One that has just left a replaced branch can't tell this from an amendment of that branch.
	wary, stop := w.start(0, vfs.Default, func(o *Options) { o.parted = 1 })
	if s := w.awaitStatus("some refusals", wary, func(s client.Status) bool { return s.Ticks > 6 }); s.Roster > 0 {
		t.Error("a wary relay believed in its removal on one peer's word")
	}
	stop()

	removed, _ := w.start(0, vfs.Default)
	w.awaitStatus("the key's end", removed, func(s client.Status) bool { return strings.Contains(s.NotReady, "left the roster") })
}

func TestARemovedRelayHandsItsItemsToAMember(t *testing.T) {
	w, builder, id := removedWithTheOnlyCopy(t)
	w.start(0, vfs.Default)
	w.awaitFinal(builder, id)
}

func TestARelayThatKnowsItsRemovalToBeWitnessedStartsToHandOn(t *testing.T) {
	w, builder, id := removedWithTheOnlyCopy(t)
	w.startRemovedRelay0(vfs.Default, builder)
	w.awaitFinal(builder, id)
}

func handOnALog(t *testing.T, next genesis.Member) {
	w, disk := newLoneChain(t), vfs.NewCrashableMem()
	_, stopOther := w.start(1, vfs.NewMem())
	removed, stop := w.start(0, disk)
	id := w.submit(removed.WithAck(client.AckLogged))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	stop()
	stopOther()

	w.start(1, vfs.NewMem())
	builder, _ := w.replaceAbsentRelay0(next)
	if next.Address != "" { // on a folder of its own
		w.start(0, vfs.NewMem(), func(o *Options) { o.Key, o.Join = fixture.Key(100), []string{builder.URL()} })
	}
	w.startRemovedRelay0(disk, builder)
	w.awaitFinal(builder, id)
}

// startRemovedRelay0 gives it a checkpoint by which its removal is witnessed.
func (w *network) startRemovedRelay0(disk vfs.FS, builder *client.Node) {
	var witnessed verify.Checkpoint
	w.awaitStatus("a witnessed removal", builder, func(s client.Status) bool {
		return witnessed.UnmarshalText([]byte(s.Chain.Checkpoint)) == nil && witnessed.Amendments > 0
	})
	w.start(0, disk, func(o *Options) { o.Checkpoint, o.Join = witnessed, []string{builder.URL()} })
}

// removedWithTheOnlyCopy has relay 0 accept an item and stop. Its only peer loses its memory, and the builder starts only then, and removes it.
func removedWithTheOnlyCopy(t *testing.T) (*network, *client.Node, item.ID) {
	w := newLoneChain(t)
	_, stopOther := w.start(1, vfs.NewMem())
	removed, stop := w.start(0, vfs.Default)
	id := w.submit(removed.WithAck(client.AckLogged))
	then := w.awaitStatus("its ticks", removed, func(client.Status) bool { return true })
	w.awaitStatus("a checkpoint", removed, func(s client.Status) bool { return s.Ticks > then.Ticks+16 })
	stop()
	stopOther()

	w.start(1, vfs.NewMem())
	builder, _ := w.removeAbsentRelay0()
	return w, builder, id
}

// removeAbsentRelay0 starts the only builder, and returns once that has had relay 0 removed.
func (w *network) removeAbsentRelay0() (builder *client.Node, stop func()) {
	return w.replaceAbsentRelay0(genesis.Member{})
}

func (w *network) replaceAbsentRelay0(next genesis.Member) (builder *client.Node, stop func()) {
	builder, stop = w.start(theBuilder, vfs.Default, givingUpOn(0))
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), 0, next, fixture.Key(theBuilder))
	if err := builder.RequestChange(w.t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		w.t.Fatal(err)
	}
	heard := w.awaitStatus("the amendment", builder, func(s client.Status) bool { return s.Roster == 1 })
	w.awaitStatus("the end of its lead", builder, func(s client.Status) bool { return s.Ticks > heard.Ticks+roster.LeadTicks+1 })
	return builder, stop
}

// The relay hears of the amendment, and of no block after it, from a builder whose old key is gone.
func TestARelayFindsTheOnlyBuilderUnderItsNewKey(t *testing.T) {
	w := newChainOfTwo(t, fixture.NoExitQueue)
	_, stopRelay := w.start(0, vfs.Default)
	builder, stop := w.start(theBuilder, vfs.Default)
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), theBuilder, fixture.Key(100).Builder("new:1"), fixture.Key(theBuilder))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	last := w.awaitStatus("the old key's end", builder, func(s client.Status) bool { return strings.Contains(s.NotReady, "left the roster") })
	stop()
	stopRelay()

	builder, _ = w.start(theBuilder, vfs.Default, func(o *Options) { o.Key = fixture.Key(100) })
	relay, _ := w.start(0, w.wipe(0), func(o *Options) { o.Join = []string{builder.URL()} })
	w.awaitHeight(relay, last.Height+2)
}

// rekeyedWithout gives the only builder a new key while one relay is away, and stops every node. It returns the chain's height.
func rekeyedWithout(t *testing.T, away genesis.Node) (*network, uint64) {
	w := newLoneChain(t, fixture.NoExitQueue)
	_, stopOther := w.start(1-away, vfs.Default)
	builder, stop := w.start(theBuilder, vfs.Default, givingUpOn(away))
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), theBuilder, fixture.Key(100).Builder("new:1"), fixture.Key(theBuilder))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	last := w.awaitStatus("the old key's end", builder, func(s client.Status) bool { return strings.HasSuffix(s.NotReady, "left the roster") })
	stop()
	stopOther()
	return w, last.Height
}

func rekeyed(o *Options) { o.Key = fixture.Key(100) }

// It takes no link from a key that it has not heard of, and no relay that has heard is up.
func TestARelayThatMissedAChangeOfEveryBuildersKeyHearsOfIt(t *testing.T) {
	w, height := rekeyedWithout(t, 0)

	// One that has just left a replaced branch can't tell this from an amendment of that branch.
	wary, stopWary := w.start(0, vfs.Default, func(o *Options) { o.parted = 1 })
	builder, stop := w.start(theBuilder, vfs.Default, rekeyed)
	if w.awaitStatus("some dials", builder, func(s client.Status) bool { return s.Ticks > 4 }); fixture.Must(wary.Status(t.Context())).Roster > 0 {
		t.Error("a wary relay believed in a new key on its own word")
	}
	stop()
	stopWary()

	relay, _ := w.start(0, vfs.Default)
	w.start(theBuilder, vfs.Default, rekeyed)
	w.awaitStatus("the amendment", relay, func(s client.Status) bool { return s.Roster > 0 })
	w.awaitHeight(relay, height)
}

// The builder dials relay 0 first, and wants no other link.
func TestANewBuildersFirstRelayCannotKeepTheOthersFromHearingOfIt(t *testing.T) {
	w, _ := rekeyedWithout(t, 1)
	mute := func(o *Options) {
		o.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("it is cut off") }
	}
	first, _ := w.start(0, vfs.Default, mute)
	builder, _ := w.start(theBuilder, vfs.Default, rekeyed)
	w.awaitStatus("a link", first, func(s client.Status) bool { return len(s.Links) > 0 })
	w.awaitStatus("some ticks", builder, func(s client.Status) bool { return s.Ticks > 2 })
	relay, _ := w.start(1, vfs.Default, mute)
	w.awaitStatus("the amendment", relay, func(s client.Status) bool { return s.Roster > 0 })
}

// startWaiting returns a node that is live, and waits to be admitted.
func startWaiting(t *testing.T, role string) (*network, *client.Node) {
	virtual.Exempt() // it asks a port that the node opens itself
	w := newLoneChain(t)
	builder, _ := w.start(theBuilder, vfs.NewMem())
	ports := fixture.Must(launch.ReservePorts(1))
	t.Cleanup(ports.Release)
	address := fmt.Sprint("127.0.0.1:", ports.First)
	ctx := t.Context()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		opts := Options{Role: role, Genesis: w.Genesis, Key: fixture.Key(100), Dir: w.folder(0), API: address, Join: []string{builder.URL()}, Log: slog.New(slog.DiscardHandler)}
		if err := Run(ctx, opts); err != nil {
			t.Errorf("it was told to stop, and ended with %v", err)
		}
	})
	w.eventually("/livez", func(context.Context) error {
		answer, err := http.Get("http://" + address + "/livez")
		if err == nil && answer.Body.Close() == nil && answer.StatusCode != http.StatusOK {
			err = errors.New(answer.Status)
		}
		return err
	})
	return w, client.NewNode(address, nil)
}

func TestABuilderThatWaitsToBeAdmittedDeniesNoBatch(t *testing.T) {
	_, builder := startWaiting(t, "builder")
	_, err := builder.Batches(t.Context(), 0, 0)
	if p := client.AsProblem(err); p == nil || p.Status != http.StatusServiceUnavailable {
		t.Errorf("got %v", err)
	}
}

func TestARelayThatWaitsToBeAdmittedIsLiveAndNotReady(t *testing.T) {
	w, relay := startWaiting(t, "")
	ctx := t.Context()
	for _, err := range []error{relay.Ready(ctx), w.offer(ctx, relay)} {
		if p := client.AsProblem(err); p == nil || !p.Refused() || !strings.Contains(p.Detail, "admitted") {
			t.Errorf("got %v", err)
		}
	}
}
