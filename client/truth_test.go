package client

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// questionsIn reads a request for fates.
func questionsIn(req *http.Request) (ids []item.ID, hasBody bool) {
	var asked struct {
		Items []struct {
			ID   item.ID
			Body string
		}
	}
	_ = json.NewDecoder(req.Body).Decode(&asked)
	for _, q := range asked.Items {
		if body, _ := hex.DecodeString(q.Body); len(body) > 0 {
			q.ID, hasBody = item.Body(body).ID(), true
		}
		ids = append(ids, q.ID)
	}
	return ids, hasBody
}

func rejection(status int, code string) *Problem {
	return &Problem{Status: status, Type: problemType + code, Code: code}
}

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

func nodesOf(transports ...http.RoundTripper) (nodes []*Node) {
	for _, t := range transports {
		nodes = append(nodes, NewNode("node", &http.Client{Transport: t}))
	}
	return nodes
}

func reply(req *http.Request, status int, answer any) (*http.Response, error) {
	body, err := json.Marshal(answer)
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body)), Request: req}, err
}

// knows is a relay that turns every submission down, and tells fates. Those that it is not given are `never`.
func knows(verdict *Problem, known map[item.ID]Fate) transport {
	return func(req *http.Request) (*http.Response, error) {
		if req.URL.Path != "/v1/fates" {
			return reply(req, verdict.Status, verdict)
		}
		ids, hasBody := questionsIn(req)
		if hasBody && verdict.Code == "wrong_network" {
			return reply(req, 400, rejection(400, "bad_request"))
		}
		var fates Fates
		for _, id := range ids {
			state := cmp.Or(known[id].State, StateNever)
			fates.Items = append(fates.Items, Fate{ID: id, State: state, Height: known[id].Height, Final: state == StateNever || state == StateIncluded})
		}
		return reply(req, 200, fates)
	}
}

var (
	foreign = knows(rejection(422, "wrong_network"), nil)
	tooOld  = rejection(422, "expires_too_soon")
)

func TestEqualPaymentsAreDifferentItemsOrAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &genesis.Genesis{Prover: "free", BlockIntervalMs: 2000, SegmentItems: 4}
		w, _ := NewWallet(g, item.NewKey([32]byte{1}))
		bundles, err := w.ProveAll(make([]item.Item, 10)...)
		ids := map[item.ID]bool{}
		for _, b := range bundles {
			for _, body := range b.Bodies {
				ids[body.ID()] = true
			}
		}
		for range 2 {
			s, _ := w.WithSigner(w.key).Prove(item.Item{})
			ids[s.Body.ID()] = true
		}
		if err != nil || len(ids) != 12 || len(bundles) < 2 {
			t.Fatalf("12 payments made %d items, in %d bundles: %v", len(ids), len(bundles), err)
		}
		for want, places := range map[string][2]int{"items 2 and 10 ": {1, 9}, "items 9 and 10 ": {8, 9}} {
			items := make([]item.Item, 10)
			items[places[0]].Expiry, items[places[1]].Expiry = 99, 99
			if _, err := w.ProveAll(items...); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("want an error about %s, got %v", want, err)
			}
		}
		if _, err := w.SendInOrder(t.Context(), bundles[0], bundles[0]); err == nil || !strings.Contains(err.Error(), "same item") {
			t.Errorf("of one bundle twice: %v", err)
		}
	})
}

func TestEqualPaymentsWithDifferentLifetimesAreDifferentItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := NewWallet(&genesis.Genesis{Prover: "free", SegmentItems: 4}, item.NewKey([32]byte{1}))
		payment := item.Item{Amount: 5}
		bundles, err := w.ProveAll(payment, payment, payment)
		time.Sleep(DefaultLifetime - time.Minute)
		for i := range 20 { // the other payments make the wallet sweep what it remembers
			s, failure := w.ProveFor(time.Minute, item.Item{Amount: uint64(i % 10)})
			bundles, err = append(bundles, s.bundle()), errors.Join(err, failure)
		}
		if err := errors.Join(err, checkDistinct(bundles...)); err != nil {
			t.Error(err)
		}
	})
}

func TestAnotherNetworksNeverIsNotBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := walletOf(t)
		w.relays = nodesOf(says(accepted, errDown), foreign)
		receipt, _ := w.Submit(t.Context(), s)
		if _, err := w.Wait(t.Context(), receipt, nil); !errors.Is(err, ErrUndecided) {
			t.Errorf("got %v", err)
		}
	})
}

// A node can say `never` only of an item whose bytes it is given.
func TestEachQuestionAboutAnItemHasItsBytes(t *testing.T) {
	w, first := walletOf(t)
	second, _ := w.Prove(item.Item{Expiry: 99})
	asked, err := json.Marshal(phrase(About(first.Body, second.Body)))
	if want := `[{"body":"` + hex.EncodeToString(first.Body) + `"},{"body":"` + hex.EncodeToString(second.Body) + `"}]`; err != nil || string(asked) != want {
		t.Errorf("it asks %s, and not %s: %v", asked, want, err)
	}
}

