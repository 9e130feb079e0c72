package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// maxQuestionsBytes has room for the largest items in hexadecimal, and for indentation.
	maxQuestionsBytes = chain.MaxQuestions * (2*item.MaxSize + 256)
	// leastExpiry is in 1973. A time in seconds is less, and would make every item seem long expired.
	leastExpiry = 1e11
	// handOver lets a relay whose time is up still give the fates that it has.
	handOver = 50 * time.Millisecond
)

var errNoFates = core.Refuse(core.CodeNotReady, "this node, or too many builders, are out of reach or catching up with the chain; try again, or try another node")

var fateStates = [chain.Outcomes]client.State{
	chain.Untold: client.StateUnknown, chain.Unseen: client.StateUnseen, chain.Pruned: client.StatePruned,
	chain.Never: client.StateNever, chain.Pending: client.StatePending, chain.Final: client.StateIncluded,
}

// question is a client.Question, or an item's body in its place.
type question struct {
	ID     *item.ID  `json:"id"`
	Expiry item.Time `json:"expiry_ms"`
	Body   string    `json:"body"`
}

// parseQuestion also reports whether it has the whole item, which alone shows the expiry and the network that go with an ID.
func parseQuestion(entry []byte, network item.Network) (_ chain.Question, whole bool, _ error) {
	var q question
	if err := decodeOne(bytes.NewReader(entry), &q); err != nil {
		return chain.Question{}, false, err
	}
	switch {
	case q.Body != "" && q.ID == nil && q.Expiry == 0:
		encoded, err := text.Hex(q.Body)
		if err != nil {
			return chain.Question{}, false, err
		}
		body, err := item.Parse(encoded)
		if err != nil {
			return chain.Question{}, false, err
		}
		if of := body.Decode().Network; of != network { // it would be told `never`
			return chain.Question{}, false, fmt.Errorf("the item is for network %v, and this is %v", of, network)
		}
		return chain.Question{ID: body.ID(), Expiry: max(0, body.Expiry())}, true, nil
	case q.Body != "" || q.ID == nil:
		return chain.Question{}, false, errors.New("give either id and expiry_ms, or body")
	case q.Expiry != 0 && q.Expiry < leastExpiry:
		return chain.Question{}, false, fmt.Errorf("expiry_ms is %d; want the item's expiry in Unix milliseconds", q.Expiry)
	}
	return chain.Question{ID: *q.ID, Expiry: q.Expiry}, false, nil
}

// A questionList has an array, since a slice would grow with every two bytes of a hostile list.
type questionList struct {
	Items [chain.MaxQuestions + 1]json.RawMessage `json:"items"`
}

var questionLists = sync.Pool{New: func() any { return new(questionList) }}

// readQuestions counts a request among the uploads, as so many proofs as it may be long.
func (s *Server) readQuestions(w http.ResponseWriter, r *http.Request) (_ []chain.Question, whole []bool, _ error) {
	c, size := callerOf(r), int(min(uint64(r.ContentLength), maxQuestionsBytes))
	defer s.uploads.Enter(c.source(), 1+size/proof.Size, s.hangUp(c, "upload")).Leave()
	request := questionLists.Get().(*questionList)
	defer questionLists.Put(request)
	defer clear(request.Items[:])
	if err := readJSON(http.MaxBytesReader(w, r.Body, maxQuestionsBytes), request); err != nil {
		return nil, nil, core.Reject(codeBadRequest, `want {"items": [{"id": …, "expiry_ms": …}, …]}: %.200v`, err)
	}
	n := slices.IndexFunc(request.Items[:], func(entry json.RawMessage) bool { return entry == nil })
	if n <= 0 {
		return nil, nil, core.Reject(codeBadRequest, "items: want 1 to %d entries", chain.MaxQuestions)
	}
	questions, whole := make([]chain.Question, n), make([]bool, n)
	for i, entry := range request.Items[:n] {
		var err error
		if questions[i], whole[i], err = parseQuestion(entry, s.network()); err != nil {
			return nil, nil, core.Reject(codeBadRequest, "items[%d]: %.200v", i, err)
		}
	}
	return questions, whole, nil
}

// readJSON takes exactly one value, with no unknown field. It returns io.EOF for an empty body.
func readJSON(body io.Reader, value any) error { return decodeOne(text.Reader(body), value) }

