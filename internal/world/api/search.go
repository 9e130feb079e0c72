package api

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

const (
	// A search is followed by a rest of restFactor times as long. Anybody may ask for one that
	// reads a whole batch or every index, and all of them together get a quarter of a core.
	restFactor = 3
	// maxRest keeps a search that only waited, for a slow disk say, from closing the door for long.
	maxRest = 2 * time.Second
)

// search is lookup for the answers whose cost grows with the pool or the chain. Nothing else waits for those.
func (s *Server) search(w http.ResponseWriter, r *http.Request, contentType string, find func(context.Context) ([]byte, error)) error {
	data, err := s.paced(r, find)
	if err == nil {
		s.download(w, r, contentType, payload{data: data})
	}
	return err
}

func (s *Server) paced(r *http.Request, find func(context.Context) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	if err := s.searches.Take(ctx, callerOf(r).address); err != nil {
		return nil, core.Refuse(codeTimeout, "this request got no turn among the searches that are waiting (%v); try again, or try another builder", err)
	}
	began := time.Now()
	defer func() { time.AfterFunc(min(restFactor*time.Since(began), maxRest), s.searches.Release) }()
	return find(ctx)
}
