package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// moved returns a request to move a seat, and the roster after the block at a height has granted it.
func moved(r *roster.Roster, seat genesis.Node, address string, height uint64) (*roster.Request, *roster.Roster) {
	change := roster.Change{Node: seat, Member: r.Latest(seat).Member}
	change.Member.Address = address
	a := &roster.Amendment{Number: r.Number() + 1, Height: height, Head: item.Hash{byte(height)}, Grants: []roster.Grant{{Change: change}}}
	return &roster.Request{Since: r.Number(), Changes: []roster.Change{change}}, r.With(a)
}

// finalUpTo returns a builder that has decided 100 batches of a roster's chain, and calls the first so many final.
func finalUpTo(t *testing.T, r *roster.Roster, height uint64, changes ...func(*client.Chain)) *client.Node {
	c := chain.Checkpoint{Height: height, AsOf: fixture.Now, Head: item.Hash{byte(height)}, Amendments: r.InForceAfter(height + 1)}
	if c.Amendments > 0 {
		c.Amendment = r.Amendments()[c.Amendments-1].Head
	}
	status := client.Status{Role: "builder", Index: 3, Height: 100, Time: fixture.Now, Chain: &client.Chain{Checkpoint: c.String()}}
	for _, change := range changes {
		change(status.Chain)
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
	t.Cleanup(node.Close)
	return client.NewNode(node.URL, nil)
}

func TestSubmitSucceedsOnlyOnceTheChangeIsFinal(t *testing.T) {
	const relay, builder, granted = 0, 1, 5
	for seat, needed := range map[genesis.Node]uint64{relay: granted, builder: granted + 1} {
		q, r := moved(roster.New(fixture.NewChain(1, 4, time.Second).Genesis), seat, "away:1", granted)
		for _, final := range []uint64{needed - 1, needed} {
			if done, err := new(rosterSubmitCmd).press(t.Context(), finalUpTo(t, r, final), r, q, nil); done != (final == needed) {
				t.Errorf("block %d moves node %d, and block %d is final: done is %v, and the error %v", granted, seat, final, done, err)
			}
		}
	}
}

func TestSubmitTakesNoOtherBranchsBatchForTheChanges(t *testing.T) {
	first := roster.New(fixture.NewChain(1, 4, time.Second).Genesis)
	q, r := moved(first, 0, "away:1", 5)
	_, rival := moved(first, 1, "away:1", 6)
	for _, final := range []*roster.Roster{first, rival} {
		if done, _ := new(rosterSubmitCmd).press(t.Context(), finalUpTo(t, final, 9), r, q, nil); done {
			t.Errorf("it is done, though the final chain has %d amendments, and not this one", final.Number())
		}
	}
}

func TestSubmitFailsForAChangeThatALaterOneUndid(t *testing.T) {
	q, away := moved(roster.New(fixture.NewChain(1, 4, time.Second).Genesis), 0, "away:1", 5)
	_, back := moved(away, 0, "back:1", 7)
	if done, err := new(rosterSubmitCmd).press(t.Context(), finalUpTo(t, back, 9), back, q, nil); done || err == nil || !strings.Contains(err.Error(), "amendment 2 has changed relay0") {
		t.Errorf("done is %v, and the error %v", done, err)
	}
}

func TestSubmittingAgainTakesNoWordOfANodeThatIsBehind(t *testing.T) {
	q, away := moved(roster.New(fixture.NewChain(1, 4, time.Second).Genesis), 0, "away:1", 5)
	again := rosterSubmitCmd{since: fixture.Now + 1}
	if done, _ := again.press(t.Context(), finalUpTo(t, away, 6), away, q, nil); done {
		t.Error("it is done by a batch from before it began")
	}
}

func TestSubmitDoesNotSucceedWhileTheLeaverMayHaveTheOnlyBatches(t *testing.T) {
	q := &roster.Request{Changes: []roster.Change{{Node: 1}}}
	r := roster.New(fixture.NewChain(1, 4, time.Second).Genesis).With(&roster.Amendment{Number: 1, Height: 5, Head: item.Hash{5}, Grants: []roster.Grant{{Change: q.Changes[0]}}})
	for _, lacks := range []bool{false, true} {
		node := finalUpTo(t, r, 9, func(c *client.Chain) {
			if lacks {
				c.Missing = 1
			}
		})
		if done, err := new(rosterSubmitCmd).press(t.Context(), node, r, q, nil); done == lacks {
			t.Errorf("the builder lacks a batch: %v; done is %v, and the error %v", lacks, done, err)
		}
	}
}

func TestOnlyABuilderThatKeepsAsManyBatchesAnswersForOneThatLeaves(t *testing.T) {
	r, q := roster.New(fixture.NewChain(1, 4, time.Second).Genesis), &roster.Request{Changes: []roster.Change{{Node: 2}}}
	for status, refused := range map[string]bool{
		`{"role": "follower", "chain": {}}`:                 true,
		`{"role": "relay", "chain": {}}`:                    true,
		`{"role": "builder", "chain": {"outkept_by": [1]}}`: true,
		`{"role": "builder", "chain": {"outkept_by": [2]}}`: false,
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(status)) }))
		defer node.Close()
		for _, lost := range []bool{false, true} {
			submit := rosterSubmitCmd{BatchesLost: lost}
			if _, err := submit.press(t.Context(), client.NewNode(node.URL, nil), r, q, nil); errors.Is(err, errNoHeir) != (refused && !lost) {
				t.Errorf("at %s, with --batches-lost=%v: %v", status, lost, err)
			}
		}
	}
}
