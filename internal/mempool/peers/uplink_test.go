package peers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// sender is a relay that has a new proof in every tick.
type sender struct {
	*node
	stuckAt map[*peers.Link]time.Duration // since when nothing has passed on a link
}

func newSender() *sender { return &sender{newNode(), map[*peers.Link]time.Duration{}} }

// run returns the fewest and the most proofs of some ticks. A peer whose proof gets stuck hangs up when the link is dead, and links again.
func (s *sender) run(ticks int, sticks func(*peers.Peer) bool) (fewest, most int) {
	sent := make([]int, ticks)
	for i := range sent {
		s.now += set.DefaultTick
		s.Advance(s.now, 0)
		for _, p := range s.Linked() {
			heard, stuck := s.stuckAt[p.Link]
			if stuck && s.now-heard > set.DefaultCadence.Of(peers.DeadAfter) {
				s.connect(p.Node)
				stuck = false
			}
			if !stuck {
				heard = s.now
			}
			s.beat(p, &wire.Beat{Time: fixture.Now.Add(s.now), Echo: fixture.Now.Add(heard), Held: s.now - heard, Sure: true, Wanted: true, Subscribed: true})
		}
		s.Tick()
		for _, p := range s.Linked() {
			if !p.HasTurn() {
				continue
			}
			p.Send(&wire.Proof{})
			if sent[i]++; sticks(p) && s.stuckAt[p.Link] == 0 {
				s.stuckAt[p.Link] = s.now
			}
		}
	}
	return slices.Min(sent), slices.Max(sent)
}

func everywhere(*peers.Peer) bool { return true }

func TestALineThatCarriesNoProofIsChokedUntilOneArrives(t *testing.T) {
	s := newSender()
	s.run(12, everywhere)
	for tick := range 100 {
		if _, sent := s.run(1, everywhere); !s.Choked() || sent > 1 {
			t.Fatalf("in tick %d choked is %v, and %d proofs are sent", tick, s.Choked(), sent)
		}
	}
	liar := s.Linked()[len(s.Linked())-1]
	atLiar := func(p *peers.Peer) bool { return p == liar }
	s.run(50, atLiar)
	if sent, _ := s.run(50, atLiar); s.Choked() || sent < len(s.Linked()) {
		t.Errorf("one builder keeps the line thin: choked is %v, and %d proofs are sent in a tick", s.Choked(), sent)
	}
}

func TestALineIsNotThinWhileOnePeerGetsItsProofs(t *testing.T) {
	s := newSender()
	honest := s.Linked()[0]
	if sent, _ := s.run(100, func(p *peers.Peer) bool { return p != honest }); s.Choked() || sent < len(s.Linked()) {
		t.Errorf("choked is %v, and %d proofs are sent in a tick", s.Choked(), sent)
	}
}

func TestAOneWayCutIsNoThinLine(t *testing.T) {
	s := newSender()
	if sent, _ := s.run(int(peers.DeadAfter)+2, everywhere); s.Choked() || sent < len(s.Linked()) {
		t.Errorf("choked is %v, and %d proofs are sent in a tick", s.Choked(), sent)
	}
}

// holdsBack reports whether a relay ever holds a proof back on a wide line, where what it sends in each tick takes some time to arrive.
func holdsBack(way func(tick int) time.Duration) bool {
	s := newNode()
	began := s.now
	sentAt := func(tick int) time.Duration { return began + time.Duration(tick+1)*set.DefaultTick }
	for tick, heard := 0, 0; tick < 100; tick++ {
		s.now = sentAt(tick)
		s.Advance(s.now, 0)
		for sentAt(heard+1)+way(heard+1) <= s.now {
			heard++
		}
		for _, p := range s.Linked() {
			held := s.now - sentAt(heard) - way(heard)
			s.beat(p, &wire.Beat{Time: fixture.Now.Add(s.now), Echo: fixture.Now.Add(sentAt(heard)), Held: held, Sure: true, Wanted: true, Subscribed: true})
		}
		s.Tick()
		for _, p := range s.Linked() {
			if !p.HasTurn() {
				return true
			}
			p.Send(&wire.Proof{})
		}
	}
	return false
}

func TestADelayThatWaversIsNoThinLine(t *testing.T) {
	way := func(tick int) time.Duration {
		if tick < 10 {
			return 0
		}
		return 2*time.Second + time.Duration(tick%3)*30*time.Millisecond
	}
	if holdsBack(way) {
		t.Error("the relay takes its line for thin")
	}
}

