package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A Passer takes a follower's submissions to relays.
type Passer interface {
	Pass(context.Context, Passed) ([]core.Story, error)
	// Body returns an item that it has lately passed on, or nil.
	Body(item.ID) item.Body
	// Story tells of such an item as its relay would.
	Story(context.Context, item.ID) (core.Story, error)
	Fees(ctx context.Context, from fair.Source) (core.Fees, error)
}

// Passed is a well-formed submission on its way to a relay.
type Passed struct {
	From fair.Source
	// Client is its X-Forwarded-For, by which a relay that trusts the follower tells clients apart.
	Client string
	Ack    core.Ack
	After  item.ID // or zero
	Bodies []item.Body
	Proof  proof.Proof
}

// pass is submit at a follower. Its proof stays in memory until the relay has answered, so it counts as an upload until then.
func (s *Server) pass(r *http.Request, ack core.Ack, items int, upload io.Reader) (stories []core.Story, err error) {
	c := callerOf(r)
	p := Passed{From: c.address, Client: addressIn(r.RemoteAddr).String(), Ack: ack}
	if c.conn.proxy {
		p.Client = strings.Join(append(slices.Clip(r.Header.Values("X-Forwarded-For")), p.Client), ",")
	}
	if query := r.URL.Query(); query.Has("after") {
		if err := p.After.UnmarshalText([]byte(query.Get("after"))); err != nil {
			return nil, core.Reject(codeBadRequest, "after: %v", err)
		}
	}
	if _, err := s.sentOf(r); err != nil {
		return nil, err
	}
	if p.Bodies, _, err = s.readItems(c, upload, items); err != nil {
		return nil, err
	}
	if p.Proof, err = s.readProof(c, upload, p.Bodies); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer s.uploads.Enter(c.source(), core.Places(items), s.counted("upload", cancel)).Leave()
	return s.Passer.Pass(ctx, p)
}

// passedOn returns an item if this is a follower that has lately passed it on, or else nil.
func (s *Server) passedOn(id item.ID) item.Body {
	if s.Passer == nil {
		return nil
	}
	return s.Passer.Body(id)
}

// tell returns the story that a client may wait on: a relay's own, or at a follower that of any item that it knows.
func (s *Server) tell(ctx context.Context, id item.ID) (core.Story, error) {
	if s.Passer == nil {
		return s.Node.Story(ctx, id)
	}
	story, err := s.Passer.Story(ctx, id)
	if !errors.Is(err, ErrNotFound) {
		return story, err
	}
	found, err := s.findItem(ctx, id)
	return found.Story, err
}
