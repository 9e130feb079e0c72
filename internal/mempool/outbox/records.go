package outbox

// records is some of the log's records, each an item or a bundle.
type records struct {
	sizes map[uint64]int // by Seq
	items int            // in all of them
}

func (r *records) add(seq uint64, items int) {
	if r.sizes == nil {
		r.sizes = make(map[uint64]int)
	}
	r.items += items - r.sizes[seq]
	r.sizes[seq] = items
}

func (r *records) remove(seqs ...uint64) {
	for _, seq := range seqs {
		r.items -= r.sizes[seq]
		delete(r.sizes, seq)
	}
}

func (r *records) itemsOf(seqs ...uint64) (items int) {
	for _, seq := range seqs {
		items += r.sizes[seq]
	}
	return items
}
