package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A claimant is relay 0. Its segments reach no other node, as when hostile ones hold them back.
type claimant struct {
	*saga
	nonce uint64
}

// newClaimant returns one whose network is no longer new.
func newClaimant(t *testing.T) *claimant {
	c := newFounder(t)
	c.outlastClaims()
	return c
}

// newVeteran returns one whose disk shows a former life, and has no checkpoint due.
func newVeteran(t *testing.T) *claimant {
	c := newFounder(t)
	c.signsAsExcess(1)
	c.blocks(30)
	restart(c.Stage, 0)
	c.blocks(2)
	return c
}

func newFounder(t *testing.T) *claimant {
	n := fixture.NewChain(3, 1, time.Second)
	n.Genesis.MaxProofBytes = 4 << 10
	c := &claimant{saga: sagaOf(t, n)}
	c.Intercept = func(from int, e core.Effect) core.Effect {
		if send, sends := e.(core.Send); sends && from == 0 && send.Message.Kind() == wire.KindProof {
			return nil
		}
		return e
	}
	return c
}

func (c *claimant) outlastClaims() { c.blocks(bequest.ClaimTicks(c.Genesis) / 2) }

// accept has the relay accept a bundle that lives for 20 s, and returns its first item.
func (c *claimant) accept(items int) item.ID {
	c.t.Helper()
	var bodies []item.Body
	for range items {
		it := lasting(c.Stage, 20*time.Second).Decode()
		c.nonce++
		it.Nonce = c.nonce
		bodies = append(bodies, fixture.Must(it.Encode()))
	}
	bundle := bundleOf(c.Stage, bodies...)
	bundle.Ack = core.AckLogged
	if code := sendBundle(c.t, c.Stage, bundle); code != "" {
		c.t.Fatalf("a bundle of %d was refused: %s", items, code)
	}
	return bodies[0].ID()
}

func (c *claimant) signsAsExcess(items int) bool {
	c.t.Helper()
	id := c.accept(items)
	c.blocks(2)
	story, _ := c.Relay(0).Story(id)
	return c.Relay(0).Segment(story.Segment).Excess()
}

// bundlesOfLives has the relay take a bundle in each of some lives, and lose its disk between them. It returns which are excess.
func (c *claimant) bundlesOfLives(lives int) (excess []bool) {
	for range lives {
		excess = append(excess, c.signsAsExcess(item.MaxBundle))
		c.Nodes[0].Disk = core.Recovered{}
		restart(c.Stage, 0)
		c.blocks(6)
	}
	return excess
}

func TestARelayThatLosesItsDiskDoesNotClaimItsAllowanceAgain(t *testing.T) {
	t.Parallel()
	if got, want := newClaimant(t).bundlesOfLives(3), []bool{false, true, true}; !slices.Equal(got, want) {
		t.Errorf("the bundles that are excess: %v, want %v", got, want)
	}
}

func TestAClaimCountsUntilItsDebtMustHaveLapsedThroughRestartsToo(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		c := newClaimant(t)
		c.signsAsExcess(item.MaxBundle)
		if c.blocks(30); restarts { // the bundle has expired, and left the disk
			restart(c.Stage, 0)
		}
		if c.blocks(300); c.signsAsExcess(50) || !c.signsAsExcess(500) {
			t.Errorf("restarts: %v; after five minutes the relay must claim room for 50 further items, and not for 500", restarts)
		}
		c.blocks(30)
		if c.outlastClaims(); c.signsAsExcess(item.MaxBundle) {
			t.Errorf("restarts: %v; the relay never has its claim back", restarts)
		}
	}
}

// The orphan comes and goes while no bequest reaches the last builder.
func TestABuilderLearnsWhatWasDrawnWhileItWasCutOff(t *testing.T) {
	t.Parallel()
	network := fixture.NewChain(hostileBuilder, 4, time.Second)
	network.Genesis.RatedItemsPerS = 1600
	s := stage.New(network)
	s.Kill(0)
	s.Pass(30 * time.Second)
	ignoreOffers(s)
	maker := burstStage{Stage: s}
	var twins []*set.Segment
	for _, origin := range append([]int{0}, hostileTenth...) { // which share what is repaid
		twins = append(twins, maker.segmentFor(4*time.Second, ripeName(s, origin), item.MaxBundle))
	}
	for heir := hostileBuilder + 1; heir < len(s.Nodes)-1; heir++ {
		s.Post(heir, bequest.Received{From: bequest.Giver{Seat: hostileBuilder}, Bequest: bequest.Bequest{Input: maker.prove(twins).Input()}})
	}
	s.Ticks(12)
	s.Intercept = nil
	if s.Pass(30 * time.Second); vouchesAtOnce(s) {
		t.Error("the builder vouches at once for a relay that has drawn on its allowance at the others")
	}
}

func TestARestartDoesNotGiveBackTheClaimThatWasLostWithADisk(t *testing.T) {
	t.Parallel()
	c := newClaimant(t)
	c.bundlesOfLives(1)
	c.signsAsExcess(1)
	for range 2 {
		c.blocks(30)
		restart(c.Stage, 0)
		if c.blocks(6); c.signsAsExcess(10) || !c.signsAsExcess(500) {
			t.Fatal("the relay must claim room for 10 items, and not for 500")
		}
	}
	if c.outlastClaims(); c.signsAsExcess(500) {
		t.Error("the relay never has its claim back")
	}
}

func TestAClaimCountsThoughItsSegmentExpiredWhileTheRelayWasDown(t *testing.T) {
	t.Parallel()
	c := newClaimant(t)
	c.signsAsExcess(item.MaxBundle)
	c.Kill(0)
	c.blocks(300)
	c.Start(0)
	if c.blocks(6); c.signsAsExcess(50) || !c.signsAsExcess(500) {
		t.Error("the relay must claim room for 50 further items, and not for 500")
	}
}

