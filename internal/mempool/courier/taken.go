package courier

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder takes one segment of each name, and no other even once that has expired. If no batch has the first, no notice tells the relay of it.
//
// Invariant: a relay that asks about an old segment hears from each builder that has had another of its name. Nobody else can tell it so.

// answer returns the voucher for a question, given what the builder has synced of its run.
func (is *issuer) answer(u wire.Unvouched, run []*set.Segment) (v wire.Voucher, ok bool) {
	seat, pool := is.cfg.Genesis.Seat(u.Relay), is.mesh.Pool()
	name := set.Name{Tick: u.Row, Shard: seat.Shard, Origin: seat.Origin}
	var version vouch.Version
	switch digest, decided := is.decided.digest(name); {
	case len(run) == 1 && !pool.Fresh(name.Row()):
		version = is.keys.VersionOf(u.Relay, run[0])
	case len(run) == 1:
		return is.voucher(name, run[0].Digest(), is.check(name))
	case len(run) > 1:
		return is.voucher(name, vouch.RunDigest(run), chain.Check{})
	case decided:
		return is.voucher(name, digest, is.check(name))
	case !pool.Expired(name):
		return v, false
	}
	v = wire.Voucher{Builder: is.cfg.Self, Relay: u.Relay, Row: u.Row}
	v.Tag, ok = is.keys.ShowingTag(u.Relay, u.Row, version)
	return v, ok
}

// takeShowing reports whether a voucher shows which version of a segment's name a seated builder has, and counts it for or against the segment.
func (c *Collector) takeShowing(from *peers.Peer, v wire.Voucher, s *set.Segment) bool {
	version, ok := c.keys.Shown(v)
	if !ok || c.keys.MemberKey(v.Builder) != c.mesh.Roster().Latest(v.Builder).MemberKey {
		return false
	}
	if index := v.Builder - len(c.cfg.Genesis.Relays); version == c.keys.VersionOf(v.Builder, s) {
		c.count(from, index, s, chain.Check{})
	} else {
		c.tally(s).refusers.Add(index)
	}
	return true
}

// Refused reports whether over a third of the builders, and so an honest one, have given a live segment's name to another.
func (c *Collector) Refused(s *set.Segment) bool {
	return c.tally(s).refusers.Len() >= vouch.Enough(c.mesh.Roster().Builders())
}
