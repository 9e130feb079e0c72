package record

// Final is when a wallet heard that its item was included, and that this was final. See scenario.Plan.Followed.
type Final struct {
	Item  int32
	Heard Time
}

// Final adds what a wallet heard.
func (r *Recorder) Final(f Final) { add(r, &r.record.Finals, f) }
