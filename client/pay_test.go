package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/world/records"
	"github.com/tidewater-chain/tidewater/item"
)

// A ledger is a chain that includes an item 3 s after a relay took it or a halt ended, if the item lives so long.
type ledger struct {
	genesis  *genesis.Genesis
	mu       sync.Mutex
	taken    map[string]time.Time // by body
	resumes  time.Time
	onUpload func(item.Body) // before and after a relay takes it
}

// ledgerOf has so many seats, and is halted for a time.
func ledgerOf(relays, builders int, halt time.Duration) *ledger {
	g := &genesis.Genesis{Prover: "free", BlockIntervalMs: 2000, Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, builders)}
	return &ledger{genesis: g, taken: map[string]time.Time{}, resumes: time.Now().Add(halt), onUpload: func(item.Body) {}}
}

func (l *ledger) ending(body item.Body) State {
	taken, ok := l.taken[string(body)]
	due := max(item.TimeOf(taken), item.TimeOf(l.resumes)).Add(3 * time.Second)
	switch now := item.TimeOf(time.Now()); {
	case ok && due < body.Expiry() && now >= due:
		return StateIncluded
	case now > max(body.Expiry(), item.TimeOf(l.resumes)).Add(3*time.Second):
		return StateNever
	case ok:
		return StatePending
	}
	return StateUnseen
}

// paid counts the items that are ever included.
func (l *ledger) paid() (n int) {
	time.Sleep(time.Until(l.resumes) + 2*item.MaxLifetime)
	for body := range l.taken {
		if l.ending(item.Body(body)) == StateIncluded {
			n++
		}
	}
	return n
}

func (l *ledger) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == "/v1/status" {
		return reply(req, 200, Status{Network: l.genesis.Network(), Ready: true, Time: item.TimeOf(time.Now())})
	}
	if req.URL.Path == "/v1/fates" {
		return telling(req, func(body item.Body) State {
			l.mu.Lock()
			defer l.mu.Unlock()
			if lifeLeft(body) < -33*time.Minute && time.Since(l.resumes) > 33*time.Minute {
				return StatePruned
			}
			return l.ending(body)
		})
	}
	sent, _ := io.ReadAll(req.Body)
	body, _, _ := item.Cut(sent)
	l.onUpload(body)
	l.mu.Lock()
	if _, again := l.taken[string(body)]; !again {
		l.taken[string(body)] = time.Now()
	}
	l.mu.Unlock()
	l.onUpload(body)
	return reply(req, 200, Story{ID: body.ID(), State: StateAccepted, Replicated: true})
}

func telling(req *http.Request, state func(item.Body) State) (*http.Response, error) {
	asked, _ := io.ReadAll(req.Body)
	body, _ := text.Hex(strings.Split(string(asked), `"`)[5]) // {"items":[{"body":"…
	f := Fate{ID: item.Body(body).ID(), State: state(body)}
	if f.Final = f.State == StateIncluded || f.State == StateNever; f.State == StateIncluded {
		f.Height = 7
	}
	return reply(req, 200, Fates{Items: []Fate{f}})
}

// liar tells one fate of everything. It accepts every item, and passes it on only if the lie is that it is not included.
func (l *ledger) liar(lie State) transport {
	return func(req *http.Request) (*http.Response, error) {
		switch {
		case req.URL.Path == "/v1/fates":
			return telling(req, func(item.Body) State { return lie })
		case req.URL.Path == "/v1/items" && (lie == StateIncluded || lie == StatePending):
			return says(accepted).RoundTrip(req)
		}
		return l.RoundTrip(req)
	}
}

// turningDown gives a verdict on every submission. If it resends, it is a proxy that has lost another relay's success.
func (l *ledger) turningDown(verdict *Problem, resends bool) transport {
	return func(req *http.Request) (*http.Response, error) {
		if req.URL.Path != "/v1/items" {
			return l.RoundTrip(req)
		}
		if resends {
			if lost, err := l.RoundTrip(req); err == nil {
				_ = lost.Body.Close()
			}
		}
		return reply(req, verdict.Status, verdict)
	}
}

