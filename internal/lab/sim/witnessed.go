package sim

import "github.com/tidewater-chain/tidewater/internal/lab/record"

// noteWitnessed records when some builder first took each batch as witnessed. It follows each of a builder's steps.
func (p *process) noteWitnessed() {
	height := p.builder.Tally().Witnessed().Height()
	if height <= p.witnessed {
		return
	}
	p.witnessed = height
	p.recorder.With(func(r *record.Record) {
		for i := range r.Batches {
			if b := &r.Batches[i]; b.Final && b.Height <= height {
				b.Witnessed = min(b.Witnessed, record.At(p.now))
			}
		}
	})
}
