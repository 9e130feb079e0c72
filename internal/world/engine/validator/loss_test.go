package validator

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// The chain included one item, at forkHeight, and not the other. An item's expiry rises with its nonce.
	pending, included = 58_000, 59_000
	forkHeight        = 3
	tipHeight         = 10
)

// A ruin is four builders that have lost every batch. Builder 0 is real, and knows the tip. The relays have every notice.
type ruin struct {
	*fixture.Network
	v       *Validator
	commits chaintest.Commits
	chain   []*chain.Draft // by height, from 1
	// rival was final at forkHeight, unheard of, and was replaced. It is empty.
	rival    *chain.Draft
	services map[genesis.Node]map[string]func(genesis.Node, net.Conn)
	// The first relay is hostile if it has a lie. The second links at a time.
	lie      *chain.Notice
	linkedAt time.Time
}

// plug is one builder's backbone.Host.
type plug struct {
	*ruin
	self genesis.Node
}

func (p plug) Handle(service string, handler func(genesis.Node, net.Conn)) {
	p.services[p.self][service] = handler
}

func (p plug) Open(_ context.Context, peer genesis.Node, service string) (net.Conn, error) {
	near, far := net.Pipe()
	go p.services[peer][service](p.self, far)
	return near, nil
}

func newRuin() *ruin {
	r := &ruin{Network: fixture.NewChain(2, 4, time.Second), commits: chaintest.Commits{Builders: 4}, chain: []*chain.Draft{nil}}
	r.services = map[genesis.Node]map[string]func(genesis.Node, net.Conn){2: {}, 3: {}, 4: {}, 5: {}}
	var ledger chain.Ledger
	for height := 1; height <= tipHeight; height++ {
		d := r.draft(&ledger)
		if height == forkHeight {
			r.rival, d = d, r.draft(&ledger, r.Segment(fixture.Tick, 0, included))
		}
		ledger.Apply(d.Head, d.Batch)
		r.chain = append(r.chain, d)
	}
	limits := chain.LimitsOf(r.Genesis)
	limits.NoticeBytes = 8 << 20
	files := func() *store.Batches { return fixture.Must(store.OpenBatches(vfs.NewMem(), "/")) }
	r.v = New(Config{
		Witnessed: func() uint64 { return 0 },
		Network:   r.ID, Tick: set.DefaultCadence, Limits: limits, Pool: deafPool{}, Relays: r, Shards: 1, Prover: r.Prover, Verifier: r.commits,
		Roster:   fixture.Must(store.OpenRoster(vfs.NewMem(), "/", roster.New(r.Genesis), r.commits, nil)),
		Backbone: backbone.New(r.Genesis, 2, plug{r, 2}), Batches: files(), Notices: files(), Heads: fixture.Must(store.OpenHeads(vfs.NewMem(), "/", nil)),
		Log: slog.New(slog.DiscardHandler), Now: func() item.Time { return fixture.Now }, Damaged: func(string, error) {},
	})
	for builder := 1; builder < 4; builder++ {
		for _, service := range []string{noticeService, batchService, runService, partService, belowService, owedService, keptService, headsService} {
			r.other(builder).Handle(service, func(int, []byte) ([]byte, error) { return nil, nil })
		}
	}
	return r
}

func (r *ruin) other(builder int) *backbone.Backbone {
	return backbone.New(r.Genesis, 2+builder, plug{r, 2 + builder})
}

// silence has a builder hang up on every call.
func (r *ruin) silence(n genesis.Node) {
	for service := range r.services[n] {
		r.services[n][service] = func(_ genesis.Node, c net.Conn) { _ = c.Close() }
	}
}

func (r *ruin) draft(ledger *chain.Ledger, segments ...*set.Segment) *chain.Draft {
	a := r.Aggregate(segments...)
	input := a.Input()
	a.Cutoff = max(fixture.Now, ledger.Tip().Time).Add(time.Second)
	a.Proof = fixture.Must(r.Prover.Fold(proof.Fold{Inputs: []proof.Input{input}, Output: a.Set, Cutoff: a.Cutoff}))
	return fixture.Must(ledger.Draft(r.ID, chain.LimitsOf(r.Genesis), 0, a))
}

func (r *ruin) notice(d *chain.Draft) *chain.Notice { return r.commits.Sign(&d.Block) }

type deafPool struct{ Pool }

func (deafPool) Finalized(*chain.Notice, *chain.Census) {}

