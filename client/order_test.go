package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const day = 24 * time.Hour

// An orderChain is a ledger that takes bundles and many questions, halts at any time, and forgets after 17 minutes of running.
type orderChain struct {
	*ledger
	halts    time.Time // until resumes
	rebooted bool      // so it holds back the `never` of what expired in the halt, for good
	declines func(item.Body) bool
	received []byte
	uploads  int
}

func chainOf(seats int, haltsIn, haltsFor time.Duration) *orderChain {
	c := &orderChain{ledger: ledgerOf(seats, 4, haltsIn+haltsFor), halts: time.Now().Add(haltsIn), declines: func(item.Body) bool { return false }}
	c.genesis.SegmentItems = 1000
	return c
}

// after is when the chain has run for some time since a moment.
func (c *orderChain) after(moment time.Time, run time.Duration) time.Time {
	if end := moment.Add(run); end.Before(c.halts) || !moment.Before(c.resumes) {
		return end
	}
	return c.resumes.Add(run - max(0, c.halts.Sub(moment)))
}

func (c *orderChain) includes(id item.ID, expiry time.Time) bool {
	taken, ok := c.taken[id.String()]
	return ok && c.after(taken, 3*time.Second).Before(expiry)
}

func (c *orderChain) state(id item.ID, expiry time.Time) State {
	taken, ok := c.taken[id.String()]
	switch now := time.Now(); {
	case now.After(c.after(expiry, 17*time.Minute)):
		return StatePruned
	case c.includes(id, expiry) && now.After(c.after(taken, 3*time.Second)):
		return StateIncluded
	case c.rebooted && expiry.After(c.halts.Add(130*time.Second)) && expiry.Before(c.resumes):
		return StateUnseen
	case now.After(c.after(expiry, 3*time.Second)):
		return StateNever
	case ok:
		return StatePending
	}
	return StateUnseen
}

// paid counts the items of an order that are ever included.
func (c *orderChain) paid(o *item.Order) (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range o.Term().Items() {
		if body := o.Item(i).Body; c.includes(body.ID(), time.UnixMilli(int64(body.Expiry()))) {
			n++
		}
	}
	return n
}

// tellingAll answers as a node whose newest final batch has some date.
func tellingAll(req *http.Request, final time.Time, state func(item.ID, time.Time) State) (*http.Response, error) {
	var asked struct {
		Items []struct {
			Question
			Body string
		}
	}
	_ = json.NewDecoder(req.Body).Decode(&asked)
	var told Fates
	for _, q := range asked.Items {
		if body, _ := text.Hex(q.Body); len(body) > 0 {
			q.Question = About(body)[0]
		}
		f := Fate{ID: q.ID, State: state(q.ID, time.UnixMilli(int64(q.Expiry)))}
		f.Missed = f.State == StateUnseen && q.Expiry < item.TimeOf(final)
		if f.Final = f.State == StateIncluded || f.State == StateNever; f.State == StateIncluded {
			f.Height = 7
		}
		told.Items = append(told.Items, f)
	}
	return reply(req, 200, told)
}

func (c *orderChain) RoundTrip(req *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch req.URL.Path {
	case "/v1/status":
		return reply(req, 200, Status{Network: c.genesis.Network(), Ready: true, Time: item.TimeOf(time.Now())})
	case "/v1/fates":
		final := time.Now().Add(-3 * time.Second)
		if final.After(c.halts.Add(-3*time.Second)) && final.Before(c.resumes) {
			final = c.halts.Add(-3 * time.Second)
		}
		return tellingAll(req, final, c.state)
	}
	rest, _ := io.ReadAll(req.Body)
	c.received, c.uploads = rest, c.uploads+1
	count, _ := strconv.Atoi(req.URL.Query().Get("items"))
	bodies := make([]item.Body, max(1, count))
	for i := range bodies {
		bodies[i], rest, _ = item.Cut(rest)
	}
	if slices.ContainsFunc(bodies, c.declines) {
		return reply(req, 422, rejection(422, "declined"))
	}
	var stories Stories
	for _, id := range item.IDs(bodies) {
		if _, again := c.taken[id.String()]; !again {
			c.taken[id.String()] = time.Now()
		}
		stories.Items = append(stories.Items, Story{ID: id, State: StateAccepted, Replicated: true})
	}
	if count == 0 {
		return reply(req, 200, stories.Items[0])
	}
	return reply(req, 200, stories)
}

// payer has no key.
func (c *orderChain) payer(relays ...http.RoundTripper) *Wallet {
	if relays == nil {
		relays = append(relays, c)
	}
	w, _ := NewWallet(c.genesis, nil, distinctNodes("relay", relays...)...)
	return w
}