func TestOneNodesIgnoranceLeadsToTheNext(t *testing.T) {
	_, s := walletOf(t)
	whole, bare := About(s.Body)[0], Question{ID: s.Body.ID(), Expiry: s.Body.Expiry()}
	tells := func(state State) *script { return &script{fate: state} }
	for name, c := range map[string]struct {
		question Question
		nodes    []*Node
		want     State
	}{
		"another network":                    {whole, nodesOf(foreign, tells(StateIncluded)), StateIncluded},
		"another network, by ID":             {bare, nodesOf(foreign, tells(StateIncluded)), StateIncluded},
		"pruned, and another network, by ID": {bare, nodesOf(tells(StatePruned), foreign), StatePruned},
		"one can't tell":                     {whole, nodesOf(tells(StateUnknown), tells(StateIncluded)), StateIncluded},
		"one keeps more":                     {whole, nodesOf(tells(StatePruned), tells(""), tells(StateNever)), StateNever},
		"none keeps more":                    {whole, nodesOf(tells(StatePruned), foreign, tells("")), StatePruned},
		"an older node's never, by ID":       {bare, nodesOf(tells(StateNever), tells("")), StateUnseen},
	} {
		if fates, err := FatesAtAny(t.Context(), c.nodes, []Question{c.question}); err != nil || fates[0].State != c.want {
			t.Errorf("%s: got %v and %v, want %s", name, fates, err, c.want)
		}
	}
}

func TestOneRelaysRejectionLeadsToTheNext(t *testing.T) {
	for _, p := range []*Problem{rejection(413, "oversized"), rejection(422, "wrong_network"), rejection(422, "declined"), rejection(422, "expires_too_late")} {
		synctest.Test(t, func(t *testing.T) {
			first := says(p)
			w, s := walletOf(t, first, says(refused, refused, accepted))
			if _, err := w.Submit(t.Context(), s); err != nil || len(first.posts) != 1 {
				t.Errorf("after %d uploads to the first relay: %v", len(first.posts), err)
			}
		})
	}
}

func TestBadInputDoesNotWaitForARelayThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := walletOf(t, says(errDown), says(rejection(422, "wrong_network")), says(invalid))
		began := time.Now()
		if _, err := w.Submit(t.Context(), s); time.Since(began) > 0 || AsProblem(err).Code != invalid.Code {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestWaitFindsOutWhatSubmitCouldNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := walletOf(t, &script{answers: []any{errSilent}, fate: StateNever})
		receipt, err := w.Submit(t.Context(), s)
		if !errors.Is(err, ErrUndecided) || receipt.Body == nil {
			t.Fatalf("got a receipt for %x, and %v", receipt.Body, err)
		}
		if story, err := w.Wait(t.Context(), receipt, nil); !errors.Is(err, ErrExpired) || story.ID != s.Body.ID() {
			t.Errorf("got %+v and %v", story, err)
		}
	})
}

func TestSendInOrderTellsWhatAnEarlierCallDid(t *testing.T) {
	at := func(height uint64) Fate { return Fate{State: StateIncluded, Height: height} }
	for name, c := range map[string]struct {
		fates   []Fate
		heights []uint64
		says    string
	}{
		"all":          {[]Fate{at(3), at(3), at(4)}, []uint64{3, 3, 4}, ""},
		"the first":    {[]Fate{at(3), {}, {}}, []uint64{3}, "bundle 2 of 3"},
		"a later one":  {[]Fate{{}, {}, at(4)}, []uint64{4}, "bundle 1 of 3"},
		"pruned":       {[]Fate{{State: StatePruned}, at(4)}, []uint64{0, 4}, ErrUndecided.Error()},
		"out of order": {[]Fate{at(4), at(3)}, []uint64{4, 3}, "not in order"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, _ := walletOf(t)
			known := map[item.ID]Fate{}
			var bundles []Bundle
			for nonce, fate := range c.fates {
				s, _ := w.Prove(item.Item{Nonce: uint64(nonce)})
				bundles, known[s.Body.ID()] = append(bundles, s.bundle()), fate
			}
			w.relays = nodesOf(knows(tooOld, known))
			time.Sleep(time.Hour)
			stories, err := w.SendInOrder(t.Context(), bundles...)
			told := slices.EqualFunc(stories, c.heights, func(s Story, height uint64) bool { return s.Height == height })
			if !told || (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
				t.Errorf("%s: got %+v and %v", name, stories, err)
			}
		})
	}
}

func TestSendInOrderIsNotExpiredWhileAFateIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, first := walletOf(t, says(Story{State: StateExpired, Final: true}, accepted, errDown))
		second, _ := w.Prove(item.Item{})
		if _, err := w.SendInOrder(t.Context(), first.bundle(), second.bundle()); !errors.Is(err, ErrUndecided) || errors.Is(err, ErrExpired) {
			t.Errorf("got %v", err)
		}
	})
}

func TestTheDefaultsServeALineAsSlowAsARelayDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := walletOf(t)
		w.relays = nodesOf(transport(func(req *http.Request) (*http.Response, error) {
			answer, err := says(accepted).RoundTrip(req)
			if !wait.For(req.Context(), time.Duration(req.ContentLength)*time.Second/13_200+time.Second) {
				return nil, req.Context().Err()
			}
			return answer, err
		}))
		s, _ := w.Prove(item.Item{})
		if _, err := w.Submit(t.Context(), s); err != nil {
			t.Error(err)
		}
	})
}

func TestTheWalletsOfOneProgramMakeDifferentItemsOfEqualPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, _ := walletOf(t)
		second, _ := walletOf(t)
		a, errA := first.Prove(item.Item{Amount: 5})
		b, errB := second.Prove(item.Item{Amount: 5})
		if err := errors.Join(errA, errB); err != nil || a.Body.ID() == b.Body.ID() {
			t.Errorf("they made one item, or failed: %v", err)
		}
	})
}
