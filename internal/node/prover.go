package node

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func (o Options) openProver() (proof.System, error) {
	switch {
	case o.Prover != nil:
		return o.Prover, nil
	case o.ProverSocket != "":
		return prover.Dial(o.Genesis, o.ProverSocket)
	case o.Genesis.System() != genesis.StandIn:
		return nil, fmt.Errorf("the proof system %q is not built in: give its prover with --prover-socket", o.Genesis.System())
	}
	return proof.NewStandIn(o.Genesis)
}

func (n *node) closeProver() {
	if remote, ok := n.prover.(*prover.Client); ok {
		_ = remote.Close() // fails only the second time
	}
}

// watchedProver counts a prover's failures, and says when they start and stop.
type watchedProver struct {
	proof.System
	log      *slog.Logger
	failures prometheus.Counter
	failing  atomic.Bool
}

func (p *watchedProver) note(err error) error {
	failed := proof.Failed(err)
	if failed {
		p.failures.Inc()
	}
	switch wasFailing := p.failing.Swap(failed); {
	case failed && !wasFailing:
		p.log.Error("the prover failed", "err", err)
	case !failed && wasFailing:
		p.log.Info("the prover works again")
	}
	return err
}

func (p *watchedProver) VerifyItem(id item.ID, pr proof.Proof) error {
	return p.note(p.System.VerifyItem(id, pr))
}

func (p *watchedProver) VerifyBundle(ids []item.ID, pr proof.Proof) error {
	return p.note(proof.VerifyItems(p.System, ids, pr))
}

func (p *watchedProver) Verify(s set.Statement, pr proof.Proof) error {
	return p.note(p.System.Verify(s, pr))
}

func (p *watchedProver) Bundle(parts []proof.Part) (proof.Part, error) {
	bundle, err := p.System.Bundle(parts)
	return bundle, p.note(err)
}

func (p *watchedProver) Fold(f proof.Fold) (proof.Proof, error) {
	folded, err := p.System.Fold(f)
	return folded, p.note(err)
}
