package hostile

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// These are a builder's lies. None can be proven, since an honest builder might have been as unlucky.

var builderLieAttacks = []*attack{
	falseHaves,
	announcing("victims-haves", func(t *traitor) grid { return t.victims }, func(t *traitor, _ *link, n set.Name) bool { return t.victims.has(n) }),
	announcing("slow-leak", func(t *traitor) grid { return t.victims }, leaking),
	// A feed that believes this takes less and less.
	reporting("no-receipts", func(_ *traitor, b *wire.Beat) { b.Report.Reached = 0 }),
	// A feed that believes this thinks that all is well, or that it has forgotten a segment.
	reporting("early-receipts", func(t *traitor, b *wire.Beat) { b.Report.Reached = t.row() + 1 }),
	lending(0, reporting("no-credit", func(_ *traitor, b *wire.Beat) { b.Report.Level, b.Report.Spare = 0, 0 })),
	// Each wave of it is too short for a feed to give up on its builder.
	reporting("pulsed-credit", func(t *traitor, b *wire.Beat) {
		if t.row()%waveTicks < waveTicks/2 {
			b.Report.Level, b.Report.Spare, b.Report.Reached = 0, 0, 0
		}
	}),
	lending(wire.MaxAsked, reporting("all-credit", func(_ *traitor, b *wire.Beat) { b.Report.Level, b.Report.Spare = wire.Unlimited, wire.Unlimited })),
	reporting("false-heights", func(t *traitor, b *wire.Beat) { b.Height += 1 << (10 * (t.row() / waveTicks % 3)) }),
	// Its feeds leave it, and look for places at the honest builders, whose own feeds have fewer vouchers too. It blames a shortage, for which they might refuse.
	{name: "no-vouchers", rewrite: func(t *traitor, l *link, message wire.Message) wire.Message {
		message = vouching(func([]wire.Voucher) []wire.Voucher { return nil })(t, l, message)
		return beating(func(t *traitor, l *link, b *wire.Beat) { b.Shedding = b.Shedding || l.peer < t.cfg.Plan.Network.Relays })(t, l, message)
	}},
	steadyTime, pulsedTime,
}

var falseHaves = announcing("false-haves", func(t *traitor) grid { return t.whole }, func(t *traitor, _ *link, n set.Name) bool { return t.victims.has(n) })

// leaking shows a victim's cells to the accomplices, and from its own builder to just one honest one.
// That makes enough vouchers to keep it there, and leaves all the others to ask.
func leaking(t *traitor, l *link, n set.Name) bool {
	if _, accomplice := t.cfg.Plan.Turn(l.peer); accomplice || !t.victims.has(n) {
		return false
	}
	for first := t.cfg.Plan.Network.Relays; first < l.peer; first++ {
		if _, accomplice := t.cfg.Plan.Turn(first); !accomplice {
			return true
		}
	}
	return !t.feeds.has(n)
}

// row is the present tick.
func (t *traitor) row() set.Tick { return t.cfg.tick().At(t.now.Wall) }

// announcing claims some columns in every young row, before anybody could have them, and supplies none. It seems near, so as to be
// asked first. At its next tick it says that what was wanted is gone, so that it has never failed, and is asked first again.
func announcing(name string, columns func(*traitor) grid, leftOut func(*traitor, *link, set.Name) bool) *attack {
	recast := recasting(leftOut)
	return &attack{
		name: name, towards: builders,
		eachTick: func(t *traitor, l *link) {
			t.send(l, &wire.Have{Rows: t.cfg.someCells(2, columns(t).cells(t.row()-1, t.row()+1)), Gone: t.cfg.someCells(2, l.wanted)})
			l.wanted = nil
		},
		restore: func(t *traitor, l *link, message wire.Message) wire.Message {
			if want, ok := message.(*wire.Want); ok && t.cfg.Turned() {
				l.wanted = append(l.wanted, want.Rows...)
				return new(wire.Want)
			}
			return message
		},
		rewrite: func(t *traitor, l *link, message wire.Message) wire.Message {
			switch m := message.(type) {
			case *wire.Have:
				return nil
			case *wire.Beat:
				near := *m
				near.Held += t.cfg.Plan.RoundTrip(t.cfg.Node.Self, l.peer)
				return &near
			}
			return recast(t, l, message)
		},
	}
}

