package chain

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
)

// MaxDrift is how far ahead of a clock a head's cleared time may be. It keeps a head from prolonging
// its own trust, and is wide because nobody need have confirmed that clock.
const MaxDrift = 10 * time.Minute

// Why a head that its builders signed is not believed. With the first four it may yet be true.
var (
	ErrOldRoster      = errors.New("the roster here is older than the block's")
	ErrExpired        = errors.New("the trusting period has ended")
	ErrEarly          = errors.New("its time has not come")
	ErrFormerBuilders = errors.New("the builders who signed it have changed since")
	ErrForged         = errors.New("former builders signed it, and it is not in the chain")
	ErrForked         = errors.New("the chain has forked")
)

// ErrOtherAmendments is for an amendment that the right builders signed, on another branch.
var ErrOtherAmendments = errors.New("it does not come after the one before")

// Trust is the state of a light client, as CometBFT specifies one: the highest head that is believed,
// and the roster after it. The builders who vote on the next block are the present ones.
//
// The invariant is that only the present builders' signatures are believed, and only within the
// trusting period. Those who have left can sign anything, for ever, so what they once finalized is
// believed only by its hash in something that is believed already. A Trust is immutable, and only rises.
type Trust struct {
	Checkpoint
	Roster *roster.Roster

	certified *Notice // the head and its commit, or nil if only the checkpoint is known
}

// TrustIn trusts a roster as of its last amendment, or of genesis.
func TrustIn(r *roster.Roster) Trust { return Trust{Checkpoint: amendedAt(r, r.Number()), Roster: r} }

// amendedAt returns the checkpoint of an amendment's block, or of genesis for 0.
func amendedAt(r *roster.Roster, number uint32) Checkpoint {
	if number == 0 {
		return Checkpoint{AsOf: item.Time(r.Genesis().TimeMs)}
	}
	a := r.Amendments()[number-1]
	asOf := min(a.Time, r.Genesis().Tick().Start(a.From)) // a head's time may be far ahead of its date
	return Checkpoint{Height: a.Height, Time: a.Time, AsOf: asOf, Head: a.Head, Amendments: number, Amendment: a.Head}
}

// passes reports whether the chain that made a roster had a checkpoint's amendments, and no others, at its height.
func (c Checkpoint) passes(r *roster.Roster) bool {
	then := amendedAt(r, r.InForceAfter(c.Height+1))
	return then.Amendments == c.Amendments && then.Amendment == c.Amendment
}

// Certificate returns the trusted head's, or nil if that is not at hand.
func (t Trust) Certificate() []byte {
	if t.certified == nil {
		return nil
	}
	return t.certified.Certificate()
}

// Expired fails with ErrExpired if the present builders may have left so long ago that their word is no longer good.
func (t Trust) Expired(now item.Time) error {
	if period := t.Roster.Genesis().TrustingPeriod(); period > 0 && t.AsOf.Add(period) <= now {
		return fmt.Errorf("%w: what is known of the builders is as of %s, at height %d, which is over %v ago",
			ErrExpired, time.UnixMilli(int64(t.AsOf)).UTC().Format(time.RFC3339), t.Height, period)
	}
	return nil
}

// Former reports whether the builders who voted on a height are not the present ones.
func (t Trust) Former(height uint64) bool {
	return height <= t.Height && !t.Roster.SameBuilders(max(height, 1)-1, t.Height)
}

// Check says why a head is not to be believed, or returns nil. Its commit must have been verified under t.Roster.
func (t Trust) Check(head Head, now item.Time) error {
	var err error
	below, above := t.around(head.Height)
	switch fits := below.leadsTo(head) && (above == nil || above.follows(head)); {
	case above != nil && above.Height == head.Height && above.Head == head.Hash():
		return nil
	case t.Former(head.Height) && fits:
		err = ErrFormerBuilders
	case t.Former(head.Height):
		err = ErrForged
	case t.Expired(now) != nil:
		return t.Expired(now)
	case !fits:
		return fmt.Errorf("%w: batch %d (%v) is final, and can't be in one chain with batch %d (%v)", ErrForked, head.Height, head.Hash(), t.Height, t.Head)
	case head.Cleared() >= now.Add(MaxDrift):
		err = ErrEarly
	case head.RosterBefore() > t.Amendments:
		err = ErrOldRoster
	default:
		return nil
	}
	return fmt.Errorf("batch %d: %w", head.Height, err)
}

