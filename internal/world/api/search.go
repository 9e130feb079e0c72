package api

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

const (
	// Work at a pace earns a rest of restFactor times as long. Anybody may ask for it, and all of them together get a quarter of a core.
	restFactor = 3
	// maxRest keeps a search that only waited, for a slow disk say, from closing the door for long.
	maxRest = 2 * time.Second
	// Lookups by ID may put off restOwed. So a client that asks now and then never waits, and no timer is set for each quick lookup.
	restOwed = 200 * time.Millisecond
)

// A pace does reads for its clients in turn: at a builder one at a time, with rests.
type pace struct {
	turns    *edge.Turns
	rests    bool
	mayOwe   time.Duration // of rest
	restedAt time.Time     // belongs to whoever has the turn
}

func newPace(l Limits, mayOwe time.Duration) *pace {
	return &pace{turns: edge.NewTurns(l.reads(1)), rests: l.ReadingCores == 0, mayOwe: mayOwe}
}

// search is lookup for the answers whose cost grows with the pool or a batch. Nothing else waits for those.
func (s *Server) search(w http.ResponseWriter, r *http.Request, contentType string, find func(context.Context) ([]byte, error)) error {
	return s.searchAt(s.searches, w, r, contentType, find)
}

func (s *Server) searchAt(p *pace, w http.ResponseWriter, r *http.Request, contentType string, find func(context.Context) ([]byte, error)) error {
	var data []byte
	err := s.paced(p, r, func(ctx context.Context) (err error) {
		data, err = find(ctx)
		return err
	})
	if err == nil {
		s.download(w, r, contentType, payload{data: data})
	}
	return err
}

func (s *Server) paced(p *pace, r *http.Request, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	if err := p.turns.Take(ctx, callerOf(r).address); err != nil {
		return core.Refuse(codeTimeout, "this request got no turn among the searches that are waiting (%v); try again, or try another builder", err)
	}
	if !p.rests {
		defer p.turns.Release()
		return read(ctx)
	}
	began := time.Now()
	defer func() {
		took := time.Since(began)
		owed := max(0, p.restedAt.Sub(began)) + min(restFactor*took, maxRest)
		if p.restedAt = time.Now().Add(owed); owed > p.mayOwe {
			time.AfterFunc(owed-p.mayOwe, p.turns.Release)
		} else {
			p.turns.Release()
		}
	}()
	return read(ctx)
}
