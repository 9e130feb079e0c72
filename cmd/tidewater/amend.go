package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// Invariant: submit succeeds only if no reorg can undo the change, and no later change has. Operators destroy keys on its word.

type rosterSubmitCmd struct {
	Request string `arg:"" type:"existingfile" help:"The request's file."`
	rosterSource
	Timeout time.Duration `default:"10m" help:"How long to wait."`
	// BatchesLost lets a hostile or dead builder be removed while some batches are gone for good. It is off since the leaver may have the only copies.
	// Give it only once no builder can supply them. There is no gain to measure. See journal/bugs/bug-138-history-leaves-with-a-builder.md.
	BatchesLost bool `help:"Vacate a builder's seat though --api is no builder, lacks batches, or keeps fewer than the leaver. Any that only the leaver has go with it."`

	since item.Time     // if an earlier command had the request granted, only a batch from then on shows that it still stands
	alone time.Duration // for which the builder could hear of no block, since its key was ended
}

// errShutOut is no success, since a cut looks the same, and the old keys may still be needed.
var errShutOut = errors.New("this builder is shut out or cut off, and can't tell whether the change is final; keep the old keys, start the next builders with theirs, and submit it again")

var (
	errUsedUp   = errors.New("the request is used up")
	errNoHeir   = errors.New("the builder that leaves may have the only copies of some batches")
	errNotFinal = errors.New("it is decided, but the node knows of no final batch that shows it in force")
)

func (c *rosterSubmitCmd) Run(ctx context.Context, k *kong.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	q, file, err := readRequest(c.Request)
	if err != nil {
		return err
	}
	r, err := c.fetch(ctx)
	if err != nil {
		return err
	}
	if byBuilders, err := r.Check(q.Network, q); err == nil && !byBuilders && r.OpenFrom(q.Changes) > item.TimeOf(time.Now().Add(c.Timeout)) {
		return fmt.Errorf("this seat and the roster have changed so often that its own request must wait until %s; the builders can sign it sooner", utc(r.OpenFrom(q.Changes)))
	}
	builder := client.NewNode(c.API, nil)
	if err := c.checkWitness(ctx, builder, r, q); err != nil {
		return err
	}
	if r.Granting(q) != nil {
		c.since = item.TimeOf(time.Now())
	}
	return c.insist(ctx, k, builder, q, file)
}

// advice is what the operator should know while a request is on its way, or "".
func advice(r *roster.Roster, q *roster.Request) string {
	if a := r.Granting(q); a != nil {
		return fmt.Sprintf("Block %d has it. Keep the old keys until it is final. That takes over 55%% of the relays, so if those need one that it changes, start it now. If too many are gone for good, remove more of them.", a.Height)
	}
	if until := r.QueuedUntil(q.Changes); until != 0 {
		return fmt.Sprintf("It is in the exit queue until %s. The builders stay as they are until then: keep them running, and their keys safe.", utc(until))
	}
	return ""
}

// insist presses a request until it is final and in force, or can't be.
func (c *rosterSubmitCmd) insist(ctx context.Context, k *kong.Context, builder *client.Node, q *roster.Request, file []byte) error {
	for r, told := c.trust.Roster, ""; ; {
		done, err := c.press(ctx, builder, r, q, file)
		if done {
			force := "now in force"
			if _, begins := r.Raising(q.Raise); r.Genesis().Tick().Start(begins) > item.TimeOf(time.Now()) {
				force = "in force from " + utc(r.Genesis().Tick().Start(begins))
			}
			_, err := fmt.Fprintf(k.Stdout, "Granted by amendment %d, in block %d, and %s.\n", r.Granting(q).Number, r.Granting(q).Height, force)
			return err
		}
		if errors.Is(err, errShutOut) || errors.Is(err, errUsedUp) || errors.Is(err, errNoHeir) {
			return fmt.Errorf("--api %s: %w", shown(c.API), err)
		}
		if news := advice(r, q); news != "" && news != told {
			told = news
			fmt.Fprintln(k.Stderr, news)
		}
		if !wait.For(ctx, askPause) {
			return fmt.Errorf("the request is not in force for good after %v, and may yet be; keep the old keys; submitting it again is safe (last error: %v)", c.Timeout, err)
		}
		if errors.Is(err, chain.ErrOtherChain) { // so it must be granted again
			c.trust = chain.TrustIn(roster.New(r.Genesis()))
		}
		// A builder also turns a request down just after granting it, so its word is checked first.
		next, _ := c.update(ctx)
		if problem, ok := errors.AsType[*client.Problem](err); ok && !problem.Refused() && next.Granting(q) == nil {
			return fmt.Errorf("--api %s: %w", shown(c.API), err)
		}
		r = next
	}
}

