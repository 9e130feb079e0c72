package relay_test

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
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// throughTheQueue returns the rosters after a change to a builder's seat is announced now, and after it is made as soon as it can be.
func throughTheQueue(s *stage.Stage, seat genesis.Node, next genesis.Member) (rosters [2]*roster.Roster) {
	var keys []genesis.Key
	for n := len(s.Genesis.Relays); n < s.Genesis.Nodes(); n++ {
		keys = append(keys, fixture.Key(n))
	}
	r, ledger := roster.New(s.Genesis), new(chain.Ledger)
	q := s.Request(r, seat, next, keys...)
	for i := range rosters {
		d := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: max(s.Time(), r.QueuedUntil(q.Changes))}))
		if err := d.Grant(r, s.ID, roster.AppendRequests(nil, q)); err != nil {
			panic(err)
		}
		ledger.Apply(d.Head, d.Batch)
		r = chaintest.Commits{}.Sign(&d.Block).Amend(r)
		rosters[i] = r
	}
	return rosters
}

// To the relays, builders that have left and isolate them look just like these: half of the roster, and no new batch.
func TestAThirdOfTheBuildersMakeReplicatedOnlyWhatExpiresBeforeAnyCanHaveLeft(t *testing.T) {
	network := fixture.NewChain(3, 4, time.Second)
	network.AcceptsBehind = true
	s := sagaOf(t, network)
	s.blocks(6)
	leaving := []roster.Change{{Node: 4}}
	gone := throughTheQueue(s.Stage, 4, genesis.Member{})[0].QueuedUntil(leaving) // the relays hear nothing of that
	isReplicated := func(life time.Duration) bool {
		body := lasting(s.Stage, life)
		accept(t, s.Stage, 0, body)
		s.Ticks(10)
		return replicated(s.Stage, body)
	}
	s.Kill(6)
	s.Kill(5)
	if s.Ticks(ticksIn(chain.Horizon - 5*time.Second)); !isReplicated(item.MaxLifetime - time.Second) {
		t.Error("half of the builders do not suffice in a halt")
	}
	if s.Ticks(ticksIn(15 * time.Second)); gone < s.Time() || isReplicated(gone.Sub(s.Time())) {
		t.Error("it has gone by half of the builders, for an item that outlives the term of one")
	}
	s.Start(6)
	if s.Ticks(20); !isReplicated(gone.Sub(s.Time()) + time.Second) {
		t.Error("nor does it believe a quorum")
	}
}

func TestABuilderThatMayLeaveBeforeAnItemExpiresCountsOnlyTowardsAQuorum(t *testing.T) {
	const relays, leaver = 3, 3
	for _, c := range []struct {
		synced []int
		want   core.Code
	}{{[]int{leaver, 4}, core.CodeUnconfirmed}, {[]int{4, 5}, ""}} {
		s := withFourBuilders(t)
		r, d := roster.New(s.Genesis), fixture.Must(s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
		if err := d.Grant(r, s.ID, roster.AppendRequests(nil, s.Request(r, leaver, genesis.Member{}, fixture.Key(4), fixture.Key(5), fixture.Key(6)))); err != nil {
			t.Fatal(err)
		}
		announcement := core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block), Census: s.ledger.Apply(d.Head, d.Batch)}
		s.Records.Add(announcement.Notice, d.Batch)
		for builder := relays; builder < len(s.Nodes); builder++ {
			s.Post(builder, announcement)
		}
		s.Ticks(1)
		for exit := announcement.Notice.Amend(r).ExitAt(leaver); s.Time().Add(time.Minute) <= exit; {
			s.blocks(1)
		}
		if failDisks(s.Stage, c.synced...); told(t, s.Stage, 0, lasting(s.Stage, time.Minute)) != c.want {
			t.Errorf("with the vouchers of nodes %v, the answer is not %q", c.synced, c.want)
		}
	}
}

