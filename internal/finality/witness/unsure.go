package witness

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// Two quorums of witnesses may share one relay, which must then refuse the second branch. It can't if it has lost its disk.
// Nor does a folder tell a launch from the loss of every disk that is in reach: see memory.go.
//
// Invariant: a node that may have forgotten counts only once the chain has gone on without it, or every juror and every builder
// has answered or is given up by an operator. Such a relay is *unsure*, and says so under its tag. It is sure again once a batch
// is witnessed that none of its lost pledges can be above, since that batch's witnesses then refuse for it.

// never is a height that is not witnessed. A blank relay has no notice yet that would do.
const never = math.MaxUint64

// absentShown is how many nodes of each role a builder names, of those that it waits for.
const absentShown = 16

// SureAt is the height that must be witnessed for a relay's pledge of a notice to rule out a rival, or 0. It is saved with that notice.
func (t *Tally) SureAt(n *chain.Notice) uint64 {
	switch {
	case n.Height() < min(t.past.forgotUntil, t.past.filledAt): // it still pledges a notice from when it was blank
		return never
	case t.past.forgotUntil > t.witnessed.Height():
		return max(t.past.forgotUntil, t.seatSureAt())
	}
	return t.seatSureAt()
}

// RecallSureAt takes, after NoteBlank, what a relay's last life saved.
func (t *Tally) RecallSureAt(height uint64) {
	switch {
	case height != never:
		t.past.forgotUntil, t.past.wasSure = height, height == 0
	case !t.past.blank:
		t.past.forgotUntil = t.saved.Height()
	}
}

// An assent is what another builder has said that it has.
type assent struct {
	answered bool      // it knows of nothing that it has lost
	surveyed bool      // it has ended its survey, and names a witnessed batch
	tip      uint64    // as it claims
	agreed   uint64    // it has applied this node's chain up to here, so it has served no rival, and won't
	early    wire.Mark // came before its notice did
}

// NoteUnlinked says whether a builder lacks the heads between its tip and the batch that its disk has as witnessed.
func (t *Tally) NoteUnlinked(unlinked bool) { t.unlinked = unlinked }

// applied is for a builder's Beat to another.
func (t *Tally) applied() *wire.Mark {
	if t.chain.Fork() != "" || t.chain.Short() != "" {
		return nil
	}
	const lag = 8 // batches that it may still be fetching
	for height := t.chain.Tip().Height(); !t.unlinked && height > 0 && t.chain.Tip().Height()-height < lag; height-- {
		if n := t.chain.Kept(height); n != nil {
			return new(t.mark(n))
		}
	}
	return new(wire.Mark)
}

func (t *Tally) noteAssent(a *assent, b *wire.Beat) {
	a.surveyed = !b.Surveying && b.Witnessed.Height > 0
	if a.answered, a.tip = b.Applied != nil, b.Height; !a.answered {
		return
	}
	if a.agreed = max(a.agreed, t.place(a.early), t.place(*b.Applied)); a.early.Height <= max(a.agreed, t.chain.Tip().Height()-min(t.chain.Tip().Height(), 1)) {
		a.early = *b.Applied
	}
}

// assents yields that of each other builder which has a seat, and is not given up. One with no link has the zero value.
func (t *Tally) assents(yield func(genesis.Node, assent) bool) {
	r := t.chain.Roster()
	voters := r.Epoch(0, t.chain.Tip().Height())
	for _, builder := range t.builders() {
		if voter := r.Holder(builder, voters); voter.Vacant() { // it can link only after the next block, which may need this builder's vote
			continue
		}
		var a assent
		if l := t.links[builder]; l != nil {
			a = l.assent
		}
		if builder != t.self && !slices.Contains(t.givenUp, builder) && !yield(builder, a) {
			return
		}
	}
}

// agreedByAll is the height up to which no builder can have served a rival.
func (t *Tally) agreedByAll() uint64 {
	if t.unlinked {
		return 0
	}
	height := uint64(math.MaxUint64)
	for _, a := range t.assents {
		height = min(height, a.agreed)
	}
	return height
}

// Unsure says why finality may have to wait for every node, or returns "".
func (t *Tally) Unsure() string {
	if t.g.IsRelay(t.self) {
		if t.SureAt(t.pledged) == 0 {
			return ""
		}
		return "it is new, or started on an empty disk or a copy, and is a full witness only once a new batch is final"
	}
	t.draw(&t.latest, t.chain.Roster().Number())
	next := max(t.witnessed.Height(), t.recalled) + 1
	var absent []genesis.Node
	pledged, sure := 0, 0
	for relay, key := range t.latest.all {
		w := t.words.of(relay)
		if w.memberKey == key && w.reached >= next {
			if pledged++; w.sure >= next {
				sure++
			}
		} else if !slices.Contains(t.givenUp, relay) {
			absent = append(absent, relay)
		}
	}
	for builder, a := range t.assents {
		if a.agreed < next {
			absent = append(absent, builder)
		}
	}
	if all := len(t.latest.relays); pledged < Quorum(all) || sure >= inEveryQuorum(all) || absent == nil {
		return ""
	}
	return fmt.Sprintf("%d relays are new, or started on empty disks or copies, so no batch is final until every relay and builder has it%s", pledged-sure, t.awaiting(absent))
}

// awaiting names some nodes as an operator would, to give up on them.
func (t *Tally) awaiting(nodes []genesis.Node) (text string) {
	slices.Sort(nodes)
	first, _ := slices.BinarySearch(nodes, len(t.g.Relays))
	if first > 0 {
		text = fmt.Sprintf("; among the relays not heard from (see --give-up-on-relays): %v", nodes[:min(first, absentShown)])
	}
	var builders []int
	for _, builder := range nodes[first:min(len(nodes), first+absentShown)] {
		builders = append(builders, builder-len(t.g.Relays))
	}
	if builders != nil {
		text += fmt.Sprintf("; among the builders not heard from (see --give-up-on): %v", builders)
	}
	return text
}