var payersKey = item.NewKey([32]byte{1})

func (c *orderChain) order(t *testing.T, term time.Duration) Payment {
	now := item.TimeOf(time.Now())
	o, err := SignOrder(c.genesis.Network(), payersKey, item.Item{Target: item.Hash{9}, Amount: 250, Nonce: NewNonce()}, item.Term{Start: now, Deadline: now.Add(term)})
	if err != nil {
		t.Fatal(err)
	}
	return Payment{Records: t.TempDir(), Order: &o}
}

var unsynced = text.Writer{Link: os.Link, Sync: func(*os.File) error { return nil }}

// want pays for a time at most, and checks the error and how often the order has then been paid.
func (c *orderChain) want(t *testing.T, p Payment, limit time.Duration, want error, paid int) {
	t.Helper()
	if _, err := c.payer().pay(within(t, limit), p, unsynced); !errors.Is(err, want) || c.paid(p.Order) != paid {
		t.Fatalf("it is paid %d times, with %v; want %d and %v", c.paid(p.Order), err, paid, want)
	}
}

func TestAnOrderOutlastsAHaltOfThreeDays(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := chainOf(4, time.Second, 3*day)
			c.rebooted = rebooted
			p := c.order(t, 7*day)
			c.want(t, p, time.Hour, ErrUndecided, 0)
			time.Sleep(3*day - 2*time.Hour)
			c.want(t, p, time.Hour+2*time.Minute, nil, 1)
			if bytes.Contains(c.received, p.Order.Signature[:16]) || len(c.taken) != 2 {
				t.Errorf("the relay got %d items, or the signature", len(c.taken))
			}
			time.Sleep(day)
			if _, err := c.payer(says(errDown)).Pay(t.Context(), p); err != nil {
				t.Errorf("a second call, with no node in reach: %v", err)
			}
		})
	}
}

func TestAnOrderWhoseDeadlineFallsInAHaltLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, time.Second, time.Hour)
		p := c.order(t, 30*time.Minute+time.Second)
		c.want(t, p, 59*time.Minute, ErrUndecided, 0) // a batch from before the halt could have it
		c.want(t, p, 2*time.Minute, ErrLapsed, 0)
		time.Sleep(day)
		c.want(t, p, time.Second, ErrLapsed, 0)
	})
}

func TestTwoMinutesBeforeItsDeadlineAreEnoughForAnOrder(t *testing.T) {
	for last := time.Second; last <= item.OrderStep; last += 3 * time.Second { // the life of its last item
		synctest.Test(t, func(t *testing.T) {
			term := 10*time.Minute + last
			c := chainOf(4, 0, term-2*time.Minute)
			c.want(t, c.order(t, term), term, nil, 1)
		})
	}
}

func TestAnOrderThatIsOlderThanTheBatchesNeedsTheCallersWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, 0, 0)
		p := c.order(t, 7*day)
		time.Sleep(3 * day)
		c.want(t, p, 5*time.Second, ErrUnvouched, 0)
		p.UnsentUntil = time.Now().Add(time.Hour)
		if _, err := c.payer().Pay(t.Context(), p); !strings.Contains(fmt.Sprint(err), "yet to come") {
			t.Errorf("with a word for the future: %v", err)
		}
		p.UnsentUntil = time.Now()
		c.want(t, p, 15*time.Second, nil, 1)

		time.Sleep(10 * time.Minute)
		lost := Payment{Records: t.TempDir(), Order: p.Order, UnsentUntil: time.Now()} // a false word, which the nodes can still put right
		c.want(t, lost, 5*time.Second, nil, 1)
		time.Sleep(time.Hour)
		p.Records = t.TempDir() // the same command, on an empty disk
		c.want(t, p, 5*time.Second, ErrUnvouched, 1)
		time.Sleep(7 * day)
		c.want(t, p, 5*time.Second, ErrUnvouched, 1) // and not ErrLapsed
	})
}

// The word's time may be a little ahead, by another machine's clock or by rounding.
func TestAWalletMakesNoWordFalse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, 0, 0)
		p := c.order(t, 7*day)
		time.Sleep(day + item.OrderStep - 20*time.Second)
		p.UnsentUntil = time.Now().Add(25 * time.Second)
		c.want(t, p, time.Minute, nil, 1)
		time.Sleep(time.Until(p.UnsentUntil.Add(17 * time.Minute))) // the nodes have forgotten just what the word covers
		p.Records = t.TempDir()
		c.want(t, p, time.Minute, nil, 1)
	})
}

func TestAWalletThatWasAwayForLongerThanFatesLastIssuesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, 0, 0)
		p := c.order(t, day)
		c.want(t, p, time.Second, ErrUndecided, 1)
		time.Sleep(time.Hour)
		p.UnsentUntil = time.Now() // the record knows better
		c.want(t, p, time.Minute, ErrForgotten, 1)
	})
}

