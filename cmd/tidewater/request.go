package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// draft prints a request that lacks only its signatures. Each edit adds one change.
func (s *rosterSource) draft(ctx context.Context, k *kong.Context, arguments []string, edit func(*roster.Roster, *roster.Request, string) (roster.Change, error)) error {
	r, err := s.fetch(ctx)
	if err != nil {
		return err
	}
	q := &roster.Request{Network: r.Genesis().Network(), Since: r.Number(), Signatures: []roster.Signature{}}
	for _, argument := range arguments {
		change, err := edit(r, q, argument)
		if err != nil {
			return fmt.Errorf("%s: %w", argument, err)
		}
		q.Changes = append(q.Changes, change)
	}
	if err := r.CheckChanges(q.Network, q); err != nil {
		return err
	}
	return json.NewEncoder(k.Stdout).Encode(q)
}

// held returns the entry of a seat that somebody has.
func held(r *roster.Roster, seat string) (roster.Change, error) {
	for n := range r.Genesis().Nodes() {
		if h := r.Latest(n); seatName(r.Genesis(), n) == seat && !h.Vacant() {
			return roster.Change{Node: n, Member: h.Member}, nil
		}
	}
	return roster.Change{}, errors.New("no member has such a seat; `tidewater roster` lists them, as relay0 and builder0")
}

type rosterJoinCmd struct {
	Members []string `arg:"" type:"existingfile" help:"Public halves, as keygen printed them."`
	rosterSource
}

func (c *rosterJoinCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.draft(ctx, k, c.Members, func(r *roster.Roster, q *roster.Request, file string) (roster.Change, error) {
		m, err := readMember(file)
		if err != nil {
			return roster.Change{}, err
		}
		for n := range r.Genesis().Nodes() {
			h, taken := r.Latest(n), slices.ContainsFunc(q.Changes, func(c roster.Change) bool { return c.Node == n })
			if h.Vacant() && !taken && r.Genesis().IsRelay(n) == (m.ValidatorKey == nil) {
				return roster.Change{Node: n, Member: m}, nil
			}
		}
		return roster.Change{}, errors.New("no seat of its role is spare; remove a member first, or replace one")
	})
}

type rosterMoveCmd struct {
	Seat    string `arg:"" help:"Such as relay7."`
	Address string `arg:"" help:"Where peers will reach it: HOST:PORT."`
	rosterSource
}

func (c *rosterMoveCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.draft(ctx, k, []string{c.Seat}, func(r *roster.Roster, _ *roster.Request, seat string) (roster.Change, error) {
		change, err := held(r, seat)
		change.Member.Address = c.Address
		return change, err
	})
}

type rosterRekeyCmd struct {
	Seat   string `arg:"" help:"Such as relay7."`
	Member string `arg:"" type:"existingfile" help:"The new key's public half, as keygen printed it."`
	rosterSource
}

func (c *rosterRekeyCmd) Run(ctx context.Context, k *kong.Context) error {
	m, err := readMember(c.Member)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Member, err)
	}
	return c.draft(ctx, k, []string{c.Seat}, func(r *roster.Roster, _ *roster.Request, seat string) (roster.Change, error) {
		change, err := held(r, seat)
		change.Member = m
		return change, err
	})
}

type rosterLeaveCmd struct {
	Seats []string `arg:"" help:"Such as relay7."`
	rosterSource
}

func (c *rosterLeaveCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.draft(ctx, k, c.Seats, func(r *roster.Roster, _ *roster.Request, seat string) (roster.Change, error) {
		change, err := held(r, seat)
		return roster.Change{Node: change.Node}, err
	})
}

type rosterSignCmd struct {
	Request string `arg:"" type:"existingfile" help:"The request's file."`
	Key     string `env:"TIDEWATER_KEY" default:"node.key" placeholder:"FILE" help:"The secret key of the seat's holder, or of a builder (${default})."`
	rosterSource
}

func (c *rosterSignCmd) Run(ctx context.Context, k *kong.Context) error {
	q, _, err := readRequest(c.Request)
	if err != nil {
		return err
	}
	key, err := genesis.LoadKey(c.Key)
	if err != nil {
		return exitError{fmt.Errorf("--key: %w", err), usageStatus}
	}
	r, err := c.fetch(ctx)
	if err != nil {
		return err
	}
	g, signer := r.Genesis(), key.Signer()
	if err := r.CheckChanges(g.Network(), q); err != nil {
		return err
	}
	n, term, found := r.Find(signer.Public().Hash())
	if !found || !r.Latest(n).Holds(term) || g.IsRelay(n) && !slices.ContainsFunc(q.Changes, func(c roster.Change) bool { return c.Node == n }) {
		return fmt.Errorf("--key: %s is neither a builder's nor that of a seat that the request changes", c.Key)
	}
	q.Sign(signer)
	file, _ := json.Marshal(q) // it was read as JSON
	if err := os.WriteFile(c.Request, append(file, '\n'), 0o644); err != nil {
		return err
	}
	for _, change := range q.Changes {
		fmt.Fprintf(k.Stdout, "%s: %s, to %s\n", seatName(g, change.Node), describeMember(r.Latest(change.Node).Member), describeMember(change.Member))
	}
	state := "It can be submitted."
	if _, err := r.Check(q.Network, q); err != nil {
		state = fmt.Sprintf("Not ready to submit: %v.", err)
	}
	_, err = fmt.Fprintf(k.Stdout, "Signed as %s. %s\n", seatName(g, n), state)
	return err
}

func describeMember(m genesis.Member) string {
	if m.Vacant() {
		return "nobody"
	}
	return fmt.Sprintf("key %v at %q", m.MemberKey, m.Address)
}
