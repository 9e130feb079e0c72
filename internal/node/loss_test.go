package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/item"
)

func (w *network) place(relay *client.Node, body item.Body) {
	w.t.Helper()
	w.eventually("submit", func(ctx context.Context) error {
		_, err := relay.Submit(ctx, body, w.Part(body).Proof)
		return err
	})
}

// awaitDenial waits until a new relay knows an item to be new. If it took one before that, it might say 503 of it until its batch is final.
func (w *network) awaitDenial(relay *client.Node, body item.Body) {
	w.t.Helper()
	w.eventually("a denial", func(ctx context.Context) error {
		story, err := relay.Story(ctx, body.ID())
		if p := client.AsProblem(err); p == nil || p.Status != http.StatusNotFound {
			return fmt.Errorf("it says %+v, %v", story, err)
		}
		return nil
	})
}

func (w *network) heightOf(relay *client.Node, body item.Body) (height uint64) {
	w.t.Helper()
	w.eventually("an inclusion", func(ctx context.Context) error {
		story, err := relay.Story(ctx, body.ID())
		if height = story.Height; err == nil && (story.State != client.StateIncluded || !story.Final) {
			err = fmt.Errorf("it says %+v", story)
		}
		return err
	})
	return height
}

func TestAFinalBatchOutlivesTheBuildersDisksWithinTheHorizon(t *testing.T) {
	w := newLoneChain(t)
	disk := vfs.NewMem()
	relay, stopRelay := w.start(0, disk)
	_, stopPeer := w.start(1, vfs.NewMem())
	builder, stopBuilder := w.start(theBuilder, vfs.NewMem())
	body := w.liveBody(1)
	w.place(relay, body)
	w.awaitFinal(builder, body.ID())
	height := w.heightOf(relay, body)
	file := fixture.Must(builder.BatchFile(t.Context(), height))
	stopBuilder()
	stopRelay()
	stopPeer()

	w.start(0, disk)
	w.start(1, w.wipe(1))
	builder, _ = w.start(theBuilder, w.wipe(theBuilder))
	w.eventually("the batch again", func(ctx context.Context) error {
		again, err := builder.BatchFile(ctx, height)
		if err == nil && !bytes.Equal(again, file) {
			t.Fatalf("batch %d has come back as another file", height)
		}
		return err
	})
	if again := w.heightOf(builder, body); again != height {
		t.Errorf("it says that the item of batch %d is in %d", height, again)
	}
}

// withPieces lets a builder make only those requests about pieces that pass a test.
func withPieces(pass func(withdrawal bool) bool) func(*Options) {
	return func(o *Options) {
		o.Services = func(h backbone.Host) backbone.Host { return piecesHost{h, pass} }
	}
}

// piecesGone keeps a builder from getting any piece back, so that a batch is lost with its disk.
var piecesGone = withPieces(func(withdrawal bool) bool { return !withdrawal })

type piecesHost struct {
	backbone.Host
	pass func(withdrawal bool) bool
}

func (h piecesHost) Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error) {
	c, err := h.Host.Open(ctx, peer, service)
	if err == nil && service == deposit.Service {
		c = piecesConn{c, h.pass}
	}
	return c, err
}

type piecesConn struct {
	net.Conn
	pass func(withdrawal bool) bool
}

func (c piecesConn) Write(b []byte) (int, error) {
	const headerBytes, heightBytes, wanted = 19, 8, 10
	switch {
	case len(b) != headerBytes || c.pass(b[wanted] == 1 && bytes.Equal(b[headerBytes-4:], make([]byte, 4))): // and no piece
		return c.Conn.Write(b)
	case c.pass(false): // A broken stream would fail the deals too, so it asks for height 0, which no relay has.
		return c.Conn.Write(slices.Concat(make([]byte, heightBytes), b[heightBytes:]))
	}
	return 0, errors.New("not in this test")
}

func TestABatchIsNotFinalUntilRelaysCanRebuildIt(t *testing.T) {
	w := newLoneChain(t)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	var dealing atomic.Bool
	builder, _ := w.start(theBuilder, vfs.NewMem(), withPieces(func(bool) bool { return dealing.Load() }))
	body := w.liveBody(1)
	w.awaitDenial(relay, body)
	w.place(relay, body)
	w.awaitHeight(builder, w.awaitHeight(builder, 0)+20)
	if height := w.awaitHeight(relay, 0); height > 0 {
		t.Errorf("the relay has notice %d, and no batch is dealt", height)
	}
	if _, err := builder.BatchFile(t.Context(), 1); err == nil {
		t.Error("batch 1 is served as final, and is on no disk but its builder's")
	}
	if story := fixture.Must(relay.Story(t.Context(), body.ID())); story.Final {
		t.Errorf("the relay says %+v", story)
	}
	dealing.Store(true)
	w.heightOf(relay, body)
}

func TestRelaysHeadsLinkTheirPiecesToATipThatWasNeverDealt(t *testing.T) {
	w := newLoneChain(t)
	relay, stopRelay := w.start(0, vfs.Default)
	_, stopPeer := w.start(1, vfs.Default)
	var undealt atomic.Bool
	builder, stopBuilder := w.start(theBuilder, vfs.NewMem(), asIfDealt(func(genesis.Node) bool { return undealt.Load() }))
	body := w.liveBody(1)
	w.place(relay, body)
	height := w.heightOf(relay, body)
	w.awaitFile(builder, height)
	undealt.Store(true)
	w.awaitHeight(relay, w.awaitHeight(builder, 0)+10)
	stopBuilder()
	stopRelay()
	stopPeer()

	for relay := range 2 { // as if the notices had grown too old
		if err := vfs.Default.RemoveAll(filepath.Join(w.folder(relay), "tip", "recent")); err != nil {
			t.Fatal(err)
		}
		w.start(relay, vfs.Default)
	}
	builder, _ = w.start(theBuilder, w.wipe(theBuilder))
	w.awaitFile(builder, height)
}