func TestNoRestoredRecordPaysAnOrderTwice(t *testing.T) {
	for pages := range 4 {
		for away, want := range map[time.Duration]error{0: nil, 10 * time.Minute: nil, day: ErrForgotten} {
			synctest.Test(t, func(t *testing.T) {
				c := chainOf(4, 0, 5*time.Minute)
				p := c.order(t, 7*day)
				c.want(t, p, time.Hour, nil, 1)
				for page := 4; page > pages; page-- {
					if err := os.Remove(fmt.Sprintf("%s/order-%v/%d.json", p.Records, p.Order.ID(), page)); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(away)
				c.want(t, p, time.Hour, want, 1)
			})
		}
	}
}

func TestAnOrdersPayerMayBeKilledAtAnyStep(t *testing.T) {
	for fatal, killed := 0, true; killed; fatal++ {
		synctest.Test(t, func(t *testing.T) {
			c, steps := chainOf(4, 0, 5*time.Minute), 0
			p, step := c.order(t, day), func() {
				if steps++; steps == fatal+1 {
					runtime.Goexit()
				}
			}
			writer := text.Writer{Link: func(from, to string) error { defer step(); return os.Link(from, to) }, Sync: func(*os.File) error { step(); return nil }}
			var process sync.WaitGroup
			process.Go(func() { _, _ = c.payer().pay(t.Context(), p, writer) })
			process.Wait()
			killed = steps > fatal
			c.want(t, p, 7*time.Minute, nil, 1)
		})
	}
}

// Payers come and go at random, with their own records or shared ones, beside a liar, and with a halt anywhere.
func TestNoPayersOfOneOrderPayItTwice(t *testing.T) {
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(most time.Duration) time.Duration {
				return time.Duration(random.Int64N(int64(most))) >> random.IntN(8)
			}
			c := chainOf(10, upTo(10*time.Minute), upTo(time.Hour))
			c.rebooted = random.IntN(2) == 0
			lie := []State{StateNever, StateIncluded, StatePruned, StatePending, StateUnseen}[random.IntN(5)]
			liar := transport(func(req *http.Request) (*http.Response, error) {
				if req.URL.Path == "/v1/fates" {
					return tellingAll(req, time.Now().Add(day), func(item.ID, time.Time) State { return lie })
				}
				return c.RoundTrip(req)
			})
			order, folders := c.order(t, item.OrderStep+upTo(time.Hour)).Order, []string{t.TempDir(), t.TempDir(), t.TempDir()}
			var payers sync.WaitGroup
			errs := make([]error, 6)
			for i := range errs {
				p, delay, limit := Payment{Records: folders[random.IntN(3)], Order: order}, upTo(40*time.Minute), upTo(20*time.Minute)
				relays := []http.RoundTripper{liar, c, c}[:2+random.IntN(2)]
				payers.Go(func() {
					time.Sleep(delay)
					_, errs[i] = c.payer(relays...).pay(within(t, limit), p, unsynced)
				})
			}
			payers.Wait()
			for _, err := range errs {
				if paid := c.paid(order); paid > 1 || err == nil && paid == 0 || err != nil && !errors.Is(err, ErrUndecided) && (paid == 1 || !errors.Is(err, ErrLapsed)) {
					t.Errorf("seed %d: it is paid %d times, and a payer says %v", seed, paid, err)
				}
			}
		})
	}
}

// The one address that a second payer has leads to a fresh node for all but fates, and for those to one that is 7 s behind.
func TestABalancerOverALaggingNodeHasNoOrderPaidTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, day, 0)
		p := c.order(t, day)
		time.Sleep(item.OrderStep - 4*time.Second)
		c.want(t, p, time.Minute, nil, 1)
		final := time.Now().Add(-time.Second)
		balancer := transport(func(req *http.Request) (*http.Response, error) {
			if req.URL.Path == "/v1/fates" && time.Since(final) < 7*time.Second {
				return tellingAll(req, final.Add(-time.Second), func(item.ID, time.Time) State { return StateUnseen })
			}
			return c.RoundTrip(req)
		})
		time.Sleep(time.Until(time.UnixMilli(int64(p.Order.Term().Expiry(0))).Add(4 * time.Second)))
		p.Records = t.TempDir()
		if _, err := c.payer(balancer).pay(within(t, time.Minute), p, unsynced); err != nil || c.paid(p.Order) != 1 {
			t.Errorf("it is paid %d times: %v", c.paid(p.Order), err)
		}
	})
}

