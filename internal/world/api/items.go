package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// fullStory is a story as a builder tells it, with what the item says.
type fullStory struct {
	core.Story
	Item *client.Contents `json:"item,omitempty"`
	Halt *client.Halt     `json:"halt,omitempty"`
}

// storyOf names no batch above those that were witnessed when the search began, since such a batch may be replaced.
func storyOf(hit index.Hit, witnessed uint64) fullStory {
	story := core.Story{ID: hit.Body.ID(), State: core.StateUndecided, Expiry: hit.Body.Expiry()}
	if hit.Height <= witnessed {
		story.State, story.Final, story.Height = core.StateIncluded, true, hit.Height
	}
	return fullStory{Story: story, Item: client.ContentsOf(hit.Body)}
}

func (s *Server) getItem(w http.ResponseWriter, r *http.Request) error {
	id, err := idOf(r)
	if err != nil {
		return err
	}
	return s.searchAt(s.byID, w, r, "application/json", func(ctx context.Context) ([]byte, error) {
		story, err := s.findItem(ctx, id)
		if err != nil {
			return nil, err
		}
		return jsonLine(story)
	})
}

// findItem looks in the pool, then among what has expired while a block is decided, and then in the batches, since that is the way that items move.
// Inclusion wins: a second copy of an included item may be pending.
func (s *Server) findItem(ctx context.Context, id item.ID) (fullStory, error) {
	pending, absent := s.findPending(ctx, id)
	if s.Index == nil {
		return pending, notIn(searchedIn(inPool), absent, "item %v is not pending here, and with no chain a builder searches no batch", id)
	}
	q := index.Query{Field: index.ID, Value: id}
	if absent == nil && !s.Builder.Includes(id, pending.Expiry) { // after a false date, its batch may be below ones with older dates
		q.Since = pending.Expiry.Add(-chain.Horizon)
	} else if errors.Is(absent, ErrNotFound) {
		absent = cmp.Or(s.Builder.Settled(ctx, q.Matches, nil), absent)
	}
	behind, holed := s.vouch(math.MaxUint64), s.Builder.Whole() // a hole may be filled just after the search has passed it
	witnessed := s.Builder.Witnessed()
	hits, batches, incomplete, err := s.findIncluded(ctx, q, 1)
	switch {
	case err != nil:
		return fullStory{}, err
	case len(hits) > 0:
		if story := storyOf(hits[0], witnessed); story.Final { // it is right, whatever else is missing
			return story, nil
		}
		return storyOf(hits[0], witnessed), cmp.Or(behind, s.vouch(math.MaxUint64)) // a builder that was behind knew too low a height
	case absent == nil: // that it is pending says that no batch has it
		return pending, cmp.Or(behind, s.vouch(math.MaxUint64), s.Builder.WholeFor(id, pending.Expiry))
	}
	if err := cmp.Or(incomplete, holed, s.Builder.Whole(), absent); !errors.Is(err, ErrNotFound) {
		return fullStory{}, err
	}
	return fullStory{}, notIn(s.withExpiries(batches.searched(inPool, inBatches)), absent, "item %v is neither pending here nor in a final batch that this builder keeps", id)
}

// findIncluded also says why the hits may not be all: a batch that had not come when the search began, or was found damaged during it.
func (s *Server) findIncluded(ctx context.Context, q index.Query, limit int) (hits []index.Hit, batches run, incomplete, err error) {
	discards := s.Index.Discards()
	before, behind := s.Builder.Heights(0)
	hits, err = s.Index.Find(ctx, q, limit)
	after, incomplete := s.Builder.Heights(0)
	if len(before) > 0 && len(after) > 0 {
		batches = run{max(before[0], after[0]), before[len(before)-1]}
	}
	if incomplete = cmp.Or(behind, incomplete); incomplete == nil && s.Index.Discards() != discards {
		incomplete = core.Refuse(core.CodeNotReady, "a batch was found damaged during the search")
	}
	return hits, batches, incomplete, err
}

// vouch fails unless the builder is sure of the chain, and has all that it keeps of it from a height on.
func (s *Server) vouch(from uint64) error {
	_, err := s.Builder.Heights(from)
	return err
}

func (s *Server) findPending(ctx context.Context, id item.ID) (fullStory, error) {
	for gone := (core.Story{}); ; {
		story, err := s.Node.Story(ctx, id)
		if err != nil {
			return fullStory{}, err
		}
		segment, err := s.segmentWith(ctx, story)
		if errors.Is(err, ErrNotFound) && story != gone {
			gone = story // its segment has just left, and another may have it
			continue
		}
		if err != nil {
			return fullStory{}, err
		}
		for position, body := range segment.Items() {
			if segment.ID(position, body) == id {
				return fullStory{Story: story, Item: client.ContentsOf(body)}, nil
			}
		}
		return fullStory{}, ErrNotFound
	}
}

