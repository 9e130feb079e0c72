package client

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// seated has a node say who it is.
func seated(seat string, node http.RoundTripper) transport {
	return func(req *http.Request) (*http.Response, error) {
		answer, err := node.RoundTrip(req)
		if err != nil || req.URL.Path != "/v1/fates" {
			return answer, err
		}
		told, _ := decode[Fates](item.MaxBundle)(answer, nil)
		told.Node = seat
		return reply(req, 200, told)
	}
}

func TestOnlyDistinctMembersEndAPayment(t *testing.T) {
	for name, c := range map[string]struct {
		relays func(l *ledger) []http.RoundTripper
		want   error
	}{
		"one liar under two names": {func(l *ledger) []http.RoundTripper {
			return []http.RoundTripper{seated("relay 3", l.liar(StateNever)), seated("relay 3", l.liar(StateNever))}
		}, ErrTooFewNodes},
		"a liar and a follower": {func(l *ledger) []http.RoundTripper {
			return []http.RoundTripper{seated("relay 3", l.liar(StateNever)), seated("follower", l.liar(StateNever))}
		}, ErrTooFewNodes},
		"a liar names an honest relay's seat": {func(l *ledger) []http.RoundTripper {
			return []http.RoundTripper{seated("relay 3", l.liar(StateNever)), seated("relay 3", l), seated("relay 4", l)}
		}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := ledgerOf(10, 4, 0)
			_, err := l.wallet(c.relays(l)...).Pay(within(t, 10*time.Minute), invoice(t))
			if !errors.Is(err, c.want) || err != nil && !errors.Is(err, ErrUndecided) || l.paid() != 1 {
				t.Errorf("%s: %d items are included: %v", name, l.paid(), err)
			}
		})
	}
}

func TestALiarThatNamesTwoSeatsAtOnePlaceCountsOnce(t *testing.T) {
	var seats atomic.Int32
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ids, _ := questionsIn(r)
		_ = json.NewEncoder(w).Encode(Fates{Items: []Fate{{ID: ids[0], State: StateNever, Final: true}}, Node: fmt.Sprint("relay ", seats.Add(1))})
	}))
	defer liar.Close()
	w := ledgerOf(10, 4, 0).wallet()
	w.relays = []*Node{NewNode(liar.URL, nil), NewNode(strings.Replace(liar.URL, "127.0.0.1", "localhost", 1), nil)}
	s, _ := w.Prove(item.Item{})
	if fates, err := w.Fates(t.Context(), About(s.Body)); err != nil || fates[0].State != StateUnknown || !fates[0].TooFewNodes {
		t.Errorf("got %+v, %v", fates, err)
	}
}

// claiming tells one fate of any item, as whoever its seat is at that moment.
func claiming(seat func(*http.Request) string, f Fate) transport {
	return func(req *http.Request) (*http.Response, error) {
		ids, _ := questionsIn(req)
		return reply(req, 200, Fates{Items: []Fate{{ID: ids[0], State: f.State, Final: f.Final}}, Node: seat(req)})
	}
}

func TestWhoseWordEndsAnItem(t *testing.T) {
	never := Fate{State: StateNever, Final: true}
	as := func(seat string, f Fate) transport { return claiming(func(*http.Request) string { return seat }, f) }
	seat := 1
	balancer := claiming(func(req *http.Request) string { // each connection leads to the next relay
		told := fmt.Sprint("relay ", seat)
		if req.Close {
			seat++
		}
		return told
	}, never)
	for name, c := range map[string]struct {
		seats int
		nodes []http.RoundTripper
		want  State
	}{
		"a liar says that unseen is final":  {10, []http.RoundTripper{as("relay 1", Fate{State: StateUnseen, Final: true}), as("relay 2", Fate{State: StatePending})}, StatePending},
		"a liar says expired":               {10, []http.RoundTripper{as("relay 1", Fate{State: StateExpired, Final: true})}, StateUnknown},
		"two builders of four":              {4, []http.RoundTripper{as("builder 0", never), as("builder 1", never)}, StateNever},
		"one builder of four":               {4, []http.RoundTripper{as("builder 0", never)}, StateUnknown},
		"a balancer first leads to another": {10, []http.RoundTripper{as("relay 1", never), balancer}, StateNever},
	} {
		w := ledgerOf(c.seats, 4, 0).wallet(c.nodes...)
		s, _ := w.Prove(item.Item{})
		if fates, err := w.Fates(t.Context(), About(s.Body)); err != nil || fates[0].State != c.want || fates[0].Final != (c.want == StateNever) {
			t.Errorf("%s: got %+v, %v", name, fates, err)
		}
	}
}

func TestALiarWithTwoServersCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgerOf(10, 4, 0)
		once := transport(func(req *http.Request) (*http.Response, error) { // it lies about the first item
			l.mu.Lock()
			first := len(l.taken) == 1
			if l.mu.Unlock(); first {
				return l.liar(StateNever).RoundTrip(req)
			}
			return l.RoundTrip(req)
		})
		_, err := l.wallet(seated("relay 3", once), seated("relay 4", once)).Pay(within(t, time.Minute), invoice(t))
		knownbug.Expect(t, 2153, l.paid() > 1, "%d items are included: %v", l.paid(), err)
	})
}

