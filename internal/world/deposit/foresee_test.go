package deposit

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// Relay 0 alone is left, and has not heard of that. It is the first builder's whole group, and the second builder is now its guest.
func TestARelayTakesTheLargestBatchForAGroupThatItHasNotHeardOf(t *testing.T) {
	g := fixture.NewChain(dealerNode, 2, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS = 200 }).Genesis
	commits, size := chaintest.Commits{Builders: 2}, chain.LimitsOf(g).BatchBytes
	var retired []roster.Change
	for relay := 1; relay < dealerNode; relay++ {
		retired = append(retired, roster.Change{Node: relay})
	}
	for name, c := range map[string]struct {
		builder genesis.Node
		signer  chaintest.Commits
	}{"its dealer": {dealerNode, commits}, "a guest": {dealerNode + 1, commits}, "a forger": {dealerNode, chaintest.Commits{Secret: [32]byte{1}}}} {
		synctest.Test(t, func(t *testing.T) {
			history := chaintest.NewHistory(g, item.TimeOf(time.Now()), func(_ *roster.Roster, b *chain.Block) *chain.Notice { return c.signer.Sign(b) })
			history.Add(retired...)
			b := &bank{t: t}
			b.vaults[0] = fixture.Must(OpenVault(g, 0, plug{b, 0}, func(genesis.Node) bool { return true }, noHeads, vfs.NewMem(), "/", quiet))
			defer b.stop(0)
			b.vaults[0].KnowRoster(func() *roster.Roster { return roster.New(g) }, commits)
			d := NewDealer(g, c.builder, plug{b, c.builder}, func(r genesis.Node) bool { return r == 0 })
			defer d.Close()
			d.KnowAmendments(history.Roster.Amendments)

			notice, want := contents(1, size)
			_ = d.Deal(t.Context(), 1, notice, want)
			time.Sleep(redialPause)
			if err := d.Deal(t.Context(), 1, notice, want); (err == nil) != (c.signer == commits) {
				t.Fatalf("the second try of %s: %v", name, err)
			} else if err != nil {
				return
			}
			grown := NewDealer(g, dealerNode, plug{b, dealerNode}, seated)
			defer grown.Close()
			if _, file := grown.Withdraw(t.Context(), 1, anything); c.builder == dealerNode && !bytes.Equal(file, want) {
				t.Error("the group has grown again, and the batch is lost")
			}
		})
	}
}
