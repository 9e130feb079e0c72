package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/hops"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/report"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// reportFlags are the outputs that run and audit share.
type reportFlags struct {
	Report   string         `placeholder:"FILE" help:"Write the report as JSON."`
	HTML     string         `placeholder:"FILE" help:"Write the report as a page with plots."`
	Details  string         `placeholder:"FILE" help:"Write what helps to explain the result: the slowest items, the hops at which they lost their time, where the machines' cores went, and the nodes' metrics and warnings."`
	KnownBug []audit.Excuse `placeholder:"BUG:PERCENT" help:"Exit with 0 if the run fails only by these of the known issues, in at most this share of its requests (240, 700) or stories (241, 700). The verdict stays."`
	// Safety gives a verdict on starved cores; there is no gain to measure. It is off since it leaves promises 3 to 5 unjudged.
	// Give it where the cores are shared, as the gate does. See journal/gate.md.
	Safety bool `help:"Judge only what needs no deadline: nothing false, forked, invalid, included twice or lost from a disk."`
}

type targetFlag struct {
	Target *scenario.Target `enum:"fast,large" placeholder:"NAME" help:"Judge by this target in place of the scenario's: ${enum}. In a run, each builder then has a machine to itself."`
}

// onlyLate tells whoever knows that the cores were starved that the run has no verdict on timing.
const onlyLate = "Only verdicts on timing failed."

// audit checks the records, writes the reports, and fails if the run did.
func (f *reportFlags) audit(out io.Writer, records []*record.Record) error {
	check := audit.Check
	if f.Safety {
		check = audit.CheckSafety
	}
	result, err := check(records)
	if err == nil {
		err = errors.Join(
			report.WriteTable(out, result),
			writeTo(f.Report, func(w io.Writer) error { return report.WriteJSON(w, result) }),
			writeTo(f.HTML, func(w io.Writer) error { return report.WriteHTML(w, result) }),
			writeTo(f.Details, func(w io.Writer) error { return writeDetails(w, out, result, records) }),
		)
	}
	if err != nil {
		return exitError{err, usageStatus}
	}
	if result.Verdict == audit.Void {
		return errors.New("the run is void: " + result.ShortMachines.Void)
	}
	excused := result.Excused(f.KnownBug)
	if unexpected := result.Unexpected(excused...); result.KnownBug != nil {
		err = failedAsMarked(out, result.KnownBug, unexpected)
	} else if len(unexpected) > 0 {
		err = errors.New("the run failed its audit")
	} else if !result.Passed() {
		fmt.Fprintf(out, "Expected failure: bug %v.\n", excused)
	}
	if err != nil && !f.Safety && result.Mode == record.Processes {
		if safety, _ := audit.CheckSafety(records); safety.Passed() { // Check has accepted the records
			fmt.Fprintln(out, onlyLate)
		}
	}
	return err
}

// writeDetails also prints the short form of where a real run's time went.
func writeDetails(w, out io.Writer, result *audit.Result, records []*record.Record) error {
	tables, err := hops.Study(records)
	if err = errors.Join(err, report.WriteDetails(w, result, records)); err != nil || tables == nil {
		return err
	}
	return errors.Join(tables.Write(w), tables.WriteShort(out))
}

func failedAsMarked(out io.Writer, mark *knownbug.Mark, found []audit.Violation) error {
	if err := mark.Judge(audit.Misses(found)); err != nil {
		return err
	}
	fmt.Fprintf(out, "Expected failure: bug %d.\n", mark.Number)
	return nil
}

// writeTo does nothing if no path was given.
func writeTo(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var text bytes.Buffer
	if err := write(&text); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

type auditCmd struct {
	Records []string `arg:"" type:"existingfile" help:"The records of one run, from every machine."`
	reportFlags
	targetFlag
}

func (c *auditCmd) Run(k *kong.Context) error {
	records, err := record.ReadFiles(c.Records...)
	if err == nil && c.Target != nil {
		err = retarget(records, *c.Target)
	}
	if err != nil {
		return exitError{err, usageStatus}
	}
	return c.audit(k.Stdout, records)
}

func retarget(records []*record.Record, target scenario.Target) error {
	for _, r := range records {
		plan, err := scenario.Parse(r.Run.Scenario)
		if err == nil {
			plan, err = plan.WithTarget(target)
		}
		if err != nil {
			return fmt.Errorf("the record's scenario: %w", err)
		}
		r.Run.Scenario = plan.Source
	}
	return nil
}