// Two of seven builders may be hostile, and both may be among the four that the relay knows.
func TestSeatsThatAreAboutToBeFilledRaiseTheThird(t *testing.T) {
	s := stage.New(fixture.NewChain(4, 7, time.Second).With(fixture.Dated))
	r := roster.New(s.Genesis)
	for _, announced := range []bool{false, true} { // the three seats are vacated, and then queued
		a := &roster.Amendment{Number: r.Number() + 1, Height: uint64(r.Number()) + 1, Time: s.Time(), From: fixture.Tick}
		for seat := 8; seat < 11; seat++ {
			a.Grants = append(a.Grants, roster.Grant{Change: roster.Change{Node: seat}, ByBuilders: true, Announced: announced})
		}
		r = r.With(a)
		s.Relay(0).Follower().Adopt(chain.TrustIn(r))
		s.RecallAsWitnessed(0, r)
		failDisks(s, 4, 5)
		body := lasting(s, time.Minute)
		accept(t, s, 0, body)
		if s.Ticks(10); replicated(s, body) == announced {
			t.Errorf("three more builders are announced: %v; and two vouchers suffice: %v", announced, announced)
		}
	}
}

func TestWithNoExitQueueItAlwaysTakesAQuorum(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 4, time.Second).With(fixture.Dated).With(fixture.NoExitQueue))
	body := lasting(s, time.Minute)
	if failDisks(s, 3, 4); told(t, s, 0, body) != core.CodeUnconfirmed {
		t.Error("half of the builders suffice, though one could have left")
	}
	failDisks(s, 3, 4, 5)
	confirm(t, s, 0, body)
}

func TestARelayDeniesAnItemOnlyOnAQuorumsWord(t *testing.T) {
	s := sagaOf(t, fixture.NewChain(3, 4, time.Second))
	s.blocks(6)
	denies := func(id item.ID, builders int) bool {
		rewrite(s.Stage, func(_, to genesis.Node, m *wire.Verdict) wire.Message {
			cut := *m
			cut.Denials = m.Denials[:min(builders, len(m.Denials))]
			return &cut
		})
		for range 8 {
			if _, known, refusal := s.Relay(0).Tell(id); !known && refusal == nil {
				return true
			}
			s.Ticks(1)
		}
		return false
	}
	if denies(item.ID{1}, 2) {
		t.Error("half of the builders suffice just after a batch, by clocks that may have stood still")
	}
	if s.Ticks(ticksIn(chain.Horizon)); denies(item.ID{2}, 2) {
		t.Errorf("it has heard of no batch for over %v, and believes half of the builders", chain.Horizon)
	}
	if !denies(item.ID{3}, 3) {
		t.Error("nor does it believe a quorum")
	}
}

// An older batch that announces an exit may yet take the place of those that are not witnessed.
func TestABatchThatIsNotWitnessedDoesNotDateTheExitQueue(t *testing.T) {
	for _, witnessed := range []bool{true, false} {
		s := sagaOf(t, fixture.NewChain(3, 4, time.Second).With(fixture.Dated))
		s.blocks(4)
		gone := throughTheQueue(s.Stage, sagaBuilder, genesis.Member{})[0].ExitAt(sagaBuilder)
		s.Ticks(ticksIn(chain.Horizon + 10*time.Second))
		s.unsaved = !witnessed
		s.blocks(4)
		failDisks(s.Stage, sagaBuilder, sagaBuilder+1)
		body := lasting(s.Stage, gone.Sub(s.Time())+time.Second)
		accept(t, s.Stage, 0, body)
		if s.Ticks(10); replicated(s.Stage, body) != witnessed {
			t.Errorf("the newest batches are witnessed: %v; and half of the builders suffice: %v", witnessed, !witnessed)
		}
	}
}

func TestABuilderWhoseSeatIsNotWitnessedMakesUpNoThird(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 4, time.Second).With(fixture.Dated))
	f := s.Relay(0).Follower()
	f.Adopt(chain.TrustIn(throughTheQueue(s, 3, fixture.Key(100).Builder("new:1"))[1]))
	if f.Roster().Stays(f.RosterAsOf(), s.Time()) {
		t.Error("the relay counts on a roster that may yet be replaced")
	}
}

func TestARelayThatStartsInAHaltGoesByTheWitnessedBatchOnItsDisk(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		s := withFourBuilders(t)
		s.blocks(8)
		saved := s.Relay(0).Follower().Firmest()
		for _, n := range []int{0, sagaBuilder + 2, sagaBuilder + 3} {
			s.Kill(n)
		}
		if s.Start(0); !wiped {
			s.Relay(0).Follower().Rely(saved) // as its node does
		}
		s.Ticks(30)
		if code := told(t, s.Stage, 0, lasting(s.Stage, time.Minute)); wiped {
			knownbug.Expect(t, 531, code == core.CodeUnconfirmed, "half of the builders do not suffice")
		} else if code != "" {
			t.Errorf("with half of the builders it says %q", code)
		}
	}
}
