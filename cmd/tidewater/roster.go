package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/dial"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/item"
)

// askPatience is for one answer of a node, and askPause is between questions.
const askPatience, askPause = 10 * time.Second, 500 * time.Millisecond

type rosterCmd struct {
	Show    rosterShowCmd    `cmd:"" default:"withargs" help:"List who has each seat."`
	Join    rosterJoinCmd    `cmd:"" help:"Print a request to admit new members to spare seats. The builders must sign it."`
	Move    rosterMoveCmd    `cmd:"" help:"Print a request to change a member's address."`
	Rekey   rosterRekeyCmd   `cmd:"" aliases:"replace" help:"Print a request to give a seat a new key."`
	Leave   rosterLeaveCmd   `cmd:"" aliases:"remove" help:"Print a request to vacate seats."`
	Raise   rosterRaiseCmd   `cmd:"" help:"Print a request to raise the network's rating. The builders must sign it."`
	Review  rosterReviewCmd  `cmd:"" help:"Show all that a request would change, and whose signature it lacks."`
	Sign    rosterSignCmd    `cmd:"" help:"Show a request, and add a member's or a new key's signature to its file."`
	Submit  rosterSubmitCmd  `cmd:"" help:"Give a signed request to a builder, and wait until it is in force."`
	History rosterHistoryCmd `cmd:"" help:"Print every amendment since genesis, and the newest head, for verify --roster."`
}

func (rosterCmd) Help() string {
	return `A change is a request that is signed and then submitted. A member may move, change its key or leave
by itself. With the signatures of more than two thirds of the builders, any change can be made.
A new key always signs too.

    tidewater roster move relay7 new.example.org:7700 > request.json
    tidewater roster sign request.json --key node.key
    tidewater roster submit request.json --api builder0.example.org:7400`
}

// rosterSource is where a command hears of the roster. It believes the node only as a light client would.
type rosterSource struct {
	Genesis string `env:"TIDEWATER_GENESIS" default:"genesis.json" placeholder:"FILE" help:"The network's genesis file (${default})."`
	API     string `env:"TIDEWATER_API" default:"127.0.0.1:7400" placeholder:"URL" help:"A node's API address (${default})."`
	checkpointFlag

	commits chain.Verifier
	trust   chain.Trust
}

func (s *rosterSource) fetch(ctx context.Context) (*roster.Roster, error) {
	g, err := genesis.Load(s.Genesis)
	if err == nil && g.BlockInterval() == 0 {
		err = fmt.Errorf("network %q has no chain, so its roster is the one in that file for good", g.Name)
	}
	if err == nil {
		s.commits, err = comet.NewVerifier(g)
	}
	if err != nil {
		return nil, exitError{fmt.Errorf("--genesis: %w", err), usageStatus}
	}
	s.trust = chain.TrustIn(roster.New(g))
	return s.update(ctx)
}

func (s *rosterSource) update(ctx context.Context) (_ *roster.Roster, err error) {
	s.trust, err = s.trust.CatchUp(s.Checkpoint, s.commits, item.TimeOf(time.Now()), func(after uint32) ([][]byte, error) {
		ctx, cancel := dial.WithPatience(ctx, askPatience)
		defer cancel()
		return client.NewNode(s.API, nil).History(ctx, after)
	})
	if err != nil {
		err = fmt.Errorf("--api %s: %w", shown(s.API), withRemedy(err))
	}
	return s.trust.Roster, err
}

// fetchCurrent is for the commands that say what the roster is. A node that is not ready may lack amendments.
func (s *rosterSource) fetchCurrent(ctx context.Context) (*roster.Roster, error) {
	asking, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	unready := client.NewNode(s.API, nil).Ready(asking)
	r, err := s.fetch(ctx)
	if err != nil {
		return nil, err
	}
	if expired := s.trust.Expired(item.TimeOf(time.Now())); expired != nil { // and the node has shown no head to say so of
		return nil, withRemedy(expired)
	}
	if unready != nil {
		return nil, fmt.Errorf("--api %s: it may not know the latest roster: %w", shown(s.API), unready)
	}
	return r, nil
}

// blocksPatience is more blocks than it takes for one that is dated after some moment to be witnessed.
const blocksPatience = 4

