package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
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
	answer := s.lookup
	if filter != nil {
		answer = s.search
	}
	return answer(w, r, "application/json", func(ctx context.Context) ([]byte, error) {
		page, err := s.poolPage(ctx, from, filter, limit)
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
	return s.Name() == c.segment && cmp.Or(bytes.Compare(digest[:], c.digest[:]), cmp.Compare(position, c.position)) < 0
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

// poolPage lists up to limit items. The loop only hands segments over: the filter runs here.
func (s *Server) poolPage(ctx context.Context, from poolCursor, filter *index.Query, limit int) (client.PoolPage, error) {
	page, step := client.PoolPage{Items: []client.PoolItem{}, Searched: searchedIn(inPool)}, limit
	var passed []item.Body
	settled := func() error { return nil }
	if filter != nil {
		step, settled = maxPage, func() error { return s.Builder.Settled(ctx, filter.Matches, passed) }
	}
	after := from.segment
	for after.Origin--; ; {
		segments, pending, err := s.Builder.Pool(ctx, after, step)
		if err != nil {
			return page, err
		}
		if len(segments) == 0 {
			return page, settled()
		}
		for _, segment := range segments {
			after = segment.Name()
			for position, body := range segment.Items() {
				if from.passed(segment, position) || filter != nil && !filter.Matches(body) {
					continue
				}
				switch listed, err := pending(body); {
				case err != nil:
					return page, err
				case listed:
					page.Items = append(page.Items, describePending(segment.ID(position, body), body, after))
				case filter != nil:
					passed = append(passed, body)
				}
				if len(page.Items) == limit {
					page.Next = poolCursor{after, position + 1, segment.Digest()}.String()
					return page, settled()
				}
			}
		}
	}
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
