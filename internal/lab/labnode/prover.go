package labnode

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/proof"
)

// A payment is what a prover in its own process writes for each operation, before it answers.
type payment struct {
	Charged, Used time.Duration
	Check         bool
}

// serveProver is the whole work of a process whose Spec has a socket.
func serveProver(ctx context.Context, spec Spec, g *genesis.Genesis, standIn *proof.StandIn, out io.Writer) error {
	l, err := prover.Listen(spec.ProverAt)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	payments := json.NewEncoder(out)
	node.TuneProver(spec.Cores)
	return prover.Serve(ctx, l, g.Network(), prover.Titled(g, standIn.Watched(func(operation func() time.Duration) {
		p := timed(operation, standIn.Profile())
		mu.Lock()
		defer mu.Unlock()
		_ = payments.Encode(p) // or the audit finds it unpaid
	})))
}

// keepProver runs the node's prover as a child, which dies with it. It kills that when
// the plan says, and starts it again at once, as a supervisor would.
func (s *subject) keepProver(ctx context.Context, spec Spec, log *slog.Logger) error {
	child, err := s.startProver(spec)
	for _, at := range s.plan.ProverKills(s.self) {
		if err == nil && at > s.planTime(time.Now()) && s.await(ctx, at) {
			child.Kill()
			log.Warn("the lab killed the prover")
			child, err = s.startProver(spec)
		}
	}
	if err != nil {
		return err
	}
	select {
	case <-child.Done():
		return fmt.Errorf("the prover ended by itself: %w", child.Wait())
	case <-ctx.Done():
		child.Kill()
		return nil
	}
}

// await waits for a time of the plan, whose start may not be fixed yet.
func (s *subject) await(ctx context.Context, at time.Duration) bool {
	const poll = 100 * time.Millisecond
	for left := poll; left > 0; left = at - s.planTime(time.Now()) {
		if !wait.For(ctx, min(left, poll)) {
			return false
		}
	}
	return true
}

// startProver starts this very command again, with a Spec that makes it a prover.
func (s *subject) startProver(spec Spec) (*launch.Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	described, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	payments, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer out.Close()
	go func() {
		defer payments.Close()
		for decoder, p := json.NewDecoder(payments), (payment{}); decoder.Decode(&p) == nil; {
			s.meters.prover.add(p)
		}
	}()
	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(described), out, os.Stderr
	return launch.Start(cmd)
}
