package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fleet"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/place"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// readyPatience is how long a lone machine waits for its nodes: several times
	// what a node is allowed, since they all start at once.
	readyPatience = time.Minute
	// lead is the time from a lone machine's last ready node to Time 0, in which
	// the nodes learn of it and the observers index the items to come.
	lead        = time.Second
	leadPerItem = 10 * time.Microsecond
)

// Run runs this machine's share of the scenario, and passes its record to save. Once
// a node has been started there is always a record, whatever went wrong. No process
// or disk is left behind, except the disks at a power loss.
func Run(ctx context.Context, c Config, save func(*record.Record) error) error {
	if len(c.Hosts) == 0 && c.Port == 0 {
		ports, err := launch.ReservePorts((place.PortsPerNode + c.Plan.MostMoves()) * c.Plan.Network.Nodes())
		if err != nil {
			return err
		}
		defer ports.Release()
		c.Port = ports.First
	}
	m, err := newMachine(c)
	if err != nil {
		return err
	}
	defer m.http.CloseIdleConnections()
	if err := m.makeFolder(); err != nil {
		return err
	}
	defer os.RemoveAll(m.folder)
	m.say("%d of %d nodes run here, and need about %.1f of its %d cores",
		len(m.here.Nodes), m.Plan.Network.Nodes(), m.here.Need, m.here.Cores)

	m.probe = usage.Probe()
	launch.SlackenTimers()
	launchNodes := m.launchAtStartTime
	if m.alone() {
		launchNodes = m.launchAlone
	}
	s, nodes, failure := launchNodes(ctx)
	defer nodes.Kill()
	failure = s.play(ctx, nodes, failure)
	if err := save(s.finish(nodes, failure)); err != nil {
		return err
	}
	if failure != nil {
		return failure
	}
	return s.awaitPowerLoss(ctx)
}

func (m *machine) say(format string, args ...any) {
	fmt.Fprintf(m.Progress, "%s: %s\n", m.Plan.Name, fmt.Sprintf(format, args...))
}

// launchAlone starts the nodes, and fixes the start once they are ready.
func (m *machine) launchAlone(ctx context.Context) (*session, *fleet.Fleet, error) {
	began := time.Now()
	nodes, err := fleet.Launch(m.NodeCommand, m.members(0))
	if err == nil {
		patience, cancel := context.WithTimeout(ctx, readyPatience)
		defer cancel()
		if err = nodes.WaitReady(patience); err == nil {
			err = nodes.WaitLaunched(patience)
		}
	}
	if err != nil {
		return m.newSession(item.TimeOf(time.Now())), nodes, err
	}
	m.say("all were ready after %v", time.Since(began).Round(100*time.Millisecond))
	wait := lead + m.Plan.HeadStart(true)
	for range m.Plan.Sends() {
		wait += leadPerItem
	}
	return m.newSession(item.TimeOf(time.Now().Add(wait))), nodes, nil
}

// launchAtStartTime starts the nodes when the other machines do, so that the overlay
// forms once and is not first repaired around machines that are late. A node that
// then isn't ready in time fails the run without stopping it: the rest still
// shows how the network does.
func (m *machine) launchAtStartTime(ctx context.Context) (*session, *fleet.Fleet, error) {
	s := m.newSession(item.TimeOf(m.Start))
	at := -m.WarmUp
	for _, loss := range m.powerLosses() {
		if m.Resume && loss.From <= s.clock.Elapsed() {
			at = loss.Until
		}
	}
	switch late := s.clock.Elapsed(); {
	case late > m.Plan.End() && !m.Resume:
		return s, new(fleet.Fleet), fmt.Errorf("the start time was %v ago", late.Round(time.Second))
	case at == scenario.Never:
		return s, new(fleet.Fleet), errors.New("the scenario does not bring this machine back")
	case late < at:
		m.say("its nodes start in %v", (at - late).Round(time.Second))
	}
	if !s.clock.SleepUntil(ctx, at) {
		return s, new(fleet.Fleet), context.Cause(ctx)
	}
	nodes, err := fleet.Launch(m.NodeCommand, m.members(s.clock.Start()))
	return s, nodes, err
}

// nextPowerLoss returns the power loss that will end this process, if any will.
func (s *session) nextPowerLoss() *scenario.Outage {
	losses := s.powerLosses()
	next := slices.IndexFunc(losses, func(o scenario.Outage) bool { return !s.Resume || o.From > s.clock.Elapsed() })
	if next < 0 {
		return nil
	}
	return &losses[next]
}

// awaitPowerLoss keeps the nodes running, and accepting, until the operator cuts
// the power. The record is saved by then.
func (s *session) awaitPowerLoss(ctx context.Context) error {
	if s.powerLoss == nil {
		return nil
	}
	s.say("the record is saved: cut this machine's power, and then repeat the command with --resume")
	s.clock.SleepUntil(ctx, min(s.powerLoss.Until, s.Plan.End()+readyPatience))
	return errors.New("the power was not cut while the scenario said so")
}