// around returns the nearest heads known by their hashes: one below a height, and one at or above it, if there is any.
func (t Trust) around(height uint64) (below Checkpoint, above *Checkpoint) {
	switch before := t.Roster.InForceAfter(height); {
	case height > t.Height:
		return t.Checkpoint, nil
	case before < t.Amendments:
		return amendedAt(t.Roster, before), new(amendedAt(t.Roster, before+1))
	default:
		return amendedAt(t.Roster, before), &t.Checkpoint
	}
}

// After returns the trust once a head is believed. One that doesn't go on from it, with every amendment known, changes nothing.
func (t Trust) After(n *Notice) Trust {
	if n == nil || !t.leadsTo(n.Head) || n.Head.RosterBefore() != t.Amendments {
		return t
	}
	h, r := n.Head, n.Amend(t.Roster)
	if r.Number() != h.Roster {
		return t
	}
	next := Trust{h.Checkpoint(), r, n}
	next.AsOf = max(h.Cleared(), t.AsOf)
	return next
}

// Dated returns the trust as of its head's date, if that has come. After a long outage it is far beyond its cleared time.
func (t Trust) Dated(now item.Time) Trust {
	if t.certified != nil && t.certified.Head.Date() < now.Add(MaxDrift) {
		t.AsOf = max(t.AsOf, t.certified.Head.Date())
	}
	return t
}

// Checkpoint returns the one that vouches for a head, as of its own date.
func (h Head) Checkpoint() Checkpoint {
	return Checkpoint{Height: h.Height, Time: h.Time, AsOf: h.Date(), Head: h.Hash(), Amendments: h.Roster, Amendment: h.lastAmendment()}
}

// Amended returns the trust after the last amendment of a roster that OpenAmendment returned, if its head is to be believed.
func (t Trust) Amended(r *roster.Roster, now item.Time) (Trust, error) {
	encoded, err := r.Amendments()[r.Number()-1].Certificate.Read()
	if certificate := codec.NewReader(encoded); err == nil {
		err = t.Check(ReadHead(&certificate), now)
	}
	if err != nil {
		return t, fmt.Errorf("amendment %d: %w", r.Number(), err)
	}
	return t.Merge(TrustIn(r))
}

// Merge returns the higher of two trusts, or t and ErrForked if they can't be of one chain.
func (t Trust) Merge(u Trust) (Trust, error) {
	low, high := u, t
	if u.Height > t.Height || u.Height == t.Height && t.certified == nil {
		low, high = t, u
	}
	if !low.passes(high.Roster) || low.Height == high.Height && low.Head != high.Head {
		return t, fmt.Errorf("%w: batch %d (%v) and batch %d (%v) can't be in one chain", ErrForked, t.Height, t.Head, u.Height, u.Head)
	}
	if high.AsOf = max(t.AsOf, u.AsOf); high.Amendments == t.Amendments {
		high.Roster = t.Roster // so that a new one means a change
	}
	return high, nil
}

// Verifier returns one that checks a commit under the trusted roster, and then whether to believe its head.
func (t Trust) Verifier(commits Verifier, now item.Time) Verifier {
	return believer{commits.Under(t.Roster), t, now}
}

type believer struct {
	Verifier
	trust Trust
	now   item.Time
}

func (b believer) Verify(head Head, commit []byte) error {
	if err := b.Verifier.Verify(head, commit); err != nil {
		return err
	}
	return b.trust.Check(head, b.now)
}
