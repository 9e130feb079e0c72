package follower_test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// amend finalizes a block in which relay 3 moves, or a plain one.
func (t *town) amend(moves bool) {
	d, r := t.draft(), t.nodes[builder].Roster()
	if moves {
		q := network.Request(r, 3, fixture.Key(3).Relay(fmt.Sprint("moved:", r.Number())), fixture.Key(3))
		if err := d.Grant(r, network.ID, roster.AppendRequests(nil, q)); err != nil {
			panic(err)
		}
	}
	t.nodes[builder].Finalized(core.Finalized{Notice: commits.Sign(&d.Block), Census: t.ledger.Apply(d.Head, d.Batch)})
}

// absent returns a town whose relays have missed five amendments, of which no notice is kept.
func absent(links ...[2]genesis.Node) *town {
	t := newTown(links...)
	for i := range 5 + window {
		t.amend(i < 5)
	}
	return t
}

// changingBuilders can't check a commit without every amendment before it, as if each changed the builders.
type changingBuilders struct{ known uint32 }

func (changingBuilders) Under(r *roster.Roster) chain.Verifier { return changingBuilders{r.Number()} }

func (c changingBuilders) Verify(head chain.Head, commit []byte) error {
	if head.RosterBefore() > c.known {
		return chain.ErrOldRoster
	}
	return commits.Verify(head, commit)
}

func TestARelayThatWasAwayVerifiesItsWayToThePresentRoster(t *testing.T) {
	for _, verifier := range []chain.Verifier{commits, changingBuilders{}} {
		town := absent([2]genesis.Node{0, builder}, [2]genesis.Node{0, 1})
		for self := range 2 {
			town.nodes[self].Follower = follower.New(core.Config{Genesis: network.Genesis, Self: self, Commits: verifier}, func(e core.Effect) {
				town.queue = append(town.queue, func() { town.perform(self, e) })
			})
		}
		town.tick(6)
		for self, n := range town.nodes[:2] {
			if n.Roster().Latest(3).Address != "moved:4" || n.Tip().Height() != town.ledger.Tip().Height || n.blamed != nil {
				t.Errorf("%T: relay %d has %d amendments and height %d, and blamed %v", verifier, self, n.Roster().Number(), n.Tip().Height(), n.blamed)
			}
		}
	}
}

func TestNeitherAFalseAmendmentNorSilenceHoldsUpTheTrueOnes(t *testing.T) {
	town := absent([2]genesis.Node{1, builder}, [2]genesis.Node{2, builder}, [2]genesis.Node{3, builder})
	town.tick(6)
	town.nodes[1].tamper = func(m wire.Message) wire.Message {
		if a, ok := m.(*wire.Amendment); ok {
			forged := slices.Clone(a.Certificate)
			forged[chain.HeadBytes+5]++ // in the new entry's key
			return &wire.Amendment{Certificate: forged}
		}
		return m
	}
	town.nodes[2].tamper = func(m wire.Message) wire.Message {
		if _, ok := m.(*wire.Amendment); ok {
			return nil
		}
		return m
	}
	town.links = append(town.links, [2]genesis.Node{0, 1}, [2]genesis.Node{0, 2})
	town.tick(12)
	town.links = append(town.links, [2]genesis.Node{0, 3})
	town.tick(2)
	if n := town.nodes[0]; n.Roster().Number() != 5 || !slices.Equal(n.blamed, []genesis.Node{1}) {
		t.Errorf("it has %d amendments, and blamed %v", n.Roster().Number(), n.blamed)
	}
}

func TestAmendmentsAreServedFromTheDiskAndAnUnreadableOneIsNoOffence(t *testing.T) {
	town := absent([2]genesis.Node{0, builder})
	readable := false
	for _, a := range town.nodes[builder].Roster().Amendments() {
		encoded := a.Certificate.Held()
		a.Certificate.Release(func() ([]byte, error) {
			if !readable && a.Number == 3 {
				return nil, io.ErrUnexpectedEOF
			}
			return encoded, nil
		})
	}
	town.tick(6)
	if n := town.nodes[0]; n.Roster().Number() != 2 || n.blamed != nil {
		t.Errorf("with the third unreadable it has %d amendments, and blamed %v", n.Roster().Number(), n.blamed)
	}
	readable = true
	town.amend(false)
	town.tick(12)
	if n := town.nodes[0]; n.Roster().Number() != 5 {
		t.Errorf("it has %d amendments", n.Roster().Number())
	}
}
