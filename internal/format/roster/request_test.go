package roster_test

import (
	"errors"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// draft is a request with no signature but those of some members.
func draft(r *roster.Roster, changes []roster.Change, signers ...genesis.Key) *roster.Request {
	q := &roster.Request{Network: network.ID, Since: r.Number(), Changes: changes}
	for _, k := range signers {
		q.Sign(k.Signer())
	}
	return q
}

func only(seat genesis.Node, m genesis.Member) []roster.Change {
	return []roster.Change{{Node: seat, Member: m}}
}

// Whoever sees the request submits it with its holder's signature alone, and keeps the whole for later.
func TestARequestIsNotGrantedOnceToItsHolderAndAgainToTheBuilders(t *testing.T) {
	q := network.Request(first, 3, key(3).Builder("old:1"), quorum...)
	stripped := *q
	stripped.Signatures = q.Signatures[:1]
	r := grant(first, &stripped)
	r = grant(r, network.Request(r, 3, key(3).Builder("new:1"), key(3)))
	want(t, "the first move, again", r, q, roster.ErrStale)
}

func TestNobodyBringsInAKeyThatIsNotTheirs(t *testing.T) {
	want(t, "the key of a replacement", first, draft(first, only(1, newcomer), key(1)), roster.ErrUnauthorized)
	want(t, "a newcomer that never asked", first, draft(first, only(spare, newcomer), quorum...), roster.ErrUnauthorized)

	lifted := draft(first, only(1, newcomer), key(1))
	lifted.Acceptances = network.Request(first, 0, newcomer, quorum...).Acceptances
	want(t, "with its acceptance of another seat", first, lifted, roster.ErrUnauthorized)

	// Builder 3 has key 101, and knows the public half of key 100.
	burning := key(101).Builder("thief:1")
	burning.ValidatorKey = key(100).Builder("").ValidatorKey
	q := draft(first, only(3, burning), key(3))
	q.Accept(key(101))
	want(t, "the validator key of a replacement", first, q, roster.ErrUnauthorized)
}

func TestADrafterCannotSwapInItsOwnValidatorKey(t *testing.T) {
	swapped := key(100).Builder("new:1")
	swapped.ValidatorKey = key(101).Builder("").ValidatorKey
	q := draft(first, only(6, swapped), quorum...)
	if _, accepted := q.Accept(key(100)); accepted {
		t.Error("the newcomer accepted an entry that is not its own")
	}
	want(t, "without the newcomer", first, q, roster.ErrUnauthorized)
	q.Acceptances = network.Request(first, 6, key(100).Builder("new:1")).Acceptances
	want(t, "with its acceptance of the true entry", first, q, roster.ErrUnauthorized)
}

func TestOneTargetsLeavingDoesNotVoidARemovalOfSeveral(t *testing.T) {
	first := grant(first, network.Request(first, spare, newcomer, quorum...)) // so that a relay is left
	for _, targets := range [][2]genesis.Node{{0, 1}, {5, 6}} {
		removal := draft(first, []roster.Change{{Node: targets[0]}, {Node: targets[1]}}, quorum...)
		r := grant(first, network.Request(first, targets[1], nobody, key(targets[1])))
		if want(t, "the removal", r, removal, nil); t.Failed() {
			return
		}
		r = grant(r, removal)
		if h := r.Latest(targets[0]); !h.Vacant() || r.Granting(removal) == nil {
			t.Errorf("node %d stays", targets[0])
		}
		want(t, "the removal, again", r, removal, roster.ErrStale)
		want(t, "a new one", r, draft(r, only(targets[1], nobody), quorum[:2]...), roster.ErrInvalid)
	}
}

func TestASeatThatIsVacatedTwiceIsNotCountedAsFilled(t *testing.T) {
	all := draft(first, []roster.Change{{Node: 3}, {Node: 4}, {Node: 5}, {Node: 6}}, quorum...)
	want(t, "the removal of every builder", grant(first, network.Request(first, 6, nobody, key(6))), all, roster.ErrInvalid)
}

func TestAnAddressCannotRewriteATerminal(t *testing.T) {
	want(t, "a move", first, network.Request(first, 0, key(0).Relay("\r\x1bcx:1"), key(0)), roster.ErrInvalid)
}

func TestTheLargestAdmissionFitsInABlock(t *testing.T) {
	g := *network.Genesis
	g.Relays = make([]genesis.Member, roster.MaxNewcomers+1)
	r, q := roster.New(&g), &roster.Request{Network: network.ID}
	for seat := range roster.MaxNewcomers {
		q.Changes = append(q.Changes, roster.Change{Node: seat, Member: key(100 + seat).Relay("relay.example.org:7700")})
	}
	for seat := range roster.MaxNewcomers {
		q.Accept(key(100 + seat))
	}
	for builder := 3; builder <= 6; builder++ {
		q.Sign(key(builder).Signer())
	}
	var queue roster.Queue
	if _, err := queue.Add(r, network.ID, q); err != nil || len(queue.Next(r, network.ID, 0)) != 1 {
		t.Errorf("it is refused, or never comes to a block: %v", err)
	}
	q.Changes = append(q.Changes, roster.Change{Node: roster.MaxNewcomers, Member: key(99).Relay("x:1")})
	want(t, "one more", r, q, roster.ErrInvalid)
}

func TestAnOldRequestCannotBeDatedAnew(t *testing.T) {
	away := network.Request(first, 0, key(0).Relay("away:1"), key(0))
	r := grant(first, away)
	r = grant(r, network.Request(r, 0, *network.Genesis.Member(0), key(0)))
	away.Since = r.Number()
	want(t, "a move that was signed two amendments ago", r, away, roster.ErrUnauthorized)
}

func TestTheLastRelayCannotGo(t *testing.T) {
	leave := func(r *roster.Roster, n genesis.Node) *roster.Request { return network.Request(r, n, nobody, key(n)) }
	if _, err := first.Grant(network.ID, fixture.Now, []*roster.Request{leave(first, 0), leave(first, 1)}); !errors.Is(err, roster.ErrInvalid) {
		t.Errorf("both in one block: %v", err)
	}
	r := grant(first, leave(first, 0))
	want(t, "its own request", r, leave(r, 1), roster.ErrInvalid)
	want(t, "the builders'", r, network.Request(r, 1, nobody, quorum...), roster.ErrInvalid)
	want(t, "its replacement", r, network.Request(r, 1, newcomer, quorum...), nil)
}

func TestEveryQuorumThatDecidesARemovalHasAnHonestBuilderThatStays(t *testing.T) {
	vacate := func(seats ...genesis.Node) (q *roster.Request) {
		var changes []roster.Change
		for _, seat := range seats {
			changes = append(changes, roster.Change{Node: seat})
		}
		return draft(first, changes, quorum...)
	}
	want(t, "one of four", first, vacate(3), nil)
	want(t, "two of four", first, vacate(3, 4), roster.ErrInvalid)
	want(t, "a whole quorum", first, vacate(3, 4, 5), roster.ErrInvalid)
	if _, err := first.Grant(network.ID, 0, []*roster.Request{vacate(3), vacate(4)}); !errors.Is(err, roster.ErrInvalid) {
		t.Errorf("two requests in one block: %v", err)
	}
}
