package runner

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
)

// profile takes CPU profiles for as long as there is load, and heap profiles three quarters through it. Profiles only explain
// a run, so one that is missing, as a killed node's will be, does not fail it.
func (s *session) profile(ctx context.Context) {
	if s.Profiles == "" || !s.clock.SleepUntil(ctx, 0) {
		return
	}
	var taking sync.WaitGroup
	defer taking.Wait()
	take := func(name string, write func(io.Writer) error) {
		taking.Go(func() {
			if err := writeFile(filepath.Join(s.Profiles, name), write); err != nil {
				s.say("there is no profile of %s: %v", name, err)
			}
		})
	}
	// Every builder and gateway has one. Other relays are much alike, so the first machine's first and last stand for them.
	relays, _ := slices.BinarySearch(s.here.Nodes, s.Plan.Network.Relays)
	gateways := s.Plan.Gateways()
	for i, n := range s.here.Nodes {
		if s.Plan.IsBuilder(n) || gateways[n] > 0 || s.Index == 0 && (i == 0 || i == relays-1) {
			for name, p := range s.periods() {
				take(s.fileName(n)+name+".pprof", func(w io.Writer) error {
					s.clock.SleepUntil(ctx, p.from)
					seconds := max(1, (p.until-s.clock.Elapsed()).Round(time.Second)/time.Second)
					return s.profileNode(ctx, n, fmt.Sprintf("profile?seconds=%d", seconds), w)
				})
			}
			take(s.fileName(n)+".heap", func(w io.Writer) error {
				s.clock.SleepUntil(ctx, s.Plan.End()*3/4)
				return s.profileNode(ctx, n, "heap", w)
			})
		}
	}
	if s.Index == 0 {
		take("lab.pprof", func(w io.Writer) error { return s.profileLab(ctx, w) })
	}
}

type period struct{ from, until time.Duration }

// periods gives the recovery from the last fault a profile of its own, which the nodes that return then have too.
func (s *session) periods() map[string]period {
	const (
		pause    = 2 * time.Second // for one profile to end, and for a node to listen
		recovery = 30 * time.Second
	)
	for _, step := range slices.Backward(s.Plan.Steps()) {
		if step.Undo && step.At+pause < s.Plan.End() {
			return map[string]period{"": {0, step.At}, "-recovering": {step.At + pause, min(step.At+recovery, s.Plan.End())}}
		}
	}
	return map[string]period{"": {0, s.Plan.End()}}
}

func (s *session) profileNode(ctx context.Context, n genesis.Node, profile string, w io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, "GET", fmt.Sprintf("http://%s/debug/pprof/%s", s.layout.APIAddress(n), profile), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+labnode.Token)
	response, err := s.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s", response.Status)
	}
	_, err = io.Copy(w, response.Body)
	return err
}

func (s *session) profileLab(ctx context.Context, w io.Writer) error {
	if err := pprof.StartCPUProfile(w); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	s.clock.SleepUntil(ctx, s.Plan.End())
	return nil
}

// writeFile leaves no file if write fails.
func writeFile(path string, write func(io.Writer) error) error {
	var data bytes.Buffer
	if err := write(&data); err != nil {
		return err
	}
	return os.WriteFile(path, data.Bytes(), 0o644)
}