func distinctNodes(kind string, transports ...http.RoundTripper) (nodes []*Node) {
	for i, t := range transports {
		nodes = append(nodes, NewNode(fmt.Sprint(kind, i), &http.Client{Transport: t}))
	}
	return nodes
}

func (l *ledger) wallet(relays ...http.RoundTripper) *Wallet {
	w, _ := NewWallet(l.genesis, item.NewKey([32]byte{1}), distinctNodes("relay", relays...)...)
	return w
}

func invoice(t *testing.T) Payment {
	folder := t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, records.Mark), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	return Payment{Records: folder, Name: "Invoice/17", Item: item.Item{Target: item.Hash{9}, Amount: 250, Fee: 3}}
}

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

func wantPaidOnce(t *testing.T, l *ledger, w *Wallet, p Payment) {
	t.Helper()
	fate, err := w.Pay(within(t, max(0, time.Until(l.resumes))+5*time.Minute), p)
	if paid := l.paid(); err != nil || paid != 1 || fate.Height != 7 {
		t.Fatalf("%d items are included, and the wallet says %+v, %v", paid, fate, err)
	}
}

func TestAPaymentOutlastsAHaltAndIsRememberedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := ledgerOf(4, 4, 3*time.Hour), invoice(t)
		var items []item.Body
		p.OnItem = func(body item.Body) { items = append(items, body) }
		wantPaidOnce(t, l, l.wallet(l), p)
		if len(items) != 2 || items[0].Nonce() == 0 || items[0].Nonce() != items[1].Nonce() {
			t.Fatalf("want two items with one random nonce, got %x", items)
		}
		if fate, err := l.wallet(says(errDown)).Pay(t.Context(), p); err != nil || fate.ID != items[1].ID() {
			t.Errorf("a second call, with no node in reach: %+v, %v", fate, err)
		}
	})
}

func TestAWalletThatIsKilledAtAnyStepPaysOnce(t *testing.T) {
	for fatal, killed := 0, true; killed; fatal++ {
		synctest.Test(t, func(t *testing.T) {
			l, p, steps, synced := ledgerOf(4, 4, 5*time.Minute), invoice(t), 0, []byte(nil)
			step := func() {
				if steps++; steps == fatal+1 {
					runtime.Goexit()
				}
			}
			writer := text.Writer{
				Link: func(from, to string) error { defer step(); return os.Link(from, to) },
				Sync: func(f *os.File) error {
					step()
					pages, _ := filepath.Glob(filepath.Join(f.Name(), "*.json"))
					for _, page := range pages {
						written, _ := os.ReadFile(page)
						synced = append(synced, written...)
					}
					return nil
				},
			}
			l.onUpload = func(body item.Body) {
				if step(); !bytes.Contains(synced, []byte(body.ID().String())) {
					t.Errorf("killed at step %d: an item was sent that a power cut could take from the record", fatal)
				}
			}
			for range 2 {
				var process sync.WaitGroup
				process.Go(func() {
					if _, err := l.wallet(l).pay(within(t, time.Hour), p, writer); err != nil {
						t.Error(err)
					}
				})
				process.Wait()
			}
			if killed = steps > fatal; l.paid() != 1 || !killed && fatal < 20 {
				t.Errorf("killed at step %d of %d: %d items are included", fatal, steps, l.paid())
			}
		})
	}
}

func TestProcessesThatShareARecordIssueOneItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := ledgerOf(4, 4, 5*time.Minute), invoice(t)
		var processes sync.WaitGroup
		for i := range time.Duration(5) {
			slow := text.Writer{Link: os.Link, Sync: func(f *os.File) error { // all are about to write, and each has sent before the next goes on
				if strings.HasSuffix(f.Name(), ".partial") {
					time.Sleep((1 + i) * time.Second)
				}
				return nil
			}}
			processes.Go(func() {
				if _, err := l.wallet(l).pay(within(t, time.Hour), p, slow); err != nil {
					t.Error(err)
				}
			})
		}
		if processes.Wait(); l.paid() != 1 || len(l.taken) != 2 {
			t.Errorf("%d items were sent, and %d are included", len(l.taken), l.paid())
		}
	})
}

