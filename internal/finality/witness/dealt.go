package witness

// Pledges keep a batch from being replaced, and only its pieces keep it from being lost. So the pieces come first.
//
// Invariant: a builder neither shows relays a batch (follower.Shown) nor counts their pledges for it, until it has
// dealt the batch, or so many others take it as witnessed that an honest one has.

// NoteDealt takes the height up to which a builder's relays can rebuild its batches. One that never says does not wait for that.
func (t *Tally) NoteDealt(height uint64) {
	t.stir(height != t.dealt)
	t.dealt = height
}

// Dealt is the height that some honest builder has dealt. Former builders could overstate that to a builder which is cut off, but the batch is then pledged all the same.
func (t *Tally) Dealt() uint64 {
	if t.dealt >= t.chain.Tip().Height() { // as it is for most beats and pulls
		return t.dealt
	}
	return max(t.dealt, t.recalled, t.witnessed.Height(), t.byOtherBuilders((t.chain.Roster().Builders()-1)/3+1))
}
