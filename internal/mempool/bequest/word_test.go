package bequest_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A council is seven builders, which are nodes 1 to 7, and one excess segment.
type council struct {
	seats   *roster.Roster
	excess  *set.Segment
	wills   map[genesis.Node]*bequest.Will
	offers  []bequest.Offer
	holders set.Bitmap
	vouched set.Bitmap
}

func newCouncil() *council {
	n := fixture.NewChain(1, 7, 4*set.DefaultTick)
	c := &council{seats: roster.New(n.Genesis), wills: map[genesis.Node]*bequest.Will{}}
	c.excess = fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick}, set.ExcessFlag, n.Body(0)))
	for node := 1; node <= 7; node++ {
		c.wills[node] = bequest.NewWill(core.Config{Genesis: n.Genesis, Self: node}, func(e core.Effect) { c.offers = append(c.offers, e.(bequest.Offer)) })
		c.wills[node].Tick(nil, c.seats)
	}
	return c
}

func (c *council) get(builders ...genesis.Node) {
	no := func(genesis.Seat) bool { return false }
	for _, node := range builders {
		c.wills[node].Vouchable([]*set.Segment{c.excess}, no, no)
		c.holders.Add(node)
	}
}

func (c *council) questions(builder genesis.Node) []bequest.Offer {
	c.offers = nil
	c.wills[builder].Wake()
	return c.offers
}

func (c *council) ask(builder genesis.Node) {
	for _, offer := range c.questions(builder) {
		heir := bequest.Heir{Read: func(list []bequest.Listed) (bequest.Answer, bool) {
			answer, will := bequest.Answer{Room: set.Bitmap{1}}, c.wills[offer.Heir]
			if !c.holders.Has(offer.Heir) {
				answer.Lacking.Add(0)
			}
			will.Hear(bequest.Giver{Seat: builder}, list, c.seats)
			will.Tell(&answer, list, nil)
			return answer, true
		}}
		outcome := offer.Make(func(request []byte, _ proof.Proof) ([]byte, error) { return heir.Answer(request) })
		if c.wills[builder].Offered(outcome); c.wills[builder].ReleasedBy(outcome) != nil {
			c.vouched.Add(builder)
		}
		if c.wills[offer.Heir].Freed() != nil {
			c.vouched.Add(offer.Heir)
		}
	}
}

func TestTheLastOfAQuorumToGetASegmentVouchesAfterOneQuestion(t *testing.T) {
	c := newCouncil()
	c.get(1, 2, 3, 4)
	for builder := 1; builder <= 4; builder++ {
		c.ask(builder)
	}
	if !c.vouched.Empty() || c.wills[1].Secured(c.excess.Digest()) {
		t.Fatal("four builders of seven were enough")
	}
	c.get(5)
	if c.ask(5); !c.vouched.Has(5) || c.vouched.Len() != 1 {
		t.Fatalf("after the last builder's question, %d builders have vouched", c.vouched.Len())
	}
	for builder := 1; builder <= 4; builder++ {
		c.ask(builder)
	}
	if c.vouched.Len() != 5 {
		t.Errorf("after one question of each, %d builders have vouched", c.vouched.Len())
	}
}

// The first builder asks nobody. It has the word of five others, so it needs only the sixth's to know that all keep the segment.
func TestOnlyTheWordOfAnotherSeatedBuilderCountsAndOnlyOnce(t *testing.T) {
	for name, last := range map[string]struct {
		bequest.Giver
		vouches bool
	}{
		"the sixth":               {bequest.Giver{Seat: 7}, true},
		"the fifth again":         {bequest.Giver{Seat: 6}, false},
		"another key of the seat": {bequest.Giver{Seat: 7, Term: 1}, false},
		"the builder's own key":   {bequest.Giver{Seat: 1}, false},
		"a relay":                 {bequest.Giver{Seat: 0}, false},
	} {
		c := newCouncil()
		c.get(1, 2)
		list := c.questions(2)[0].Listed()
		for builder := 2; builder <= 6; builder++ {
			c.wills[1].Hear(bequest.Giver{Seat: builder}, list, c.seats)
		}
		c.wills[1].Hear(last.Giver, list, c.seats)
		if vouches := c.wills[1].Freed() != nil; vouches != last.vouches {
			t.Errorf("on the word of %s, vouching is %v", name, vouches)
		}
	}
}
