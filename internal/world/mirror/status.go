package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// Role is a follower's in its status.
const Role = "follower"

// unready is the refusal of a follower that may lack what a builder has, or nil. What is final it tells all the same.
func (m *Mirror) unready() error {
	if why := m.notReady(); why != "" {
		return core.Refuse(core.CodeNotReady, "this follower is not ready, so it may lack what others have; /readyz says why")
	}
	return nil
}

func (m *Mirror) notReady() string {
	a, tick := m.archive, m.Genesis.Tick()
	if fork := a.fork.Load(); fork != nil {
		return *fork
	}
	if err := m.anchor.roster.Trust().Expired(m.now()); err != nil {
		return err.Error() + "; start it with a newer --checkpoint"
	}
	tip := a.tip.Load()
	if why := m.hearsay.behind(tip.Height(), tick.Of(silentAfter), max(tick.Of(chain.CurrentFor), m.Genesis.BlockInterval())); why != "" {
		return why
	}
	switch {
	case !m.caughtUp.Load():
		return m.hearsay.because("it is catching up with the chain")
	case tip != nil && a.filling() && m.Whole() != nil && m.WholeFor(item.ID{}, tip.Head.Cleared()+1) != nil:
		return "it is fetching the batches that may have live items"
	}
	return ""
}

// decided is the highest batch that the source has told of, or that is final.
func (m *Mirror) decided() uint64 {
	return max(m.anchor.roster.Trust().Height, m.hearsay.decided(), m.Witnessed())
}

// Status implements api.Node.
func (m *Mirror) Status(context.Context) (core.Status, error) {
	a, trust, now, tick := m.archive, m.anchor.roster.Trust(), m.now(), m.Genesis.Tick()
	source, _ := m.upstreams.current()
	s := core.Status{
		Role: Role, Network: m.network, NotReady: m.notReady(), Clock: "ok", Time: now, Height: m.decided(), Roster: trust.Amendments,
		Rating: trust.Roster.Rated(tick.At(now)).RatedItemsPerS, Damage: int(a.damage.Load()), Upstream: m.upstreams.nodes[source].URL(),
	}
	s.Items, s.Segments, s.Bytes, _ = m.pool.size()
	if unfit := a.unfit.Load(); unfit != nil {
		s.NotReady, s.Code = fmt.Sprint(core.DiskFailing, ": ", *unfit), core.CodeDisk
	} else if err := a.index.Trouble(); err != nil {
		s.NotReady, s.Code = fmt.Sprint("it cannot index its batches: ", err), core.CodeDisk
	}
	checkpoint := trust.Checkpoint.Of(m.network).String()
	s.Ready, s.Chain = s.NotReady == "", &core.ChainStatus{Unwitnessed: checkpoint, Keep: &m.Keep, Missing: a.missing()}
	if tip := a.tip.Load(); tip != nil {
		s.Chain.Checkpoint, s.Chain.LostHeight = checkpointAt(tip.Head, now).Of(m.network).String(), tip.Head.Lost.Height
	}
	if fork := a.fork.Load(); fork != nil {
		s.Chain.Fork = *fork
	}
	if err := trust.Expired(now); err != nil {
		s.Chain.TooFarBehind = err.Error()
	}
	if m.overdue() {
		s.Chain.NotFinal = fmt.Sprintf("no upstream has shown a final batch since %v ago, by this follower's clock", now.Sub(trust.AsOf).Round(time.Second))
	}
	if trust.AsOf.Sub(now) > tick.Of(lateBy) { // a clock that is fast can't be told from a halt
		s.Clock = "disputed"
	}
	return s, nil
}
