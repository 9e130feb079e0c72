package p2p

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/crowd"
)

// farConn is a connection whose first round trip lasts as long as a function takes.
type farConn struct {
	net.Conn
	roundTrip func()
}

func (c farConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.roundTrip()
	return n, err
}

// A builder votes over a service, which takes the same handshake as a link.
func TestEmptyConnectionsStopNoHandshake(t *testing.T) {
	crowd.Each(t, func(t *testing.T, c crowd.Crowd) {
		w := newNetwork(t)
		victim := w.start(3)
		peer := w.start(2, func(cfg *Config) {
			cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				raw, err := DialTCP(ctx, address)
				return farConn{raw, sync.OnceFunc(func() { c.Connect(t, address, 2000, nil) })}, err
			}
		})
		w.link(peer, victim)
	})
}

// A ClientHello costs its sender nothing, and the node a key exchange.
func TestReplayedClientHellosStopNoHandshakeFromTheRoster(t *testing.T) {
	crowd.Each(t, func(t *testing.T, c crowd.Crowd) {
		w := newNetwork(t)
		victim := w.start(3)
		clientHello := firstFlight(victim.handshaker.tls)
		peer := w.start(2, func(cfg *Config) {
			cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				raw, err := DialTCP(ctx, address)
				return farConn{raw, sync.OnceFunc(func() { c.Connect(t, address, 2000, clientHello) })}, err
			}
		})
		c.Connect(t, w.genesis.Member(3).Address, 2000, clientHello)
		w.link(peer, victim)
	})
}

// Each name of one letter takes two bytes to send, and sixteen to hold for as long as the dial waits for its turn.
func TestALongClientHelloIsNotParsed(t *testing.T) {
	w := newNetwork(t)
	config := w.start(3).handshaker.tls.Clone()
	if spare := maxKnockBytes - len(firstFlight(config)); spare < 256 {
		t.Errorf("a member's ClientHello leaves %d bytes for its knock", spare)
	}
	config.NextProtos = append(slices.Repeat([]string{"x"}, 3000), alpn)
	if conn, err := tls.Dial("tcp", w.genesis.Member(3).Address, config); err == nil {
		conn.Close()
		t.Error("the node has answered it")
	}
}

func TestMembersHoldFewPingsOpenInAll(t *testing.T) {
	w := newNetwork(t)
	w.start(3)
	member := w.start(2) // between builders the quota has room for these. Many relays could make as many.
	var calls []net.Conn
	for range 2 * maxChallenges {
		call, err := member.Open(t.Context(), 3, pingService)
		if err != nil {
			t.Fatal(err)
		}
		defer call.Close()
		calls = append(calls, call)
	}
	answers := func(call net.Conn) bool {
		_, _ = call.Write(make([]byte, len(challenge{})))
		return binary.Read(call, binary.BigEndian, new(sighting)) == nil
	}
	if newest, oldest := answers(calls[len(calls)-1]), answers(calls[0]); !newest || oldest {
		t.Errorf("the newest is answered: %v; the oldest: %v", newest, oldest)
	}
}

func firstFlight(config *tls.Config) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, config).Handshake()
	flight := make([]byte, maxHandshakeBytes)
	n, _ := far.Read(flight)
	return flight[:n]
}

func TestRecordsOfOneByteAreReadNoFasterThanTheQuotaOfBytes(t *testing.T) {
	w := newNetwork(t)
	victim, raider := w.start(1), w.start(0)
	began := time.Now()
	c, err := raider.connect(t.Context(), 1, linkService, wire.Column{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	w.expect(victim, Up)
	size, quota := wire.NewDecoder(w.genesis).MaxSize(), NewReadQuota(w.genesis, 1, 0).bytes
	_ = c.socket.SetWriteDeadline(time.Now().Add(2 * time.Second))
	_, err = c.stream.Write(binary.BigEndian.AppendUint32(nil, uint32(size)))
	for sent, run := 0, 1<<10; err == nil && sent+run < size; sent += run {
		c.socket.cork(32 * run)
		for range run {
			_, _ = c.stream.(*corkedConn).Conn.Write([]byte{byte(wire.KindBeat)})
		}
		err = c.socket.uncork()
	}
	read := int(victim.Traffic().Links.In.Load())
	if most := quota.Burst() + int(float64(quota.Limit())*time.Since(began).Seconds()) + 2*readAheadBytes; read > most {
		t.Errorf("%d bytes were read in %v, want at most %d", read, time.Since(began), most)
	}
}
