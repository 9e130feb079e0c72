package client

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

// insist is attempt, but if the relay has logged the item and has yet to hear of replicas, it asks by ID until they are overdue.
// A second relay's copy would add to the network's work just when that is late. But half of the item's spare life is left for one.
// Nothing is overdue while the relay says that the chain stands everywhere. The error has the relay's last word of that.
func (w *Wallet) insist(ctx context.Context, relay *Node, b Bundle) (stories []Story, undecided bool, err error) {
	until := w.overdueAt(b)
	stories, undecided, err = w.attempt(ctx, relay, b)
	p := AsProblem(err)
	if p == nil || p.Code != "unconfirmed" {
		return stories, undecided, err
	}
	safe := func(s Story) bool { return s.Replicated || s.State == StateIncluded }
	stories = b.untold()
	for pause, overdue, told := pollInterval, false, false; !overdue; pause = min(2*pause, maxPause) {
		if p.Halt.Everywhere() && !told {
			told = true
			w.complain(ctx, err)
		}
		if !wait.For(ctx, min(pause, time.Until(until))) {
			break
		}
		overdue = !time.Now().Before(until)
		if refresh(ctx, []*Node{relay}, stories, safe) {
			return stories, false, nil
		}
		latest, waiting := *p, &stories[slices.IndexFunc(stories, func(s Story) bool { return !safe(s) })]
		latest.Halt, waiting.Halt = waiting.Halt, nil // so that a relay which falls silent has no say
		if p, err = &latest, &latest; p.Halt.Everywhere() && waiting.State != StateLost && b.lifeLeft() > w.minLife+pollInterval {
			until, overdue = w.overdueAt(b), false
		}
	}
	return nil, undecided, err
}

// outwaited reports whether insist has stayed with a relay for the rest of the item's life.
func (w *Wallet) outwaited(p *Problem, b Bundle) bool {
	return p.Code == "unconfirmed" && p.Halt.Everywhere() && b.lifeLeft() <= w.minLife+pollInterval
}
