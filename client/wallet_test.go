package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// An answer is a Story, a *Problem, other JSON with a 200, or one of these.
var (
	errDown   = errors.New("connection refused")
	errSilent = errors.New("no answer")
)

var (
	accepted = Story{State: StateAccepted}
	covered  = Story{State: StateCovered}
	included = Story{State: StateIncluded, Height: 7, Final: true}
	refused  = &Problem{Status: 429, Type: problemType + "over_rating", Code: "over_rating", RetryAfterMs: 1000}
	tooLate  = &Problem{Status: 503, Type: problemType + "timeout", Code: "timeout", RetryAfterMs: 1000}
	unsure   = &Problem{Status: 503, Type: problemType + "unconfirmed", Code: "unconfirmed", RetryAfterMs: 1000}
	invalid  = &Problem{Status: 422, Type: problemType + "bad_proof", Code: "bad_proof"}
	unknown  = &Problem{Status: 404, Type: problemType + "not_found", Code: "not_found"}
)

// A script is a relay that gives its answers in turn, and repeats the last.
type script struct {
	answers []any
	fate    State // what it tells of any item, unless that is empty
	posts   [][]byte
	id      item.ID // of the last
}

func says(answers ...any) *script { return &script{answers: answers} }

func (s *script) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == "/v1/fates" {
		return s.tellFates(req)
	}
	answer := s.answers[0]
	s.answers = s.answers[min(1, len(s.answers)-1):]
	if answer == errDown {
		return nil, errDown
	}
	if req.Method == http.MethodPost {
		httptrace.ContextClientTrace(req.Context()).GotConn(httptrace.GotConnInfo{})
		body, _ := io.ReadAll(req.Body)
		sent, _, _ := item.Cut(body)
		s.posts, s.id = append(s.posts, body), sent.ID()
	}
	if answer == errSilent {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	if story, ok := answer.(Story); ok {
		story.ID = s.id
		answer = story
	}
	body, err := json.Marshal(answer)
	resp := &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body)), Request: req}
	if problem, ok := answer.(*Problem); ok {
		resp.StatusCode = problem.Status
	}
	return resp, err
}

func (s *script) tellFates(req *http.Request) (*http.Response, error) {
	if s.fate == "" {
		return nil, errDown
	}
	var fates Fates
	ids, _ := questionsIn(req)
	for _, id := range ids {
		fates.Items = append(fates.Items, Fate{ID: id, State: s.fate, Final: s.fate != StatePruned})
	}
	body, err := json.Marshal(fates)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body)), Request: req}, err
}

var network = &genesis.Genesis{Prover: "free", BlockIntervalMs: 2000}

func walletOf(t *testing.T, relays ...*script) (*Wallet, Submission) {
	t.Helper()
	var nodes []*Node
	for i, relay := range relays {
		nodes = append(nodes, NewNode(fmt.Sprint("relay", i), &http.Client{Transport: relay}))
	}
	w, err := NewWallet(network, item.NewKey([32]byte{1}), nodes...)
	if err != nil {
		t.Fatal(err)
	}
	s, err := w.Prove(item.Item{Fee: 3, Expiry: item.TimeOf(time.Now().Add(20 * time.Second))})
	if err != nil {
		t.Fatal(err)
	}
	return w, s
}

func TestProveMakesWhatARelayChecks(t *testing.T) {
	_, s := walletOf(t)
	prover, err := proof.NewStandIn(network)
	if err == nil {
		err = prover.VerifyItem(s.Body.ID(), s.Proof)
	}
	if err != nil || s.Body.Fee() != 3 {
		t.Errorf("fee %d, error %v", s.Body.Fee(), err)
	}
}

func TestSubmitFailsOverWithTheSameBytesAndStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := []*script{says(errDown), says(errSilent), says(refused, accepted)}
		w, s := walletOf(t, relays...)
		for range 2 {
			if receipt, err := w.Submit(t.Context(), s); err != nil || receipt.Relay != w.relays[2] {
				t.Fatalf("got %v", err)
			}
		}
		if a, b := len(relays[1].posts), len(relays[2].posts); a != 2 || b != 3 {
			t.Errorf("the relays got %d and %d submissions, want 2 and 3", a, b)
		}
		for _, sent := range slices.Concat(relays[1].posts, relays[2].posts) {
			if !bytes.Equal(sent, slices.Concat([]byte(s.Body), s.Proof)) {
				t.Error("a retry changed the bytes")
			}
		}
	})
}