func TestALineThatStallsAgainAndAgainIsNoThinLine(t *testing.T) {
	untilItMoves := func(tick int) time.Duration { return time.Duration((6-tick%6)%6) * set.DefaultTick }
	if holdsBack(untilItMoves) {
		t.Error("the relay takes its line for thin")
	}
}

// The relay runs for one tick in four. It then reads its peers' beats, which have had nothing new to echo.
func TestARelayThatIsPausedAgainAndAgainHasNoThinLine(t *testing.T) {
	const pause = 4
	s := newNode()
	for range 25 {
		last := s.now
		s.now += pause * set.DefaultTick
		s.Advance(s.now, s.now-last)
		for _, p := range s.Linked() {
			for held := set.DefaultTick; last+held <= s.now; held += set.DefaultTick {
				s.beat(p, &wire.Beat{Time: fixture.Now.Add(last + held), Echo: fixture.Now.Add(last), Held: held, Sure: true, Wanted: true, Subscribed: true})
			}
		}
		s.Tick()
		for _, p := range s.Linked() {
			if !p.HasTurn() {
				t.Fatal("the relay takes its line for thin")
			}
			p.Send(&wire.Proof{})
		}
	}
}

func TestALineThatLosesALoneProofIsLeftToAnAppeal(t *testing.T) {
	s := newSender()
	for !s.Choked() {
		s.run(1, everywhere)
	}
	if _, due := s.Appeal(); due {
		t.Fatal("it appeals before a proof has had the line to itself")
	}
	called := map[int]bool{}
	for range 2 {
		s.run(20, everywhere)
		builder, due := s.Appeal()
		if !due || called[builder] {
			t.Fatalf("an appeal is due: %v, to %d, after those to %v", due, builder, called)
		}
		if _, sent := s.run(32, everywhere); sent > 0 || !s.Choked() {
			t.Fatalf("during the appeal choked is %v, and %d proofs are sent in a tick", s.Choked(), sent)
		}
		called[builder] = true
		s.Appealed(false)
	}
}

func TestAnAppealThatRunsOutOfTimeOnAChokedLineIsFollowedAtOnceByALongerOne(t *testing.T) {
	s := newSender()
	s.run(40, everywhere)
	for _, seconds := range []time.Duration{16, 64, 64, 64, 64} {
		if _, due := s.Appeal(); !due || s.AppealTime() != seconds*time.Second {
			t.Fatalf("an appeal is due: %v, for %v; want %d s", due, s.AppealTime(), seconds)
		}
		s.run(int(s.AppealTime()/set.DefaultTick), everywhere)
		s.Appealed(false)
	}
	s.Appeal()
	s.Appealed(false)
	if _, due := s.Appeal(); due {
		t.Error("an appeal that ended in time is followed at once by another")
	}
}

func TestAnAppealThatStallsOnAChokedLineIsFollowedAtOnceByOneAsLong(t *testing.T) {
	s := newSender()
	s.run(40, everywhere)
	for _, seconds := range []time.Duration{16, 64} {
		stopped, _ := s.Appeal()
		s.run(8, everywhere)
		s.Appealed(true)
		if next, due := s.Appeal(); !due || next == stopped || s.AppealTime() != seconds*time.Second {
			t.Fatalf("after builder %d an appeal is due: %v, to %d, for %v; want %d s", stopped, due, next, s.AppealTime(), seconds)
		}
		s.run(int(s.AppealTime()/set.DefaultTick), everywhere)
		s.Appealed(false)
	}
}

// No stall is reported here, as when a proxy has taken the bytes, or the builder's machine has died.
func TestALineThatRecoversIsNotLeftToAnAppealWhoseBuilderHasStopped(t *testing.T) {
	s := newSender()
	s.run(40, everywhere)
	s.Appeal()
	s.run(int(s.AppealTime()/set.DefaultTick), everywhere)
	s.Appealed(false)
	if _, due := s.Appeal(); !due {
		t.Fatal("no second appeal is due")
	}
	_, sent := s.run(20, func(*peers.Peer) bool { return false })
	knownbug.Expect(t, 943, sent == 0, "no proof is sent in the 10 s after the line has recovered")
}
