package client

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A breaker fails one call, and all after it if it lasts.
type breaker struct {
	left  int
	lasts bool
}

func (b *breaker) call() error {
	if b.left--; b.left == -1 || b.left < 0 && b.lasts {
		return errors.New("broken")
	}
	return nil
}

type breakingSigner struct {
	item.Signer
	*breaker
}

func (s breakingSigner) SignMessage(context string, message []byte) ([]byte, error) {
	if err := s.call(); err != nil {
		return nil, err
	}
	return s.Signer.SignMessage(context, message)
}

type breakingProver struct {
	proof.System
	*breaker
}

func (p breakingProver) ProveItem(signed item.Signed) (proof.Proof, error) {
	if p.call() != nil {
		return nil, proof.ErrInvalid
	}
	return p.System.ProveItem(signed)
}

func TestWhicheverCallFailsNoErrorSaysNotPaidOfWhatIsPaid(t *testing.T) {
	for _, ordered := range []bool{false, true} {
		for _, lasts := range []bool{false, true} {
			for calls, reached := 0, true; reached; calls++ {
				synctest.Test(t, func(t *testing.T) {
					c, p, b := chainOf(4, 0, 0), invoice(t), &breaker{calls, lasts}
					if ordered {
						p = c.order(t, time.Hour)
					}
					w := c.payer(transport(func(req *http.Request) (*http.Response, error) {
						answer, err := c.RoundTrip(req)
						if broken := b.call(); broken != nil {
							return nil, broken
						}
						return answer, err
					})).WithSigner(breakingSigner{payersKey, b})
					w.prover = breakingProver{w.prover, b}
					_, err := w.pay(within(t, time.Minute), p, text.Writer{Link: os.Link, Sync: func(*os.File) error { return b.call() }})
					if err != nil && !errors.Is(err, ErrUndecided) && len(c.taken) > 0 {
						t.Errorf("an item was sent, and with call %d broken it says: %v", calls, err)
					}
					if _, err = c.payer().WithSigner(payersKey).pay(within(t, time.Minute), p, unsynced); err != nil || len(c.taken) != 1 {
						t.Errorf("after call %d broke, %d items were sent: %v", calls, len(c.taken), err)
					}
					if reached = b.left < 0; !reached && calls < 15 {
						t.Errorf("it made only %d calls", calls)
					}
				})
			}
		}
	}
}

func TestAnOrderThatIsOnItsWayIsNotInvalidForLackOfNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(10, 0, 0)
		p, trusting := c.order(t, day), c.payer()
		trusting.Trusted = distinctNodes("own", c)
		_, _ = trusting.Pay(within(t, time.Second), p)
		for _, p.Records = range []string{p.Records, t.TempDir()} {
			fate, err := c.payer().Pay(t.Context(), p)
			if o := OutcomeOf(p.Order.ID(), fate, err); o.State != StateUndecided || !o.Setup || c.paid(p.Order) != 1 {
				t.Errorf("it is paid %d times, and told as %+v", c.paid(p.Order), o)
			}
		}
	})
}

func TestOneItemIsToldAsPayingOneOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder, now := chainOf(4, 0, 0), t.TempDir(), item.TimeOf(time.Now())
		for range 2 {
			for i, want := range []State{StatePaid, StateInvalid} {
				start := now.Add(-time.Duration(i) * item.OrderStep)
				o, _ := SignOrder(c.genesis.Network(), payersKey, item.Item{Nonce: 1}, item.Term{Start: start, Deadline: start.Add(day)})
				fate, err := c.payer().Pay(t.Context(), Payment{Records: folder, Order: &o})
				if told := OutcomeOf(o.ID(), fate, err); told.State != want || len(c.taken) != 1 {
					t.Errorf("%d items were sent, and order %d is told as %+v", len(c.taken), i, told)
				}
			}
		}
	})
}

func TestAnOrderThatAnEarlierReleasePaidStaysPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder, now := chainOf(4, 0, 0), t.TempDir(), item.TimeOf(time.Now())
		pay := func(term time.Duration) Outcome {
			o, _ := SignOrder(c.genesis.Network(), payersKey, item.Item{Nonce: 1}, item.Term{Start: now, Deadline: now.Add(term)})
			fate, err := c.payer().Pay(t.Context(), Payment{Records: folder, Order: &o})
			return OutcomeOf(o.ID(), fate, err)
		}
		pay(day)
		claims, _ := filepath.Glob(folder + "/*.order") // which earlier releases did not write
		if len(claims) != 1 || os.Remove(claims[0]) != nil {
			t.Fatal(claims)
		}
		equal := pay(2 * day)
		if told := pay(day); told.State != StatePaid {
			t.Fatalf("it is told as %+v", told)
		}
		knownbug.Expect(t, 2340, equal.State == StatePaid, "an equal order is told as %+v", equal)
	})
}

func TestEqualPaymentsOfSeparateProgramsAreDifferentItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ids, now := ledgerOf(4, 4, 0), map[item.ID]bool{}, item.TimeOf(time.Now())
		payment := item.Item{Target: item.Hash{9}, Amount: 5}
		for range 2 {
			expiries.mu.Lock()
			clear(expiries.taken) // as in another process
			expiries.mu.Unlock()
			s, _ := l.wallet().Prove(payment)
			bundles, _ := l.wallet().ProveAll(payment)
			o, _ := SignOrder(l.genesis.Network(), payersKey, payment, item.Term{Start: now, Deadline: now.Add(day)})
			ids[s.Body.ID()], ids[bundles[0].Bodies[0].ID()], ids[o.Last.ID()] = true, true, true
		}
		if len(ids) != 6 {
			t.Errorf("six payments made %d items", len(ids))
		}
	})
}

func TestAStatedNonceOfZeroStays(t *testing.T) {
	w := chainOf(4, 0, 0).wallet()
	dated, _ := w.Prove(item.Item{Expiry: 99})
	counted, _ := w.ProveAll(item.Item{}, item.Item{Nonce: 1})
	w.ZeroNonce = true
	stated, _ := w.WithKey(payersKey).Prove(item.Item{})
	for i, body := range []item.Body{dated.Body, counted[0].Bodies[0], stated.Body} {
		if body.Nonce() != 0 {
			t.Errorf("case %d has nonce %d", i, body.Nonce())
		}
	}
}