// press submits a request that has not been granted, and reports whether one that has is final, and in force at the builder.
func (c *rosterSubmitCmd) press(ctx context.Context, builder *client.Node, r *roster.Roster, q *roster.Request, file []byte) (bool, error) {
	status, err := builder.Status(ctx)
	// A builder that goes may lack the block that ends its term, or the pledges for that, and then nobody will give them.
	granting := r.Granting(q)
	if c.alone += askPause; err != nil || !goes(r, q, status) || mayHear(r, granting, status) {
		c.alone = 0
	} else if c.alone > askPatience || c.handedOver(granting, status) {
		return false, errShutOut
	}
	if granting == nil {
		if err := c.checkHeir(ctx, builder, r, q); err != nil {
			return false, err
		}
		return false, builder.RequestChange(ctx, file)
	}
	if err != nil {
		return false, err
	}
	needed := granting.Height
	for _, change := range q.Changes {
		if since := r.Latest(change.Node).Since; since > granting.Number {
			return false, fmt.Errorf("%w: amendment %d granted it, and amendment %d has changed %s since; draft a new one", errUsedUp, granting.Number, since, seatName(r.Genesis(), change.Node))
		}
		if !r.Genesis().IsRelay(change.Node) { // the old keys vote on one more block
			needed = granting.Height + 1
		}
	}
	switch final, err := witnessed(r, status); {
	case err != nil || !r.InForce(q, status.Time, status.Height):
		return false, err
	case final.Height < needed || final.AsOf < c.since:
		return false, errNotFinal
	}
	err = c.checkHeir(ctx, builder, r, q) // again, since it may have lost batches while the seat was in the exit queue
	return err == nil, err
}

// handedOver reports whether a builder that goes has just ended its term, and its peers have hung up. The chain then waits for the operator.
func (c *rosterSubmitCmd) handedOver(granting *roster.Amendment, status client.Status) bool {
	return c.since == 0 && granting != nil && status.Height > granting.Height && len(status.Links) == 0
}

// mayHear reports whether a builder can hear more: from a relay, or by deciding the next block. Others that were shut out with it can tell it nothing.
func mayHear(r *roster.Roster, granting *roster.Amendment, status client.Status) bool {
	votes := granting == nil || status.Height <= granting.Height
	return votes && len(status.Links)+1 >= roster.Quorum(r.Builders()) ||
		slices.ContainsFunc(status.Links, func(l client.Link) bool { return r.Genesis().IsRelay(l.Peer) })
}

// checkWitness refuses to wait for the word of a builder that goes, if another stays: they hang up on it, and it may never hear that the change is in force.
func (c *rosterSubmitCmd) checkWitness(ctx context.Context, builder *client.Node, r *roster.Roster, q *roster.Request) error {
	status, err := builder.Status(ctx)
	if err != nil {
		return fmt.Errorf("--api %s: %w", shown(c.API), err)
	}
	for n := len(r.Genesis().Relays); n < r.Genesis().Nodes() && goes(r, q, status); n++ {
		if h := r.Latest(n); !h.Vacant() && !losesKey(r, q, n) {
			return fmt.Errorf("--api %s is a builder whose key this request ends, and it may never hear of that; submit to another, such as %s", shown(c.API), seatName(r.Genesis(), n))
		}
	}
	return nil
}

// checkHeir holds back a request that vacates a builder's seat, and word of its success, until the builder that is asked, which stays, has every batch that it keeps.
// That must be as many as the leaver keeps. No other node's count says anything of what the builders have.
func (c *rosterSubmitCmd) checkHeir(ctx context.Context, builder *client.Node, r *roster.Roster, q *roster.Request) error {
	leaves := func(c roster.Change) bool { return !r.Genesis().IsRelay(c.Node) && c.Member.Vacant() }
	if c.BatchesLost || !slices.ContainsFunc(q.Changes, leaves) {
		return nil
	}
	status, err := builder.Status(ctx)
	if err != nil || status.Chain == nil {
		return err
	}
	keepsMore := func(c roster.Change) bool {
		return leaves(c) && slices.Contains(status.Chain.OutkeptBy, c.Node-len(r.Genesis().Relays))
	}
	switch {
	case status.Role != "builder":
		return fmt.Errorf("%w, and a %s can't tell; submit to a builder that stays, or give --batches-lost", errNoHeir, status.Role)
	case slices.ContainsFunc(q.Changes, keepsMore):
		return fmt.Errorf("%w, since it keeps more than this one; submit to a builder whose keep_batches is as high, or give --batches-lost", errNoHeir)
	case status.Chain.Missing > 0:
		return fmt.Errorf("this builder lacks %d batches, which could go with the one that leaves; keep the leaver's folder, and wait, ask another, or give --batches-lost", status.Chain.Missing)
	case status.Chain.NotVoting != "": // it may not have counted them yet
		return fmt.Errorf("this builder is not voting, and may lack batches: %s", status.Chain.NotVoting)
	}
	return nil
}

// goes reports whether a request ends the key of the builder that gave a status.
func goes(r *roster.Roster, q *roster.Request, status client.Status) bool {
	return status.Role == "builder" && losesKey(r, q, len(r.Genesis().Relays)+status.Index)
}

func losesKey(r *roster.Roster, q *roster.Request, n genesis.Node) bool {
	was := r.Holder(n, roster.Epoch{Relays: min(q.Since, r.Number()), Builders: min(q.Since, r.Number())})
	return slices.ContainsFunc(q.Changes, func(c roster.Change) bool {
		return c.Node == n && c.OldKey != roster.Revoked && c.Member.MemberKey != was.MemberKey
	})
}
