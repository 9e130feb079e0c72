package api

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// Fates takes the outcome from the ID's first byte. Every batch has height 12.
// A final story makes that Final.
func (r *fake) Fates(ctx context.Context, _ fair.Source, questions []chain.Question) (fates []chain.Reply, _ error) {
	for _, q := range questions {
		f := chain.Fate{Outcome: min(chain.Outcome(q.ID[0]), chain.Final), Expiry: q.Expiry, Height: 12}
		if q.ID == (item.ID{}) {
			f = chain.Fate{}
		} else if story, _ := r.Story(ctx, q.ID); story.Final {
			f.Outcome = chain.Final
		} else {
			f.Outcome = max(f.Outcome, chain.Unseen)
		}
		fates = append(fates, chain.Reply{Fate: f})
	}
	return fates, nil
}

func (*fake) Evidence(_ context.Context, id item.ID) ([]byte, error) { return id[:], nil }

const anExpiry = 1799073660000

// bodyWith returns an item to which the fake gives an outcome.
func bodyWith(t *testing.T, outcome chain.Outcome, amount uint64) item.Body {
	for it := (item.Item{Kind: item.Transaction, Network: testGenesis().Network(), Expiry: anExpiry, Amount: amount}); ; it.Nonce++ {
		if body := must(it.Encode())(t); body.ID()[0] == byte(outcome) {
			return body
		}
	}
}

// With its true expiry, or on its own network, the item may yet be included.
func TestAnIDIsNotToldNever(t *testing.T) {
	for _, role := range []func(*Server){func(s *Server) { s.Relay = nil }, func(s *Server) { s.Builder = nil }} {
		r, body := newRig(t, role), bodyWith(t, chain.Never, 0)
		_, answer := r.send("POST", "/v1/fates", strings.NewReader(fmt.Sprintf(`{"items":[{"id":"%v","expiry_ms":%d},{"body":"%x"}]}`, body.ID(), anExpiry, []byte(body))))
		var told client.Fates
		want := []client.Fate{{ID: body.ID(), State: client.StateUnseen, Expiry: anExpiry, NeedsBody: true}, {ID: body.ID(), State: client.StateNever, Final: true, Expiry: anExpiry}}
		if must(0, json.Unmarshal(answer, &told))(t); !slices.Equal(told.Items, want) {
			t.Errorf("it says %s", answer)
		}
	}
}

func TestEitherRoleTellsFatesInOrder(t *testing.T) {
	for _, role := range []func(*Server){func(s *Server) { s.Relay = nil }, func(s *Server) { s.Builder = nil }} {
		r := newRig(t, role)
		states := []client.State{client.StateUnseen, client.StatePruned, client.StateNever, client.StatePending, client.StateIncluded}
		var questions []client.Question
		var want []client.Fate
		for i := range 2500 {
			body := bodyWith(t, chain.Outcome(1+i%5), uint64(i))
			f := client.Fate{ID: body.ID(), State: states[i%5], Final: i%5 == 2 || i%5 == 4, Expiry: anExpiry}
			if f.State == client.StateIncluded {
				f.Height, f.Evidence = 12, "/v1/batches/12/items/"+f.ID.String()
			}
			questions, want = append(questions, client.About(body)...), append(want, f)
		}
		if got := must(r.client.Fates(t.Context(), questions))(t); !slices.Equal(got, want) {
			t.Errorf("the first fates are %+v, want %+v", got[:5], want[:5])
		}
	}
}

func TestAnItemThatCannotBeToldFailsNoCallForOthers(t *testing.T) {
	for _, role := range []func(*Server){func(s *Server) { s.Relay = nil }, func(s *Server) { s.Builder = nil }} {
		r, untold := newRig(t, role), client.Question{Expiry: anExpiry}
		got := must(r.client.Fates(t.Context(), []client.Question{untold, {ID: item.ID{byte(chain.Final)}}}))(t)
		if got[0] != (client.Fate{State: client.StateUnknown, Expiry: anExpiry}) || got[1].State != client.StateIncluded {
			t.Errorf("the fates are %+v", got)
		}
		_, err := r.client.Fates(t.Context(), []client.Question{untold, untold})
		wantProblem(t, err, 503, core.CodeNotReady)
	}
}

func TestAQuestionIsAnIDWithItsExpiryOrElseABody(t *testing.T) {
	r, it := newRig(t), newBody().Decode()
	it.Network = testGenesis().Network()
	body := must(it.Encode())(t)
	_, answer := r.send("POST", "/v1/fates", strings.NewReader(fmt.Sprintf(`{"items":[{"body":"%x"}]}`, []byte(body))))
	var fates client.Fates
	if must(0, json.Unmarshal(answer, &fates))(t); fates.Items[0].ID != body.ID() || fates.Items[0].Expiry != body.Expiry() {
		t.Errorf("of a body it says %s", answer)
	}
	id := fmt.Sprintf(`"id":"%v"`, body.ID())
	for _, items := range []string{
		``, `{}`, `null`, `{"id":"12"}`, `{"body":"01"}`, `{` + id + `,"expiry":1799073660000}`, `{` + id + `,"expiry_ms":1799073660}`, `{` + id + `,"expiry_ms":-1}`,
		fmt.Sprintf(`{%s,"body":"%x"}`, id, []byte(body)), strings.Repeat(`{`+id+`},`, 1000) + `{` + id + `}`,
	} {
		resp, answer := r.send("POST", "/v1/fates", strings.NewReader(`{"items":[`+items+`]}`))
		wantAnswer(t, resp, answer, 400, codeBadRequest)
	}
}

func TestARelayGivesEvidenceOnlyOfTheBatchThatIsAskedFor(t *testing.T) {
	r, included := newRig(t, func(s *Server) { s.Builder = nil }), item.ID{byte(chain.Final)}
	if file := must(r.client.Inclusion(t.Context(), 12, included))(t); item.ID(file) != included {
		t.Errorf("the file is %x", file)
	}
	_, err := r.client.Inclusion(t.Context(), 11, included)
	wantProblem(t, err, 404, codeNotFound)
	_, err = r.client.Inclusion(t.Context(), 12, item.ID{byte(chain.Pending)})
	wantProblem(t, err, 503, core.CodeNotReady)
}

func TestAListOfEmptyQuestionsTakesLittleMoreMemoryThanItsBytes(t *testing.T) {
	r, request := newRig(t), `{"items":[`+strings.Repeat(`0,`, maxQuestionsBytes/2-10)+`0]}`
	took := fixture.Allocated(func() {
		resp, answer := r.send("POST", "/v1/fates", strings.NewReader(request))
		wantAnswer(t, resp, answer, 400, codeBadRequest)
	})
	if took > 5*maxQuestionsBytes {
		t.Errorf("a request of %d bytes took %d", len(request), took)
	}
}

// It would be told `never`, though its own network may have included it.
func TestNoFateIsToldOfAnotherNetworksItem(t *testing.T) {
	r, it := newRig(t), newBody().Decode()
	it.Network[0]++
	resp, answer := r.send("POST", "/v1/fates", strings.NewReader(fmt.Sprintf(`{"items":[{"body":"%x"}]}`, []byte(must(it.Encode())(t)))))
	wantAnswer(t, resp, answer, 400, codeBadRequest)
}