func (r *ruin) Part(_ context.Context, height uint64, _ int, except []genesis.Node) (genesis.Node, []byte, error) {
	switch {
	case r.lie.Height() == height && !slices.Contains(except, 0):
		return 0, r.lie.Part(0), nil
	case time.Now().Before(r.linkedAt) || slices.Contains(except, 1):
		return 0, nil, nil
	}
	time.Sleep(200 * time.Millisecond)
	return 1, r.notice(r.chain[height]).Part(0), nil
}

// has gives another builder some blocks.
func (r *ruin) has(builder int, drafts ...*chain.Draft) {
	at := func(height uint64, encode func(*chain.Draft) ([]byte, error)) ([]byte, error) {
		if i := slices.IndexFunc(drafts, func(d *chain.Draft) bool { return d.Head.Height == height }); i >= 0 {
			return encode(drafts[i])
		}
		return nil, nil
	}
	r.other(builder).Handle(noticeService, func(_ int, request []byte) ([]byte, error) {
		height := codec.NewReader(request)
		return at(height.Uint(), func(d *chain.Draft) ([]byte, error) { return r.notice(d).Bytes(), nil })
	})
	r.hasHeads(builder, drafts...)
	r.other(builder).Handle(batchService, func(_ int, request []byte) ([]byte, error) {
		head, offset, err := parseBatchRequest(request)
		return at(head.Height, func(d *chain.Draft) ([]byte, error) { return fixture.Must(d.Batch.MarshalBinary())[offset:], err })
	})
}

// resume runs the keeper for a while, and returns what the builder would then do with both items.
func (r *ruin) resume(t *testing.T, within time.Duration) *chain.Draft {
	if err := r.v.Finalize(r.notice(r.chain[len(r.chain)-1])); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	r.v.Run(ctx)
	time.Sleep(2 * holdOut) // for the others to notice
	if _, applied, _ := r.v.progress(); applied != r.v.Tip().Height() {
		t.Fatalf("after %v it has applied %d batches: %v", within, applied, r.v.Stuck())
	}
	return r.draft(r.v.ledger, r.Segment(fixture.Tick+1, 1, pending, included))
}

func (r *ruin) wantOnlyPending(t *testing.T, d *chain.Draft) {
	t.Helper()
	for id := range d.Batch.Items() {
		if id == r.Body(included).ID() {
			t.Error("it would include an item twice")
		}
	}
	if d.Head.Items == 0 || d.Head.Barred != (chain.Loss{}) {
		t.Errorf("it would include %d items, and bar %+v", d.Head.Items, d.Head.Barred)
	}
}

// A rated batch of 4 s takes 2 s at 100 Mbit/s. These ten are a third of a horizon.
func TestANewBuilderVotesInTimeThoughItsLineIsSlowToBringTheBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRuin(), time.Now()
		for builder := 1; builder < 4; builder++ {
			r.has(builder, r.chain[1:]...)
			r.other(builder).Handle(batchService, func(_ int, request []byte) ([]byte, error) {
				height := fixture.Must(chain.ParseHead(request)).Height
				time.Sleep(time.Until(began.Add(2 * time.Second * time.Duration(height))))
				return r.chain[height].Batch.MarshalBinary()
			})
		}
		if err := r.v.Finalize(r.notice(r.chain[tipHeight])); err != nil {
			t.Fatal(err)
		}
		defer r.run(t)()
		time.Sleep(set.DefaultCadence.Of(20) + 2*4*time.Second) // the longest wait for a block, with one builder away
		knownbug.Expect(t, 29, r.v.History().Applied < tipHeight, "it can't vote, with %d batches", r.v.History().Applied)
		if time.Sleep(2 * time.Minute); r.v.History().Applied < tipHeight {
			t.Errorf("it never catches up: %v", r.v.Stuck())
		}
	})
}

func TestABuilderThatDripsNoticesCannotUseUpTheTimeForRelays(t *testing.T) {
	for name, c := range map[string]struct{ linkedAfter, within time.Duration }{
		"they are there": {0, linkTime}, "they link a little later": {time.Second, holdOut + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.linkedAt = time.Now().Add(c.linkedAfter)
				r.services[5][noticeService] = func(_ genesis.Node, conn net.Conn) {
					go func() { _, _ = io.Copy(io.Discard, conn) }()
					trickle(conn, 100, usefulBytes)
				}
				r.wantOnlyPending(t, r.resume(t, c.within))
			})
		})
	}
}

