package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// draft prints a request that lacks only its signatures.
func (s *rosterSource) draft(ctx context.Context, k *kong.Context, changes func(*roster.Roster) ([]roster.Change, error)) error {
	return s.draftRequest(ctx, k, func(r *roster.Roster, q *roster.Request) (err error) {
		q.Changes, err = changes(r)
		return err
	})
}

func (s *rosterSource) draftRequest(ctx context.Context, k *kong.Context, fill func(*roster.Roster, *roster.Request) error) error {
	r, err := s.fetch(ctx)
	if err != nil {
		return err
	}
	q := &roster.Request{Network: r.Genesis().Network(), Since: r.Number(), Signatures: []roster.Signature{}}
	if err := fill(r, q); err != nil {
		return err
	}
	if err := r.CheckChanges(q.Network, q); err != nil {
		return err
	}
	return json.NewEncoder(k.Stdout).Encode(q)
}

// edit drafts a change to each of some seats, which somebody must have.
func (s *rosterSource) edit(ctx context.Context, k *kong.Context, seats []string, edit func(*roster.Change)) error {
	return s.draft(ctx, k, func(r *roster.Roster) (changes []roster.Change, _ error) {
		for _, seat := range seats {
			change, err := held(r, seat)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", seat, err)
			}
			edit(&change)
			changes = append(changes, change)
		}
		return changes, nil
	})
}

// held returns the entry of a seat that somebody has.
func held(r *roster.Roster, seat string) (roster.Change, error) {
	for n := range r.Genesis().Nodes() {
		if h := r.Latest(n); seatName(r.Genesis(), n) == seat && !h.Vacant() {
			return roster.Change{Node: n, Member: h.Member}, nil
		}
	}
	return roster.Change{}, errors.New("no member has such a seat; `tidewater roster` lists them, as relay0 and builder0. To shut out a key that was retired, use `roster revoke`")
}

type rosterJoinCmd struct {
	Members []string `arg:"" help:"Public halves, as keygen printed them. One that is named as relay7.json gets that seat, and the others the lowest that are spare."`
	rosterSource
}

func (c *rosterJoinCmd) Run(ctx context.Context, k *kong.Context) error {
	applicants, err := readApplicants(c.Members)
	if err != nil {
		return err
	}
	return c.draft(ctx, k, func(r *roster.Roster) (changes []roster.Change, _ error) {
		seats, err := assignSeats(r.Genesis(), applicants, func(n genesis.Node) bool { return new(r.Latest(n)).Vacant() })
		for i, n := range seats {
			fmt.Fprintf(k.Stderr, "%s is to be %s.\n", applicants[i].file, seatName(r.Genesis(), n))
			changes = append(changes, roster.Change{Node: n, Member: applicants[i].Member})
		}
		return changes, err
	})
}

type rosterMoveCmd struct {
	Seat    string `arg:"" help:"Such as relay7."`
	Address string `arg:"" help:"Where peers will reach it: HOST:PORT."`
	rosterSource
}

func (c *rosterMoveCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.edit(ctx, k, []string{c.Seat}, func(change *roster.Change) { change.Member.Address = c.Address })
}

type rosterRekeyCmd struct {
	Seat   string `arg:"" help:"Such as relay7."`
	Member string `arg:"" type:"existingfile" help:"The new key's public half, as keygen printed it."`
	rosterSource
}

func (c *rosterRekeyCmd) Run(ctx context.Context, k *kong.Context) error {
	a, err := readApplicant(c.Member)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Member, err)
	}
	return c.edit(ctx, k, []string{c.Seat}, func(change *roster.Change) { change.Member = a.Member })
}

type rosterLeaveCmd struct {
	Seats []string `arg:"" help:"Such as relay7."`
	rosterSource
}

func (c *rosterLeaveCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.edit(ctx, k, c.Seats, func(change *roster.Change) { change.Member = genesis.Member{} })
}

type rosterRetireCmd struct {
	Seats []string `arg:"" help:"Such as relay7."`
	Next  string   `type:"existingfile" placeholder:"FILE" help:"Give the one seat to this key, as keygen printed it, in place of vacating the seat."`
	rosterSource
}

func (c *rosterRetireCmd) Run(ctx context.Context, k *kong.Context) error {
	var next genesis.Member
	if c.Next != "" {
		if len(c.Seats) > 1 {
			return exitError{fmt.Errorf("--next: a key takes one seat, and %d are named", len(c.Seats)), usageStatus}
		}
		a, err := readApplicant(c.Next)
		if err != nil {
			return fmt.Errorf("--next %s: %w", c.Next, err)
		}
		next = a.Member
	}
	return c.edit(ctx, k, c.Seats, func(change *roster.Change) { change.Member, change.OldKey = next, roster.Retired })
}

type rosterRevokeCmd struct {
	Seat string `arg:"" help:"Such as relay7. It stays vacant, or keeps its present key."`
	rosterSource
}

func (c *rosterRevokeCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.draft(ctx, k, func(r *roster.Roster) ([]roster.Change, error) {
		for n := range r.Genesis().Relays {
			if seatName(r.Genesis(), n) == c.Seat {
				return []roster.Change{{Node: n, OldKey: roster.Revoked}}, nil
			}
		}
		return nil, fmt.Errorf("%s is no relay's seat; those are relay0 to relay%d", c.Seat, len(r.Genesis().Relays)-1)
	})
}
