package roster_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// The network has relays 0 and 1, a spare seat, and builders 3 to 6.
const spare = 2

var (
	network = func() *fixture.Network {
		n := fixture.NewChain(3, 4, time.Second)
		n.Genesis.Relays[spare], n.Genesis.NoExitQueue = genesis.Member{}, true
		n.ID, n.Prover = n.Genesis.Network(), fixture.Must(proof.NewStandIn(n.Genesis)).Unmetered()
		return n
	}()
	key      = fixture.Key
	first    = roster.New(network.Genesis)
	quorum   = []genesis.Key{key(3), key(4), key(5)}
	newcomer = key(100).Relay("new:1")
	nobody   genesis.Member
)

// grant makes amendment n in block 10n, to be in force from tick fixture.Tick + 10n.
func grant(r *roster.Roster, requests ...*roster.Request) *roster.Roster {
	n := r.Number() + 1
	grants := fixture.Must(roster.ParseGrants(roster.EncodeGrants(fixture.Must(r.Grant(network.ID, fixture.Now, requests))), network.Genesis.Nodes()))
	return r.With(&roster.Amendment{Number: n, Height: 10 * uint64(n), From: fixture.Tick + 10*set.Tick(n), Grants: grants})
}

func want(t *testing.T, what string, r *roster.Roster, q *roster.Request, verdict error) {
	t.Helper()
	if _, err := r.Check(network.ID, q); !errors.Is(err, verdict) {
		t.Errorf("%s: %v, want %v", what, err, verdict)
	}
}

func TestOnlyAHolderOrAQuorumChangesASeat(t *testing.T) {
	ask := func(seat genesis.Node, m genesis.Member, signers ...genesis.Key) *roster.Request {
		return network.Request(first, seat, m, signers...)
	}
	twice, altered, foreign := ask(spare, newcomer, key(3), key(4)), ask(spare, newcomer, quorum...), ask(0, nobody, key(0))
	twice.Signatures = append(twice.Signatures, twice.Signatures[0])
	altered.Changes[0].Member.Address = "elsewhere:1"
	foreign.Network[0]++
	for what, c := range map[string]struct {
		*roster.Request
		verdict error
	}{
		"a move":                        {ask(0, key(0).Relay("moved:1"), key(0)), nil},
		"a new key":                     {ask(0, newcomer, key(0)), nil},
		"leaving":                       {ask(0, nobody, key(0)), nil},
		"a builder's new key":           {ask(3, key(100).Builder("new:1"), key(3)), nil},
		"an admission":                  {ask(spare, newcomer, quorum...), nil},
		"a removal":                     {ask(6, nobody, quorum...), nil},
		"nobody's signature":            {ask(0, nobody), roster.ErrUnauthorized},
		"another relay's":               {ask(0, nobody, key(1)), roster.ErrUnauthorized},
		"the newcomer's own":            {ask(spare, newcomer, key(100)), roster.ErrUnauthorized},
		"half of the builders":          {ask(0, nobody, key(3), key(4)), roster.ErrUnauthorized},
		"one of them twice":             {twice, roster.ErrUnauthorized},
		"altered after signing":         {altered, roster.ErrUnauthorized},
		"another network":               {foreign, roster.ErrInvalid},
		"another member's key":          {ask(0, key(1).Relay("x:1"), key(0)), roster.ErrInvalid},
		"a relay in a builder's seat":   {ask(3, newcomer, key(3)), roster.ErrInvalid},
		"no port":                       {ask(0, key(0).Relay("moved"), key(0)), roster.ErrInvalid},
		"a seat that genesis never had": {ask(7, newcomer, quorum...), roster.ErrInvalid},
	} {
		want(t, what, first, c.Request, c.verdict)
	}
}

func TestAnAdmissionAsksForNoHoldersSignature(t *testing.T) {
	_, err := first.Check(network.ID, network.Request(first, spare, newcomer, key(3)))
	if !errors.Is(err, roster.ErrUnauthorized) || strings.Contains(err.Error(), "holder") {
		t.Errorf("got %v", err)
	}
}

func TestNoRequestIsGrantedTwice(t *testing.T) {
	away := network.Request(first, 0, key(0).Relay("away:1"), key(0))
	r := grant(first, away)
	r = grant(r, network.Request(r, 0, *network.Genesis.Member(0), key(0)))
	want(t, "a move, after moving back", r, away, roster.ErrStale)

	removal := network.Request(r, 0, nobody, quorum...)
	r = grant(r, removal)
	want(t, "the removed key's return", r, network.Request(r, spare, key(0).Relay("x:1"), quorum...), roster.ErrInvalid)
	r = grant(r, network.Request(r, 0, newcomer, quorum...))
	want(t, "a removal, against the next holder", r, removal, roster.ErrStale)
	want(t, "the removed key's word", r, network.Request(r, 0, nobody, key(0)), roster.ErrUnauthorized)
	if _, err := first.Grant(network.ID, fixture.Now, []*roster.Request{away, away}); err == nil {
		t.Error("one block granted a request twice")
	}
}

