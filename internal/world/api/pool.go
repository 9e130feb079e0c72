package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"net/http"
	"path"
	"strconv"
	"strings"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The most that a page lists, and the default. 5,000 items are 2 to 6 MB of JSON.
const (
	maxPage     = 5000
	defaultPage = 1000
)

func (s *Server) getCoverage(w http.ResponseWriter, r *http.Request) error {
	id, err := idOf(r)
	if err != nil {
		return err
	}
	return s.lookup(w, r, "application/octet-stream", func(ctx context.Context) ([]byte, error) {
		coverage, err := s.Builder.Coverage(ctx, id)
		if err != nil {
			return nil, notIn(searchedIn(inPool), err, "item %v is not covered here: it has not arrived yet, or it was included or has expired", id)
		}
		return coverage.MarshalBinary()
	})
}

func (s *Server) getSegment(w http.ResponseWriter, r *http.Request) error {
	name, err := nameOf(r.PathValue("tick") + "/" + r.PathValue("origin"))
	if err != nil {
		return err
	}
	return s.lookup(w, r, "application/json", func(ctx context.Context) ([]byte, error) {
		segment, err := s.Node.Segment(ctx, name)
		if err != nil {
			return nil, notFound(err, "segment %v is not covered here: it has not arrived yet, or its items have all left", name)
		}
		return jsonLine(describeSegment(segment))
	})
}

func describeSegment(s *set.Segment) client.Segment {
	return client.Segment{Name: s.Name(), Digest: s.Digest(), Items: s.IDs()}
}

// nameOf reads a segment's name.
func nameOf(text string) (name set.Name, err error) {
	if _, err = fmt.Sscanf(text, "%d/%d", &name.Tick, &name.Origin); err != nil {
		_, err = fmt.Sscanf(text, "%d.%d/%d", &name.Tick, &name.Shard, &name.Origin)
	}
	if err != nil || name.String() != text || uint(name.Origin) >= set.MaxOrigins || uint(name.Shard) >= set.MaxShards {
		return name, core.Reject(codeBadRequest, "%.40q is not a segment's name, which is TICK/ORIGIN or TICK.SHARD/ORIGIN", text)
	}
	return name, nil
}

func (s *Server) getPool(w http.ResponseWriter, r *http.Request) error {
	limit, err := limitOf(r)
	if err != nil {
		return err
	}
	from, err := poolCursorOf(r.URL.Query().Get("cursor"))
	if err != nil {
		return err
	}
	filter, err := filterOf(r)
	if err != nil {
		return err
	}
	answer, list := s.lookup, func(ctx context.Context) (client.PoolPage, error) { return s.poolPage(ctx, from, limit) }
	if filter != nil {
		answer, list = s.search, func(ctx context.Context) (client.PoolPage, error) { return s.accountsPage(ctx, from, filter, limit) }
	}
	return answer(w, r, "application/json", func(ctx context.Context) ([]byte, error) {
		page, err := list(ctx)
		if err != nil {
			return nil, err
		}
		return jsonLine(page)
	})
}

// A poolCursor is the first item that a page may list. Segments never change, so it stays good whatever comes and goes.
type poolCursor struct {
	segment  set.Name
	position int
	digest   item.Hash // which of the segments with that name
}

func (c poolCursor) String() string { return fmt.Sprintf("%v/%d.%v", c.segment, c.position, c.digest) }

// passed reports whether an earlier page has dealt with an item.
func (c poolCursor) passed(s *set.Segment, position int) bool {
	digest := s.Digest()
	return cmp.Or(s.Name().Compare(c.segment), bytes.Compare(digest[:], c.digest[:]), cmp.Compare(position, c.position)) < 0
}

func poolCursorOf(text string) (c poolCursor, err error) {
	if text == "" {
		return c, nil
	}
	position, digest, _ := strings.Cut(path.Base(text), ".")
	if c.segment, err = nameOf(path.Dir(text)); err == nil {
		c.position, err = strconv.Atoi(position)
	}
	if err != nil || c.digest.UnmarshalText([]byte(digest)) != nil {
		return c, core.Reject(codeBadRequest, "cursor: %.40q is not the next of a page", text)
	}
	return c, nil
}

