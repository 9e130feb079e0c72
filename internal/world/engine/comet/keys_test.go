package comet

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestAChangedRostersKeysAreExpandedOnceAndNotForEachCommit(t *testing.T) {
	const relays = 4
	n := fixture.NewChain(relays, 1, time.Second)
	r := roster.New(n.Genesis)
	d := fixture.Must(new(chain.Ledger).Draft(n.ID, chain.LimitsOf(n.Genesis), 0, proof.Aggregate{Cutoff: fixture.Now}))
	if err := d.Grant(r, n.ID, roster.AppendRequests(nil, n.Request(r, 0, genesis.Member{}, fixture.Key(relays)))); err != nil {
		t.Fatal(err)
	}
	r = chain.NewNotice(&d.Block, nil).Amend(r)
	v := fixture.Must(NewVerifier(n.Genesis))
	first := v.validatorsAt(r, 5).Validators[0]
	first.VotingPower = 7
	second := v.Following(func() *roster.Roster { return r }).validatorsAt(r, 6).Validators[0]
	if r.Number() != 1 || second.PubKey != first.PubKey || second.VotingPower != 1 {
		t.Errorf("after %d amendments the key is shared: %v; and the validator has %d votes", r.Number(), second.PubKey == first.PubKey, second.VotingPower)
	}
}
