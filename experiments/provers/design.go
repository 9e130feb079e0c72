package main

import (
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// halfTickFoldMs lets a proof reach most peers before their turn, half a tick later.
	halfTickFoldMs = 170
	// longFoldMs has time for every peer's proof, even on the laptop.
	longFoldMs = 1200
)

// design is how a contestant differs from the default network.
type design struct {
	lockstep bool
	foldMs   int
	shape    func(*genesis.Genesis) overlay.Shape
	wrap     func(core.Config, core.Machine) core.Machine
}

var designs = map[string]design{
	"mesh":          {},
	"random-phases": {shape: newRandomPhases},
	"few-inputs":    {foldMs: halfTickFoldMs},
	"lockstep":      {lockstep: true},
	"long-folds":    {foldMs: longFoldMs}, // pass-on's control: silent until its fold ends
	"pass-on":       {foldMs: longFoldMs, wrap: passOn},
}

// randomPhases is the rings, with each node ticking whenever it likes.
type randomPhases struct {
	overlay.Shape
	seed uint64
}

func newRandomPhases(g *genesis.Genesis) overlay.Shape {
	return randomPhases{overlay.NewLayout(g), g.Seed}
}

func (r randomPhases) Phase(self genesis.Node) time.Duration {
	ms := rand.New(rand.NewPCG(r.seed, uint64(self))).Int64N(set.DefaultTick.Milliseconds())
	return time.Duration(ms) * time.Millisecond
}
