package roster_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A tenth of the relays each ask for the same new key, so that a block can grant only one, and hostile builders sign too.
// Allocation stands for the proposer's time: each signature that is verified takes 16 KB, and so does each pass over the seats.
func TestRequestsThatWaitCostAProposerLittleAndTheirAuthorsCanBeRemoved(t *testing.T) {
	const relays, hostile = 600, 60
	n := fixture.NewChain(relays, 7, time.Second)
	r, coveted := roster.New(n.Genesis), key(9999)
	accomplices := []*genesis.Signer{key(relays).Signer(), key(relays + 1).Signer()}
	removal := &roster.Request{Network: n.ID}
	var queue roster.Queue
	for seat := range hostile {
		q := &roster.Request{Network: n.ID, Changes: only(seat, coveted.Relay("host:1"))}
		q.Accept(coveted)
		for _, s := range append(accomplices, key(seat).Signer()) {
			q.Sign(s)
		}
		if _, err := queue.Add(r, n.ID, q); err != nil {
			t.Fatal(err)
		}
		removal.Changes = append(removal.Changes, roster.Change{Node: seat})
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	next := queue.Next(r, n.ID, fixture.Now)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / hostile; each > 8<<10 {
		t.Errorf("a proposal allocates %d bytes for each request that waits", each)
	}
	if len(next) != 1 || len(next[0].Signatures) != 1 {
		t.Errorf("want one request, with only its holder's signature; got %d, the first with %d", len(next), len(next[0].Signatures))
	}

	for builder := 2; builder < 7; builder++ {
		removal.Sign(key(relays + builder).Signer())
	}
	if _, err := queue.Add(r, n.ID, removal); err != nil {
		t.Fatal(err)
	}
	grants := fixture.Must(r.Grant(n.ID, fixture.Now, queue.Next(r, n.ID, fixture.Now)))
	if len(grants) != hostile || slices.ContainsFunc(grants, func(g roster.Grant) bool { return !g.Member.Vacant() }) {
		t.Errorf("the next block has %d grants, and must have the %d removals", len(grants), hostile)
	}
	if r = r.With(&roster.Amendment{Number: 1, Height: 1, Grants: grants}); len(queue.Next(r, n.ID, fixture.Now)) > 0 {
		t.Error("a request outlived its author's seat")
	}
}

func TestAQueuedRequestLapsesWithItsSigners(t *testing.T) {
	var queue roster.Queue
	if _, err := queue.Add(first, network.ID, network.Request(first, 0, nobody, quorum...)); err != nil {
		t.Fatal(err)
	}
	r := grant(first, network.Request(first, 3, key(100).Builder("new:1"), key(3)))
	if len(queue.Next(r, network.ID, fixture.Now)) > 0 {
		t.Error("a key that has gone still counts towards its quorum")
	}
}