func TestAThiefCannotOutrunItsRemoval(t *testing.T) {
	removal := network.Request(first, 0, nobody, quorum...)
	r := grant(first, network.Request(first, 0, newcomer, key(0)))
	var queue roster.Queue
	for _, q := range []*roster.Request{network.Request(r, 0, key(101).Relay("x:1"), key(100)), removal} {
		if _, err := queue.Add(r, network.ID, q); err != nil {
			t.Fatal(err)
		}
	}
	r = grant(r, queue.Next(r, network.ID, fixture.Now)...)
	if h := r.Latest(0); !h.Vacant() || len(queue.Next(r, network.ID, fixture.Now)) > 0 {
		t.Errorf("the seat is %+v, or a request still waits", h)
	}
}

func TestMembersCannotMakeTheHistoryGrowFastNorDelayTheBuilders(t *testing.T) {
	r := first
	move := func() *roster.Request { return network.Request(r, 0, key(0).Relay("x:1"), key(0)) }
	for r.OpenFrom(move().Changes) <= fixture.Now && r.Number() < 100 {
		r = grant(r, move())
	}
	var queue roster.Queue
	_, unqueued := queue.Add(r, network.ID, move())
	if _, err := r.Grant(network.ID, fixture.Now, []*roster.Request{move()}); err == nil || unqueued != nil {
		t.Fatalf("after %d amendments at once, another move was granted, or not even queued", r.Number())
	}
	if len(queue.Next(r, network.ID, fixture.Now)) != 0 || len(queue.Next(r, network.ID, fixture.Now.Add(9*time.Hour))) != 1 {
		t.Error("the move must wait, and then be granted")
	}
	grant(r, network.Request(r, 0, nobody, quorum...))
}

func moveOf(seat genesis.Node) []roster.Change {
	return []roster.Change{{Node: seat, Member: *network.Genesis.Member(seat)}}
}

func movedAt(r *roster.Roster, seat genesis.Node, at item.Time) *roster.Roster {
	return r.With(&roster.Amendment{Number: r.Number() + 1, From: network.Genesis.Tick().At(at), Grants: []roster.Grant{{Change: moveOf(seat)[0]}}})
}

func TestAllMembersTogetherStayWithinTwiceThePace(t *testing.T) {
	const days = 10
	r, seats := first, network.Genesis.Nodes()
	for now := fixture.Now; now < fixture.Now.Add(days*24*time.Hour); now = now.Add(time.Minute) {
		for seat := range seats {
			for r.OpenFrom(moveOf(seat)) <= now {
				r = movedAt(r, seat, now)
			}
		}
	}
	if most := uint32(32 + seats + 2*96*days); r.Number() > most {
		t.Errorf("they made %d amendments, at most %d", r.Number(), most)
	}
}

func TestAMemberKeepsNoOtherWaitingAndStaysWithinThePace(t *testing.T) {
	const interval, days = 15 * time.Minute, 10
	r, now := first, fixture.Now
	for now < fixture.Now.Add(days*24*time.Hour) { // a hostile member amends as soon as it may
		r = movedAt(r, 0, now)
		if wait := r.OpenFrom(moveOf(0)).Sub(now); wait > interval {
			t.Fatalf("after amendment %d, a second request must wait for %v", r.Number(), wait)
		}
		if open := r.OpenFrom(moveOf(1)); open > now {
			t.Fatalf("after amendment %d, another member must wait for %v", r.Number(), open.Sub(now))
		}
		now = max(now.Add(time.Second), r.OpenFrom(moveOf(0)))
	}
	if most := uint32(32 + 96*days); r.Number() > most {
		t.Errorf("it made %d amendments, at most %d", r.Number(), most)
	}
}

func TestBuildersThatHaveLeftHaveNoSayAndTheLastCannotLeave(t *testing.T) {
	r := grant(first, network.Request(first, 3, key(100).Builder("new:1"), key(3)))
	want(t, "a quorum with the old key", r, network.Request(r, 0, nobody, quorum...), roster.ErrUnauthorized)
	want(t, "with the new", r, network.Request(r, 0, nobody, key(100), key(4), key(5)), nil)
	if r.InForceAfter(10) != 0 || r.InForceAfter(11) != 1 {
		t.Error("an amendment in block 10 must first decide who votes on block 12")
	}
	var leaving []*roster.Request
	for builder := 3; builder <= 6; builder++ {
		leaving = append(leaving, network.Request(first, builder, nobody, key(builder)))
	}
	if _, err := first.Grant(network.ID, fixture.Now, leaving); !errors.Is(err, roster.ErrInvalid) {
		t.Errorf("all builders left in one block: %v", err)
	}
}

