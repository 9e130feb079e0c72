package labnode

import (
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/shaper"
)

// RoundTrips stands for a scenario's round trips in Outside.
const RoundTrips = "round-trip"

// Outside lists the kinds of fault that the operator applies, and the lab must not.
type Outside []string

// Has reports whether the operator applies a kind of fault.
func (o Outside) Has(kind scenario.FaultKind) bool { return slices.Contains(o, string(kind)) }

// Inside returns what is left of a plan for the lab to apply.
func (o Outside) Inside(plan *scenario.Plan) *scenario.Plan {
	inside := *plan
	inside.Outages = slices.DeleteFunc(slices.Clone(plan.Outages), func(f scenario.Outage) bool { return o.Has(f.Kind) && f.Change == nil })
	if o.Has(RoundTrips) {
		inside.Network.RoundTrip = nil
	}
	return &inside
}

// forever is how long bytes stall at a cut that never heals: longer than any run.
const forever = 1000 * time.Hour

func (s *subject) shapers(g *genesis.Genesis) *shaper.End {
	end := &shaper.End{Self: s.self, Nodes: make(map[string]int, g.Nodes()), Meter: s.meter}
	for n := range g.Nodes() {
		end.Nodes[g.Member(n).Address] = n
	}
	onNetwork := func(o scenario.Outage) bool {
		return o.Kind == scenario.Partition || o.Kind == scenario.OneWay || o.Kind == scenario.Delay
	}
	if s.plan.Network.RoundTrip != nil || slices.ContainsFunc(s.plan.Outages, onNetwork) {
		end.Arrival = func(from, to int, sent time.Time) time.Time {
			at := s.planTime(sent)
			return sent.Add(min(s.plan.Arrival(from, to, at), forever) - at)
		}
	}
	if slices.ContainsFunc(s.plan.Outages, func(o scenario.Outage) bool { return o.Kind == scenario.Line && o.Hits(s.self) }) {
		end.Down = shaper.NewThrottle(func() float64 { return s.condition().Line.Down })
		end.Up = shaper.NewThrottle(func() float64 { return s.condition().Line.Up })
	}
	return end
}

func (s *subject) condition() scenario.Condition {
	return s.plan.Condition(s.self, s.planTime(time.Now()))
}

func (s *subject) wall() time.Time { return time.Now().Round(0).Add(s.condition().Skew) }

// disk fails whatever needs room while it is full. Reading and deleting still work. While it is slow, syncs wait.
func (s *subject) disk() vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpFilePreallocate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			if s.condition().DiskFull {
				return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
			}
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			time.Sleep(s.condition().SlowSync)
		}
		return nil
	}))
}
