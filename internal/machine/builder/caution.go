package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// sureItems can be sent to every voter in a round: 8 MiB, or 2.6 s of a line of 1 Gbit/s for 39.
const sureItems = 16 << 10

// rivalItems can be sent to every voter without holding up the first round. Voters may lack an equivocator's, at any height.
const rivalItems = sureItems / 8

// rivalCopies is rivalItems for each of 39 voters.
const rivalCopies = 39 * rivalItems

// excusedProposals may have been unavailable by their own proposers' doing. Hostile turns seldom come more in a row.
const excusedProposals = 2

// pending is a live segment or an orphan.
type pending struct {
	*set.Segment
	late bool // its row was no longer fresh when it came
	// inherited is for an orphan that was never live here. One that a builder with a seat gave is rationed, or else has room reserved.
	inherited, rationed, reserved bool
}

// caution keeps a block to what its voters can get. They fetch from the proposer whatever they lack, and a hostile
// relay can give each builder a block's worth that no other has: in old rows, or as rivals, which nobody would ask for.
//
// Invariant: a block has at most rivalItems of segments that aren't ripe, and of those segments of known equivocators and inherited orphans
// that no quorum is known to hold. It has at most sureItems of those and of rationed orphans; and once a proposal has been
// unavailable, of all that came late too. If more are, blocks shrink until one passes, and shows up the rivals.
// Beside those it has at most hoardItems of what is hoarded: the largest segment, or as much as makes rivalCopies for all voters.
//
// That room is too small for a segment of every origin's, so the origins share it over many blocks.
// Reserved orphans that a quorum holds have all that the rest leaves of the block.
type caution struct {
	equivocators []set.Bitmap         // by shard
	available    map[item.Hash]bool   // the digests of those of their segments, and of the orphans, that a quorum holds
	had          map[genesis.Seat]int // see bequest.Will.Had
	hoarded      map[set.RowID]set.Bitmap
	hoardItems   int
	harvest
	claims      precedence
	unavailable int
	ration      int
}

func (b *Builder) caution(h harvest, unavailable int) caution {
	c := caution{harvest: h, available: b.will.Available(), had: b.will.Had(), unavailable: unavailable, ration: int(b.ration.items)}
	c.hoarded, c.hoardItems = b.hoarded(), max(b.mesh.Rated().SegmentCeiling(), rivalCopies/max(1, b.mesh.Roster().Builders()-1))
	for shard := range b.shards {
		c.equivocators = append(c.equivocators, b.Equivocators(shard))
	}
	return c
}

func (c caution) choose(waiting []pending, limits chain.Limits) []*set.Segment {
	var late, rivals, hoard, reserved []*set.Segment
	usual := make([]*set.Segment, 0, len(waiting))
	rationed, ration := map[*set.Segment]bool{}, c.ration
	for _, s := range waiting {
		switch name := s.Name(); {
		case (c.equivocators[name.Shard].Has(name.Origin) || s.inherited) && !c.available[s.Digest()] || !c.isRipe(name):
			rivals = append(rivals, s.Segment)
		case s.late && c.unavailable > 0 || s.rationed:
			late = append(late, s.Segment)
		case !s.inherited && c.hoarded[name.Row()].Has(name.Origin) && !c.available[s.Digest()]:
			hoard = append(hoard, s.Segment)
		case s.reserved:
			reserved, ration = append(reserved, s.Segment), ration-s.Len()
		default:
			usual, ration = append(usual, s.Segment), ration-s.Len()
		}
		if s.rationed {
			rationed[s.Segment] = true
		}
	}
	for _, s := range share(hoard, chain.Limits{Items: max(1, c.hoardItems), Segments: limits.Segments}) {
		usual, ration = append(usual, s), ration-s.Len()
	}
	doubtful := append(shareAfter(c.had, rivals, chain.Limits{Items: min(rivalItems, limits.Items), Segments: limits.Segments}), late...)
	sure := chain.Limits{Items: min(sureItems, limits.Items), Segments: limits.Segments}
	doubtful = slices.DeleteFunc(shareAfter(c.had, doubtful, sure), func(s *set.Segment) bool {
		if rationed[s] {
			ration -= s.Len()
		}
		return rationed[s] && ration < 0
	})
	limits.Items = max(sure.Items, limits.Items>>max(0, c.unavailable-excusedProposals))
	chosen := c.claims.share(append(doubtful, usual...), limits)
	for _, s := range chosen {
		limits.Items, limits.Segments = limits.Items-s.Len(), limits.Segments-1
	}
	if limits.Items == 0 || limits.Segments == 0 {
		return chosen
	}
	return append(chosen, share(reserved, limits)...)
}

// hoarded returns the old live cells that few other builders hold, if they are large or their origins are beyond their credit.
// Relays can offer far more of those than builders will carry, and each builder then has another part.
func (b *Builder) hoarded() map[set.RowID]set.Bitmap {
	cells := map[set.RowID]set.Bitmap{}
	for _, r := range b.mesh.Pool().Rows() {
		if b.mesh.Pool().Fresh(r.ID) {
			break
		}
		dear := b.ledgers[r.ID.Shard].Rationed().And(r.Live)
		for origin := range r.Live.All() {
			if r.Cell(origin).Len() > genesis.SmallCeiling {
				dear.Add(origin)
			}
		}
		if !dear.Empty() {
			cells[r.ID] = b.backfill.Rare(r.ID, dear)
		}
	}
	return cells
}
