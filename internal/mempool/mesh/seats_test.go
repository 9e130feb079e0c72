package mesh_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A thief has relay 0's key, and pays no heed to its removal. Relay 1 has not heard of that, and carries its segments on.
func TestARemovedKeysSegmentsStopAtWhoeverKnowsAndNobodyIsConvicted(t *testing.T) {
	t.Run("it hears of the block late, and there is no other", func(t *testing.T) { removeAThief(t, false) })
	t.Run("it never gets the block's notice, but the next one's", func(t *testing.T) { removeAThief(t, true) })
}

func removeAThief(t *testing.T, noticeIsLost bool) {
	const thief, behind, informed, builder = 0, 1, 2, 4
	s := stage.New(fixture.NewChain(4, 1, time.Second))
	deaf := map[genesis.Node]bool{thief: true, behind: true}
	s.Intercept = func(from genesis.Node, effect core.Effect) core.Effect {
		switch e := effect.(type) {
		case core.Dial: // the links' part
			if from == thief && !deaf[e.Peer] {
				return nil
			}
		case core.Send:
			if beat, ok := e.Message.(*wire.Beat); ok && deaf[e.Peer] && !noticeIsLost {
				stale := *beat
				stale.Height = 0
				return core.Send{Peer: e.Peer, Message: &stale}
			}
			if _, notice := e.Message.(*wire.Notice); notice && deaf[e.Peer] {
				return core.Send{Peer: e.Peer, Message: new(wire.Notice)}
			}
		}
		return effect
	}
	r := roster.New(s.Genesis)
	var ledger chain.Ledger
	d := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	if err := d.Grant(r, s.ID, roster.AppendRequests(nil, s.Request(r, thief, genesis.Member{}, fixture.Key(builder)))); err != nil {
		t.Fatal(err)
	}
	s.Post(builder, core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block)})

	before, after, bystanders := s.Body(1), s.Body(2), s.Body(3)
	s.Submit(thief, before)
	s.Ticks(roster.LeadTicks + 2)
	s.Submit(thief, after)
	s.Submit(behind, bystanders)
	s.Ticks(6)
	story, _ := s.Relay(thief).Story(after.ID())
	switch {
	case s.Relay(behind).Segment(story.Segment) == nil:
		t.Fatal("the thief's segment did not even reach the relay that is behind")
	case s.Covered(after) || s.Relay(informed).Segment(story.Segment) != nil:
		t.Error("a node that knows of the removal took a segment from after it")
	case !s.Covered(before) || !s.Covered(bystanders):
		t.Errorf("covered: the removed relay's earlier item %v, and its carrier's own %v", s.Covered(before), s.Covered(bystanders))
	}

	deaf[behind] = false
	if noticeIsLost { // no peer sends it twice on a link, so only the next block shows what was missed
		ledger.Apply(d.Head, d.Batch)
		d = fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
		s.Post(builder, core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block)})
	}
	s.Ticks(12)
	if s.Relay(behind).Segment(story.Segment) != nil {
		t.Error("the relay has heard, and still carries the segment")
	}
	for self, n := range s.Nodes[1:] {
		for _, link := range n.Status().Links {
			if link.Peer == thief {
				t.Errorf("node %d still has a link with the removed key", self+1)
			}
		}
		for _, hangup := range stage.Effects[core.Hangup](n) {
			if hangup.Guilty {
				t.Errorf("node %d convicted %d: %s", self+1, hangup.Peer, hangup.Reason)
			}
		}
	}
}

// Relay 0 runs with a new key, and its prover has a title for that. Its peers hear of the chain's amendment only later.
func TestANewKeysSegmentsWaitForItsAmendmentAndAForgersForEver(t *testing.T) {
	const newcomer, peer, builder = 0, 1, 4
	for _, forged := range []bool{false, true} {
		s := stage.New(fixture.NewChain(4, 1, time.Second))
		h := chaintest.NewHistory(s.Genesis, s.Time(), func(_ *roster.Roster, b *chain.Block) *chain.Notice { return chaintest.Commits{}.Sign(b) })
		n := s.Nodes[newcomer]
		if n.Key = fixture.Key(100); forged {
			n.Key = fixture.Key(101)
		}
		title, _ := h.Draft(1, roster.Change{Node: newcomer, Member: n.Key.Relay("new:1")})
		n.Roster = h.Sign(h.Roster, title).Amend(h.Roster)
		h.Add(roster.Change{Node: newcomer, Member: fixture.Key(100).Relay("new:1")})

		s.Kill(newcomer)
		s.Ticks(roster.LeadTicks + 4)
		s.Start(newcomer)
		s.RecallAsWitnessed(newcomer, n.Roster)
		s.Ticks(12)
		body := s.Body(1)
		if answer, _ := s.Submit(newcomer, body); answer.Refusal != nil {
			t.Fatal(answer.Refusal)
		}
		s.Ticks(6)
		story, _ := s.Relay(newcomer).Story(body.ID())
		if s.Covered(body) || s.Relay(peer).Segment(story.Segment) != nil {
			t.Error("a node took a proof's word for a term")
		}
		s.Post(builder, core.Finalized{Notice: h.Notices[1]})
		if s.Ticks(6); s.Covered(body) == forged || (s.Relay(peer).Segment(story.Segment) == nil) != forged {
			t.Errorf("forged is %v, and covered %v", forged, s.Covered(body))
		}
	}
}