// reporting alters a builder's beats to its feeds, and to as many other relays as will take it for their second builder.
func reporting(name string, lie func(*traitor, *wire.Beat)) *attack {
	return &attack{
		name: name, towards: relays,
		rewrite: beating(func(t *traitor, _ *link, b *wire.Beat) {
			if b.Report != nil {
				b.Report = new(*b.Report)
				lie(t, b)
			}
		}),
		intrude: func(in *intrusion) intruder { return reporter{idler{in}, lie} },
	}
}

// lending has a liar also lend so many items, whatever it is asked for.
func lending(items int, a *attack) *attack {
	rewrite := a.rewrite
	a.rewrite = func(t *traitor, l *link, message wire.Message) wire.Message {
		if loan, ok := message.(*wire.Loan); ok {
			if loan.Whole && items > 0 {
				return &wire.Loan{Asked: loan.Asked, Lent: loan.Asked, Whole: true}
			}
			return &wire.Loan{Asked: loan.Asked, Lent: items, Whole: loan.Whole}
		}
		return rewrite(t, l, message)
	}
	return a
}

// beating has lie alter a copy of each beat.
func vouching(lie func([]wire.Voucher) []wire.Voucher) func(*traitor, *link, wire.Message) wire.Message {
	return func(_ *traitor, _ *link, message wire.Message) wire.Message {
		if m, ok := message.(*wire.Vouchers); ok {
			return &wire.Vouchers{List: lie(slices.Clone(m.List))}
		}
		return message
	}
}

func beating(lie func(*traitor, *link, *wire.Beat)) func(*traitor, *link, wire.Message) wire.Message {
	return func(t *traitor, l *link, message wire.Message) wire.Message {
		b, ok := message.(*wire.Beat)
		if !ok {
			return message
		}
		told := *b
		lie(t, l, &told)
		return &told
	}
}

type reporter struct {
	idler
	lie func(*traitor, *wire.Beat)
}

func (r reporter) twist(b *wire.Beat) {
	b.Height, b.Report = r.Status().Height, &wire.Report{Reached: r.row() - 1, Level: wire.Unlimited, Spare: wire.Unlimited}
	r.lie(r.traitor, b)
}

// These claim to be a block ahead, so as to be asked for its notice before anybody who has it.
var (
	noNotices     = tampering("no-notices", func(*traitor, *link) wire.Message { return nil })
	forgedNotices = tampering("forged-notices", func(t *traitor, l *link) wire.Message {
		if t.cfg.Counterfeit != nil && t.random.IntN(4) > 0 {
			return &wire.Notice{Encoded: t.cfg.Counterfeit(t.Status().Height+1, false)}
		}
		forged := slices.Clone(l.notice.Encoded)
		if len(forged) > 0 {
			forged[t.random.IntN(len(forged))] ^= 1
		}
		return &wire.Notice{Encoded: forged}
	})
	oldNotices = tampering("old-notices", func(_ *traitor, l *link) wire.Message { return l.notice })
)

// tampering has answer reply to every request for a notice. The link's notice is the first true one that it would have had.
func tampering(name string, answer func(*traitor, *link) wire.Message) *attack {
	return &attack{name: name, towards: relays, rewrite: func(t *traitor, l *link, message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Beat:
			ahead := *m
			ahead.Height++
			return &ahead
		case *wire.Notice:
			if l.notice == nil || len(l.notice.Encoded) == 0 {
				l.notice = m
			}
			return answer(t, l)
		case *wire.Amendment:
			if t.cfg.Counterfeit != nil {
				return &wire.Amendment{Certificate: t.cfg.Counterfeit(1+t.random.Uint64N(t.Status().Height+1), true)}
			}
		}
		return message
	}}
}
