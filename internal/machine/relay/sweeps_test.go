//go:build sweeps

package relay_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// Items are of every age, so that each kind of file is the only home of some.
// Each file is harmed or not by itself, and peers do or don't remember.
func TestNoDamageToItsFilesMakesARelayLie(t *testing.T) {
	for seed := range uint64(160) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			d := newOnFiles(t, fixture.NewNetwork(2, "free"))
			var bodies []item.Body
			for i := range 8 + random.IntN(10) {
				d.Ticks(1)
				bodies = append(bodies, lasting(d.Stage, []time.Duration{4 * time.Second, time.Minute}[i%2]))
				accept(t, d.Stage, 0, bodies[i])
			}
			before := d.stories(bodies)
			forgotten, wiped := random.IntN(3) > 0, true
			d.restart(forgotten, func(names []string) {
				for _, name := range names {
					h := harm(random.IntN(int(harms)) * random.IntN(2))
					d.harm(name, h, random)
					wiped = wiped && h == deleted
				}
			})
			d.Ticks(8)
			if wiped && forgotten {
				return // nothing is left that could tell this from a first start
			}
			d.checkStories(bodies, before)
			d.checkSendingAgain(bodies)
		})
	}
}

func TestAnItemThatWasAcceptedUnderAFalseTimeIsIncludedBeforeItsTrueExpiry(t *testing.T) {
	for _, ahead := range []time.Duration{3 * time.Minute, 10 * time.Minute} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(ahead, " ahead, restart ", restart), func(t *testing.T) {
				t.Parallel()
				s, included, pending := pendingAtTheMend(t, ahead, restart)
				for s.Time() < pending[0].Expiry().Add(-30*time.Second) {
					s.seconds(1)
					for _, body := range pending {
						if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateAccepted && story.State != core.StateCovered && story.State != core.StateIncluded {
							t.Fatalf("%v before its expiry, the story is %+v", body.Expiry().Sub(s.Time()), story)
						}
					}
				}
				accept(t, s.Stage, 3, included)
				if s.seconds(6); !s.included[pending[0].ID()] || !s.included[pending[1].ID()] || s.twice {
					t.Errorf("the items are included: %v and %v; some item is in two batches: %v", s.included[pending[0].ID()], s.included[pending[1].ID()], s.twice)
				}
			})
		}
	}
}

func TestARelayWhoseClockIsNeverConfirmedIsNeverBanned(t *testing.T) {
	for _, skew := range []time.Duration{400 * time.Millisecond, -400 * time.Millisecond, time.Minute, -time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			s := stage.New(fixture.NewNetwork(2, "free"))
			s.Kill(0)
			s.Nodes[0].Skew, s.Intercept = skew, unsurePeers
			s.Start(0)
			for range wire.MaxRows + 20 {
				s.Submit(1, lasting(s, 100*time.Second))
				s.Ticks(1)
			}
			nobodyIsConvicted(t, s)
			if status := s.Relay(0).Status(); status.Ready || status.Segments > wire.MaxRows {
				t.Errorf("the relay has %d segments, and ready is %v", status.Segments, status.Ready)
			}
		})
	}
}

// The builders that it has asked must not push out those that it has yet to hear.
func TestNorCanAQuarterOfManyBuilders(t *testing.T) {
	t.Parallel()
	const wrong = 30 * time.Second
	s := newTimed(48, 40)
	liar := slices.Min(slices.DeleteFunc(overlay.Peers(s.Genesis, 0), s.Genesis.IsRelay))
	tellTime(s.Stage, wrong, func(n genesis.Node) bool { return n == liar || n%4 == 1 || s.Genesis.IsRelay(n) })
	s.restartWrong(wrong)
	s.seconds(6)
	offBy(t, s.Stage, 0)
}

func TestAnItemThatWaitsLongForItsRowKeepsNoOtherInTheLog(t *testing.T) {
	t.Parallel()
	s, _, pending := pendingAtTheMend(t, 10*time.Minute, true)
	s.seconds(125)
	for range 3 * 32 {
		accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
		s.seconds(1)
	}
	if logged := len(s.Nodes[0].Disk.Items); logged > 2*32 {
		t.Errorf("the log has %d items", logged)
	}
	s.restartAll()
	s.seconds(int(pending[1].Expiry().Sub(s.Time())/time.Second) - 30)
	if !s.included[pending[1].ID()] {
		t.Error("the item is in no batch")
	}
}

func TestABuilderThatWasCutOffTwiceWithItsRelaysGetsThemBack(t *testing.T) {
	t.Parallel()
	if !fedAfterCuts(2) {
		t.Error("20 s after the second heal it has no relay")
	}
}

func TestAskingAgainCostsTheSameHoweverManySegmentsLackVouchers(t *testing.T) {
	cost := func(segments int) (vouchers int) {
		j := newJury()
		rewrite(j.Stage, func(_, to genesis.Node, m *wire.Vouchers) wire.Message {
			if vouchers += len(m.List); to == 0 {
				return nil
			}
			return m
		})
		for nonce := range segments {
			accept(t, j.Stage, 0, j.Body(nonce))
			j.Ticks(1)
		}
		j.Ticks(104 - segments)
		vouchers = 0
		j.Ticks(8)
		return vouchers
	}
	if few, many := cost(66), cost(100); few == 0 || many > few*11/10 {
		t.Errorf("66 segments cost %d vouchers, and 100 cost %d", few, many)
	}
}
