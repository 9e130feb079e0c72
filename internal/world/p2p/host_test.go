package p2p

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// patience only ends a test that has hung.
const patience = 20 * time.Second

// The test network has relays 0 and 1, and builders 2 and 3.
type network struct {
	t         testing.TB
	genesis   *genesis.Genesis
	listeners []net.Listener
	versions  Versions
}

func keyOf(n genesis.Node) genesis.Key { return genesis.Key{byte(n + 1)} }

func newNetwork(t testing.TB) *network {
	w := &network{t: t, genesis: &genesis.Genesis{RatedItemsPerS: 100}}
	for n := range 4 {
		l := listen(t)
		w.listeners = append(w.listeners, l)
		if n < 2 {
			w.genesis.Relays = append(w.genesis.Relays, keyOf(n).Relay(l.Addr().String()))
		} else {
			w.genesis.Builders = append(w.genesis.Builders, keyOf(n).Builder(l.Addr().String()))
		}
	}
	return w
}

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func (w *network) start(n genesis.Node, changes ...func(*Config)) *Host {
	cfg := Config{Genesis: w.genesis, Self: n, Key: keyOf(n), Versions: w.versions, Listener: w.listeners[n], Dial: DialTCP, Log: slog.New(slog.DiscardHandler)}
	for _, change := range changes {
		change(&cfg)
	}
	h, err := Start(cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() { h.Close() })
	return h
}

func (w *network) expect(h *Host, kind EventKind) Event {
	w.t.Helper()
	select {
	case e := <-h.Events():
		if e.Kind != kind {
			w.t.Fatalf("node %d got %+v, want kind %d", h.cfg.Self, e, kind)
		}
		return e
	case <-time.After(patience):
		w.t.Fatalf("node %d got no event, want kind %d", h.cfg.Self, kind)
		return Event{}
	}
}

func (w *network) link(from, to *Host) (dialled, accepted *Link) {
	w.t.Helper()
	from.Dial(to.cfg.Self)
	return w.expect(from, Up).Link, w.expect(to, Up).Link
}

func TestMessagesArriveInOrderAndAreCounted(t *testing.T) {
	w := newNetwork(t)
	a, b := w.start(0, unspaced), w.start(1, unspaced)
	out, back := w.link(a, b)
	const rounds = 100 // more than the sockets hold
	p := &wire.Proof{Proof: bytes.Repeat([]byte{7}, proof.Size)}
	for i := range rounds {
		out.Send(&wire.Beat{Offers: uint64(i)})
		out.Send(p)
	}
	for i := range rounds {
		if e := w.expect(b, Received); e.Peer != 0 || e.Message.(*wire.Beat).Offers != uint64(i) {
			t.Fatalf("beat %d arrived as %+v from %d", i, e.Message, e.Peer)
		}
		if !bytes.Equal(w.expect(b, Received).Message.(*wire.Proof).Proof, p.Proof) {
			t.Fatalf("proof %d changed", i)
		}
	}
	back.Send(&wire.Beat{})
	w.expect(a, Received)

	if out, in := a.Traffic().Out.Proofs.Load(), b.Traffic().In.Proofs.Load(); out != rounds || in != rounds {
		t.Errorf("counted %d proofs out and %d in, want %d", out, in, rounds)
	}
	if got, payload := b.Traffic().Links.In.Load(), uint64(rounds*proof.Size); got <= payload || got > payload*101/100 {
		t.Errorf("%d bytes at the socket for %d of proofs, want under 1%% more", got, payload)
	}
}

func TestCrossedDialsSettleOnOneLink(t *testing.T) {
	for range 20 {
		w := newNetwork(t)
		a, b := w.start(0), w.start(1)
		a.Dial(1)
		b.Dial(0)
		// Either end may use the losing connection first. Both must end on one that works.
		links, heard := map[*Host]*Link{}, map[*Host]bool{}
		for timeout := time.After(patience); !heard[a] || !heard[b]; {
			var h *Host
			var e Event
			select {
			case e = <-a.Events():
				h = a
			case e = <-b.Events():
				h = b
			case <-timeout:
				t.Fatal("no link survived")
			}
			switch e.Kind {
			case Up:
				if links[h] != nil {
					t.Fatal("two links at once")
				}
				links[h] = e.Link
				e.Link.Send(&wire.Beat{})
			case Down:
				links[h], heard[h] = nil, false
			case Received:
				heard[h] = true
			}
		}
		if links[a].conn.dialled == links[b].conn.dialled {
			t.Fatal("the two ends kept different connections")
		}
	}
}

func TestRestartedPeerReplacesItsStaleLink(t *testing.T) {
	for name, firstDialler := range map[string]genesis.Node{"it had dialled": 1, "it had been dialled": 0} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t)
			hosts := []*Host{w.start(0), w.start(1)}
			w.link(hosts[firstDialler], hosts[1-firstDialler])
			survivor := hosts[0]
			survivor.mu.Lock()
			stale := survivor.links[1]
			stale.since = stale.since.Add(-crossingWindow)
			survivor.mu.Unlock()

			// The first life's connection stays open, as it would after a power cut.
			reborn := w.start(1, func(c *Config) { c.Listener = listen(t) })
			reborn.Dial(0)
			w.expect(reborn, Up)
			if e := w.expect(survivor, Down); e.Link != stale || !errors.Is(e.Err, errReplaced) {
				t.Fatalf("got %+v, want the stale link replaced", e)
			}
			fresh := w.expect(survivor, Up).Link
			stale.Send(&wire.Beat{Offers: 1})
			fresh.Send(&wire.Beat{Offers: 2})
			if beat := w.expect(reborn, Received).Message.(*wire.Beat); beat.Offers != 2 {
				t.Fatal("a message for the stale link went out on the fresh one")
			}
		})
	}
}

