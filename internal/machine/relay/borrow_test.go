package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// leap sends relay 0 items until one has no credit, or needed a loan. The builder's answers go through rewrite.
func leap(t *testing.T, rewrite func(*wire.Loan) *wire.Loan) (c *client, last core.Code, asks int) {
	n := fixture.NewNetwork(40, "free")
	n.Genesis.RatedItemsPerS = 200
	c = &client{T: t, s: stage.New(n)}
	c.s.Ticks(8)
	c.s.Intercept = func(_ int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if loan, ok := send.Message.(*wire.Loan); ok {
			asks++
			if loan = rewrite(loan); loan == nil {
				return nil
			}
			return core.Send{Peer: send.Peer, Message: loan}
		}
		return e
	}
	for last == "" && asks == 0 {
		c.sent++
		last = answerOrHeld(t)(c.s.Submit(0, c.s.Body(c.sent)))
	}
	return c, last, asks
}

func TestALeapWaitsOnlyForTheBuildersAnswer(t *testing.T) {
	if c, last, asks := leap(t, func(l *wire.Loan) *wire.Loan { return l }); last != "" || asks != 1 || c.sent < 10 {
		t.Errorf("item %d was answered with %q, after %d asks", c.sent, last, asks)
	}
}

func TestABuilderThatLendsNothingCostsOnlyTime(t *testing.T) {
	for name, rewrite := range map[string]func(*wire.Loan) *wire.Loan{
		"denies":  func(l *wire.Loan) *wire.Loan { return &wire.Loan{Asked: l.Asked} },
		"is mute": func(*wire.Loan) *wire.Loan { return nil },
	} {
		c, last, _ := leap(t, rewrite)
		if c.s.Ticks(2); last != held || answers(c.s)[""] != c.sent {
			t.Errorf("the builder %s: item %d got %q, and then the answers are %v", name, c.sent, last, answers(c.s))
		}
	}
}

func TestABuilderCannotLendMoreThanItWasAskedFor(t *testing.T) {
	c, last, _ := leap(t, func(l *wire.Loan) *wire.Loan { return &wire.Loan{Asked: wire.MaxAsked, Lent: wire.MaxAsked} })
	if next := answerOrHeld(t)(c.s.Submit(0, c.s.Body(c.sent+1))); last != "" || next != held {
		t.Errorf("the item that was asked for got %q, and the next %q", last, next)
	}
}

// No voucher comes, so no wait has ended by which the relay could time them.
func TestAnItemIsNotTakenWithLessTimeLeftThanOthersHaveWaitedForVouchers(t *testing.T) {
	n := fixture.NewNetwork(40, "free")
	n.Genesis.RatedItemsPerS = 200
	s := stage.New(n)
	s.Ticks(8)
	began, lastTaken := s.Time(), s.Time()
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		switch e := e.(type) {
		case core.Taken:
			lastTaken = s.Time()
		case core.Send:
			switch e.Message.(type) {
			case *wire.Loan, *wire.Vouchers:
				return nil
			}
		}
		return e
	}
	for i := range 400 {
		s.Post(0, core.Submitted{Request: uint64(1 + i), Bodies: []item.Body{s.Body(i)}, Proof: s.Part(s.Body(i)).Proof})
	}
	s.Ticks(4)
	if waited := lastTaken.Sub(began); waited < 100*time.Millisecond || waited > 950*time.Millisecond {
		t.Errorf("the last item was taken after %v of its 1.9 s", waited)
	}
}
