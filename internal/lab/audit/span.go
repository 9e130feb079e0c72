package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// excuse is why a pair's clock was restarted or stopped.
type excuse uint8

const (
	noExcuse excuse = iota
	relayDown
	builderDown
	cutOff
	repairing
	relayHostile
	builderHostile
	builderSlow
	diskLost
	scarce
	machineShort
	machineStolen
	includedFirst
	expiredFirst
	unobserved
	excuses
)

func (e excuse) String() string {
	return [...]string{
		"", "its relay was down", "the builder was down", "relay and builder were cut apart", "a new path had to be dialled",
		"its relay turned hostile", "the builder turned hostile", "the builder was slow, and not ready",
		"its relay's disk was lost", "a shortage began", "a machine was short", "a machine was stolen from",
		"included first", "expired first", "the run ended first",
	}[e]
}

// span is a stretch of time, until not included, in which something could not be expected.
type span struct {
	from, until record.Time
	why         excuse
	then        record.Time // if set, what a clock that it restarts allows
}

func spanOf(o *scenario.Outage, why excuse) span {
	return span{from: record.At(o.From), until: record.At(o.Until), why: why}
}

// without returns what is left of a span, when some of its parts, in order, are taken away.
func (s span) without(parts spans) (left spans) {
	for _, part := range append(slices.Clip(parts), span{from: s.until}) {
		if s.from < part.from {
			left = append(left, span{from: s.from, until: part.from, why: s.why})
		}
		s.from = part.until
	}
	return left
}

// spans may overlap.
type spans []span

// touch reports whether any span has a moment from first to last, both included.
func (list spans) touch(first, last record.Time) bool {
	return slices.ContainsFunc(list, func(s span) bool { return s.from <= last && s.until > first })
}

func (list spans) sorted() spans {
	slices.SortStableFunc(list, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	return list
}

// clock is a deadline that faults may have put off.
type clock struct {
	deadline record.Time // never, if one was not undone
	first    span        // the one that put it off first; its why is noExcuse if none did
}

// run starts a clock that allows limit. Each of the sorted spans that begins before
// the time is up restarts it at that span's end.
func (list spans) run(start, limit record.Time) clock {
	c := clock{deadline: after(start, limit)}
	for _, s := range list {
		if s.from > c.deadline {
			break
		}
		if restarted := after(s.until, cmp.Or(s.then, limit)); restarted > c.deadline {
			c.deadline = restarted
			if c.first.why == noExcuse {
				c.first = s
			}
		}
	}
	return c
}

// after adds d to a time that may be never.
func after(t, d record.Time) record.Time { return record.Time(min(int64(t)+int64(d), int64(never))) }
