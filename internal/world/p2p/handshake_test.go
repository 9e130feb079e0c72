package p2p

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// expectNoLinkYet requires that the host's next event is a builder's link, which is dialled now.
func (w *network) expectNoLinkYet(h *Host) {
	w.t.Helper()
	w.start(2).Dial(h.cfg.Self)
	if e := w.expect(h, Up); e.Peer != 2 {
		w.t.Fatalf("linked with %d", e.Peer)
	}
}

func TestADiallerThatCannotLinkIsToldWhyAndLogsItOnce(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"is not in the roster":                                 func(c *Config) { c.Key = keyOf(9) },
		"versions 1 to 4, and the node that it dialled 5 to 6": func(c *Config) { c.Versions = Versions{1, 4} },
		"versions 7 to 9, and the node that it dialled 5 to 6": func(c *Config) { c.Versions = Versions{7, 9} },
		"the dialler is of network": func(c *Config) {
			other := *c.Genesis
			other.Name = "other"
			c.Genesis = &other
		},
	} {
		t.Run(want, func(t *testing.T) {
			w, log := newNetwork(t), new(bytes.Buffer)
			w.versions = Versions{5, 6}
			h, outsider := w.start(0), w.start(1, change, func(c *Config) { c.Log = slog.New(slog.NewTextHandler(log, nil)) })
			for range 2 {
				outsider.Dial(0)
				if refusal, _ := errors.AsType[Refusal](w.expect(outsider, DialFailed).Err); !strings.Contains(string(refusal), want) {
					t.Errorf("it was told %q", refusal)
				}
			}
			if strings.Count(log.String(), want) != 1 {
				t.Errorf("its log is %q", log)
			}
			w.expectNoLinkYet(h)
		})
	}
}

func TestPeersUseTheNewestVersionThatBothSpeak(t *testing.T) {
	w := newNetwork(t)
	older, newer := w.start(0, func(c *Config) { c.Versions = Versions{2, 4} }), w.start(1, func(c *Config) { c.Versions = Versions{3, 5} })
	if a, b := w.link(older, newer); a.Version() != 4 || b.Version() != 4 {
		t.Errorf("they use %d and %d, want 4", a.Version(), b.Version())
	}
}

// A peer could otherwise pass the dials that it gets to a third node, and so end the dialler's link with that one.
func TestADialThatReachesAnotherNodeReplacesNoLink(t *testing.T) {
	w := newNetwork(t)
	a := w.start(0, func(c *Config) {
		c.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			return DialTCP(ctx, w.genesis.Member(2).Address)
		}
	})
	b := w.start(2)
	link, _ := w.link(a, b)
	a.Dial(1)
	w.expect(a, DialFailed)
	link.Send(&wire.Beat{})
	w.expect(b, Received)
}

// An honest node turns down a dial that is meant for another. This one answers it, with a good signature of its own.
func TestADiallerTakesNoOtherMembersAnswer(t *testing.T) {
	w := newNetwork(t)
	dialler, impostor := w.start(0), w.start(2).handshaker
	go func() {
		secured := tls.Server(fixture.Must(w.listeners[1].Accept()), impostor.tls)
		defer secured.Close()
		exported := fixture.Must(export(secured))
		fixture.Must(readHello(secured))
		_ = writeHello(secured, impostor.sign(genesis.ContextAnswer, exported, w.genesis.Member(0).MemberKey, "", wire.Column{}))
		_, _ = io.Copy(io.Discard, secured)
	}()
	dialler.Dial(1)
	if err := w.expect(dialler, DialFailed).Err; !strings.Contains(err.Error(), "answered in its place") {
		t.Errorf("the dial failed with %v", err)
	}
}

func TestAClassicalKeyExchangeIsRefused(t *testing.T) {
	w := newNetwork(t)
	classical := w.start(0).handshaker.tls.Clone()
	classical.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256}
	if c, err := tls.Dial("tcp", w.genesis.Member(0).Address, classical); err == nil {
		c.Close()
		t.Error("a node accepted it")
	}
	go func() {
		if c, err := tls.NewListener(w.listeners[1], classical).Accept(); err == nil {
			defer c.Close()
			if c.(*tls.Conn).Handshake() == nil {
				t.Error("a node offered it")
			}
		}
	}()
	if _, err := w.start(2).connect(t.Context(), 1, "link", wire.Column{}); err == nil {
		t.Error("a node linked by it")
	}
}

// Certificates prove nothing, so anybody on the path can end TLS at both sides.
func TestHellosThatArePassedOnInAnotherSessionAreRefused(t *testing.T) {
	w := newNetwork(t)
	target, middle := w.start(0), listen(t)
	go func() {
		near := tls.Server(fixture.Must(middle.Accept()), target.handshaker.tls)
		far := fixture.Must(tls.Dial("tcp", w.genesis.Member(0).Address, target.handshaker.tls))
		defer far.Close()
		defer near.Close()
		go io.Copy(far, near)
		io.Copy(near, far)
	}()
	dialler := w.start(1, func(c *Config) {
		c.Dial = func(ctx context.Context, _ string) (net.Conn, error) { return DialTCP(ctx, middle.Addr().String()) }
	})
	dialler.Dial(0)
	if err := w.expect(dialler, DialFailed).Err; !strings.Contains(err.Error(), "not of this session") {
		t.Errorf("the dial failed with %v", err)
	}
	w.expectNoLinkYet(target)
}

func TestEveryByteOfAHelloIsSigned(t *testing.T) {
	w := newNetwork(t)
	w.versions = Versions{1, 1000}
	a, b, exported := w.start(0).handshaker, w.start(1).handshaker, make([]byte, exportedBytes)
	for context, c := range map[genesis.Context]*conn{genesis.ContextDial: {}, genesis.ContextAnswer: {dialled: true}} {
		var good bytes.Buffer
		if err := writeHello(&good, a.sign(context, exported, w.genesis.Member(1).MemberKey, "link", wire.Column{})); err != nil {
			t.Fatal(err)
		}
		for i := -1; i < good.Len(); i += 1 + max(0, i)/100 {
			encoded := bytes.Clone(good.Bytes())
			if i >= 0 {
				encoded[i] ^= 1
			}
			h, err := readHello(bytes.NewReader(encoded))
			if err == nil {
				err = b.identify(c, context, exported, h)
			}
			if (err == nil) != (i < 0) {
				t.Fatalf("%s, with byte %d changed: %v", context, i, err)
			}
		}
	}
}

func FuzzHello(f *testing.F) {
	f.Add([]byte("\x00\x11\x00\x02\x00\x02network!\x04link"))
	s := newNetwork(f).start(0).handshaker
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := readHello(bytes.NewReader(data)); err == nil {
			if h.preamble = s.preamble; s.identify(new(conn), genesis.ContextDial, nil, h) == nil {
				t.Error("a hello of no session passed")
			}
		}
	})
}

func TestADiallersColumnComesWithItsLink(t *testing.T) {
	w := newNetwork(t)
	relay, builder := w.start(0), w.start(2)
	var column wire.Column
	column.Add(1234567)
	relay.DialShowing(2, column)
	if got := w.expect(builder, Up).Link.Column(); got != column || !got.Has(1234567) || got.Has(1234568) {
		t.Errorf("the column came as %x, want %x", got, column)
	}
}
