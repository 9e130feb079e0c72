package p2p

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/crowd"
)

func (h *Host) knockAt(peer genesis.Node) string {
	return h.handshaker.knocks.make(peer, h.handshaker.members.Load())
}

func (h *Host) clientHello(knock string) []byte {
	config := h.handshaker.tls.Clone()
	config.ServerName = knock
	return firstFlight(config)
}

// takeSpareTurns leaves a host as a flood does, for good.
func (h *Host) takeSpareTurns() {
	for range SpareTurns {
		_ = h.door.spare.Take(h.ctx, fair.Source{})
	}
}

func TestAMemberThatKeepsDiallingGetsItsQuotaAndTheSpareTurns(t *testing.T) {
	w := newNetwork(t)
	victim, raider := w.start(2), w.start(0)
	go func() {
		for victim.ctx.Err() == nil {
			select {
			case <-victim.Events():
			case <-victim.ctx.Done():
			}
		}
	}()
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var handshakes atomic.Int64
	var raids sync.WaitGroup
	for range 16 {
		raids.Go(func() {
			for ctx.Err() == nil {
				if c, err := raider.connect(ctx, 2, linkService, wire.Column{}); err == nil {
					handshakes.Add(1)
					c.close()
				}
			}
		})
	}
	raids.Wait()
	took := time.Since(began)
	most := dialBurst + int64(dialsPerTick*float64(took)/float64(w.genesis.Tick().Length())) + SpareTurns*int64(1+took/SpareTurnTime)
	if n := handshakes.Load(); n > most {
		t.Errorf("%d handshakes in %v, want at most %d", n, took, most)
	}
}

// The flood comes from the member's own address, and the member has never been heard of before.
func TestNobodyElseCanSpendAMembersQuota(t *testing.T) {
	for name, knock := range map[string]func(honest, hostile *Host) string{
		"its own knock, overheard":   func(honest, _ *Host) string { return honest.knockAt(2) },
		"its knock at another node":  func(honest, _ *Host) string { return honest.knockAt(1) },
		"its number, by another key": func(_, hostile *Host) string { return "0000" + hostile.knockAt(2)[4:] },
		"another member's":           func(_, hostile *Host) string { return hostile.knockAt(2) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t)
			victim, honest, hostile := w.start(2), w.start(0), w.start(1)
			victim.takeSpareTurns()
			for range dialBurst - 1 {
				crowd.Crowd(crowd.Neighbours).Connect(t, w.genesis.Member(2).Address, 400, hostile.clientHello(knock(honest, hostile)))
			}
			w.link(honest, victim)
		})
	}
}

func TestADialBeyondItsQuotaWaitsAndThenLinks(t *testing.T) {
	w := newNetwork(t)
	victim, relay := w.start(2), w.start(0)
	victim.takeSpareTurns()
	for range dialBurst + 2 {
		link, _ := w.link(relay, victim)
		link.Hangup()
		w.expect(relay, Down)
		w.expect(victim, Down)
	}
}

func TestAKnockIsGoodOnceWholeAndWhereItWasMeant(t *testing.T) {
	w := newNetwork(t)
	from, to, other := w.start(1), w.start(2), w.start(3)
	heard := func(h *Host, knock string) bool {
		peer, known := h.handshaker.knocks.hear(knock, h.handshaker.members.Load())
		if known && peer != 1 {
			t.Errorf("node %d took it for node %d's", h.cfg.Self, peer)
		}
		return known
	}
	knock := from.knockAt(2)
	for i := range knockBytes {
		changed := fixture.Must(hex.DecodeString(knock))
		if changed[i] ^= 1; heard(to, hex.EncodeToString(changed)) || heard(to, knock[:2*i]) {
			t.Errorf("it is good with byte %d changed, or cut off there", i)
		}
	}
	if heard(other, knock) || heard(from, knock) || !heard(to, knock) {
		t.Error("it is good elsewhere, or not where it was meant")
	}
	for range keptNonces - 1 {
		heard(to, from.knockAt(2))
	}
	if heard(to, knock) {
		t.Error("it is good twice")
	}
}

// BenchmarkKnock is a dial that gets no turn. The dialler, whose time is counted too, only connects and writes.
func BenchmarkKnock(b *testing.B) {
	w := newNetwork(b)
	victim := w.start(2)
	victim.takeSpareTurns()
	flight := firstFlight(&tls.Config{ServerName: victim.knockAt(0), CurvePreferences: victim.handshaker.tls.CurvePreferences})
	defer reportCPU(b)()
	for b.Loop() {
		c := fixture.Must(net.Dial("tcp", w.genesis.Member(2).Address))
		_, _ = c.Write(flight)
		time.Sleep(100 * time.Microsecond)
		c.Close()
	}
}