// The seat's old key and its new one sign the same tick, on two sides of a cut. Each side is played by itself.
func TestASeatsNextHolderCanFillTheCellOfAVoidSegment(t *testing.T) {
	const seat, behind, builder = 0, 1, 4
	sign := func(heard bool) (*stage.Stage, *chaintest.History, set.Name) {
		s := stage.New(fixture.NewChain(4, 1, time.Second))
		h := chaintest.NewHistory(s.Genesis, s.Time(), func(_ *roster.Roster, b *chain.Block) *chain.Notice { return chaintest.Commits{}.Sign(b) })
		h.Add(roster.Change{Node: seat, Member: fixture.Key(100).Relay("new:1")})
		if s.Kill(seat); heard {
			s.Post(builder, core.Finalized{Notice: h.Notices[1]})
			s.Nodes[seat].Key, s.Nodes[seat].Roster = fixture.Key(100), h.Roster
		}
		s.Ticks(roster.LeadTicks + 4)
		s.Start(seat)
		s.RecallAsWitnessed(seat, s.Nodes[seat].Roster)
		s.Ticks(12)
		s.Submit(seat, s.Body(1))
		s.Ticks(40)
		story, _ := s.Relay(seat).Story(s.Body(1).ID())
		return s, h, story.Segment
	}
	there, _, name := sign(true)
	here, h, same := sign(false)
	if name != same || here.Relay(behind).Segment(name) == nil {
		t.Fatalf("the keys signed %v and %v, and the relay holds %v", name, same, here.Relay(behind).Segment(name))
	}
	here.Kill(seat)
	here.Post(builder, core.Finalized{Notice: h.Notices[1]})
	n := here.Nodes[seat]
	n.Key, n.Roster, n.Disk = fixture.Key(100), h.Roster, there.Nodes[seat].Disk
	here.Start(seat)
	here.Ticks(20)
	if s := here.Relay(behind).Segment(name); s == nil || s.Term() != 1 || !here.Covered(here.Body(1)) {
		t.Errorf("the relay has a segment in that cell: %v; the builder covers the item: %v", s != nil, here.Covered(here.Body(1)))
	}
}

// A block that changes a relay's key is final only after the change was due, so every node holds a segment that the old key has signed since.
func TestAnAmendmentThatEverybodyHearsOfLateEndsNoLink(t *testing.T) {
	const relays, seat, builder = 8, 0, 8
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	h := chaintest.NewHistory(s.Genesis, s.Time(), func(_ *roster.Roster, b *chain.Block) *chain.Notice { return chaintest.Commits{}.Sign(b) })
	h.Add(roster.Change{Node: seat, Member: fixture.Key(100).Relay("new:1")})
	s.Ticks(roster.LeadTicks + 4)
	s.Submit(seat, s.Body(1))
	if s.Ticks(6); !s.Covered(s.Body(1)) {
		t.Fatal("the old key's segment did not spread")
	}
	void, _ := s.Relay(seat).Story(s.Body(1).ID())
	s.Kill(seat)
	s.Intercept = func(from genesis.Node, effect core.Effect) core.Effect {
		if e, ok := effect.(core.Hangup); ok && e.Peer != seat && e.Reason != "neither end needs it" {
			t.Errorf("node %d hung up: %+v", from, e)
		}
		return effect
	}
	s.Post(builder, core.Finalized{Notice: h.Notices[1]})
	for tick := range 10 {
		s.Ticks(1)
		for relay := seat + 1; relay < relays; relay++ {
			if a, _ := s.Submit(relay, s.Body(2+tick*relays+relay)); a.Refusal != nil {
				t.Errorf("in tick %d relay %d refused an item: %v", tick, relay, a.Refusal)
			}
		}
	}
	if !s.Covered(s.Body(1)) || s.Builder().Segment(void.Segment) != nil {
		t.Errorf("the item is covered: %v; it must be, and only in an orphan", s.Covered(s.Body(1)))
	}
	for relay := seat + 1; relay < relays; relay++ {
		if s.Relay(relay).Segment(void.Segment) != nil {
			t.Errorf("relay %d still has the void segment", relay)
		}
	}
}
