package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

// subject is the node under test: the ordinary relay or builder command, in a
// process of its own. Its CPU time and memory are asked of the kernel.
type subject struct {
	*launch.Process
	pid int
	api *client.Node
	log string
}

func startSubject(cfg Config, g *genesis.Genesis, self genesis.Node, dir, api string) (*subject, error) {
	genesisFile, keyFile, logFile := filepath.Join(dir, "genesis.json"), filepath.Join(dir, "key"), filepath.Join(dir, "log")
	if err := errors.Join(g.Save(genesisFile), keyOf(self).Save(keyFile)); err != nil {
		return nil, err
	}
	log, err := os.Create(logFile)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	args := []string{"relay"}
	if !g.IsRelay(self) {
		args = []string{"builder", "--keep-batches", strconv.Itoa(keptBatches)}
	}
	cmd := exec.Command(cfg.Binary, append(args, "--genesis", genesisFile, "--key", keyFile,
		"--dir", filepath.Join(dir, "data"), "--api", api, "--cores", strconv.Itoa(cfg.Cores), "--pprof")...)
	cmd.Stderr = log
	process, err := launch.Start(cmd)
	if err != nil {
		return nil, err
	}
	return &subject{Process: process, pid: cmd.Process.Pid, api: client.NewNode(api, nil), log: logFile}, nil
}

// cpu is the time that all of the process's threads have run, in the kernel too.
func (s *subject) cpu() (time.Duration, error) {
	const schedulerClock = 2 // as in clock_getcpuclockid(3)
	var ts unix.Timespec
	if err := unix.ClockGettime(int32(^s.pid<<3|schedulerClock), &ts); err != nil {
		return 0, fmt.Errorf("read another process's CPU time, as only Linux allows: %w", err)
	}
	return time.Duration(ts.Nano()), nil
}

// peakRSS is the most memory that the process has ever had resident, in bytes.
func (s *subject) peakRSS() (float64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.pid))
	if err != nil {
		return 0, err
	}
	kib, err := numberAfter("VmHWM:", status)
	return kib * 1024, err
}

// A reading is some of the subject's own metrics, in seconds. An older build lacks the last three.
type reading struct {
	prover, loopBusy     float64
	loopCPU, longestStep float64
	longestEvent         string
}

var byEvent = regexp.MustCompile(`(?m)^tidewater_(loop_cpu_seconds_total|longest_step_seconds)\{event="(.*)"\} (\S+)`)

func (s *subject) read(ctx context.Context) (r reading, err error) {
	metrics, err := s.api.Metrics(ctx)
	if err != nil {
		return r, err
	}
	for _, series := range byEvent.FindAllStringSubmatch(string(metrics), -1) {
		switch value, _ := strconv.ParseFloat(series[3], 64); {
		case series[1] == "loop_cpu_seconds_total":
			r.loopCPU += value
		case value > r.longestStep:
			r.longestStep, r.longestEvent = value, series[2]
		}
	}
	if r.loopBusy, err = numberAfter("tidewater_step_seconds_sum", metrics); err != nil {
		return r, err
	}
	r.prover, err = numberAfter("tidewater_prover_seconds_total", metrics)
	return r, err
}

func numberAfter(label string, text []byte) (float64, error) {
	found := regexp.MustCompile(`(?m)^` + label + `\s+(\S+)`).FindSubmatch(text)
	if found == nil {
		return 0, fmt.Errorf("the node reports no %s", label)
	}
	return strconv.ParseFloat(string(found[1]), 64)
}