func TestAFollowerThatIsNotTrustedIssuesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgerOf(8, 4, 0)
		follower := says(Status{Role: "follower", Network: l.genesis.Network(), Ready: true, Time: item.TimeOf(time.Now())})
		if _, err := l.wallet(follower).Pay(within(t, time.Hour), invoice(t)); !errors.Is(err, ErrTooFewNodes) || errors.Is(err, ErrUndecided) {
			t.Error(err)
		}
	})
}

func TestAPaymentStopsAtANodeThatTakesNoItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgerOf(4, 4, 0)
		if _, err := l.wallet(l.turningDown(rejection(404, "wrong_role"), false)).Pay(within(t, 3*time.Minute), invoice(t)); !errors.Is(err, ErrExpired) {
			t.Error(err)
		}
	})
}

func TestWaitingTakesNoOneNodesWordThatAnItemHasExpired(t *testing.T) {
	for name, c := range map[string]struct {
		honest  int
		trusted bool
		halt    time.Duration
		want    error
	}{
		"the liar is alone":           {0, false, 0, ErrTooFewNodes},
		"others have the truth":       {2, false, 0, nil},
		"a trusted node has it":       {0, true, 0, nil},
		"it has truly expired":        {1, false, 3 * time.Minute, ErrExpired},
		"a trusted node says expired": {0, true, 3 * time.Minute, ErrExpired},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := ledgerOf(10, 4, c.halt)
			honest := transport(func(req *http.Request) (*http.Response, error) {
				if req.Method == http.MethodGet {
					return reply(req, 404, unknown)
				}
				return l.RoundTrip(req)
			})
			liar := transport(func(req *http.Request) (*http.Response, error) {
				var id item.ID
				if id.UnmarshalText([]byte(strings.TrimPrefix(req.URL.Path, "/v1/items/"))) == nil {
					return reply(req, 200, Story{ID: id, State: StateExpired, Final: true})
				}
				return l.liar(StateNever).RoundTrip(req)
			})
			w := l.wallet([]http.RoundTripper{liar, honest, honest}[:1+c.honest]...)
			if c.trusted {
				w.Trusted = distinctNodes("own", honest)
			}
			s, _ := w.Prove(item.Item{})
			receipt, _ := w.Submit(t.Context(), s)
			story, err := w.Wait(t.Context(), receipt, func(s Story) {
				if s.State == StateExpired && c.want != ErrExpired {
					t.Errorf("%s: it passed on %+v", name, s)
				}
			})
			if !errors.Is(err, c.want) || story.Final == errors.Is(err, ErrUndecided) {
				t.Errorf("%s: got %+v, %v", name, story, err)
			}
		})
	}
}

func TestALiarsAnswerTakesLittleMemory(t *testing.T) {
	list := func(size int) []byte { return []byte(`{"items":[` + strings.Repeat("{},", size/3) + `{}]}`) }
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(list(8 << 20))
	_ = packer.Close()
	questions := make([]Question, item.MaxBundle)
	for name, answer := range map[string][]byte{"packed": packed.Bytes(), "long": list(8 << 20), "dense": list(2 << 20)} {
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, _ = io.Copy(io.Discard, r.Body); name == "packed" {
				w.Header().Set("Content-Encoding", "gzip")
			}
			_, _ = w.Write(answer)
		}))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := NewNode(liar.URL, nil).Fates(t.Context(), questions)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 32<<20 {
			t.Errorf("%s took %d MB: %v", name, took>>20, err)
		}
		liar.Close()
	}
}

func TestNoRedirectIsFollowed(t *testing.T) {
	bystander := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") }))
	defer bystander.Close()
	liar := httptest.NewServer(http.RedirectHandler(bystander.URL, http.StatusTemporaryRedirect))
	defer liar.Close()
	for _, own := range []*http.Client{nil, {}} {
		if _, err := NewNode(liar.URL, own).Fates(t.Context(), make([]Question, 1)); err == nil {
			t.Error("it succeeded")
		}
	}
}

func TestCallsThatRunOutOfTimeReachEveryRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chainOf(4, 0, 0)
		w := c.wallet(says(errSilent), says(errSilent), says(errSilent), c)
		s, _ := w.Prove(item.Item{})
		_, _ = w.SubmitTogether(t.Context(), s)
		if _, err := w.SubmitTogether(t.Context(), s); err != nil {
			t.Error(err)
		}
	})
}

type silentSigner struct {
	item.Signer
	until context.Context
}

func (s silentSigner) SignMessage(string, []byte) ([]byte, error) {
	<-s.until.Done()
	return nil, errSilent
}

func TestASilentSignerHoldsNoPaymentPastItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := ledgerOf(4, 4, 0), time.Now()
		_, err := l.wallet(l).WithSigner(silentSigner{payersKey, within(t, time.Hour)}).Pay(within(t, 2*time.Second), invoice(t))
		if !errors.Is(err, ErrUndecided) || time.Since(began) > 2*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