func TestBehindAProxyThatResendsAPaymentIsMadeOnce(t *testing.T) {
	for _, verdict := range []*Problem{refused, invalid, tooOld, rejection(422, "declined"), rejection(422, "expired"), rejection(429, "fee_too_low")} {
		synctest.Test(t, func(t *testing.T) {
			l := ledgerOf(4, 4, 0)
			if wantPaidOnce(t, l, l.wallet(l.turningDown(verdict, true)), invoice(t)); len(l.taken) != 1 {
				t.Errorf("after %s it sent %d items", verdict.Code, len(l.taken))
			}
		})
	}
}

func TestAPaymentThatEveryRelayRejectsStopsOnceItsItemHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p, began := ledgerOf(4, 4, 0), invoice(t), time.Now()
		_, err := l.wallet(l.turningDown(rejection(422, "declined"), false)).Pay(within(t, time.Hour), p)
		if !errors.Is(err, ErrExpired) || errors.Is(err, ErrUndecided) || AsProblem(err) == nil || time.Since(began) < DefaultLifetime {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		p.Item.Amount-- // the name is free
		wantPaidOnce(t, l, l.wallet(l), p)
	})
}

func TestAPaymentWhoseFateIsForgottenStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := ledgerOf(4, 4, 0), invoice(t)
		w := l.wallet(l)
		if _, err := w.Pay(within(t, time.Second), p); !errors.Is(err, ErrUndecided) {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
		for range 2 {
			if _, err := w.Pay(within(t, time.Hour), p); !errors.Is(err, ErrForgotten) || !errors.Is(err, ErrUndecided) || len(l.taken) != 1 {
				t.Fatalf("%d items were sent: %v", len(l.taken), err)
			}
		}
		w.Trusted = distinctNodes("archive", l.liar(StateIncluded))
		wantPaidOnce(t, l, w, p)
	})
}

func TestNoLiarsWithinTheFaultModelChangeAPayment(t *testing.T) {
	for _, lie := range []State{StateNever, StateIncluded, StatePruned, StatePending, StateUnseen} {
		for _, halt := range []time.Duration{0, 5 * time.Minute} {
			for name, wallet := range map[string]func(l *ledger, liar http.RoundTripper) *Wallet{
				"a tenth of the relays": func(l *ledger, liar http.RoundTripper) *Wallet { return l.wallet(liar, liar, l, l, l) },
				"and a builder of four": func(l *ledger, liar http.RoundTripper) *Wallet {
					w := l.wallet(liar, l)
					w.Builders = distinctNodes("builder", liar, l, l)
					return w
				},
			} {
				t.Run(fmt.Sprint(name, " say ", lie, " in a halt of ", halt), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						l := ledgerOf(20, 4, halt)
						wantPaidOnce(t, l, wallet(l, l.liar(lie)), invoice(t))
					})
				})
			}
		}
	}
}

func TestALiarIsNotBelievedForLackOfOthers(t *testing.T) {
	for name, c := range map[string]struct {
		seats  int
		others func(*ledger) http.RoundTripper
	}{
		"the other is down":               {10, func(*ledger) http.RoundTripper { return says(errDown) }},
		"the fault model allows no liars": {4, func(l *ledger) http.RoundTripper { return l }},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := ledgerOf(c.seats, 4, 0)
			if _, err := l.wallet(l.liar(StateNever), c.others(l)).Pay(within(t, 10*time.Minute), invoice(t)); !errors.Is(err, ErrUndecided) || l.paid() != 1 {
				t.Errorf("%s: %d items are included: %v", name, l.paid(), err)
			}
		})
	}
}

