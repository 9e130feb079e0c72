package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/text"
)

const (
	// pageAmendments is about a megabyte, with 40 builders.
	pageAmendments = 8
	// tellTimeout is how long a request's sender waits while the other builders are told of it.
	tellTimeout = time.Second

	notARequest = "the body is not a request to change the roster: %.200v"
)

// Roster is what the API needs of a node whose network has a chain.
type Roster interface {
	Trust() chain.Trust
	// Witnessed is the newest notice that is, or nil.
	Witnessed() *chain.Notice
	// Request is called only at a builder. It returns once the other builders have been told, or ctx has ended.
	Request(context.Context, *roster.Request) error
}

// highestRated is the network at the highest rating that has been granted.
func (s *Server) highestRated() *genesis.Genesis {
	if s.Roster == nil {
		return s.Genesis
	}
	return s.Roster.Trust().Roster.Highest()
}

func (s *Server) getRoster(w http.ResponseWriter, r *http.Request) error {
	after, err := strconv.ParseUint(r.URL.Query().Get("after"), 10, 32)
	if err != nil && r.URL.Query().Has("after") {
		return core.Reject(codeBadRequest, "after: want a number of amendments, got %.40q", r.URL.Query().Get("after"))
	}
	decided, err := choiceOf(r, "decided", "false", "true")
	if err != nil {
		return err
	}
	trust := chain.TrustIn(roster.New(s.Genesis))
	var witnessed *chain.Notice
	if s.Roster != nil {
		witnessed, trust = s.Roster.Witnessed(), s.Roster.Trust()
	}
	if s.Decided != nil && decided == "true" {
		trust = s.Decided()
	}
	amendments := trust.Roster.Amendments()
	page, number := client.RosterPage{Number: uint32(len(amendments))}, uint64(len(amendments))
	return s.lookup(w, r, "application/json", func(context.Context) (_ []byte, err error) {
		if page.Amendments, err = roster.Certificates(amendments[min(after, number):min(after+pageAmendments, number)]); err != nil {
			return nil, core.Refuse(core.CodeNotReady, "this node cannot read an amendment from its disk; try another")
		}
		if after+pageAmendments >= number && witnessed != nil && witnessed.Head.Roster == page.Number {
			page.Tip = witnessed.Certificate()
		}
		return jsonLine(page)
	})
}

func (s *Server) postRoster(w http.ResponseWriter, r *http.Request) error {
	if s.Roster == nil {
		return core.Reject(codeBadChange, "this network has no chain, so its roster can't change")
	}
	limit := 3 * roster.MaxRequestBytes(s.Genesis) // as JSON
	slot := s.downloads.Enter(callerOf(r).address, limit, s.hangUp(callerOf(r), "download"))
	defer slot.Leave()
	body, err := io.ReadAll(text.Reader(http.MaxBytesReader(w, r.Body, int64(limit))))
	if err != nil {
		return core.Reject(codeBadRequest, notARequest, err)
	}
	// Beyond their bytes, strangers' requests cost only this, in their turn.
	var q *roster.Request
	current := s.Roster.Trust().Roster
	err = s.inTurn(r, func(context.Context) (err error) {
		if q, err = roster.ParseJSON(s.Genesis, body); err != nil {
			return core.Reject(codeBadRequest, notARequest, err)
		}
		_, err = current.Check(s.network(), q)
		return err
	})
	if err == nil {
		ctx, cancel := context.WithTimeout(r.Context(), tellTimeout)
		defer cancel()
		err = s.Roster.Request(ctx, q)
	}
	switch {
	case err != nil && q != nil && q.Since > current.Number():
		return core.Refuse(core.CodeNotReady, "%v; try again, or try another builder", err)
	case errors.Is(err, roster.ErrInvalid), errors.Is(err, roster.ErrStale), errors.Is(err, roster.ErrUnauthorized):
		return core.Reject(codeBadChange, "%v", err)
	case err != nil:
		return err
	}
	return writeJSON(w, healthy)
}
