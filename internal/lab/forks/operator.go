package forks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
)

// A Procedure is what operators did to end a halt.
type Procedure string

const (
	choseChain Procedure = "chose one of two chains"
	gaveUp     Procedure = "gave up on the hostile builders"
	released   Procedure = "released the locks"
)

// operate does what docs/operations.md says about a halt, going by what the honest nodes say of
// it. It has no power over the hostile ones. It returns what it did, or "" if nothing applies.
func (r *run) operate(ctx context.Context) (procedure Procedure, err error) {
	var giveUp []string
	for i, n := range r.builders {
		if n.hostile {
			giveUp = append(giveUp, fmt.Sprint("--give-up-on=", i))
		}
	}
	switch waiting := slices.Concat(saying(ctx, r.honest(), "it waits for all, or for the chain"), saying(ctx, r.honest(), "see --give-up-on)")); {
	case r.alarmed(ctx):
		procedure, err = choseChain, r.chooseChain()
	case len(waiting) > 0 && giveUp != nil:
		procedure = gaveUp
		kill(waiting...)
	case r.mayHalt() && len(saying(ctx, r.honest(), comet.Bound)) > 0:
		procedure, err = released, stopAndDelete(r.honest(), "chain/signed", "chain/consensus")
	}
	for _, n := range r.honest() {
		err = errors.Join(err, n.start(giveUp...))
	}
	for _, n := range r.relays {
		err = errors.Join(err, n.start())
	}
	return procedure, err
}

// alarmed reports whether a node has seen two chains. It waits for its operator even if the others go on.
func (r *run) alarmed(ctx context.Context) bool {
	return len(saying(ctx, slices.Concat(r.relays, r.honest()), "forked")) > 0
}

// mayHalt reports whether a lock may need operators. Honest builders that have lost no batch must go on by themselves.
func (r *run) mayHalt() bool { return r.lost > 0 || len(r.honest()) < len(r.builders) }

func saying(ctx context.Context, nodes []*node, words string) []*node {
	return slices.DeleteFunc(nodes, func(n *node) bool {
		status := n.status(ctx).Chain
		return status == nil || !strings.Contains(status.NotVoting+status.Unsure+status.Fork, words)
	})
}

func stopAndDelete(nodes []*node, folders ...string) (err error) {
	kill(nodes...)
	for _, n := range nodes {
		for _, folder := range folders {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.dir, folder)))
		}
	}
	return err
}

// chooseChain keeps the later chain, which is the one that clients have seen, and empties the builders that have the other.
func (r *run) chooseChain() error {
	err := stopAndDelete(r.relays, "tip", "roster")
	err = errors.Join(err, stopAndDelete(r.honest(), "roster/fork"))
	for _, n := range r.honest() {
		if _, failure := r.read(n); failure != nil {
			return failure
		}
	}
	if len(r.replaced) == 0 {
		r.end(Stuck, "a node raised the alarm for a fork, and no batch was replaced")
		return err
	}
	for _, n := range r.honest() {
		disk, failure := n.inspect(nil)
		if err = errors.Join(err, failure); slices.ContainsFunc(disk.heads, r.wasReplaced) {
			err = errors.Join(err, os.RemoveAll(n.dir))
		}
	}
	return errors.Join(err, r.noteWhatWasKept(episode{}, r.Height))
}

func (r *run) wasReplaced(head chain.Head) bool {
	second, replaced := r.replaced[head.Height]
	return replaced && second != head
}
