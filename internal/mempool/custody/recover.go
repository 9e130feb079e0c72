package custody

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// recovery is what a relay has found out about its earlier lives.
type recovery struct {
	recovering *core.Recovered // until its proofs have been checked
	damage     int             // places where the disk lacks what it had synced

	shares    []core.Recovered // of the disk, one for each core: what is valid of it, once it has been checked
	unchecked int              // of those
}

// leastShare of a log's records are worth a core of their own.
const leastShare = 256

type recovered struct {
	core.Recovered
	share int
}

// Start checks the disk's proofs like anyone else's, so that no fold can fail
// on them. Stories go meanwhile by what the disk seems to hold.
func (c *Custody) Start() {
	disk := *c.recovering
	c.damage = disk.Damage
	c.status.Start(disk)
	c.shares = []core.Recovered{disk}
	if each := max(leastShare, 1+len(disk.Items)/max(1, c.cfg.Cores)); each < len(disk.Items) {
		c.shares[0].Items = disk.Items[:each]
		for items := range slices.Chunk(disk.Items[each:], each) {
			c.shares = append(c.shares, core.Recovered{Items: items})
		}
	}
	c.unchecked = len(c.shares)
	for i, share := range c.shares {
		c.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (core.Event, error) {
			valid, err := verified(share, system)
			return recovered{valid, i}, err
		}))
	}
}

func (c *Custody) shareChecked(e recovered) {
	c.shares[e.share] = e.Recovered
	if c.unchecked--; c.unchecked > 0 {
		return
	}
	whole := c.shares[0]
	for _, share := range c.shares[1:] {
		whole.Items, whole.Damage = append(whole.Items, share.Items...), whole.Damage+share.Damage
	}
	c.shares = nil
	c.recovered(whole)
}

// verified counts as damage what has an invalid proof, and leaves it out. It fails only if the prover does.
func verified(disk core.Recovered, system proof.System) (core.Recovered, error) {
	valid := disk
	valid.Items, valid.Remnants, valid.Column = nil, nil, proof.Aggregate{}
	for _, a := range append([]proof.Aggregate{disk.Column}, disk.Remnants...) {
		if a.Proof == nil {
			continue
		}
		err := system.Verify(a.Statement(), a.Proof)
		if err == nil && disk.Remnants != nil {
			a, err = joined(valid.Column, a, system)
		}
		switch {
		case proof.Failed(err):
			return valid, err
		case err != nil:
			valid.Damage++
		default:
			valid.Column = a
		}
	}
	for _, logged := range disk.Items {
		switch err := proof.VerifyItems(system, item.IDs(logged.Bodies), logged.Proof); {
		case proof.Failed(err):
			return valid, err
		case err != nil:
			valid.Damage++
		default:
			valid.Items = append(valid.Items, logged)
		}
	}
	return valid, nil
}

// joined proves a column, which may be empty, together with the whole segments of a remnant.
func joined(column, remnant proof.Aggregate, system proof.System) (_ proof.Aggregate, err error) {
	both := proof.Aggregate{Set: core.WholeOf(column, remnant)} // with a cutoff of 0, it covers all whatever the time
	if len(both.Set.Rows()) == 0 {
		return column, nil
	}
	witness := proof.Fold{Inputs: []proof.Input{remnant.Input()}, Output: both.Set}
	if column.Proof != nil {
		witness.Inputs = append(witness.Inputs, column.Input())
	}
	both.Proof, err = system.Fold(witness)
	return both, err
}

func (c *Custody) recovered(e core.Recovered) {
	if e.Damage > c.recovering.Damage {
		c.damage = max(c.damage, e.Damage)
		c.status.Reconcile(e)
	}
	c.status.Recovered()
	c.recovering = nil
	c.saved = core.Checkpoint{Column: e.Column, Through: e.Through, Names: e.Names, Lapsed: e.Lapsed, Spent: e.Spent, SparesUntil: e.SparesUntil}
	c.resumeLapses()
	for s := range e.Column.Set.Segments() {
		if c.loseIfVoid(s) {
			continue
		}
		for _, body := range s.Items() {
			if c.inTimeFor(s, body) {
				c.status.Accepted(body.ID(), body.Expiry())
			}
		}
		c.status.Dropped(s) // its notice may have come while the disk was being checked
		if c.mesh.Roster().Void(s) {
			c.salvage(s, e.Column.Input(), func(_ int, id item.ID, _ item.Body) bool { return c.onlyIn(s, id) })
		}
	}
	c.adopt(e.Column)
	for _, n := range c.mesh.Chain().AllKept() {
		c.SalvageRivalled(n)
	}
	var unsaved []core.Log
	seen := make(map[item.ID]bool) // a late item may have been logged again
	for _, logged := range e.Items {
		needed := false
		for _, id := range item.IDs(logged.Bodies) {
			needed, seen[id] = needed || !c.status.Standing(id).Saved && !seen[id], true
		}
		if needed {
			unsaved = append(unsaved, logged)
		}
	}
	c.outbox.Recover(unsaved)
}

// inTimeFor reports whether an item is alive in its segment's row. If not, the log has it for another.
func (c *Custody) inTimeFor(s *set.Segment, body item.Body) bool {
	return body.Expiry() >= c.cfg.Genesis.Tick().Start(s.Name().Tick+1)
}

// Returned takes up a segment of this relay's column that this life did not make. The disk should have known its items, unless they were spared.
func (c *Custody) Returned(s *set.Segment) {
	if forgotten := c.status.Returned(s); s.Name().Tick <= c.earlier {
		c.status.Spared(forgotten)
	} else if len(forgotten) > 0 {
		c.damage = max(c.damage, 1)
	}
}