// segmentWith goes by the item itself if the segment of that name is a rival of the item's.
func (s *Server) segmentWith(ctx context.Context, story core.Story) (*set.Segment, error) {
	segment, err := s.Node.Segment(ctx, story.Segment)
	if err != nil || slices.Contains(segment.IDs(), story.ID) {
		return segment, err
	}
	coverage, err := s.Builder.Coverage(ctx, story.ID)
	if err != nil {
		return nil, err
	}
	return coverage.Segment, nil
}

// filterOf reads the sender or the recipient that a list is for. It returns nil if there is neither.
func filterOf(r *http.Request) (*index.Query, error) {
	query, q, name := r.URL.Query(), &index.Query{Field: index.Sender}, "sender"
	switch {
	case query.Has("sender") && query.Has("recipient"):
		return nil, core.Reject(codeBadRequest, "give either sender or recipient, not both")
	case query.Has("recipient"):
		q.Field, name = index.Target, "recipient"
	case !query.Has("sender"):
		return nil, nil
	}
	if err := q.Value.UnmarshalText([]byte(query.Get(name))); err != nil {
		return nil, core.Reject(codeBadRequest, "%s: %v", name, err)
	}
	return q, nil
}

// itemPage is a client.ItemPage.
type itemPage struct {
	Items      []fullStory      `json:"items"`
	Next       string           `json:"next,omitempty"`
	Incomplete bool             `json:"incomplete,omitempty"`
	Searched   *client.Searched `json:"searched"`
}

func (s *Server) getItems(w http.ResponseWriter, r *http.Request) error {
	q, err := filterOf(r)
	if err != nil {
		return err
	}
	limit, err := limitOf(r)
	switch {
	case err != nil:
		return err
	case q == nil:
		return core.Reject(codeBadRequest, "give a sender or a recipient")
	case s.Index == nil:
		return errNoChain
	}
	if q.Before, err = placeOf(r.URL.Query().Get("cursor")); err != nil {
		return err
	}
	var unwitnessed uint64 // the height of the page's newest item, if that was not final
	list := func(ctx context.Context) ([]byte, error) {
		page, err := s.itemPage(ctx, *q, limit, &unwitnessed)
		if err != nil {
			return nil, err
		}
		return jsonLine(page)
	}
	if err = s.search(w, r, "application/json", list); unwitnessed == 0 {
		return err
	}
	// That item has left the pool, so a list without it would miss it. Later batches came after the question.
	s.awaitWitnesses(r, unwitnessed)
	if q.Before.Height == 0 {
		q.Before = index.Place{Height: unwitnessed + 1}
	}
	return s.search(w, r, "application/json", list)
}

var errUnwitnessed = core.Refuse(core.CodeNotReady, "a batch with an item of this account is decided, and not yet final; try again")

func (s *Server) itemPage(ctx context.Context, q index.Query, limit int, unwitnessed *uint64) (itemPage, error) {
	holed, witnessed := s.Builder.Whole(), s.Builder.Witnessed()
	hits, batches, incomplete, err := s.findIncluded(ctx, q, limit)
	if err := cmp.Or(incomplete, err); err != nil {
		return itemPage{}, err
	}
	if len(hits) > 0 && hits[0].Height > witnessed {
		*unwitnessed = hits[0].Height
		return itemPage{}, errUnwitnessed
	}
	page := itemPage{Items: make([]fullStory, len(hits)), Incomplete: cmp.Or(holed, s.Builder.Whole()) != nil}
	for i, hit := range hits {
		page.Items[i] = storyOf(hit, witnessed)
	}
	if q.Before.Height != 0 && q.Before.Offset == 0 { // where getItems stopped; no item is at that offset
		batches.to = min(batches.to, q.Before.Height-1)
	}
	switch page.Searched = batches.searched(inBatches); {
	case len(hits) == limit:
		page.Next = cursorAt(hits[limit-1].Place)
	case q.Before.Offset == 0: // this one page is the whole list
		s.withExpiries(page.Searched)
	}
	return page, nil
}

func cursorAt(p index.Place) string { return fmt.Sprintf("%d-%d", p.Height, p.Offset) }

func placeOf(cursor string) (p index.Place, err error) {
	if _, err := fmt.Sscanf(cursor, "%d-%d", &p.Height, &p.Offset); cursor != "" && (err != nil || cursorAt(p) != cursor) {
		return p, core.Reject(codeBadRequest, "cursor: %.40q is not the next of a page", cursor)
	}
	return p, nil
}

func (s *Server) getBatchItems(w http.ResponseWriter, r *http.Request) error {
	height, err := s.heightOf(r)
	if err != nil {
		return err
	}
	from, err := numberOf("from", r.URL.Query().Get("from"))
	if err != nil {
		return err
	}
	limit, err := limitOf(r)
	if err != nil {
		return err
	}
	return s.search(w, r, "application/json", func(context.Context) ([]byte, error) {
		page, err := s.batchItems(height, from, limit)
		if err != nil {
			return nil, err
		}
		return jsonLine(page)
	})
}