func TestEachTickOfASeatIsOneTerms(t *testing.T) {
	rekeyed := grant(first, network.Request(first, 0, newcomer, key(0)))
	left := grant(rekeyed, network.Request(rekeyed, 0, nobody, key(100)))
	for _, c := range []struct {
		roster *roster.Roster
		term   set.Term
		tick   set.Tick
		void   bool
	}{
		{left, 0, 9, false}, {left, 0, 10, true}, {left, 1, 9, true}, {left, 1, 10, false}, {left, 1, 19, false}, {left, 1, 20, true},
		// A past quorum can sign a title to any seat, so a proof's word for a term is not enough.
		{first, 1, 10, true}, {left, 2, 30, true}, {first, 0, 10, false},
	} {
		s := fixture.Must(set.NewTitledSegment(set.Name{Tick: fixture.Tick + c.tick}, set.TitleOf(c.term, newcomer.MemberKey), 1, network.Body(1)))
		if c.roster.Void(s) != c.void {
			t.Errorf("after %d amendments, term %d in tick %d: void is %v", c.roster.Number(), c.term, c.tick, !c.void)
		}
	}
}

// Former builders give a seat's term to a key of their own, in a history that only their prover sees.
func TestASegmentUnderAFalseTitleIsProvenButVoid(t *testing.T) {
	truth := grant(first, network.Request(first, spare, newcomer, quorum...))
	lie := grant(first, network.Request(first, spare, key(101).Relay("evil:1"), quorum...))
	for _, named := range []*roster.Roster{truth, lie} {
		s := fixture.Must(set.NewTitledSegment(set.Name{Tick: fixture.Tick + 100, Origin: spare}, set.TitleOf(1, named.Title(spare, 1)), 1, network.Body(1)))
		own := &proof.Own{Segment: s, Parts: []proof.Part{network.Part(network.Body(1))}, Signature: proof.NewSigner(network.ID, key(101))(s)}
		_, err := network.Prover.WithTitles(lie.Title).Fold(proof.Fold{Own: own, Output: fixture.Must(set.Of(s)), Cutoff: fixture.Now})
		if proven := err == nil; proven != (named == lie) || proven && !truth.Void(s) {
			t.Errorf("naming the forger's key is %v: the fold says %v, and void is %v", named == lie, err, truth.Void(s))
		}
	}
}

func TestAFoldNeedsATitleAndItsProofNeedsNoRoster(t *testing.T) {
	r := grant(first, network.Request(first, spare, newcomer, quorum...))
	fold := func(prover *proof.StandIn, signer genesis.Key, term set.Term) error {
		s := fixture.Must(set.NewTitledSegment(set.Name{Tick: fixture.Tick, Origin: spare}, set.TitleOf(term, newcomer.MemberKey), 1, network.Body(1)))
		own := &proof.Own{Segment: s, Parts: []proof.Part{network.Part(network.Body(1))}, Signature: proof.NewSigner(network.ID, signer)(s)}
		witness := proof.Fold{Own: own, Output: fixture.Must(set.Of(s)), Cutoff: fixture.Now}
		p, err := prover.Fold(witness)
		if err != nil {
			return err
		}
		return network.Prover.Verify(witness.Output.Statement(witness.Cutoff), p)
	}
	titled := network.Prover.WithTitles(r.Title)
	if err := fold(titled, key(100), 1); err != nil {
		t.Errorf("the seat's holder: %v", err)
	}
	for what, err := range map[string]error{
		"no title": fold(network.Prover, key(100), 1), "another key": fold(titled, key(0), 1),
		"term 0 of a spare seat": fold(titled, key(100), 0), "a term to come": fold(titled, key(100), 2),
	} {
		if !errors.Is(err, proof.ErrNotOrigin) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func FuzzRequests(f *testing.F) {
	f.Add(roster.AppendRequests(nil, network.Request(first, spare, newcomer, quorum...), network.Request(first, 3, key(100).Builder("x:1"), key(3))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		requests, err := roster.ParseRequests(encoded)
		if err == nil && !bytes.Equal(roster.AppendRequests(nil, requests...), encoded) {
			t.Error("two encodings for the same requests")
		}
		_, _ = first.Grant(network.ID, fixture.Now, requests)
	})
}

// Wrong clocks can date a batch far ahead, and the batches after it rightly.
func TestAFalselyDatedAmendmentHoldsUpNoLaterOneAndChangesNoPastTick(t *testing.T) {
	const count, far = 9, 1 << 30
	for wrong := range count {
		r := roster.New(network.Genesis)
		var inForce []uint32 // by tick
		for i := range count {
			a := &roster.Amendment{Number: uint32(i + 1), Height: uint64(i + 1), From: set.Tick(i)}
			if i == wrong {
				a.From = far
			}
			r = r.With(a)
			if inForce = append(inForce, r.Epoch(set.Tick(i), 0).Relays); i != wrong && inForce[i] != a.Number {
				t.Errorf("amendment %d is not in force at its tick, if number %d is dated ahead", a.Number, wrong+1)
			}
			for tick, was := range inForce {
				if now := r.Epoch(set.Tick(tick), 0).Relays; now != was {
					t.Errorf("amendment %d makes %d in force at tick %d, where %d were", a.Number, now, tick, was)
				}
			}
		}
	}
}