func TestOrdersShareBundlesAndOneThatIsDeclinedFailsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, records := chainOf(4, 0, 0), t.TempDir()
		var orders []*item.Order
		for range 300 {
			orders = append(orders, c.order(t, day).Order)
		}
		c.declines = func(body item.Body) bool { return body.Nonce() == orders[0].Last.Nonce() }
		w := c.payer()
		var payers sync.WaitGroup
		for i, o := range orders {
			payers.Go(func() {
				_, err := w.pay(within(t, time.Hour), Payment{Records: records, Order: o}, unsynced)
				if state := OutcomeOf(o.ID(), Fate{}, err).State; state != []State{StateRejected, StatePaid}[min(i, 1)] || c.paid(o) != min(i, 1) {
					t.Errorf("order %d is %s, and paid %d times: %v", i, state, c.paid(o), err)
				}
			})
		}
		if payers.Wait(); c.uploads > 60 {
			t.Errorf("300 orders took %d uploads", c.uploads)
		}
	})
}

// flaky fails until a time.
type flaky struct {
	proof.System
	until time.Time
}

func (f flaky) ProveItem(s item.Signed) (proof.Proof, error) {
	if time.Now().Before(f.until) {
		return nil, context.DeadlineExceeded
	}
	return f.System.ProveItem(s)
}

func TestAnOrderWaitsForItsProverAndForItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, 0, 0)
		w, p := c.payer(), c.order(t, day)
		w.prover = flaky{w.prover, time.Now().Add(time.Hour)}
		if _, err := w.pay(within(t, 62*time.Minute), p, unsynced); err != nil || c.paid(p.Order) != 1 {
			t.Errorf("it is paid %d times: %v", c.paid(p.Order), err)
		}
		start := item.TimeOf(time.Now()).Add(time.Hour)
		later, _ := SignOrder(c.genesis.Network(), payersKey, item.Item{}, item.Term{Start: start, Deadline: start.Add(time.Hour)})
		p.Order = &later
		c.want(t, p, 59*time.Minute, ErrUndecided, 0)
		c.want(t, p, 2*time.Minute, nil, 1)
	})
}

func TestABadOrderFailsAtOnce(t *testing.T) {
	for want, spoil := range map[string]func(*Payment){
		"does not verify": func(p *Payment) { p.Order.Signature[0]++ },
		"for network":     func(p *Payment) { p.Order.Last[1]++ },
		"term is wrong":   func(p *Payment) { p.Order.Start = 1 },
		"its own name":    func(p *Payment) { p.Name = "17" },
		"its own terms":   func(p *Payment) { p.Item.Amount = 1 },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, began := chainOf(4, 0, 0), time.Now()
			p := c.order(t, day)
			spoil(&p)
			ofTheOrder := want == "does not verify" || want == "term is wrong" // after a mistake of the payer's, another may have paid it
			if _, err := c.payer().Pay(t.Context(), p); !strings.Contains(fmt.Sprint(err), want) || errors.Is(err, ErrUndecided) == ofTheOrder || time.Since(began) > time.Second || c.uploads > 0 {
				t.Errorf("want %q, got %v after %v", want, err, time.Since(began))
			}
		})
	}
}

// slow takes as long over an item as a real prover may.
type slow struct{ proof.System }

func (s slow) ProveItem(signed item.Signed) (proof.Proof, error) {
	time.Sleep(10 * time.Second)
	return s.System.ProveItem(signed)
}

func TestOrdersThatQueueAtASlowProverForLongerThanAnItemLivesAreAllPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, records := chainOf(4, 0, 0), t.TempDir()
		w := c.payer()
		w.prover, w.cores = slow{w.prover}, semaphore.NewWeighted(1)
		var payers sync.WaitGroup
		for range 120 { // 20 minutes of proving
			p := Payment{Records: records, Order: c.order(t, day).Order}
			payers.Go(func() {
				if _, err := w.pay(within(t, 30*time.Minute), p, unsynced); err != nil || c.paid(p.Order) != 1 {
					t.Errorf("it is paid %d times: %v", c.paid(p.Order), err)
				}
			})
		}
		payers.Wait()
	})
}

func TestASilentNodeLeavesAnOrderTimeAfterAHaltOfAWeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, 0, 7*day-2*time.Minute)
		p := c.order(t, 7*day)
		time.Sleep(time.Until(c.resumes))
		silent := transport(func(req *http.Request) (*http.Response, error) {
			<-req.Context().Done()
			return nil, req.Context().Err()
		})
		if _, err := c.payer(silent, c).pay(within(t, 3*time.Minute), p, unsynced); err != nil || c.paid(p.Order) != 1 {
			t.Errorf("it is paid %d times: %v", c.paid(p.Order), err)
		}
	})
}
