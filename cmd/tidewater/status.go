package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
)

type statusCmd struct {
	Nodes   []string      `arg:"" default:"127.0.0.1:7400" env:"TIDEWATER_API" help:"The nodes' API addresses or base URLs (${default})."`
	JSON    bool          `help:"Print each node's whole status as a line of JSON." xor:"form"`
	Links   bool          `help:"Also show each node's disk, and each link's round trip and queue." xor:"form"`
	Timeout time.Duration `default:"3s" help:"How long to wait for each node."`
}

func (statusCmd) Help() string { return "It exits with 0 only if every node is ready." }

func (c *statusCmd) Run(ctx context.Context, k *kong.Context) error {
	table := tabwriter.NewWriter(k.Stdout, 0, 0, 2, ' ', 0)
	if !c.JSON {
		fmt.Fprintln(table, "API\tNODE\tSHARD\tNETWORK\tVERSION\tHEALTHY LINKS\tINPUTS\tSTANDBYS\tPENDING\tHEIGHT\tSKIPPED TICKS\tCLOCK\tSTATE")
	}
	ready, details := 0, new(strings.Builder)
	for _, address := range c.Nodes {
		status, err := c.ask(ctx, address)
		if status.Ready {
			ready++
		}
		if status.Slow != "" && !c.JSON {
			fmt.Fprintf(details, "\n%s %d is slow: %s\n", status.Role, status.Index, status.Slow)
		}
		if c.Links && err == nil {
			describePace(details, status)
		}
		switch {
		case !c.JSON:
			printStatus(table, shown(address), status, err)
		case err != nil:
			k.Errorf("%s: %v", shown(address), err)
		default:
			if err := json.NewEncoder(k.Stdout).Encode(status); err != nil {
				return err
			}
		}
	}
	fmt.Fprint(table, details)
	if err := table.Flush(); err != nil || ready == len(c.Nodes) {
		return err
	}
	return fmt.Errorf("%d of %d nodes are ready", ready, len(c.Nodes))
}

func (c *statusCmd) ask(ctx context.Context, address string) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return client.NewNode(address, nil).Status(ctx)
}

func printStatus(table io.Writer, address string, s client.Status, err error) {
	if err != nil {
		state := fmt.Sprint("no answer: ", err)
		if problem := client.AsProblem(err); problem != nil && problem.Refused() {
			state = "not ready: " + problem.Detail
		}
		fmt.Fprintf(table, "%s\t\t\t\t\t\t\t\t\t\t\t\t%s\n", address, state)
		return
	}
	healthy, shard, state := 0, "all", "ready"
	if s.Shard != nil {
		shard = fmt.Sprint(*s.Shard)
	}
	for _, link := range s.Links {
		if link.State == "healthy" {
			healthy++
		}
	}
	if !s.Ready {
		state = "not ready: " + s.NotReady
	} else if s.Chain != nil && s.Chain.NotVoting != "" {
		state = "ready, but not voting: " + s.Chain.NotVoting
	}
	if c := s.Chain; c != nil && c.LostHeight > 0 {
		state += fmt.Sprintf("; batch %d was lost", c.LostHeight)
	}
	if c := s.Chain; c != nil && c.LostUntil > 0 {
		state += fmt.Sprintf(", and until its notice turns up no item that expires by %s is included", time.UnixMilli(int64(c.LostUntil)).UTC().Format(time.RFC3339))
	}
	if c := s.Chain; c != nil && c.Missing > 0 {
		state += fmt.Sprintf("; it lacks %d batches", c.Missing)
	}
	if c := s.Chain; c != nil && c.Halt != nil {
		state += "; " + c.Halt.String()
	}
	if c := s.Chain; c != nil && c.NotFinal != "" && (c.Halt == nil || c.Halt.Detail != c.NotFinal) {
		state += "; " + c.NotFinal
	}
	if c := s.Chain; c != nil && c.Unsure != "" {
		state += "; " + c.Unsure
	}
	if s.Upstream != "" && s.Ready {
		state += "; it follows " + s.Upstream
	}
	if s.Shedding != "" {
		state += "; " + s.Shedding
	}
	if s.Unreachable != "" {
		state += "; " + s.Unreachable
	}
	if s.Damage > 0 {
		state += "; " + describeDamage(s)
	}
	if len(s.BannedBy) > 0 {
		last := slices.MaxFunc(s.BannedBy, func(a, b client.Ban) int { return cmp.Compare(a.Until, b.Until) })
		state += fmt.Sprintf("; banned by %d of its peers, the last until %s, for: %s", len(s.BannedBy), utc(last.Until), last.Reason)
	}
	if len(s.Twins) > 0 {
		state += fmt.Sprintf("; two processes have the key of node %v", s.Twins)
	}
	fmt.Fprintf(table, "%s\t%s %d\t%s\t%v\t%s, protocol %d\t%d of %d\t%s\t%s\t%d\t%d\t%d of %d\t%s\t%s\n",
		address, s.Role, s.Index, shard, s.Network, s.Version, s.Protocol, healthy, len(s.Links),
		relaysUsedAs("input", s), relaysUsedAs("standby", s), s.Items, s.Height, s.Skipped, s.Ticks, s.Clock, state)
}

// describeDamage gives no total, since a relay can count only the lost items whose stories it still has.
func describeDamage(s client.Status) string {
	switch {
	case s.Role != "relay":
		return "its disk was damaged"
	case s.Lost == 0:
		return "its disk was damaged, old or empty, and it can't tell which items are lost"
	}
	return fmt.Sprintf("its disk was damaged, old or empty, and %d items or more may be lost", s.Lost)
}

// relaysUsedAs names a relay's few, and counts a builder's hundred.
func relaysUsedAs(use string, s client.Status) string {
	var relays []string
	for _, link := range s.Links {
		if link.Use == use {
			relays = append(relays, fmt.Sprint(link.Peer))
		}
	}
	switch {
	case relays == nil:
		return "-"
	case s.Role == "builder":
		return fmt.Sprint(len(relays), " feeds")
	}
	return strings.Join(relays, ",")
}

// describePace writes a table. A peer's number is its place in the roster: the relays from 0, and then the builders.
func describePace(table io.Writer, s client.Status) {
	fmt.Fprintf(table, "\n%s %d", s.Role, s.Index)
	if d := s.Disk; d != nil {
		fmt.Fprintf(table, ": syncs take %.1f ms; %.1f of %.1f GB are free", d.SyncMs, float64(d.FreeBytes)/1e9, float64(d.SizeBytes)/1e9)
	}
	if s.Role == "relay" {
		fmt.Fprintf(table, "; %d of its items were included, and %d expired", s.Included, s.Expired)
	}
	fmt.Fprintln(table, "\nPEER\tUSE\tROUND TRIP\tLEAST\tQUEUE\tRESENT\tTCP\tSTATE")
	for _, link := range s.Links {
		if link.Slow {
			link.State += ", slow"
		}
		fmt.Fprintf(table, "%d\t%s\t%.1f ms\t%.1f ms\t%d KB\t%.1f%%\t%s\t%s\n",
			link.Peer, link.Use, link.RoundTripMs, link.LeastRoundTripMs, link.QueueBytes/1000, 100*link.ResentShare, cmp.Or(link.Control, "-"), link.State)
	}
}
