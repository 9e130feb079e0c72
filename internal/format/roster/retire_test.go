package roster_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func byQuorum(r *roster.Roster, m genesis.Member, old roster.OldKey) *roster.Request {
	return network.RequestChange(r, roster.Change{Member: m, OldKey: old}, quorum...)
}

func lapsed(r *roster.Roster, tick set.Tick) bool {
	return r.Lapsed(network.Segment(tick, 0, 1), func(uint64) item.Time { return fixture.Now })
}

func TestOnlyAQuorumRetiresAKey(t *testing.T) {
	want(t, "a thief's own request", first, network.RequestChange(first, roster.Change{OldKey: roster.Retired}, key(0)), roster.ErrUnauthorized)
	want(t, "a builder", first, network.RequestChange(first, roster.Change{Node: 6, OldKey: roster.Retired}, quorum...), roster.ErrInvalid)
	want(t, "a key that stays", first, byQuorum(first, key(0).Relay("moved:1"), roster.Retired), roster.ErrInvalid)
	softened := byQuorum(first, nobody, 0)
	softened.Changes[0].OldKey = roster.Retired
	want(t, "a removal that was altered", first, softened, roster.ErrUnauthorized)

	removal, retirement := byQuorum(first, nobody, 0), byQuorum(first, nobody, roster.Retired)
	want(t, "a retirement after a removal", grant(first, removal), retirement, roster.ErrStale)
	if grant(first, retirement).Granting(removal) != nil {
		t.Error("a retirement passes for a removal")
	}
}

func TestARetirementSurvivesBothEncodings(t *testing.T) {
	q := fixture.Must(roster.ParseJSON(network.Genesis, fixture.Must(json.Marshal(byQuorum(first, nobody, roster.Retired)))))
	want(t, "as a block has it", first, fixture.Must(roster.ParseRequests(roster.AppendRequests(nil, q)))[0], nil)
}

func TestARetiredKeysSegmentsLapseOnceItIsRevoked(t *testing.T) {
	late := fixture.Tick + 1000
	for _, next := range []genesis.Member{nobody, newcomer} {
		removed := grant(first, byQuorum(first, next, 0))
		want(t, "revoking a removed key", removed, byQuorum(removed, nobody, roster.Revoked), roster.ErrInvalid)
		retired := grant(first, byQuorum(first, next, roster.Retired))
		refilled := grant(retired, byQuorum(retired, key(101).Relay("next:1"), 0))
		revoked := grant(retired, byQuorum(retired, nobody, roster.Revoked))
		if lapsed(retired, late) || lapsed(refilled, late) {
			t.Error("a retired key's segment has lapsed")
		}
		for _, r := range []*roster.Roster{removed, revoked} {
			again := grant(r, byQuorum(r, key(101).Relay("next:1"), 0))
			if !lapsed(r, late) || !lapsed(grant(again, byQuorum(again, nobody, roster.Retired)), late) {
				t.Error("a batch may have the segment of a key that was shut out")
			}
		}
	}
}

func TestARetiredKeyLastsOnlyAsLongAsItsRelayCanHaveItems(t *testing.T) {
	g := *network.Genesis
	g.TrustingPeriodMs = time.Hour.Milliseconds()
	r := roster.New(&g).With(&roster.Amendment{Number: 1, From: fixture.Tick, Grants: []roster.Grant{{Change: roster.Change{OldKey: roster.Retired}, ByBuilders: true}}})
	last := fixture.Tick + set.Tick((time.Hour+item.MaxLifetime)/set.DefaultTick)
	if lapsed(r, last) || !lapsed(r, last+1) {
		t.Errorf("lapsed is %v in the last tick, and %v in the next", lapsed(r, last), lapsed(r, last+1))
	}
}

func TestARevocationNeitherUndoesTheNextHoldersChangeNorIsVoidedByIt(t *testing.T) {
	holder := key(101)
	retired := grant(first, byQuorum(first, holder.Relay("next:1"), roster.Retired))
	revocation := byQuorum(retired, nobody, roster.Revoked)
	for _, entry := range []genesis.Member{holder.Relay("moved:1"), key(102).Relay("next:1"), nobody} {
		changed := grant(retired, network.Request(retired, 0, entry, holder))
		want(t, "the revocation", changed, revocation, nil)
		revoked := grant(changed, revocation)
		if h := revoked.Latest(0); h.MemberKey != entry.MemberKey || h.Address != entry.Address {
			t.Errorf("the seat has %v at %q, want %v at %q", h.MemberKey, h.Address, entry.MemberKey, entry.Address)
		}
		if !lapsed(revoked, fixture.Tick+1000) || revoked.Granting(revocation) == nil {
			t.Error("the key is not revoked")
		}
	}
	want(t, "a revocation with an entry", retired, byQuorum(retired, holder.Relay("next:1"), roster.Revoked), roster.ErrInvalid)
}