// signAgain kills the relay before its next checkpoint, and returns the segment in which its next life has an item.
func (c *claimant) signAgain(id item.ID) *set.Segment {
	restart(c.Stage, 0)
	for range 10 {
		c.Ticks(1)
		if story, _ := c.Relay(0).Story(id); c.Relay(0).Segment(story.Segment) != nil {
			return c.Relay(0).Segment(story.Segment)
		}
	}
	c.t.Fatal("the relay has not signed its log again")
	return nil
}

// Each life signs the log's items in a new segment, and hostile builders may hold back all of those.
func TestARelayThatIsKilledAgainAndAgainClaimsNoMoreForItsLog(t *testing.T) {
	t.Parallel()
	c := newVeteran(t)
	id := c.accept(300)
	c.Ticks(2)
	var excess []bool
	for range 4 {
		excess = append(excess, c.signAgain(id).Excess())
	}
	if want := []bool{false, false, true, true}; !slices.Equal(excess, want) {
		t.Errorf("a claim holds three such segments, and of the second to the fifth these are excess: %v", excess)
	}
}

func TestALogWhoseSegmentComesBackCostsNoClaim(t *testing.T) {
	t.Parallel()
	c := newVeteran(t)
	c.Intercept = nil
	id := c.accept(500)
	c.Ticks(2)
	c.signAgain(id)
	if c.blocks(6); c.signsAsExcess(item.MaxBundle) {
		t.Error("the builder has had all that the relay signed, and the relay lacks its claim")
	}
}

// The relay mends its disk as it starts, so its next life sees no damage.
func TestARelayThatIsKilledSoonAfterItsDiskWasDamagedHasOnlyAYoungClaim(t *testing.T) {
	t.Parallel()
	c := newVeteran(t)
	c.Nodes[0].Disk.Damage = 1
	restart(c.Stage, 0)
	c.Ticks(3)
	c.Nodes[0].Disk.Damage = 0
	restart(c.Stage, 0)
	if c.blocks(6); !c.signsAsExcess(500) {
		t.Error("the relay has its whole claim back")
	}
}

func TestARelayClaimsNothingUntilItsDiskHasWhatItsFormerLivesSpent(t *testing.T) {
	t.Parallel()
	c := newVeteran(t)
	id, hide := c.accept(10), c.Intercept
	c.Intercept = func(from int, e core.Effect) core.Effect {
		if _, saves := e.(core.Checkpoint); saves && from == 0 {
			return nil
		}
		return hide(from, e)
	}
	if c.Ticks(2); !c.signAgain(id).Excess() {
		t.Error("it claims room that its next life would not know of")
	}
}

// The tests below have the cases of bug 520. In each, the twin's bundle could stand in a queue with no room kept for it.

func TestARelayOnAnOldDiskThatDoesNotShowClaimsItsAllowanceOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newVeteran(t)
	old := c.Nodes[0].Disk
	old.Items, old.Stories = slices.Clone(old.Items), slices.Clone(old.Stories)
	if c.signsAsExcess(item.MaxBundle) {
		t.Fatal("the first bundle is excess")
	}
	c.Nodes[0].Disk = old
	restart(c.Stage, 0)
	c.blocks(6)
	knownbug.Expect(t, 520, !c.signsAsExcess(item.MaxBundle), "it claims room for a second bundle")
}

func TestARelayThatLosesItsDiskOftenClaimsNoMoreThanItsAllowance(t *testing.T) {
	t.Parallel()
	const items = 60
	c, claimed := newClaimant(t), 0
	for range 4 {
		c.Nodes[0].Disk = core.Recovered{}
		restart(c.Stage, 0)
		if c.blocks(6); !c.signsAsExcess(items) {
			claimed += items * bequest.ItemWeight
		}
	}
	room := 2*bequest.YoungClaim(c.Genesis) + bequest.BaseClaim(c.Genesis)/16
	knownbug.Expect(t, 520, claimed > room, "its young lives claim %d bytes, and the allowance has %d beside two whole claims", claimed, room)
}

// Hostile builders can hold a busy relay's claims back until its load has faded from the allowance. Its items may live for 120 s.
func TestWhatABusyRelayClaimsLeavesRoomForItsTwinsBundle(t *testing.T) {
	t.Parallel()
	c, claimed := newVeteran(t), 0
	hide := c.Intercept
	c.Intercept = nil
	for range 30 {
		c.accept(item.MaxBundle)
		c.blocks(1)
	}
	c.Intercept = hide
	for range 3 {
		id := c.accept(item.MaxBundle)
		if c.Ticks(1); !c.segmentOf(id).Excess() {
			claimed++
		}
	}
	if claimed == 0 {
		t.Fatal("it has claimed nothing")
	}
	c.Kill(0)
	c.blocks(100)
	maker, name := burstStage{Stage: c.Stage}, ripeName(c.Stage, 0)
	rooms := func(segments ...*set.Segment) int {
		offer := bequest.Offer{Assets: bequest.Under(nil, maker.prove(segments).Input(), segments)}
		answer, _ := c.Builder().Answer(bequest.Giver{Seat: sagaBuilder}, offer.Listed())
		return answer.Room.Len()
	}
	var bundles, excess []*set.Segment
	for range 60 {
		name.Tick--
		s := maker.segment(name, item.MaxBundle)
		bundles, excess = append(bundles, s), append(excess, asExcess(s))
	}
	own := rooms(bundles...) - rooms(excess...) // liars can take the common room
	knownbug.Expect(t, 520, own <= claimed, "it claims room for %d bundles, and a builder has room for %d with its twin's", claimed, own)
}
