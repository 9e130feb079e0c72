package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/place"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/runner"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// clientsGCPercent suits a process that plays clients: they make much garbage, beside a small heap.
const clientsGCPercent = 400

type runCmd struct {
	Scenario string `arg:"" type:"existingfile" help:"The scenario file."`
	reportFlags
	targetFlag
	Record   string        `placeholder:"FILE" help:"Keep what this machine observed, for 'tidewater audit'."`
	Seed     *uint64       `placeholder:"N" help:"Use this seed in place of the file's."`
	Until    time.Duration `placeholder:"TIME" help:"Run a short heat: stop the load at this time, and leave out what would begin later."`
	Simulate bool          `xor:"where" help:"Run the same protocol code in virtual time."`
	simulateFlags

	Dir      string `group:"Real processes" placeholder:"DIR" help:"Where the nodes' disks go during the run; by default, with temporary files."`
	Logs     string `group:"Real processes" placeholder:"DIR" help:"Keep the nodes' logs in this folder."`
	Profiles string `group:"Real processes" placeholder:"DIR" help:"Keep CPU profiles in this folder: of each builder, and on the first machine of two relays and of the lab."`
	Port     int    `group:"Real processes" xor:"port" placeholder:"N" help:"The first port, two for each node; by default, free ones are found."`
	// Overcommit plays a scenario on too few cores; there is no gain to measure. It is off since lateness then says nothing
	// of the system. Give it when only safety is in question. See journal/lab.md.
	Overcommit bool `group:"Real processes" help:"Run even if the scenario is estimated to need more cores than there are."`
	DryRun     bool `group:"Real processes" help:"Only show where the nodes would run, and whether they fit."`

	Hosts   []string      `group:"Many machines" xor:"where,port" placeholder:"NAME[:PORT][/CORES]" help:"Every machine of the run, in the same order on each. Ports start at 9000."`
	Cores   int           `group:"Many machines" placeholder:"N" help:"The cores of each host that doesn't state them, or of each of --machines."`
	Index   int           `group:"Many machines" placeholder:"N" help:"This machine's place among the hosts, from 0."`
	Start   startTime     `group:"Many machines" placeholder:"TIME" help:"When the scenario starts, the same on each: Unix seconds, or RFC 3339."`
	WarmUp  time.Duration `group:"Many machines" default:"20s" help:"How long before that the nodes start (${default})."`
	Outside []string      `group:"Many machines" enum:"power-loss,partition,one-way,delay,round-trip" placeholder:"KIND" help:"What you apply yourself, to whole machines: ${enum}."`
	Resume  bool          `group:"Many machines" help:"After a power loss, bring this machine's nodes back on their disks."`
}

func (runCmd) Help() string {
	return `Exits with 0 if every promise and expectation held, 1 if not, and 2 if it could not run.
A scenario that is marked with a known_bug exits with 0 only if it fails as the mark says.

On many machines, start the same command on each, with its own --index, and then audit the records:

    tidewater run rated.toml --hosts a,b,c --cores 8 --index 0 --start 1800000000 --record 0.record
    tidewater audit *.record --report rated.json`
}

// startTime is a time written as Unix seconds or in RFC 3339.
type startTime struct{ at time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *startTime) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		t.at = time.Unix(seconds, 0)
		return nil
	}
	return t.at.UnmarshalText(text)
}

func (c *runCmd) Validate() error {
	switch many := len(c.Hosts) > 0; {
	case many && !c.DryRun && (c.Start.at.IsZero() || c.Record == ""):
		return errors.New("--hosts needs --start and --record")
	case len(c.Hosts) > 1 && !reflect.ValueOf(c.reportFlags).IsZero():
		return errors.New("one machine of several can't report on the run: give the records to 'tidewater audit'")
	case !many && (!c.Start.at.IsZero() || c.Resume):
		return errors.New("--start and --resume need --hosts")
	}
	return c.validate(c.Simulate, c.Cores)
}

func (c *runCmd) Run(ctx context.Context, k *kong.Context) error {
	rec, err := c.observe(ctx, k)
	var verdict error
	if rec != nil && len(c.Hosts) <= 1 {
		verdict = c.audit(k.Stdout, []*record.Record{rec})
	}
	if err != nil {
		return exitError{err, usageStatus}
	}
	return verdict
}

// observe runs the scenario. A run that fails may still have a record.
func (c *runCmd) observe(ctx context.Context, k *kong.Context) (rec *record.Record, err error) {
	plan, err := scenario.ReadFile(c.Scenario)
	if err == nil && c.Seed != nil {
		plan, err = plan.WithSeed(*c.Seed)
	}
	if err == nil && c.Until != 0 {
		plan, err = plan.Until(c.Until)
	}
	if err == nil && c.Target != nil {
		plan, err = plan.WithTarget(*c.Target)
	}
	// A run is too long to find out only at its end that its results have nowhere to go.
	for _, path := range []string{c.Record, c.Report, c.HTML, c.Details} {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755))
	}
	if err != nil {
		return nil, err
	}
	if c.Simulate {
		if rec, err = c.simulate(ctx, plan, c.Cores, k); err != nil {
			return nil, err
		}
		return rec, c.save(k.Stdout, rec)
	}
	config, err := c.config(plan, k.Stderr)
	if err != nil {
		return nil, err
	}
	if c.DryRun {
		return nil, config.Explain(k.Stdout)
	}
	debug.SetGCPercent(clientsGCPercent)
	err = runner.Run(ctx, config, func(r *record.Record) error {
		rec = r
		return c.save(k.Stdout, r)
	})
	return rec, err
}

func (c *runCmd) config(plan *scenario.Plan, progress io.Writer) (runner.Config, error) {
	self, err := os.Executable()
	config := runner.Config{
		Plan: plan, Index: c.Index, Start: c.Start.at, WarmUp: c.WarmUp, Port: c.Port,
		Outside: c.Outside, Resume: c.Resume, Overcommit: c.Overcommit,
		Dir: c.Dir, Logs: c.Logs, Profiles: c.Profiles, NodeCommand: []string{self, "lab-node"}, Progress: progress,
	}
	if c.Dir == "" {
		config.Dir = os.TempDir()
	}
	for _, text := range c.Hosts {
		host, err := place.ParseHost(text, c.Cores)
		if err != nil {
			return config, err
		}
		config.Hosts = append(config.Hosts, host)
	}
	return config, err
}

func (c *runCmd) save(out io.Writer, r *record.Record) error {
	path := c.Record
	if path == "" {
		return nil
	}
	if c.Resume {
		// The record from before the power loss is needed too.
		path = fmt.Sprintf("%s.%d", path, r.Machine.End/record.Second)
	}
	if err := record.WriteFile(path, r); err != nil {
		return err
	}
	fmt.Fprintln(out, "Wrote", path)
	return nil
}

// labNodeCmd is how run starts its nodes.
type labNodeCmd struct{}

func (labNodeCmd) Run(ctx context.Context) error {
	return labnode.Run(ctx, os.Stdin, os.Stdout, slog.New(slog.NewTextHandler(os.Stderr, nil)))
}
