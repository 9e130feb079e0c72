package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/version"
	"github.com/tidewater-chain/tidewater/item"
)

func (s *Server) getStory(w http.ResponseWriter, r *http.Request) error {
	if id, _ := idOf(r); s.Relay == nil && s.passedOn(id) == nil { // either way says what is wrong with an ID
		return s.getItem(w, r)
	}
	return s.getRelaysStory(w, r)
}

func (s *Server) story(r *http.Request) (core.Story, error) {
	id, err := idOf(r)
	if err != nil {
		return core.Story{}, err
	}
	story, err := s.tell(r.Context(), id)
	if s.Genesis.BlockInterval() == 0 {
		return story, notIn(searchedIn(inStories), err, "this relay has no story of item %v, which another may have accepted; sending the same bytes again is safe", id)
	}
	return story, notIn(searchedIn(inStories, inRecent), err,
		"this relay has no story of item %v, and builders have not found it in the batches of the last %v. Ask a builder for older ones; sending the same bytes again is safe", id, core.StoryRetention)
}

func (s *Server) getGenesis(w http.ResponseWriter, r *http.Request) error {
	return s.lookup(w, r, "application/json", func(context.Context) ([]byte, error) { return s.genesisFile() })
}

func idOf(r *http.Request) (id item.ID, err error) {
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return id, core.Reject(codeBadRequest, "id: %v", err)
	}
	return id, nil
}

// status doesn't wait for long, so that a node whose loop is stuck is reported as not ready.
func (s *Server) status(ctx context.Context) (core.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, AnswerTimeout)
	defer cancel()
	return s.Node.Status(ctx)
}

func (s *Server) getStatus(w http.ResponseWriter, r *http.Request) error {
	status, err := s.status(r.Context())
	if err != nil {
		return err
	}
	if s.Measure != nil {
		s.Measure(&status)
	}
	status.NotReady = s.private.Replace(status.NotReady)
	if status.Chain != nil {
		status.Chain.NotVoting = s.private.Replace(status.Chain.NotVoting)
	}
	if status.Links == nil {
		status.Links = []core.LinkStatus{}
	}
	return writeJSON(w, versionedStatus{version.Commit(), version.Protocol, status})
}

type versionedStatus struct {
	Version  string `json:"version"`
	Protocol int    `json:"protocol"`
	core.Status
}

func (s *Server) getReady(w http.ResponseWriter, r *http.Request) error {
	if err := s.ready(r.Context()); err != nil {
		return err
	}
	return writeJSON(w, healthy)
}

func (s *Server) ready(ctx context.Context) error {
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	if !status.Ready {
		return core.Refuse(cmp.Or(status.Code, core.CodeNotReady), "%s", status.NotReady)
	}
	return nil
}

// readWithin is a header, and no parameter, since a rollout also asks older releases, which would reject that.
const readWithin = "Tidewater-Read-Within"

// getSynced is for rollouts. A builder is ready long before it has the older batches, of which the next to be stopped may have the last copies.
func (s *Server) getSynced(w http.ResponseWriter, r *http.Request) error {
	var readSince time.Time
	if text := r.Header.Get(readWithin); text != "" {
		seconds, err := strconv.ParseUint(text, 10, 31)
		if err != nil {
			return core.Reject(codeBadRequest, "%s: want a number of seconds, got %.40q", readWithin, text)
		}
		readSince = time.Now().Add(-time.Duration(seconds) * time.Second)
	}
	if s.Review != nil {
		if err := s.Review(r.Context(), readSince); err != nil {
			return err
		}
	}
	behind := s.vouch(0)
	status, err := s.status(r.Context())
	switch chain := status.Chain; {
	case err != nil:
		return err
	case chain != nil && chain.Missing > 0:
		return core.Refuse(core.CodeNotReady, "it lacks %d final batches", chain.Missing)
	case chain != nil && chain.NotVoting != "":
		return core.Refuse(core.CodeNotReady, "it is not voting: %s", chain.NotVoting)
	case behind != nil:
		return behind
	}
	return s.getReady(w, r)
}

var healthy = map[string]bool{"ok": true}

// stuckAfter is a hundred times the longest that an event takes at rated load. An overload makes a node late, and a restart would not mend that.
const stuckAfter = 10 * time.Second

func (s *Server) getLive(w http.ResponseWriter, _ *http.Request) error {
	if s.BusyFor != nil && s.BusyFor() >= stuckAfter {
		return core.Refuse(codeTimeout, "the node's loop has been stuck for over %v; restart it", stuckAfter)
	}
	return writeJSON(w, healthy)
}

func getOpenAPI(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(openAPI) // a failure means that the client has gone
	return nil
}
