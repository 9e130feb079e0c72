package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
)

type rosterRaiseCmd struct {
	Rating     int       `arg:"" help:"Items a second that the whole network is to carry."`
	From       time.Time `placeholder:"TIME" help:"When that begins, as 2030-01-31T12:00:00Z. By default, and at the soonest, it is 12 ticks after the block that grants it."`
	RiskExpiry bool      `help:"Raise it even if hostile builders' turns, and the backlog that they leave, could then outlast an item."`
	rosterSource
}

func (c *rosterRaiseCmd) Run(ctx context.Context, k *kong.Context) error {
	if now := time.Now(); c.From.IsZero() {
		c.From = now
	} else if c.From.Before(now) {
		return exitError{fmt.Errorf("--from: %s has passed", utc(item.TimeOf(c.From))), usageStatus}
	}
	return c.draftRequest(ctx, k, func(r *roster.Roster, q *roster.Request) error {
		q.Changes, q.Raise = []roster.Change{}, roster.Raise{ItemsPerS: c.Rating, From: r.Genesis().Tick().At(item.TimeOf(c.From)-1) + 1}
		if c.RiskExpiry || c.Rating > r.Genesis().MostRating() || c.Rating <= r.Highest().RatedItemsPerS { // the roster has its own word on those ratings
			return nil
		}
		return checkWait(r.Genesis(), c.Rating)
	})
}

// checkWait counts the spare seats too, as genesis does, since a rating can't be lowered when they are filled.
func checkWait(g *genesis.Genesis, rating int) error {
	seats := len(g.Builders)
	if seats == chain.Quorum(seats) || chain.CoversBacklog(g.Raised(rating), seats) {
		return nil
	}
	return fmt.Errorf("at %d items a second, the turns of under a third of the %d builders' seats, and the backlog that those leave, could keep an item out for over the %v that it lives: go no higher than %d, or give --risk-expiry",
		rating, seats, chain.OutlivesHalts, chain.MostTimelyRating(g, seats))
}

// describeRaise is for those who are asked to sign it.
func describeRaise(out io.Writer, r *roster.Roster, raise roster.Raise) {
	was, is := r.Rated(raise.From), r.Genesis().Raised(raise.ItemsPerS)
	fmt.Fprintf(out, "From %s, or once it is granted, and for good:\n", utc(was.Tick().Start(raise.From)))
	fmt.Fprintf(out, "  the rating goes from %d to %d items a second\n", was.RatedItemsPerS, is.RatedItemsPerS)
	fmt.Fprintf(out, "  one relay's ceiling from %d to %d items a tick\n", was.SegmentCeiling(), is.SegmentCeiling())
	fmt.Fprintf(out, "  the pool from %d to %d pending items\n", was.PoolLimit(), is.PoolLimit())
}

func describeRating(out io.Writer, r *roster.Roster, now item.Time) {
	g := r.Genesis()
	rating := r.Rated(g.Tick().At(now)).RatedItemsPerS
	fmt.Fprintf(out, "It is rated for %d items a second, and can be for up to %d.\n", rating, max(rating, g.MostRating()))
	for _, raise := range r.Raises() {
		if raise.ItemsPerS > rating {
			fmt.Fprintf(out, "The rating rises to %d at %s.\n", raise.ItemsPerS, utc(g.Tick().Start(raise.From)))
		}
	}
}
