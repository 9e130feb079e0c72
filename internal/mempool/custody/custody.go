// Package custody keeps a relay's own proven segments on its disk, for as long as a batch could take their items.
//
// A checkpoint puts those segments under one proof, after which the log needs their items no more (checkpoint.go). A busy relay makes one after each fold, in place of its log (lease.go).
// A start takes back what the disk
// has (recover.go). Items whose segment the mesh won't carry go into another (salvage.go), or to other nodes if the relay may sign no more (bequest.go).
//
// Invariant: no clock takes an item off the disk. It stays until the chain has ended its story, or the longest
// lifetime has passed on the steady clock since the relay's time was last started or set, or over several lives since it expired (lapse.go).
// Even then it stays until its expiry, if a fast clock accepted it. If that time turns out to be wrong, the item is carried on.
package custody

import (
	"iter"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/outbox"
	"github.com/tidewater-chain/tidewater/internal/mempool/resubmit"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Relay is the rest of the relay.
type Relay struct {
	Mesh   *mesh.Mesh
	Outbox *outbox.Outbox
	Status boundary.Stories
	// Replicated reports whether enough builders have synced a segment.
	Replicated func(*set.Segment) bool
	// Refused reports whether builders have given a live segment's name to another.
	Refused func(*set.Segment) bool
	// NotReady says why the relay takes no items, or returns "".
	NotReady func() string
	// Busy reports whether the relay would gain by sparing its log.
	Busy func() bool
}

// Custody is one relay's.
type Custody struct {
	cfg        core.Config
	seat       genesis.Seat
	mesh       *mesh.Mesh
	outbox     *outbox.Outbox
	status     boundary.Stories
	replicated func(*set.Segment) bool
	refused    func(*set.Segment) bool
	notReady   func() string
	will       *bequest.Will
	sender     *resubmit.Sender

	stranded []proof.Aggregate       // from before the clock was set or a segment was dropped, until a checkpoint has their segments
	clockSet bool                    // since the last fold began
	revived  bool                    // it carries items again whose stories may have given up on them
	movedUp  map[item.ID]bool        // items of segments that are ahead of the clock, while they wait for an earlier one
	salvaged map[item.Hash]item.Time // the expiries of the segments that lost their names, by digest

	checkpoints
	lapses
	lease
	recovery
}

// New takes what the disk held. Start follows.
func New(cfg core.Config, rest Relay, disk core.Recovered) *Custody {
	return &Custody{
		cfg: cfg, seat: cfg.Genesis.Seat(cfg.Self), mesh: rest.Mesh, outbox: rest.Outbox, status: rest.Status, replicated: rest.Replicated, refused: rest.Refused, notReady: rest.NotReady,
		will: bequest.NewWill(cfg, rest.Mesh.Emit), sender: resubmit.New(cfg, rest.Mesh.Emit), recovery: recovery{recovering: &disk}, salvaged: map[item.Hash]item.Time{},
		lease: lease{busy: rest.Busy, earlier: disk.SparesUntil},
	}
}

// Handle reports whether an event is this package's, and acts on it if so.
func (c *Custody) Handle(event core.Event) bool {
	switch e := event.(type) {
	case recovered:
		c.shareChecked(e)
	case columnProven:
		c.columnProven(e)
	case core.Checkpointed:
		c.checkpointed(e)
	case bequest.Offered:
		c.will.Offered(e)
	case resubmit.Answered:
		c.sender.Answered(e)
	default:
		return false
	}
	return true
}

// Recovering reports whether the disk's proofs have yet to be checked.
func (c *Custody) Recovering() bool { return c.recovering != nil }

// Damage counts the places where the disk lacks what it had synced.
func (c *Custody) Damage() int { return c.damage }

// Rescue comes before each tick's fold. It finds another way for the items that the mesh won't carry in their segments.
func (c *Custody) Rescue() {
	c.salvageAhead()
	c.salvageShutOut()
	good, void := c.estate()
	c.will.Tick(good, c.mesh.Roster())
	c.sender.Tick(void, c.mesh.Roster(), c.mesh.Time())
}

// Dropped is for one of the relay's segments that has ceased to be live.
func (c *Custody) Dropped(s *set.Segment) {
	c.status.Dropped(s)
	c.holdDropped(s)
	c.loseIfVoid(s)
}

// ClockSet is for when the clock has been set.
func (c *Custody) ClockSet() { c.clockSet, c.revived = true, true }

// Folding comes before a fold, which would leave out what the clock's setting has dropped.
func (c *Custody) Folding() {
	if c.clockSet {
		c.clockSet, c.stranded = false, append(c.stranded, c.mesh.Aggregate())
	}
}

// Hold keeps a segment whose row has yet to come, until a checkpoint has it.
func (c *Custody) Hold(a proof.Aggregate) { c.stranded = append(c.stranded, a) }

// holdDropped keeps a proof of a segment that has just been dropped, since the next fold leaves it out. The batch that settled
// or voided it may yet be replaced, and the clock by which it expired may be fast.
func (c *Custody) holdDropped(s *set.Segment) {
	has := func(a proof.Aggregate) bool { return a.Set.Segment(s.Name()) != nil }
	if a := c.mesh.Aggregate(); has(a) && !has(c.saved.Column) && !slices.ContainsFunc(c.stranded, has) {
		c.stranded = append(c.stranded, a)
	}
}

// needs reports whether the next checkpoint would take anything from an aggregate.
func (c *Custody) needs(a proof.Aggregate) bool {
	for s := range c.ownIn(a.Set) {
		if c.saved.Column.Set.Segment(s.Name()) == nil && c.keeps(s) {
			return true
		}
	}
	return false
}

// ownIn yields the segments of a set that are of this relay's column.
func (c *Custody) ownIn(s set.Set) iter.Seq[*set.Segment] {
	return func(yield func(*set.Segment) bool) {
		for _, row := range s.Rows() {
			if own := row.Segment(c.seat.Origin); own != nil && !yield(own) {
				return
			}
		}
	}
}

// keeps reports whether one of the relay's segments belongs in its checkpoint.
func (c *Custody) keeps(s *set.Segment) bool {
	if c.mesh.Live(s.Name()) != nil {
		return true
	}
	c.loseIfVoid(s) // it stays all the same, since the amendment may be replaced
	switch n := c.mesh.Chain().Settling(s); {
	case c.status.Decided(s.EachID()):
		return false
	case c.mesh.Chain().Firm(n):
		c.status.Dropped(s) // it may not have been live when its notice came
		return !c.outlasted(s) && c.leftOpen(s)
	case n != nil && c.mesh.Pool().Current(s.Name().Row()):
		c.status.Dropped(s)
	case c.outlasted(s) && !c.mesh.Pool().Current(s.Name().Row()):
		c.outbox.LetGo(s)
		return false
	}
	return true
}

// leftOpen reports whether a settled segment has an item that only its batch's date kept out. That date may be false.
func (c *Custody) leftOpen(s *set.Segment) bool {
	settled, tip := c.mesh.Chain().Settling(s).Head, c.mesh.Chain().Tip().Head
	for _, body := range s.Items() {
		if body.Expiry() <= settled.Date() && !tip.Closed(body.Expiry()) {
			return true
		}
	}
	return false
}

// adopt makes live the relay's own segments, under a proof that it has verified, whose rows have come and whose cells are unknown.
func (c *Custody) adopt(a proof.Aggregate) {
	var proven []*set.Segment
	pool := c.mesh.Pool()
	for s := range c.ownIn(a.Set) {
		if id := s.Name().Row(); pool.Current(id) && !pool.Find(id).Known.Has(c.seat.Origin) && !c.mesh.Roster().Void(s) {
			pool.Row(id).Prove(s)
			proven = append(proven, s)
		}
	}
	if len(proven) > 0 {
		c.revived = true
		c.mesh.Proven(&fold.Whole{Aggregate: a, From: c.cfg.Self}, proven)
	}
}

// Tick is for each tick.
func (c *Custody) Tick() {
	c.countLapses()
	c.adopt(c.saved.Column)
	c.stranded = slices.DeleteFunc(c.stranded, func(a proof.Aggregate) bool { return !c.needs(a) })
	for _, a := range c.stranded {
		c.adopt(a)
	}
	if c.revived && c.mesh.Clock().Trusted() {
		c.revived = false
		for _, cells := range c.mesh.Pool().Column(c.seat) {
			for _, id := range c.mesh.Pool().Find(cells.RowID).Cell(c.seat.Origin).EachID() {
				c.status.Resume(id)
			}
		}
	}
	c.outbox.TendAside()
}
