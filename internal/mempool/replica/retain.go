package replica

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// Each record is reviewed once in reviewTicks, or less often if a step would have over reviewedInStep segments.
	reviewTicks, reviewedInStep = 4, 4096
	// An idle builder writes an empty replica after markTicks, to say how long it has run and what may go.
	markTicks = 4
	// longestLead is how far ahead a clock may have been, if what it covered is to be kept until its true time.
	longestLead = 11 * time.Minute
)

type retention struct {
	through    uint64 // no replica up to this one is needed
	told       uint64 // the last that the disk was told
	reviewed   uint64 // the last record that was
	lastFilled uint64 // the last replica that has segments
}

// Review is for a few times in a tick. It takes out of some records the segments that have been settled or have expired, and looks after the rest.
func (l *Log) Review() {
	first, _ := l.search(l.reviewed + 1)
	for i, room := 0, reviewedInStep; i < len(l.records) && room > 0; i++ {
		if r := l.records[(first+i)%len(l.records)]; !r.writing && l.mesh.Ticks() >= r.reviewAt {
			l.reviewed, r.reviewAt, room = r.seq, l.mesh.Ticks()+reviewTicks, room-len(r.segments)
			l.sift(r)
			r.reread = r.reread || slices.ContainsFunc(r.segments, l.wantedBack)
		}
	}
}

func (l *Log) sift(r *record) {
	r.segments = slices.DeleteFunc(r.segments, func(s *set.Segment) bool {
		if l.live(s) {
			return false
		}
		if n := l.mesh.Chain().Settling(s); n != nil {
			if n.Height() > r.settled.Height() {
				r.settled = n
			}
			return true
		}
		if l.mesh.Clock().Trusted() && s.Expiry() <= l.mesh.Time() {
			r.expiry = max(r.expiry, s.Expiry())
			return true
		}
		return false
	})
}

// ClockSet has the records read again whose segments may not have expired after all.
func (l *Log) ClockSet() {
	for _, r := range l.records {
		r.reread = r.reread || r.expiry > l.mesh.Time()
	}
}

// trim lets go of the front of the log.
func (l *Log) trim() {
	now := l.read(l.mesh.Steady())
	ago := func(d time.Duration) uint64 { return now - min(now, uint64(d.Milliseconds())) }
	aged, dead := ago(item.MaxLifetime), ago(item.MaxLifetime+longestLead)
	needed := func(r *record) bool {
		// To builders whose clocks are ahead, the chain seems to stand. So with a chain, their word that an item has expired is not enough.
		return r.seq > aged || r.seq > dead && l.mesh.Chain().Exists() ||
			slices.ContainsFunc(r.segments, func(s *set.Segment) bool { return l.live(s) || r.seq > dead && s.Expiry() > l.mesh.Time() })
	}
	l.scanned = max(l.scanned, min(l.inherited, dead))
	end := l.last
	if l.scanned < l.inherited {
		end = l.scanned
	}
	for len(l.records) > 0 && l.records[0].seq <= end {
		if r := l.records[0]; r.writing || !l.decided(r) && needed(r) {
			end = r.seq - 1
			break
		}
		l.records[0], l.records = nil, l.records[1:]
	}
	l.through, l.lastFilled = max(l.through, end), max(l.lastFilled, l.inherited)
	idle := now >= l.last+uint64(l.cfg.Genesis.Tick().Of(markTicks).Milliseconds())
	if idle && l.told < l.lastFilled && len(l.underWay) == 0 {
		l.append(proof.Input{}, nil)
	}
}

// decided reports whether witnessed batches have ended all that a record has. One that is not witnessed may yet be replaced.
func (l *Log) decided(r *record) bool {
	chain := l.mesh.Chain()
	closed := r.expiry == 0 || chain.Witnessed() != nil && r.expiry <= chain.Witnessed().Head.Cleared()
	return len(r.segments) == 0 && closed && (r.settled == nil || chain.Firm(r.settled))
}