// A poolPart is some of the pool's segments, as one call to the builder gave them.
type poolPart struct {
	segments []*set.Segment
	pending  Pending
}

// poolParts yields the pool from a name on, about so many items at a time, so that the loop is never held for long. It ends with an error.
func (s *Server) poolParts(ctx context.Context, from set.Name, items int) iter.Seq2[poolPart, error] {
	return func(yield func(poolPart, error) bool) {
		for from.Origin--; ; {
			segments, pending, err := s.Builder.Pool(ctx, from, items)
			if len(segments) == 0 && err == nil || !yield(poolPart{segments, pending}, err) || err != nil {
				return
			}
			from = segments[len(segments)-1].Name()
		}
	}
}

// poolPage lists up to limit items.
func (s *Server) poolPage(ctx context.Context, from poolCursor, limit int) (client.PoolPage, error) {
	page := newPoolPage(from, limit)
	for part, err := range s.poolParts(ctx, from.segment, limit) {
		if err != nil {
			return page.PoolPage, err
		}
		for _, segment := range part.segments {
			for position, body := range segment.Items() {
				if _, err := page.offer(segment, position, body, part.pending); err != nil || page.Next != "" {
					return page.PoolPage, err
				}
			}
		}
	}
	return page.PoolPage, nil
}

// accountsPage is poolPage for one account. Of the loop it asks only how to tell what is still pending.
func (s *Server) accountsPage(ctx context.Context, from poolCursor, account *index.Query, limit int) (client.PoolPage, error) {
	page := newPoolPage(from, limit)
	_, pending, err := s.Builder.Pool(ctx, set.Name{}, 0)
	if err != nil {
		return page.PoolPage, err
	}
	matches, err := s.matches(ctx, account)
	var passed []item.Body
	for _, m := range matches {
		for i := 0; i < len(m.places) && err == nil && page.Next == ""; i++ {
			var gone bool
			if body := m.items.bodies()[m.places[i]]; account.Matches(body) {
				if gone, err = page.offer(m.segment, int(m.places[i]-m.first), body, pending); gone {
					passed = append(passed, body)
				}
			}
		}
	}
	if err != nil {
		return page.PoolPage, err
	}
	return page.PoolPage, s.Builder.Settled(ctx, account.Matches, passed)
}

type poolPage struct {
	client.PoolPage
	from  poolCursor
	limit int
}

func newPoolPage(from poolCursor, limit int) *poolPage {
	return &poolPage{client.PoolPage{Items: []client.PoolItem{}, Searched: searchedIn(inPool)}, from, limit}
}

// offer lists an item unless an earlier page has, or it is gone: no longer pending. The page has a Next once it is full.
func (p *poolPage) offer(segment *set.Segment, position int, body item.Body, pending Pending) (gone bool, _ error) {
	if p.from.passed(segment, position) {
		return false, nil
	}
	id := segment.ID(position, body)
	if listed, err := pending(id, body.Expiry()); err != nil || !listed {
		return true, err
	}
	if p.Items = append(p.Items, describePending(id, body, segment.Name())); len(p.Items) == p.limit {
		p.Next = poolCursor{segment.Name(), position + 1, segment.Digest()}.String()
	}
	return false, nil
}

func describePending(id item.ID, body item.Body, segment set.Name) client.PoolItem {
	it := body.Decode()
	return client.PoolItem{
		ID: id, Kind: it.Kind, Sender: it.Sender, Target: it.Target, Nonce: it.Nonce, Fee: it.Fee, Amount: it.Amount,
		Payload: hex.EncodeToString(it.Payload), Bytes: len(body), Expiry: it.Expiry, Segment: segment,
	}
}

func limitOf(r *http.Request) (int, error) {
	limit, err := numberOf("limit", r.URL.Query().Get("limit"))
	return int(min(cmp.Or(limit, defaultPage), maxPage)), err
}

// numberOf reads a parameter, which is 0 if it is left out.
func numberOf(name, text string) (uint64, error) {
	n, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 64)
	if err != nil {
		return 0, core.Reject(codeBadRequest, "%s: want a whole number, 0 or more, got %.40q", name, text)
	}
	return n, nil
}
