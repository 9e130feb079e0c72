// Package runner runs one machine's share of a scenario on real processes, and
// returns that machine's record.
//
// The machines of a run have nothing in common but the scenario, the list of hosts
// and the start time. From those each works out the keys, the layout, its clients'
// sends and its nodes' faults. None takes commands from another, so none has to be
// up for the others to go on.
package runner

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/place"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Config describes a run, and this machine's place in it.
type Config struct {
	Plan *scenario.Plan
	// Hosts is empty for a run on this machine alone, over loopback.
	Hosts []place.Host
	Index int // of this machine among Hosts
	// Start is Time 0 of a run on Hosts. A lone machine starts when its nodes are ready.
	Start time.Time
	// WarmUp is how long before Start all machines start their nodes.
	WarmUp time.Duration
	// Port is a lone machine's first port, or 0 to find free ones.
	Port int

	Outside labnode.Outside
	// Resume brings the nodes back on the disks in Dir after a power loss.
	Resume bool
	// Overcommit runs a scenario that is estimated not to fit.
	Overcommit bool

	// Dir is where the run makes a folder for its nodes' disks, and removes it.
	Dir string
	// Logs is a folder for the nodes' logs. Without one they go with the disks.
	Logs string
	// Profiles, if set, is a folder for CPU profiles.
	Profiles string
	// NodeCommand starts a lab node.
	NodeCommand []string
	Progress    io.Writer
}

// tooFull is where a scenario is refused. The estimate is rough, so it is above 1.
const tooFull = 1.25

// place checks that the hosts can apply the scenario as it is written, and places its nodes.
func (c *Config) place() (*place.Layout, error) {
	hosts := c.Hosts
	if len(hosts) == 0 {
		hosts = []place.Host{{Name: "127.0.0.1", Port: c.Port, Cores: runtime.GOMAXPROCS(0)}}
	}
	if c.Index < 0 || c.Index >= len(hosts) {
		return nil, fmt.Errorf("--index is %d, and the hosts are numbered 0 to %d", c.Index, len(hosts)-1)
	}
	if !c.Outside.Has(scenario.PowerLoss) && slices.ContainsFunc(c.Plan.Outages, losesPower) {
		return nil, errors.New("a process can't cut its machine's power: run the scenario with --simulate, " +
			"or on several --hosts with --outside power-loss, and cut it yourself")
	}
	if (c.Plan.Network.SlowStart || c.Plan.Network.LossPercent > 0) && !c.Outside.Has(labnode.RoundTrips) {
		return nil, errors.New("TCP does not feel the round trips that the lab adds: run a scenario with slow_start or loss_percent with --simulate, or with --outside round-trip")
	}
	layout, err := place.New(c.Plan, hosts, c.outsideOutages())
	if err != nil {
		return nil, err
	}
	for o := range c.Plan.OutagesOf(scenario.Starve) {
		if machines := layout.MachinesOf(o.Nodes); len(machines) > 1 {
			return nil, fmt.Errorf("the nodes that starve at %v are on %d hosts, which can't share cores: run the scenario on one, or with --simulate",
				o.From, len(machines))
		}
	}
	return layout, nil
}

func (c *Config) checkFit(layout *place.Layout) error {
	if m := layout.Fullest(); m.Fullness() > tooFull && !c.Overcommit {
		total := 0.0
		for _, need := range layout.Need {
			total += need
		}
		return fmt.Errorf("the scenario does not fit: it needs about %.0f cores in all, and %.1f on %s, which has %d; "+
			"use more or larger --hosts, or --simulate, or try it anyway with --overcommit", total, m.Need, m.Name, m.Cores)
	}
	return nil
}

// outsideOutages lists the faults that the operator has to apply.
func (c *Config) outsideOutages() []scenario.Outage {
	return slices.DeleteFunc(slices.Clone(c.Plan.Outages), func(o scenario.Outage) bool { return !c.Outside.Has(o.Kind) })
}

func losesPower(o scenario.Outage) bool { return o.Kind == scenario.PowerLoss }

// Explain shows what each host would run and what the operator would have to
// apply, and fails if the scenario could not be run.
func (c *Config) Explain(w io.Writer) error {
	layout, err := c.place()
	if err != nil {
		return err
	}
	for i, m := range layout.Machines {
		firstBuilder, _ := slices.BinarySearch(m.Nodes, c.Plan.Network.Relays)
		fmt.Fprintf(w, "host %d (%s): %d relays and %d builders, which need about %.1f of its %d cores\n",
			i, m.Name, firstBuilder, len(m.Nodes)-firstBuilder, m.Need, m.Cores)
	}
	for _, line := range c.describeOutside(layout) {
		fmt.Fprintln(w, line)
	}
	return c.checkFit(layout)
}

// describeOutside says what the operator has to apply, and to which machines.
func (c *Config) describeOutside(layout *place.Layout) []string {
	var lines []string
	if c.Outside.Has(labnode.RoundTrips) && c.Plan.Network.RoundTrip != nil {
		lines = append(lines, fmt.Sprintf("applied from outside: round trips of %v", c.Plan.Network.RoundTrip))
	}
	if loss := c.Plan.Network.LossPercent; loss > 0 {
		lines = append(lines, fmt.Sprintf("applied from outside: a loss of %v%% of packets, each way", loss))
	}
	for _, o := range c.outsideOutages() {
		until := "for good"
		if o.Until != scenario.Never {
			until = fmt.Sprint("until ", o.Until)
		}
		lines = append(lines, fmt.Sprintf("applied from outside: %s on hosts %v, from %v %s", o.Kind, layout.MachinesOf(o.Nodes), o.From, until))
	}
	return lines
}
