package roster_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// The network with an exit queue has builders 3 to 6, and a spare seat for another.
var queuing = fixture.NewChain(3, 5, time.Second).With(func(g *genesis.Genesis) { g.Builders[4] = nobody })

// grantAt returns the roster after a block of some date with one request, or r if the block can't have that.
func grantAt(r *roster.Roster, date item.Time, q *roster.Request) *roster.Roster {
	grants, err := r.Grant(q.Network, date, []*roster.Request{q})
	if err != nil {
		return r
	}
	g, n := r.Genesis(), r.Number()+1
	return r.With(&roster.Amendment{Number: n, Height: uint64(n), From: g.Tick().At(date) + roster.LeadTicks, Grants: fixture.Must(roster.ParseGrants(roster.EncodeGrants(grants), g.Nodes()))})
}

func TestNoBuildersSeatChangesHandsWithinTheExitDelay(t *testing.T) {
	first := roster.New(queuing.Genesis)
	for what, q := range map[string]*roster.Request{
		"a leave":       queuing.Request(first, 6, nobody, key(6)),
		"a new key":     queuing.Request(first, 6, key(100).Builder("new:1"), key(6)),
		"a removal":     queuing.Request(first, 6, nobody, quorum...),
		"a new builder": queuing.Request(first, 7, key(100).Builder("new:1"), quorum...),
	} {
		var queue roster.Queue
		fixture.Must(queue.Add(first, queuing.ID, q))
		r, waited := first, time.Duration(0)
		for ; r.Granting(q) == nil && waited < time.Hour; waited += 2 * time.Second {
			date, before := fixture.Now.Add(waited), r
			proposed := len(queue.Next(r, queuing.ID, date)) == 1
			if r = grantAt(r, date, q); proposed != (r != before) {
				t.Fatalf("after %v, %s is proposed: %v; and a block may have it: %v", waited, what, proposed, !proposed)
			}
		}
		if waited < roster.ExitDelay+4*time.Second || waited > roster.ExitDelay+10*time.Second || r.Number() != 2 || len(r.Queued()) > 0 {
			t.Errorf("%s took %v and %d amendments, and left %v in the queue", what, waited, r.Number(), r.Queued())
		}
	}
	if move := queuing.Request(first, 6, key(6).Builder("away:1"), key(6)); grantAt(first, fixture.Now, move).Granting(move) == nil {
		t.Error("a move waits too")
	}
}

func TestAThiefCannotRestartTheWaitForItsRemoval(t *testing.T) {
	r := roster.New(queuing.Genesis)
	removal, rekey := queuing.Request(r, 6, nobody, quorum...), queuing.Request(r, 6, key(100).Builder("new:1"), key(6))
	r = grantAt(grantAt(r, fixture.Now, rekey), fixture.Now.Add(time.Minute), removal)
	due := r.ExitAt(6)
	if r = grantAt(r, due, rekey); r.Granting(rekey) == nil || grantAt(r, due, removal).Granting(removal) == nil {
		t.Error("it has not both changed its key and been removed")
	}
}

func TestAFalseDateKeepsNoSeatInTheQueue(t *testing.T) {
	r := roster.New(queuing.Genesis)
	r = grantAt(r, fixture.Now.Add(time.Hour), queuing.Request(r, 6, nobody, quorum...))
	if r = r.With(&roster.Amendment{Number: 2, Height: 2, From: fixture.Tick}); r.ExitAt(6) != fixture.Now.Add(roster.ExitDelay) {
		t.Errorf("once the dates have fallen back, it waits for %v", r.ExitAt(6).Sub(fixture.Now))
	}
}
