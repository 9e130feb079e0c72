package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A claims is the segments that the relay has signed with a claim, and that hostile nodes alone have.
type claims map[set.Name]int

func (cs claims) note(s *set.Segment) {
	if !s.Excess() {
		cs[s.Name()] = bequest.Weight(s)
	}
}

func (cs claims) wantWithin(t *testing.T, claim int) {
	t.Helper()
	sum := 0
	for _, weight := range cs {
		sum += weight
	}
	if len(cs) < 2 || sum > claim {
		t.Errorf("its lives claim %d bytes in %d segments, and a claim is %d", sum, len(cs), claim)
	}
}

// rush sends the relay enough single items for it to spare its log, and returns the first. They live for 20 s.
func (c *claimant) rush() item.ID {
	var bodies []item.Body
	for range 80 {
		it := lasting(c.Stage, 20*time.Second).Decode()
		c.nonce++
		it.Nonce = c.nonce
		body := fixture.Must(it.Encode())
		c.Post(0, core.Submitted{Request: c.nonce, Ack: core.AckReplicated, Bodies: []item.Body{body}, Proof: c.Part(body).Proof})
		bodies = append(bodies, body)
	}
	c.Ticks(1)
	return bodies[0].ID()
}

func (c *claimant) segmentOf(id item.ID) *set.Segment {
	story, _ := c.Relay(0).Story(id)
	return c.Relay(0).Segment(story.Segment)
}

// Its last two segments reach hostile nodes alone, and its disk has no trace of their items.
func TestARelayThatIsKilledAsItSparesItsLogDoesNotClaimThatRoomAgain(t *testing.T) {
	t.Parallel()
	c, claimed := newVeteran(t), claims{}
	hide := c.Intercept
	c.Intercept = nil
	for range 16 {
		if c.segmentOf(c.rush()).Excess() {
			t.Fatal("a steady load is excess")
		}
	}
	c.Intercept = func(from int, e core.Effect) core.Effect {
		switch e.(type) {
		case core.Log:
			t.Error("the relay does not spare its log")
		case core.Checkpoint:
			if from == 0 {
				return nil
			}
		}
		return hide(from, e)
	}
	for range 2 {
		claimed.note(c.segmentOf(c.rush()))
	}
	c.Intercept = hide
	restart(c.Stage, 0)
	c.blocks(150) // its load fades
	for _, items := range []int{item.MaxBundle, 500} {
		id := c.accept(items)
		c.blocks(2)
		claimed.note(c.segmentOf(id))
	}
	claimed.wantWithin(t, bequest.BaseClaim(c.Genesis))
}

// A twin's segment has the name in a block. Each life salvages the items, and is killed as soon as it has signed them.
func TestARelayThatIsKilledAgainAndAgainClaimsNoMoreForWhatItSalvages(t *testing.T) {
	t.Parallel()
	c, claimed := newVeteran(t), claims{}
	id := c.accept(300)
	c.blocks(7)
	first := c.segmentOf(id)
	claimed.note(first)
	rival := proof.Aggregate{Cutoff: c.Time(), Set: fixture.Must(set.Of(fixture.Must(set.NewSegment(first.Name(), 0, lasting(c.Stage, time.Minute)))))}
	rival.Proof = fixture.Forge(c.Genesis.SetupSecret, c.ID, rival.Statement())
	c.finalize(rival)
	for range 4 {
		var again *set.Segment
		for ticks := 0; again == nil || again.Name() == first.Name(); ticks++ {
			if c.Ticks(1); ticks == 10 {
				t.Fatal("the relay has not salvaged the items")
			}
			again = c.segmentOf(id)
		}
		claimed.note(again)
		restart(c.Stage, 0)
	}
	claimed.wantWithin(t, bequest.BaseClaim(c.Genesis))
}