// placeLostCopy sends an item of a lost batch again. It must be taken and replicated, but its answer waits 2 s for a fate that nobody can tell.
// If a block passes the copy over meanwhile, builders keep it no longer, and only then may the answer be unconfirmed.
func (w *network) placeLostCopy(relay *client.Node, body item.Body) {
	w.t.Helper()
	w.place(relay.WithAck(client.AckLogged), body)
	w.eventually("the copy's vouchers", func(ctx context.Context) error {
		story, err := relay.Story(ctx, body.ID())
		if err == nil && !story.Replicated {
			err = fmt.Errorf("its story is %+v", story)
		}
		return err
	})
	_, err := relay.Submit(w.t.Context(), body, w.Part(body).Proof)
	story, storyErr := relay.Story(w.t.Context(), body.ID())
	if p := client.AsProblem(err); storyErr != nil || story.Replicated != (err == nil) || err != nil && (p == nil || p.Code != "unconfirmed") {
		w.t.Fatalf("a second copy got %v, and its story is %+v, %v", err, story, storyErr)
	}
}

func TestALostBatchCostsNoItemThatWasNotInIt(t *testing.T) {
	for name, restart := range map[string]bool{"the relays stay up": false, "the relays restart": true} {
		t.Run(name, func(t *testing.T) {
			w := newLoneChain(t)
			relay, stopRelay := w.start(0, vfs.Default)
			peer, stopPeer := w.start(1, vfs.Default)
			builder, stopBuilder := w.start(theBuilder, vfs.NewMem())
			waiting, later, included := w.liveBody(1), w.liveBody(2), w.liveBody(3) // the last expires last
			w.place(relay, included)
			first := w.heightOf(relay, included)
			w.awaitHeight(relay, w.awaitHeight(builder, first+5))
			stopBuilder()
			w.place(relay.WithAck(client.AckLogged), waiting)
			if restart {
				w.eventually("the notice on a disk", func(context.Context) error {
					names, err := vfs.Default.List(filepath.Join(w.folder(0), "tip", "recent"))
					if err == nil && !slices.Contains(names, fmt.Sprintf("%020d.batch", first)) {
						err = fmt.Errorf("it has %v", names)
					}
					return err
				})
				stopRelay()
				stopPeer()
				relay, _ = w.start(0, vfs.Default)
				peer, _ = w.start(1, vfs.Default)
			}

			builder, _ = w.start(theBuilder, w.wipe(theBuilder), piecesGone)
			lost := w.awaitStatus("the loss", relay, func(s client.Status) bool { return s.Chain.LostHeight > 0 }).Chain
			if lost.LostUntil != 0 {
				t.Fatalf("items are barred: %+v", lost)
			}
			w.place(relay, later)
			if restart { // it has the item's tag, which proves nothing
				_, err := peer.Submit(t.Context(), included, w.Part(included).Proof)
				wantNotReady(t, "a second copy", err)
			} else {
				w.placeLostCopy(peer, included)
			}
			if a, b := w.heightOf(relay, waiting), w.heightOf(relay, later); min(a, b) <= lost.LostHeight {
				t.Errorf("items that came after batch %d are in %d and %d", lost.LostHeight, a, b)
			}
			w.awaitFile(builder, w.awaitHeight(builder, 0)+15) // by when the copy is settled
			_, err := builder.Story(t.Context(), included.ID())
			wantNotReady(t, "an item that no later batch may have", err)
			if story, _ := peer.Story(t.Context(), included.ID()); story.Final || !restart && story.State != "undecided" || w.heightOf(relay, included) != first {
				t.Errorf("the item is in batch %d, and its copy's story is %+v", first, story)
			}
		})
	}
}

func TestBatchesBecomeFinalInASmallNetworkWithABuilderAndAThirdOfTheRelaysDead(t *testing.T) {
	w := networkOf(t, fixture.NewChain(3, 4, time.Second))
	var apis [7]*client.Node
	var stops [7]func()
	for n := range apis {
		apis[n], stops[n] = w.start(n, vfs.NewMem())
	}
	w.awaitLaunch(apis[:]...)
	stops[2]()
	stops[3]()
	body := w.liveBody(1)
	w.place(apis[0], body)
	w.heightOf(apis[0], body)
}

func TestARelayGetsThePiecesThatItMissedThoughItsBuilderHasRestarted(t *testing.T) {
	j := newJury(t)
	j.down(2)
	missed := j.awaitHeight(j.apis[juryBuilder], 0) + 2
	j.awaitFile(j.apis[juryBuilder], missed+6)
	j.awaitTicks(juryBuilder, 6) // in which it saves that those are witnessed
	j.down(juryBuilder)
	j.up(juryBuilder, 2)
	j.eventually("the piece", func(context.Context) error {
		_, err := vfs.Default.Stat(filepath.Join(j.folder(2), "pieces", "0", fmt.Sprintf("%020d.batch", missed)))
		return err
	})
}