func decodeOne(utf8 io.Reader, value any) error {
	decoder := json.NewDecoder(utf8)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	if _, more := decoder.Token(); err == nil && !errors.Is(more, io.EOF) {
		return errors.New("something follows its JSON")
	}
	return err
}

func (s *Server) postFates(w http.ResponseWriter, r *http.Request) error {
	questions, whole, err := s.readQuestions(w, r)
	if err != nil {
		return err
	}
	fates, err := s.heldFates(w, r, questions)
	if err != nil {
		return err
	}
	answer := client.Fates{Node: s.Seat, Items: make([]client.Fate, len(fates))}
	for i, f := range fates {
		told := &answer.Items[i]
		*told = client.Fate{ID: questions[i].ID, State: fateStates[f.Outcome], Final: f.Ends(), Missed: f.Missed, Expiry: cmp.Or(f.Expiry, questions[i].Expiry)}
		if !whole[i] && (f.Outcome == chain.Never || f.Missed) { // with its true expiry, the item may yet come
			told.State, told.Final, told.Missed, told.NeedsBody = client.StateUnseen, false, false, true
		}
		if f.Outcome == chain.Final {
			told.Height, told.Evidence = f.Height, fmt.Sprintf("/v1/batches/%d/items/%v", f.Height, told.ID)
		}
	}
	data, err := jsonLine(answer)
	if err == nil {
		s.download(w, r, "application/json", payload{data: data})
	}
	return err
}

// heldFates waits for as long as every item is pending, if the client prefers that.
func (s *Server) heldFates(w http.ResponseWriter, r *http.Request, questions []chain.Question) ([]chain.Reply, error) {
	hold, endings := holdOf(r), s.Endings.Next()
	if hold == 0 {
		return s.fates(r, questions)
	}
	ctx, cancel := holdFor(w, r, hold)
	defer cancel()
	news := func(f chain.Reply) bool { return f.Outcome != chain.Pending }
	fates, err := s.fates(r, questions)
	if err != nil || slices.ContainsFunc(fates, news) {
		return fates, err
	}
	for ctx := range s.looks(ctx, callerOf(r), endings, maxWait) {
		later, err := s.fates(r.WithContext(ctx), questions)
		if err != nil {
			break // the last answer stands, and the client's next call hears what is wrong
		}
		if fates = later; slices.ContainsFunc(fates, news) {
			break
		}
	}
	return fates, nil
}

// fates fails if it can answer no question.
func (s *Server) fates(r *http.Request, questions []chain.Question) (fates []chain.Reply, err error) {
	ctx, cancel := context.WithTimeout(r.Context(), core.FatesWithin+handOver)
	defer cancel()
	switch {
	case s.Genesis.BlockInterval() == 0:
		return nil, errNoChain
	case s.NoBuilderYet != nil:
		return nil, s.NoBuilderYet
	case s.Relay != nil:
		fates, err = s.Relay.Fates(ctx, callerOf(r).address, questions)
	default:
		err = s.paced(s.byID, r.WithContext(ctx), func(ctx context.Context) (err error) {
			fates, err = s.Builder.Fates(ctx, callerOf(r).address, questions)
			return err
		})
	}
	if errors.Is(err, context.DeadlineExceeded) || err == nil && !slices.ContainsFunc(fates, chain.Reply.Told) {
		return nil, errNoFates
	}
	return fates, err
}

// fetchInclusion is getInclusion at a node that has no batches.
func (s *Server) fetchInclusion(w http.ResponseWriter, r *http.Request) error {
	height, err := numberOf("height", r.PathValue("height"))
	if err != nil {
		return err
	}
	id, err := idOf(r)
	if err != nil {
		return err
	}
	fates, err := s.fates(r, []chain.Question{{ID: id}})
	switch {
	case err != nil:
		return err
	case fates[0].Outcome == chain.Pending:
		return core.Refuse(core.CodeNotReady, "item %v is pending; try again", id)
	case fates[0].Outcome != chain.Final || fates[0].Height != height:
		return notIn(searchedIn(inBatches), ErrNotFound, "builders keep no final batch %d that includes item %v; /v1/fates has the item's height", height, id)
	}
	file, err := s.Relay.Evidence(r.Context(), id)
	if err == nil {
		s.downloadCertified(w, r, height, payload{data: file})
	}
	return err
}