func TestANodeDoesNotLinkWithItsOwnKey(t *testing.T) {
	w := newNetwork(t)
	h, twin := w.start(0), w.start(1, func(c *Config) { c.Key = keyOf(0) })
	twin.Dial(0)
	for e := range twin.Events() {
		if e.Kind != Up { // the handshake is sound, and the host then hangs up
			break
		}
	}
	w.expectNoLinkYet(h)
}

func TestDialChecksWhoAnswers(t *testing.T) {
	w := newNetwork(t)
	h := w.start(0)
	w.start(2, func(c *Config) { c.Listener = w.listeners[1] })
	h.Dial(1)
	w.expect(h, DialFailed)
}

func TestDialIntoABlackHoleEndsAndCanBeRepeated(t *testing.T) {
	w := newNetwork(t)
	healed := make(chan struct{})
	a, b := w.start(0, func(c *Config) {
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			select {
			case <-healed:
				return DialTCP(ctx, address)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}), w.start(1)
	a.Dial(1)
	w.expect(a, DialFailed)
	close(healed)
	w.link(a, b)
}

func TestADialOutlastsALongRoundTrip(t *testing.T) {
	w := newNetwork(t)
	var tries atomic.Int32
	secondTry := make(chan struct{})
	a, b := w.start(0, func(c *Config) {
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if tries.Add(1) == 2 {
				close(secondTry)
				<-ctx.Done()
			}
			<-secondTry
			return DialTCP(ctx, address)
		}
	}), w.start(1)
	w.link(a, b)
}

func TestPeerThatDoesNotReadIsHungUpOn(t *testing.T) {
	w := newNetwork(t)
	a, b := w.start(0, unspaced), w.start(1)
	link, _ := w.link(a, b)
	p := &wire.Proof{Proof: make([]byte, proof.Size)}
	for range (maxQueueBytes + 16<<20) / proof.Size {
		link.Send(p)
	}
	if e := w.expect(a, Down); !errors.Is(e.Err, ErrBacklog) {
		t.Fatalf("link ended with %v", e.Err)
	}
}

func TestBadFramesEndTheLinkAsMalformed(t *testing.T) {
	for name, frame := range map[string][]byte{
		"oversized":    {0xff, 0xff, 0xff, 0xff},
		"empty":        {0, 0, 0, 0},
		"unknown kind": {0, 0, 0, 1, 0xee},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t)
			a, b := w.start(0), w.start(1)
			link, _ := w.link(a, b)
			if _, err := link.conn.stream.Write(frame); err != nil {
				t.Fatal(err)
			}
			if e := w.expect(b, Down); !errors.Is(e.Err, wire.ErrMalformed) {
				t.Fatalf("link ended with %v", e.Err)
			}
		})
	}
}

func TestSilentConnectionsLockNobodyOut(t *testing.T) {
	w := newNetwork(t)
	a, b := w.start(0), w.start(1)
	var oldest net.Conn
	for range maxHandshakes {
		c, err := DialTCP(t.Context(), w.genesis.Relays[1].Address)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if oldest == nil {
			oldest = c
		}
	}
	w.link(a, b)
	oldest.SetReadDeadline(time.Now().Add(handshakeTimeout / 2))
	if _, err := io.ReadAll(oldest); err != nil {
		t.Fatalf("the oldest connection was not evicted: %v", err)
	}
}

func TestServicesAreForBuildersAndCountedApart(t *testing.T) {
	w := newNetwork(t)
	server := w.start(2)
	server.Handle("echo", func(_ genesis.Node, c net.Conn) {
		defer c.Close()
		io.Copy(c, c)
	})
	const size = 100_000
	echo := func(from genesis.Node) error {
		c, err := w.start(from).Open(t.Context(), 2, "echo")
		if err != nil {
			return err
		}
		defer c.Close()
		if _, err = c.Write(make([]byte, size)); err == nil {
			_, err = io.ReadFull(c, make([]byte, size))
		}
		return err
	}
	if err := echo(3); err != nil {
		t.Fatal(err)
	}
	if traffic := server.Traffic(); traffic.Services.Out.Load() < size/2 || traffic.Links.Out.Load() > size/10 {
		t.Errorf("counted %d bytes for services and %d for links", traffic.Services.Out.Load(), traffic.Links.Out.Load())
	}
	if echo(0) == nil {
		t.Error("a relay reached a builders' service")
	}
}

func TestABuilderReadsAheadFromBuildersWhileItsFeedsWait(t *testing.T) {
	w := newNetwork(t)
	feed, other, self := w.start(0), w.start(2), w.start(3, func(c *Config) { c.BuildersFirst = true })
	fromFeed, _ := w.link(feed, self)
	fromFeed.Send(new(wire.Beat))
	other.Dial(3)
	const beats = 10
	fromOther := w.expect(other, Up).Link
	for i := range beats {
		fromOther.Send(&wire.Beat{Offers: uint64(i)})
	}
	for end := time.Now().Add(patience); len(self.Urgent()) <= beats; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("%d of the builder's events are ready", len(self.Urgent()))
		}
	}
	if e := <-self.Urgent(); e.Kind != Up {
		t.Fatalf("the first was %+v", e)
	}
	for i := range beats {
		if e := <-self.Urgent(); e.Peer != 2 || e.Message.(*wire.Beat).Offers != uint64(i) {
			t.Fatalf("beat %d was %+v", i, e)
		}
	}
	if e := w.expect(self, Received); e.Peer != 0 {
		t.Errorf("the feed's event was %+v", e)
	}
}