func TestNothingIsIssuedThatCouldNotBeFollowed(t *testing.T) {
	status := func(l *ledger, change func(*Status)) *Wallet {
		s := Status{Network: l.genesis.Network(), Ready: true, Time: item.TimeOf(time.Now())}
		change(&s)
		return l.wallet(says(s), says(s))
	}
	for want, wallet := range map[string]func(*ledger) *Wallet{
		"relays: 1 of 2":  func(l *ledger) *Wallet { w := l.wallet(); w.relays = nodesOf(l, l); return w }, // one address twice
		"no relay was":    func(l *ledger) *Wallet { return l.wallet(says(errDown), says(errDown)) },
		"clock is":        func(l *ledger) *Wallet { return status(l, func(s *Status) { s.Time = s.Time.Add(time.Hour) }) },
		"clock is -1m55s": func(l *ledger) *Wallet { return status(l, func(s *Status) { s.Time = s.Time.Add(115 * time.Second) }) },
		"is a builder":    func(l *ledger) *Wallet { return status(l, func(s *Status) { s.Role = "builder" }) },
		"is of network":   func(l *ledger) *Wallet { return status(l, func(s *Status) { s.Network[0]++ }) },
	} {
		synctest.Test(t, func(t *testing.T) {
			p := invoice(t)
			_, err := wallet(ledgerOf(10, 4, 0)).Pay(within(t, time.Minute), p)
			if pages, _ := filepath.Glob(p.Records + "/*/*"); len(pages) > 0 || !strings.Contains(fmt.Sprint(err), want) || errors.Is(err, ErrUndecided) {
				t.Errorf("want %q, got %v and %q", want, err, pages)
			}
		})
	}
}

func TestEqualPaymentsOfOneMillisecondUnderTwoNamesAreBothMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := ledgerOf(4, 4, 0), invoice(t)
		var processes sync.WaitGroup
		for _, name := range []string{"first", "second"} {
			expiries.mu.Lock()
			clear(expiries.taken) // as in another process
			expiries.mu.Unlock()
			processes.Go(func() {
				if _, err := l.wallet(l).Pay(t.Context(), Payment{Records: p.Records, Name: name, Item: p.Item, ZeroNonce: true}); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if processes.Wait(); l.paid() != 2 {
			t.Errorf("both were told as paid, and %d was", l.paid())
		}
	})
}

func TestACallThatReachesNoRelayLearnsThatAnotherHasPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := ledgerOf(4, 4, 0), invoice(t)
		time.AfterFunc(10*time.Second, func() { _, _ = l.wallet(l).Pay(t.Context(), p) })
		if _, err := l.wallet(says(errDown)).Pay(within(t, 2*item.MaxLifetime), p); err != nil || l.paid() != 1 { // it tries to send the open item for as long as that lives
			t.Errorf("%d paid: %v", l.paid(), err)
		}
	})
}

func TestANameIsOnePayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := ledgerOf(4, 4, 0), invoice(t)
		p.ZeroNonce, p.OnItem = true, func(body item.Body) {
			if body.Nonce() != 0 {
				t.Errorf("a stated 0 became %d", body.Nonce())
			}
		}
		other := p
		other.Item.Amount++
		_, _ = l.wallet(l).Pay(within(t, time.Second), p)
		for range 3 { // while it lives, before its ending is recorded, and after
			if _, err := l.wallet(l).Pay(within(t, time.Hour), other); !errors.Is(err, ErrNameTaken) || l.paid() != 1 {
				t.Errorf("%d items are included: %v", l.paid(), err)
			}
		}
		p.Name = strings.ToLower(p.Name)
		if _, err := l.wallet(l).Pay(t.Context(), p); err != nil || l.paid() != 2 {
			t.Errorf("under another name, %d items are included: %v", l.paid(), err)
		}
	})
}

func TestNoDamageToARecordPaysTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, p := ledgerOf(4, 4, 5*time.Minute), invoice(t)
		wantPaidOnce(t, l, l.wallet(l), p)
		dir := p.Records + "/%49nvoice%2F17/"
		issued, err := os.ReadFile(dir + "3.json")
		if err != nil {
			t.Fatal(err)
		}
		quick := text.Writer{Link: os.Link, Sync: func(*os.File) error { return nil }}
		for at := range len(issued) + 1 {
			damaged := bytes.Clone(issued)
			if at < len(issued) {
				damaged[at] ^= 1
			} else {
				damaged = nil
			}
			if err := errors.Join(os.RemoveAll(dir+"4.json"), os.WriteFile(dir+"3.json", damaged, 0o600)); err != nil {
				t.Fatal(err)
			}
			if _, err := l.wallet(l).pay(within(t, time.Hour), p, quick); !errors.Is(err, ErrUndecided) || len(l.taken) != 2 {
				t.Fatalf("with %q, %d items were sent: %v", damaged, len(l.taken), err)
			}
		}
	})
}
