package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/load"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	readyPatience = time.Minute
	// grafting is the time from the last link to the first item: a heartbeat and a round trip.
	grafting = 1500 * time.Millisecond
	// idleConns keeps a client's connections to a busy relay open between sends.
	idleConns = 256
)

// child is a rival node's process, as its parent sees it.
type child struct {
	*launch.Process
	api    *client.Node
	stdin  io.WriteCloser
	stdout bytes.Buffer
}

// runRival runs a heat on a rival, and records it as the lab would a run of Tidewater.
func runRival(ctx context.Context, h heat, plan *scenario.Plan, executable string, port int) (*record.Record, error) {
	if port == 0 {
		ports, err := launch.ReservePorts(2 * plan.Network.Nodes())
		if err != nil {
			return nil, err
		}
		defer ports.Release()
		port = ports.First
	}
	s := spec{Heat: h, Port: port}
	rand.Read(s.Secret[:])
	clients := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: idleConns}}
	defer clients.CloseIdleConnections()

	var children []*child
	for s.Node = range plan.Network.Nodes() {
		c, err := start(executable, s, clients)
		if err != nil {
			return nil, err
		}
		defer c.Kill()
		children = append(children, c)
	}
	patience, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	for n, c := range children {
		if !c.AwaitReady(patience, c.api) {
			return nil, fmt.Errorf("node %d did not get all its links", n)
		}
	}
	rec, err := play(ctx, s, plan, children)
	if err != nil {
		return nil, err
	}
	return rec, collect(rec, children)
}

func start(executable string, s spec, clients *http.Client) (c *child, err error) {
	c = &child{api: client.NewNode("http://"+s.apiAddress(), clients)}
	cmd := exec.Command(executable, gossipNodeArg)
	cmd.Stdout, cmd.Stderr = &c.stdout, os.Stderr
	if c.stdin, err = cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if c.Process, err = launch.Start(cmd); err != nil {
		return nil, err
	}
	return c, json.NewEncoder(c.stdin).Encode(s)
}

// play sends the load, and waits until the last item's time is up.
func play(ctx context.Context, s spec, plan *scenario.Plan, children []*child) (*record.Record, error) {
	g, _, err := plan.Genesis(s.Secret, s.peerAddress)
	if err != nil {
		return nil, err
	}
	prover, err := proof.NewStandIn(g)
	if err != nil {
		return nil, err
	}
	items := scenario.NewItems(plan, g.Network(), s.Secret)
	items.Index(0) // derives the senders' names ahead of the run, as the lab does
	clock := record.NewClock(item.TimeOf(time.Now().Add(grafting)))
	generator := load.Generator{
		Plan: plan, Items: items, Prover: prover.Unmetered(), Clock: clock, Relays: map[genesis.Node]*client.Node{},
		Recorder: record.NewRecorder(record.Run{}, record.Machine{Cores: runtime.GOMAXPROCS(0)}),
	}
	for n, c := range children {
		generator.Relays[n] = c.api
		if err := json.NewEncoder(c.stdin).Encode(clock.Start()); err != nil {
			return nil, fmt.Errorf("telling node %d the start: %w", n, err)
		}
	}
	busy := make(chan []uint8, 1)
	go func() { busy <- watchMachine(ctx, clock, plan.End()) }()
	generator.Send(ctx)
	clock.SleepUntil(ctx, plan.End()+inTime)
	rec := generator.Recorder.Finish(clock.Now())
	rec.Machine.BusyPercent = <-busy
	return rec, ctx.Err()
}

func watchMachine(ctx context.Context, clock record.Clock, until time.Duration) (percents []uint8) {
	cores, _ := launch.Cores() // without them the machine reads as idle
	var last usage.MachineCPU
	for at := time.Duration(0); at <= until && clock.SleepUntil(ctx, at); at += time.Second {
		now := usage.ReadMachineCPU(cores)
		if at > 0 {
			busy, _ := now.PercentSince(last)
			percents = append(percents, busy)
		}
		last = now
	}
	return percents
}

// collect ends the nodes, and adds what they saw to the record.
func collect(rec *record.Record, children []*child) error {
	for _, c := range children {
		c.stdin.Close()
	}
	for n, c := range children {
		var seen observed
		err := c.Wait()
		if err == nil {
			err = json.Unmarshal(c.stdout.Bytes(), &seen)
		}
		if err != nil {
			return fmt.Errorf("node %d: %w", n, err)
		}
		rec.Samples = append(rec.Samples, seen.Samples...)
		if seen.Coverage != nil {
			rec.Coverage = append(rec.Coverage, seen.Coverage)
		}
	}
	return nil
}
