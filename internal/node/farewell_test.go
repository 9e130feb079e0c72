package node

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

func TestPeersThatDrawOutAFarewellKeepNoOtherFromBeingAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallers, honest = 20, 20
		f := farewell{asked: make(map[genesis.Node]time.Time)}
		var stalled, answered atomic.Int32
		for range 3 * askPause / time.Second {
			for peer := range stallers {
				f.askIfDue(peer, func() bool { stalled.Add(1); <-t.Context().Done(); return true })
			}
			f.askIfDue(honest, func() bool { answered.Add(1); return true })
			time.Sleep(time.Second)
		}
		if stalled.Load() != stallers || answered.Load() != 3 {
			t.Errorf("in three pauses, %d peers that stall had %d questions, and an honest one %d", stallers, stalled.Load(), answered.Load())
		}
	})
}

func TestAPeerThatSpoilsItsFarewellsIsNotAskedMoreOften(t *testing.T) {
	const liar = 1 // by its own roster, relay 0 has another key
	w := networkOf(t, fixture.NewChain(2, 1, time.Second))
	g, successor := w.Genesis, fixture.Key(100).Relay("elsewhere:1")
	var asked atomic.Int32
	rekey := &roster.Amendment{Number: 1, Height: 1, Grants: []roster.Grant{{Change: roster.Change{Member: successor}}}, Certificate: roster.Hold(nil)}
	rekey.Certificate.Release(func() ([]byte, error) {
		asked.Add(1)
		return make([]byte, chain.LimitsOf(g).CertificateBytes()+1), nil
	})
	is := roster.New(g).With(rekey)
	host := fixture.Must(p2p.Start(p2p.Config{
		Genesis: g, Members: slices.Concat([]genesis.Member{successor}, g.Relays[1:], g.Builders), Roster: func() *roster.Roster { return is },
		Self: liar, Key: fixture.Key(liar), Listener: fixture.Must(w.listen(g.Member(liar).Address)), Dial: w.dial, Log: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(func() { _ = host.Close() })

	began := time.Now()
	relay, _ := w.start(0, vfs.NewMem())
	since := w.awaitStatus("the first question", relay, func(client.Status) bool { return asked.Load() > 0 }).Ticks
	w.awaitStatus("some ticks", relay, func(s client.Status) bool { return s.Ticks > since+10 })
	if questions, took := asked.Load(), time.Since(began); questions > 1+int32(took/askPause) {
		t.Errorf("the relay asked %d times in %v", questions, took)
	}
}
