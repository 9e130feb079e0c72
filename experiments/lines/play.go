//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	nearest, farthest = 20 * time.Millisecond, 200 * time.Millisecond
	warmUp            = 12 * time.Second
)

type play struct {
	Line
	Sites    int      `default:"8" help:"They lie in a row, with round trips from 20 ms for neighbours to 200 ms for the ends."`
	Logs     string   `help:"Keep the nodes' logs in this folder."`
	Binary   string   `arg:"" help:"A build of tidewater."`
	Scenario string   `arg:""`
	Audit    []string `arg:"" optional:"" passthrough:"" help:"Flags for the audit."`
}

// position has the hosts alternate between the ends of the row, so that the first few, which get the builders, are far apart.
func (p *play) position(host int) int {
	if host%2 == 0 {
		return host / 2
	}
	return p.Sites - 1 - host/2
}

func (p *play) Run() error {
	if p.Sites < 3 || p.Sites > 250 {
		return fmt.Errorf("--sites is %d, want 3 to 250", p.Sites)
	}
	sites := p.connect(p.Sites, func(a, b int) time.Duration {
		a, b = p.position(a), p.position(b)
		return nearest + (farthest-nearest)*time.Duration(max(a-b, b-a)-1)/time.Duration(p.Sites-2)
	})
	folder := must(os.MkdirTemp("", "lines"))
	defer os.RemoveAll(folder)
	var hosts, records []string
	for i, s := range sites {
		hosts, records = append(hosts, s.address.String()), append(records, filepath.Join(folder, fmt.Sprint(i, ".record")))
	}
	start := time.Now().Add(warmUp + 2*time.Second).Unix()
	var runs []*exec.Cmd
	for i, s := range sites {
		run := command(p.Binary, "run", p.Scenario, "--outside=round-trip", "--overcommit", "--cores=2", "--hosts="+strings.Join(hosts, ","),
			fmt.Sprint("--index=", i), fmt.Sprint("--start=", start), fmt.Sprint("--warm-up=", warmUp), "--record="+records[i], "--logs="+p.Logs)
		s.do(func() { check(run.Start()) })
		runs = append(runs, run)
	}
	var failures error
	for _, run := range runs {
		failures = errors.Join(failures, run.Wait())
	}
	return errors.Join(failures, command(p.Binary, append(append([]string{"audit"}, records...), p.Audit...)...).Run())
}