func TestAReplacedBatchDoesNotStandInForTheChains(t *testing.T) {
	for name, plant := range map[string]func(*ruin) error{
		"a relay has its notice":   func(r *ruin) error { r.lie = r.notice(r.rival); return nil },
		"another builder has it":   func(r *ruin) error { r.has(3, r.rival); r.linkedAt = time.Now().Add(time.Second); return nil },
		"this builder has it":      func(r *ruin) error { return errors.Join(r.v.putNotice(r.notice(r.rival)), r.v.put(r.rival.Batch)) },
		"one serves it in a chain": func(r *ruin) error { r.has(3, append([]*chain.Draft{r.rival}, r.chain[1:]...)...); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				if err := plant(r); err != nil {
					t.Fatal(err)
				}
				r.wantOnlyPending(t, r.resume(t, 2*linkTime))
				if r.v.Batches.Has(forkHeight) {
					t.Error("it keeps the replaced batch, to serve")
				}
			})
		})
	}
}

func TestRelaysThatAreAwayAsTheBuildersReturnCostNoItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.linkedAt = time.Now().Add(3 * holdOut)
		d := r.resume(t, 3*linkTime)
		if d.Head.Items != 0 || d.Settlement.Settles(r.Segment(fixture.Tick+1, 1, pending, included)) {
			t.Fatalf("without the tags it includes %d items, or has their segment dropped", d.Head.Items)
		}
		if err := r.v.put(d.Batch); err != nil {
			t.Fatal(err)
		}
		r.chain = append(r.chain, d)
		r.wantOnlyPending(t, r.resume(t, holdOut))
	})
}

func TestBatchesThatTurnUpSlowlyHaltTheChainOnlyBrieflyOnceTheirTagsAreKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.resume(t, linkTime)
		for i := range tipHeight - forkHeight {
			d := r.chain[tipHeight-i]
			r.v.narrow(func() { r.v.ledger.Narrow(d.Head, d.Batch) })
			if since := time.Duration(i) * 2 * time.Second; r.v.turningUp() != (since < gapTime) {
				t.Errorf("after %v, whether it passes its turn: %v", since, r.v.turningUp())
			}
			time.Sleep(2 * time.Second)
		}
	})
}

func TestNoHeadMakesABuilderDeleteABatchThatItKnowsToBeWitnessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.store(t, r.chain[1], r.chain[2], r.rival)
		r.store(t, r.chain[forkHeight+1:]...)
		r.has(1, r.chain[1:]...)
		r.v.Witnessed = func() uint64 { return forkHeight }
		r.v.Firm = r.rival.Head.Hash
		r.restart()
		stop := r.run(t)
		time.Sleep(time.Minute)
		stop()
		if head, _ := r.v.storedHead(forkHeight); head.Hash() != r.rival.Head.Hash() || !r.v.Batches.Has(forkHeight) || r.v.Stuck() == nil {
			t.Errorf("it has batch %v, for the witnessed %v, and is stuck for: %v", head.Hash(), r.rival.Head.Hash(), r.v.Stuck())
		}
	})
}

// It has come back to a chain that has run for too long for the keeper to need the link.
func TestTheBackfillFindsOutThatTheChainDoesNotComeAfterAWitnessedBatch(t *testing.T) {
	for _, forked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			own := map[bool]*chain.Draft{false: r.chain[forkHeight], true: r.rival}[forked]
			r.store(t, r.chain[1], r.chain[2], own, r.chain[tipHeight])
			r.has(1, r.chain[1:]...)
			r.v.Witnessed, r.v.Firm = func() uint64 { return forkHeight }, own.Head.Hash
			r.restart()
			r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
			if r.v.holes.fillFrom(tipHeight - 1); r.v.Passed(forkHeight, tipHeight) {
				t.Error("it takes the tip for its own before it has looked")
			}
			stop := r.run(t)
			time.Sleep(time.Minute)
			if stop(); (r.v.Fork() != "") != forked || r.v.Passed(forkHeight, tipHeight) == forked || !r.v.Batches.Has(forkHeight) {
				t.Errorf("with a fork %v, it says %q, and has %v", forked, r.v.Fork(), r.v.Batches.Heights())
			}
		})
	}
}

func TestAPassThatNobodyAnswersDoesNotCountAsALookForTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Relays = nil
		r.store(t, r.chain[1], r.chain[2], r.rival, r.chain[tipHeight])
		for other := genesis.Node(3); other <= 5; other++ {
			r.silence(other)
		}
		r.v.Witnessed, r.v.Firm = func() uint64 { return forkHeight }, r.rival.Head.Hash
		r.restart()
		r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
		r.v.holes.fillFrom(tipHeight - 1)
		defer r.run(t)()
		for range 120 {
			if time.Sleep(time.Second); r.v.Passed(forkHeight, tipHeight) {
				t.Fatal("it takes the tip for its own, and has heard from nobody")
			}
		}
	})
}
