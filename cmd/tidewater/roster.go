package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	Retire  rosterRetireCmd  `cmd:"" help:"Print a request to end the terms of relays whose keys are not stolen. All that they accept is still included. The builders must sign it."`
	Revoke  rosterRevokeCmd  `cmd:"" help:"Print a request to shut out a seat's retired keys. The builders must sign it."`
	Raise   rosterRaiseCmd   `cmd:"" help:"Print a request to raise the network's rating. The builders must sign it."`
	Review  rosterReviewCmd  `cmd:"" help:"Show all that a request would change, and whose signature it lacks."`
	Sign    rosterSignCmd    `cmd:"" help:"Show a request, and add a member's or a new key's signature to its file."`
	Submit  rosterSubmitCmd  `cmd:"" help:"Give a signed request to a builder, and wait until it is final and in force."`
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

// witnessed returns the newest batch that a node's status calls final, or the zero value. It fails with
// chain.ErrOtherChain if that has replaced an amendment which the command has seen.
func witnessed(r *roster.Roster, status client.Status) (c chain.Checkpoint, err error) {
	if status.Chain == nil || status.Chain.Checkpoint == "" {
		return c, nil
	}
	if err = c.UnmarshalText([]byte(status.Chain.Checkpoint)); err == nil {
		_, err = chain.TrustIn(r).Resume(c, r)
	}
	if err != nil {
		return chain.Checkpoint{}, err
	}
	return c, nil
}

// awaitFinal reports whether the node comes to call a batch final that has every amendment. It also waits for a head of some time or later, which may not come.
// A node that is ready may still be behind, as after a pause.
func (s *rosterSource) awaitFinal(ctx context.Context, at item.Time) (bool, error) {
	deadline := time.Now().Add(2*askPatience + blocksPatience*s.trust.Roster.Genesis().BlockInterval())
	for {
		asking, cancel := context.WithTimeout(ctx, askPatience)
		status, err := client.NewNode(s.API, nil).Status(asking)
		cancel()
		final, unfit := witnessed(s.trust.Roster, status)
		if errors.Is(unfit, chain.ErrOtherChain) {
			err = unfit
		}
		if err != nil {
			return false, fmt.Errorf("--api %s: %w", shown(s.API), err)
		}
		settled := final.Amendments == s.trust.Amendments
		if settled && s.trust.AsOf >= at || time.Now().After(deadline) || !wait.For(ctx, askPause) {
			return settled, nil
		}
		if _, err := s.update(ctx); err != nil {
			return false, err
		}
	}
}

type rosterShowCmd struct{ rosterSource }

func (c *rosterShowCmd) Run(ctx context.Context, k *kong.Context) error {
	asked := item.TimeOf(time.Now())
	if _, err := c.fetchCurrent(ctx); err != nil {
		return err
	}
	final, err := c.awaitFinal(ctx, asked)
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
	if err := table.Flush(); err != nil || final && c.trust.AsOf >= asked {
		return err
	}
	return c.errStale()
}

func (s *rosterSource) errStale() error {
	return fmt.Errorf("--api %s: that is the roster of %s, and may not be the latest, or final: the node is behind, or the chain stands, or relays are away, or this clock is ahead", shown(s.API), utc(s.trust.AsOf))
}

type rosterHistoryCmd struct{ rosterSource }

func (c *rosterHistoryCmd) Run(ctx context.Context, k *kong.Context) error {
	asked := item.TimeOf(time.Now())
	if _, err := c.fetchCurrent(ctx); err != nil {
		return err
	}
	final, err := c.awaitFinal(ctx, asked)
	if !final {
		return cmp.Or(err, fmt.Errorf("--api %s: amendment %d is not yet final, and may be undone", shown(c.API), c.trust.Amendments))
	}
	r := c.trust.Roster
	history := client.RosterPage{Number: r.Number(), Tip: c.trust.Certificate()}
	if history.Amendments, err = roster.Certificates(r.Amendments()); err != nil {
		return err
	}
	if err := json.NewEncoder(k.Stdout).Encode(history); err != nil || c.trust.AsOf >= asked {
		return err
	}
	return c.errStale()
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