// awaitBatchOf reports whether the node comes to show a batch of some time or later. One that is ready may still be behind, as after a pause.
func (s *rosterSource) awaitBatchOf(ctx context.Context, at item.Time) (bool, error) {
	deadline := time.Now().Add(2*askPatience + blocksPatience*s.trust.Roster.Genesis().BlockInterval())
	for s.trust.AsOf < at && time.Now().Before(deadline) && wait.For(ctx, askPause) {
		if _, err := s.update(ctx); err != nil {
			return false, err
		}
	}
	return s.trust.AsOf >= at, nil
}

type rosterShowCmd struct{ rosterSource }

func (c *rosterShowCmd) Run(ctx context.Context, k *kong.Context) error {
	asked := item.TimeOf(time.Now())
	if _, err := c.fetchCurrent(ctx); err != nil {
		return err
	}
	current, err := c.awaitBatchOf(ctx, asked)
	if err != nil {
		return err
	}
	r := c.trust.Roster
	g, table, spare := r.Genesis(), tabwriter.NewWriter(k.Stdout, 0, 0, 2, ' ', 0), map[bool]int{}
	fmt.Fprintln(table, "SEAT\tADDRESS\tMEMBER KEY\tSINCE")
	for n := range g.Nodes() {
		h, since := r.Latest(n), "genesis"
		if h.Since > 0 {
			since = fmt.Sprint("amendment ", h.Since)
		}
		if h.Vacant() {
			spare[g.IsRelay(n)]++
		} else {
			fmt.Fprintf(table, "%s\t%s\t%v\t%s\n", seatName(g, n), h.Address, h.MemberKey, since)
		}
	}
	for _, n := range r.Queued() {
		fmt.Fprintf(table, "The seat of %s is in the exit queue, and may change hands from %s.\n", seatName(g, n), utc(r.ExitAt(n)))
	}
	fmt.Fprintf(table, "Network %v, after %d amendments. Spare seats: %d for relays, %d for builders.\n", g.Network(), r.Number(), spare[true], spare[false])
	describeRating(table, r, asked)
	if err := table.Flush(); err != nil || current {
		return err
	}
	return fmt.Errorf("--api %s: that is the roster of %s, and may not be the latest: the node is behind, or the chain stands, or this clock is ahead", shown(c.API), utc(c.trust.AsOf))
}

type rosterHistoryCmd struct{ rosterSource }

func (c *rosterHistoryCmd) Run(ctx context.Context, k *kong.Context) error {
	r, err := c.fetchCurrent(ctx)
	if err != nil {
		return err
	}
	history := client.RosterPage{Number: r.Number(), Tip: c.trust.Certificate()}
	if history.Amendments, err = roster.Certificates(r.Amendments()); err != nil {
		return err
	}
	return json.NewEncoder(k.Stdout).Encode(history)
}

type rosterSubmitCmd struct {
	Request string `arg:"" type:"existingfile" help:"The request's file."`
	rosterSource
	Timeout time.Duration `default:"10m" help:"How long to wait."`
	// BatchesLost lets a hostile or dead builder be removed while some batches are gone for good. It is off since the leaver may have the only copies.
	// Give it only once no builder can supply them. There is no gain to measure. See journal/bugs/bug-138-history-leaves-with-a-builder.md.
	BatchesLost bool `help:"Vacate a builder's seat though the builder at --api lacks batches. Any that only the leaver has go with it."`

	alone time.Duration // for which the builder could hear of no block, since its key was ended
}