func TestAfterUnconfirmedSubmitAsksByIDUntilReplicasAreOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicated := Story{State: StateCovered, Replicated: true}
		for at, first := range []*script{says(unsure, covered, unknown, errDown, replicated), says(unsure, covered)} {
			w, s := walletOf(t, first, says(replicated))
			start := time.Now()
			if receipt, err := w.Submit(t.Context(), s); err != nil || receipt.Relay != w.relays[at] || !receipt.Story.Replicated || len(first.posts) != 1 {
				t.Errorf("want relay %d to accept, after one upload to the first; there were %d: %v", at, len(first.posts), err)
			}
			if took := time.Since(start); at == 1 && took != 8500*time.Millisecond {
				t.Errorf("it went to the next relay after %v", took)
			}
		}
	})
}

func TestSubmitSaysWhetherTheItemMayHaveGotIn(t *testing.T) {
	for name, c := range map[string]struct {
		relay     *script
		undecided bool
		maxPosts  int
	}{
		"invalid":                          {says(invalid), false, 1},
		"refused to the end":               {says(refused), false, 17}, // one a second, until 3 s before expiry
		"never reached":                    {says(errDown), false, 0},
		"silent, then refused":             {says(errSilent, refused), true, 17},
		"unconfirmed, then wrong":          {says(unsure, invalid), true, 2},
		"a gateway's own JSON":             {says(&Problem{Status: 504, Code: "gateway_timeout"}), true, 70},
		"a gateway's, with a relay's code": {says(&Problem{Status: 400, Code: "bad_request"}), true, 70},
		"a gateway's own 200":              {says(map[string]bool{"ok": true}), true, 70},
		"a code of the future":             {says(&Problem{Type: problemType + "new", Status: 422, Code: "new"}), true, 1},
		"a relay that was removed":         {says(&Problem{Type: problemType + "removed", Status: 503, Code: "removed", RetryAfterMs: 1000}), true, 17},
		"timed out, then wrong":            {says(tooLate, invalid), true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, s := walletOf(t, c.relay)
				_, err := w.Submit(t.Context(), s)
				if err == nil || errors.Is(err, ErrUndecided) != c.undecided || len(c.relay.posts) > c.maxPosts {
					t.Errorf("after %d submissions: %v", len(c.relay.posts), err)
				}
			})
		})
	}
}

func TestWait(t *testing.T) {
	undecided := Story{State: StateUndecided}
	for name, c := range map[string]struct {
		relays []*script
		states []State
		err    error
	}{
		"the usual way":           {[]*script{says(accepted, accepted, covered, covered, included)}, []State{StateCovered, StateIncluded}, nil},
		"the relay dies":          {[]*script{says(accepted, errDown), says(accepted, included)}, []State{StateIncluded}, nil},
		"the relay is wiped":      {[]*script{says(accepted, unknown), says(accepted, included)}, []State{StateIncluded}, nil},
		"the relay loses it":      {[]*script{says(accepted, Story{State: StateLost}, refused, Story{State: StateLost}, refused), says(refused, accepted, included)}, []State{StateLost, StateAccepted, StateIncluded}, nil},
		"expiry is not final":     {[]*script{says(accepted, undecided, included)}, []State{StateUndecided, StateIncluded}, nil},
		"expiry is final":         {[]*script{says(accepted, Story{State: StateExpired, Final: true})}, []State{StateExpired}, ErrExpired},
		"another tells inclusion": {[]*script{says(accepted, errDown), {answers: []any{refused}, fate: StateIncluded}}, []State{StateIncluded}, nil},
		"another tells expiry":    {[]*script{says(accepted, errDown), {answers: []any{refused}, fate: StateNever}}, []State{StateExpired}, ErrExpired},
		"another has pruned it":   {[]*script{says(accepted, errDown), {answers: []any{refused}, fate: StatePruned}}, nil, ErrUndecided},
		"nobody ever says how":    {[]*script{says(accepted, errDown)}, nil, ErrUndecided},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, s := walletOf(t, c.relays...)
				receipt, err := w.Submit(t.Context(), s)
				if err != nil {
					t.Fatal(err)
				}
				var states []State
				_, err = w.Wait(context.Background(), receipt, func(s Story) { states = append(states, s.State) })
				if !errors.Is(err, c.err) || !slices.Equal(states, c.states) {
					t.Errorf("got %q and %v, want %q and %v", states, err, c.states, c.err)
				}
			})
		})
	}
}
