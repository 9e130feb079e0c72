package witness

// Rumoured is a height that over a third of the builders have named to a relay as witnessed. That makes nothing final, since they may have left.
func (t *Tally) Rumoured() uint64 {
	var heights []uint64
	for _, builder := range t.builders() {
		heights = append(heights, t.words.of(builder).reached)
	}
	return reachedBy((len(heights)-1)/3+1, heights)
}