// errShutOut is no success, since a cut looks the same, and the old keys may still be needed.
var errShutOut = errors.New("this builder is shut out or cut off, and can't tell whether the request is in force; submit it again with the --api of a relay or another builder")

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
	for told := false; ; {
		if until := r.QueuedUntil(q.Changes); until != 0 && !told {
			told = true
			fmt.Fprintf(k.Stderr, "It is in the exit queue until %s. The builders stay as they are until then: keep them running, and their keys safe.\n", utc(until))
		}
		done, err := c.press(ctx, builder, r, q, file)
		if done {
			force := "now in force"
			if _, begins := r.Raising(q.Raise); r.Genesis().Tick().Start(begins) > item.TimeOf(time.Now()) {
				force = "in force from " + utc(r.Genesis().Tick().Start(begins))
			}
			_, err := fmt.Fprintf(k.Stdout, "Granted by amendment %d, in block %d, and %s.\n", r.Granting(q).Number, r.Granting(q).Height, force)
			return err
		}
		if errors.Is(err, errShutOut) {
			return fmt.Errorf("--api %s: %w", shown(c.API), err)
		}
		if !wait.For(ctx, askPause) {
			return fmt.Errorf("the request is not in force after %v, and may yet be; submitting it again is safe (last error: %v)", c.Timeout, err)
		}
		// A builder also turns a request down just after granting it, so its word is checked first.
		next, _ := c.update(ctx)
		if problem, ok := errors.AsType[*client.Problem](err); ok && !problem.Refused() && next.Granting(q) == nil {
			return fmt.Errorf("--api %s: %w", shown(c.API), err)
		}
		r = next
	}
}

// press submits a request that has not been granted, and reports whether one that has is in force at the builder.
func (c *rosterSubmitCmd) press(ctx context.Context, builder *client.Node, r *roster.Roster, q *roster.Request, file []byte) (bool, error) {
	status, err := builder.Status(ctx)
	// A builder that goes may lack the block that ends its term, or the one that grants that, and then nobody will give it.
	granting := r.Granting(q)
	if c.alone += askPause; err != nil || !goes(r, q, status) || mayHear(r, status) || granting != nil && status.Height > granting.Height {
		c.alone = 0
	} else if c.alone > askPatience {
		return false, errShutOut
	}
	if granting == nil {
		if err := c.checkHeir(ctx, builder, r, q); err != nil {
			return false, err
		}
		return false, builder.RequestChange(ctx, file)
	}
	// Or it may alone have the block that ends its term. Its peers hang up on it when they have that too.
	handingOver := goes(r, q, status) && len(status.Links) > 0
	return err == nil && r.InForce(q, status.Time, status.Height) && !handingOver, err
}

// mayHear reports whether a builder can get the next block: from a relay, or by deciding it. Others that were shut out with it can't give it.
func mayHear(r *roster.Roster, status client.Status) bool {
	return len(status.Links)+1 >= roster.Quorum(r.Builders()) ||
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

// checkHeir holds back a request that vacates a builder's seat, until the builder that is asked, which stays, has every batch that it keeps.
func (c *rosterSubmitCmd) checkHeir(ctx context.Context, builder *client.Node, r *roster.Roster, q *roster.Request) error {
	leaves := func(c roster.Change) bool { return !r.Genesis().IsRelay(c.Node) && c.Member.Vacant() }
	if c.BatchesLost || !slices.ContainsFunc(q.Changes, leaves) {
		return nil
	}
	switch status, err := builder.Status(ctx); {
	case err != nil || status.Chain == nil:
		return err
	case status.Chain.Missing > 0:
		return fmt.Errorf("not submitted, since this builder lacks %d batches, which could go with the one that leaves; wait, ask another, or give --batches-lost", status.Chain.Missing)
	case status.Chain.NotVoting != "": // it may not have counted them yet
		return fmt.Errorf("not submitted, since this builder is not voting, and may lack batches: %s", status.Chain.NotVoting)
	}
	return nil
}

// goes reports whether a request ends the key of the builder that gave a status.
func goes(r *roster.Roster, q *roster.Request, status client.Status) bool {
	return status.Role == "builder" && losesKey(r, q, len(r.Genesis().Relays)+status.Index)
}

func losesKey(r *roster.Roster, q *roster.Request, n genesis.Node) bool {
	was := r.Holder(n, roster.Epoch{Relays: min(q.Since, r.Number()), Builders: min(q.Since, r.Number())})
	return slices.ContainsFunc(q.Changes, func(c roster.Change) bool { return c.Node == n && c.Member.MemberKey != was.MemberKey })
}

func readRequest(path string) (*roster.Request, []byte, error) {
	file, err := text.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	q := new(roster.Request)
	if err := json.Unmarshal(file, q); err != nil || len(q.Changes) == 0 && !q.Raises() {
		return nil, nil, fmt.Errorf("%s is not a request that `tidewater roster` printed", path)
	}
	return q, file, nil
}
