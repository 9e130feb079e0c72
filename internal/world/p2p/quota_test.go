package p2p

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
)

// Every relay of a full-size network dials one builder as often as it is let.
func TestQuotasAddUpToLittleAndTheNearestLackNothing(t *testing.T) {
	g := &genesis.Genesis{Shards: 16, Relays: make([]genesis.Member, 4000), Builders: make([]genesis.Member, 40)}
	const self, ticks = 4000, 100
	for _, dead := range []int{0, 13} {
		t.Run(fmt.Sprint(dead, " builders are dead"), func(t *testing.T) {
			alive := func(builder genesis.Node) bool { return builder < g.Nodes()-dead }
			quota, layout, homed, all := NewDialQuota(g, self, alive), overlay.NewLayout(g), 0, 0
			for relay := range g.Relays {
				lane, step, got := layout.Lanes(relay)[genesis.Rings], 0, 0
				for !alive(lane.Candidate(step)) {
					step++
				}
				for tick := range ticks + 1 {
					for quota.Take(time.Unix(0, 0).Add(time.Duration(tick)*g.Tick().Length()), relay) == 0 {
						got++
					}
				}
				if all += got - dialBurst; lane.Candidate(step) == self {
					if homed++; float64(got) < ticks/0.9 {
						t.Fatalf("relay %d, whose home this is, had %d handshakes in %d ticks", relay, got, ticks)
					}
				}
			}
			if most := int(2 * dialsPerTick * ticks * float64(homed)); all > most {
				t.Errorf("%d handshakes beyond the bursts, want at most %d: twice those of the %d relays whose home this is", all, most, homed)
			}
		})
	}
}

// All the relays are late at once, and each dials a builder that is not its own whenever it is let.
func TestStrangersShareOneSmallBudgetAndTheNearestHaveFirstCall(t *testing.T) {
	g := &genesis.Genesis{Shards: 16, Relays: make([]genesis.Member, 4000), Builders: make([]genesis.Member, 40)}
	const self, ticks = 4000, 20
	quota, now, strangers := NewDialQuota(g, self, func(genesis.Node) bool { return true }), time.Unix(0, 0), 0
	var own, next genesis.Node
	for range ticks {
		now = now.Add(g.Tick().Length())
		for relay := range g.Relays {
			switch detour := quota.Detour(relay); {
			case detour == 0:
				own = relay
			case detour == 1:
				next = relay
			case quota.Take(now, relay) == 0:
				strangers++
			}
		}
	}
	if strangers == 0 || strangers > StrangerBurst+ticks*StrangersPerTick {
		t.Errorf("strangers had %d handshakes in %d ticks", strangers, ticks)
	}
	if quota.Take(now, own) > 0 || quota.Take(now, next) > 0 {
		t.Error("they keep out a relay whose first or second builder this is")
	}
}

// Each flood is a little more than a backlog, and is spread over two links.
func TestAPeerThatSendsTooMuchIsReadSlowlyAndLosesNothing(t *testing.T) {
	for name, flood := range map[string]struct {
		message wire.Message
		count   int
	}{
		"bytes":    {&wire.Proof{Proof: make([]byte, proof.Size)}, 66},
		"messages": {&wire.NoticePull{}, (backlogTicks + 4) * messagesPerTick},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t)
			flooder, victim := w.start(0, unspaced), w.start(2)
			began := time.Now()
			for range 2 {
				link, _ := w.link(flooder, victim)
				for range flood.count / 2 {
					link.Send(flood.message)
				}
				for range flood.count / 2 {
					w.expect(victim, Received)
				}
				link.Hangup()
				w.expect(flooder, Down)
				w.expect(victim, Down)
			}
			if took, least := time.Since(began), 2*w.genesis.Tick().Length(); took < least {
				t.Errorf("it was all read in %v, want at least %v", took, least)
			}
		})
	}
}

func TestOnlyTheAnswerToAQuestionIsFree(t *testing.T) {
	g := &genesis.Genesis{RatedItemsPerS: 100, Relays: make([]genesis.Member, 2), Builders: make([]genesis.Member, 1)}
	q, now := NewReadQuota(g, 2, 0), time.Unix(0, 0)
	for q.Take(now, wire.KindOffer, 1<<20) == 0 {
	}
	q.Sent(wire.KindPull)
	if q.Take(now, wire.KindNotice, 1) == 0 {
		t.Error("a notice passed for the answer to a pull")
	}
	if q.Take(now, wire.KindSegments, wire.MaxSegmentsBytes(g)) != 0 {
		t.Error("the answer had to wait")
	}
	if q.Take(now, wire.KindSegments, 1) == 0 {
		t.Error("a second answer was free too")
	}
}
