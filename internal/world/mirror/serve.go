package mirror

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// This file is a Mirror as api.Node and api.Builder.

var errFilling = core.Refuse(core.CodeNotReady, "this follower is fetching older batches; try again, or try another node")

func errLacks(height uint64) error {
	return core.Refuse(core.CodeNotReady, "batch %d is final, but no upstream has supplied it to this follower; try again, or try another node", height)
}

// Story implements api.Node.
func (m *Mirror) Story(_ context.Context, id item.ID) (core.Story, error) {
	found := m.pool.find(id)
	if found.in == nil {
		return core.Story{}, cmp.Or(m.unready(), api.ErrNotFound)
	}
	story := core.Story{ID: id, State: core.StateCovered, Segment: found.in.Name(), Expiry: found.expiry}
	if story.Expiry <= m.now() {
		story.State = core.StateUndecided
	}
	return story, nil
}

// Segment implements api.Node.
func (m *Mirror) Segment(_ context.Context, name set.Name) (*set.Segment, error) {
	before := name
	before.Origin--
	if page := m.pool.page(before, 1); len(page) > 0 && page[0].Name() == name {
		return page[0], nil
	}
	return nil, cmp.Or(m.unready(), api.ErrNotFound)
}

// Coverage implements api.Builder. A follower holds no proof of a pending item, so it asks its source, and checks the answer.
func (m *Mirror) Coverage(ctx context.Context, id item.ID) (*batch.Coverage, error) {
	if _, err := m.Story(ctx, id); err != nil {
		return nil, err
	}
	coverage := new(batch.Coverage)
	source, _ := m.upstreams.current()
	err := m.upstreams.try(ctx, source, small(func(ctx context.Context, node *client.Node) error {
		file, err := node.Coverage(ctx, id)
		if err != nil {
			return err
		}
		if err = coverage.UnmarshalBinary(file); err == nil {
			err = coverage.Verify(id, m.Prover)
		}
		return falsely(err)
	}))
	if p := client.AsProblem(err); p != nil && p.Code == "not_found" {
		return nil, api.ErrNotFound
	} else if err != nil {
		return nil, core.Refuse(core.CodeNotReady, "this follower's upstream has not supplied the proof; try again, or try another node")
	}
	return coverage, nil
}

// Pool implements api.Builder.
func (m *Mirror) Pool(ctx context.Context, after set.Name, limit int) ([]*set.Segment, api.Pending, error) {
	return m.pool.page(after, limit), m.pendingTest(ctx), m.unready()
}

func (m *Mirror) pendingTest(ctx context.Context) api.Pending {
	now := m.now()
	return func(id item.ID, expiry item.Time) (bool, error) {
		if expiry <= now || m.pool.find(id).in == nil {
			return false, nil
		}
		hits, err := m.archive.index.Locate(ctx, []item.ID{id})
		if len(hits) > 0 || err != nil {
			return false, err
		}
		return true, m.WholeFor(id, expiry)
	}
}

// Settled implements api.Builder. An item that has expired stays in this pool until a batch decides it.
func (m *Mirror) Settled(_ context.Context, _ func(item.Body) bool, passed []item.Body) error {
	now := m.now()
	if _, _, _, forgot := m.pool.size(); forgot != 0 {
		return core.Refuse(core.CodeNotReady, "this follower has had no room for some items, which a batch may yet have; try again later, or try another node")
	}
	for _, body := range passed {
		if body.Expiry() <= now && m.pool.find(body.ID()).in != nil {
			return core.Refuse(core.CodeNotReady, "item %v has expired, but a block that is being decided may have it; try again", body.ID())
		}
	}
	return nil
}

// Seal implements api.Builder.
func (m *Mirror) Seal(context.Context, core.Choice) (*batch.Batch, error) {
	return nil, core.Reject("wrong_role", "only a builder seals, and this node is a follower")
}

// Witnessed implements api.Builder.
func (m *Mirror) Witnessed() uint64 {
	if m.archive.forked() != nil {
		return 0
	}
	return m.archive.tip.Load().Height()
}

// Heights implements api.Builder.
func (m *Mirror) Heights(from uint64) ([]uint64, error) {
	if err := m.unready(); err != nil {
		return nil, err
	}
	heights, first := m.archive.run()
	if max(from, m.archive.floor.Load()) < first && m.archive.filling() {
		return nil, errFilling
	}
	at, _ := slices.BinarySearch(heights, from)
	return heights[at:], nil
}

// Whole implements api.Builder.
func (m *Mirror) Whole() error {
	if _, first := m.archive.run(); first > m.archive.floor.Load() {
		return errLacks(first - 1)
	}
	return nil
}

// WholeFor implements api.Builder.
func (m *Mirror) WholeFor(_ item.ID, expiry item.Time) error {
	_, first := m.archive.run()
	if head, known := m.archive.heads.Get(first); first > 1 && (!known || expiry <= head.ExpiriesBelow()) {
		return errLacks(first - 1)
	}
	return nil
}

// Includes implements api.Builder. It only widens a search, and so may say yes in doubt.
func (m *Mirror) Includes(item.ID, item.Time) bool { return true }

// Head implements api.Builder.
func (m *Mirror) Head(height uint64) (chain.Head, bool) { return m.archive.heads.Get(height) }

// FinalHead implements api.Builder.
func (m *Mirror) FinalHead(height uint64) (chain.Head, error) {
	head, known := m.Head(height)
	if err := m.withheld(height); err != nil || known {
		return head, err
	}
	return head, m.lacking(height)
}

// withheld says why nothing of a height may be served, whatever is on the disk.
func (m *Mirror) withheld(height uint64) error {
	switch err := m.archive.forked(); {
	case err != nil || height <= m.Witnessed():
		return err
	case height <= m.decided():
		return core.Refuse(core.CodeNotReady, "batch %d is decided, but this follower has yet to verify that it is final; try again", height)
	}
	return cmp.Or(m.unready(), api.ErrNotFound)
}

// lacking says why there is nothing of a height that is not withheld.
func (m *Mirror) lacking(height uint64) error {
	if height < m.archive.floor.Load() {
		return api.ErrNotFound
	}
	return errLacks(height)
}

func (m *Mirror) stored(height uint64, read func(uint64) ([]byte, error)) ([]byte, error) {
	if err := m.withheld(height); err != nil {
		return nil, err
	}
	data, err := read(height)
	if errors.Is(err, store.ErrNoBatch) {
		err = m.lacking(height)
	}
	return data, err
}

// BatchFile implements api.Builder.
func (m *Mirror) BatchFile(height uint64) ([]byte, error) { return m.stored(height, m.archive.file) }

// Certificate implements api.Builder.
func (m *Mirror) Certificate(_ context.Context, height uint64) ([]byte, error) {
	return m.stored(height, m.archive.certificate)
}

// OpenBatch implements api.Builder.
func (m *Mirror) OpenBatch(height uint64) (api.File, error) {
	return openStored(m, height, m.archive.batches.Open)
}

// Peek implements api.Builder.
func (m *Mirror) Peek(height uint64) (api.Peek, error) {
	return openStored(m, height, m.archive.batches.Peek)
}

func openStored[F any](m *Mirror, height uint64, open func(uint64) (F, error)) (file F, err error) {
	if err = m.withheld(height); err != nil {
		return file, err
	}
	if file, err = open(height); err == nil {
		return file, nil
	}
	_, err = m.BatchFile(height) // which reports damage
	return file, cmp.Or(err, errLacks(height))
}

// rosterAPI implements api.Roster.
type rosterAPI struct{ m *Mirror }

func (r rosterAPI) Trust() chain.Trust { return r.m.anchor.roster.Trust() }

func (r rosterAPI) Witnessed() *chain.Notice {
	if r.m.archive.forked() != nil {
		return nil
	}
	return r.m.archive.tip.Load()
}

// Request passes a request on that the API has found valid.
func (r rosterAPI) Request(ctx context.Context, q *roster.Request) error {
	text, err := json.Marshal(q)
	if err != nil {
		return fmt.Errorf("encode the request: %w", err)
	}
	// A builder takes up to the caller's whole patience to tell the others.
	err = r.m.upstreams.ask(context.WithoutCancel(ctx), small(func(ctx context.Context, node *client.Node) error { return node.RequestChange(ctx, text) }))
	if p := client.AsProblem(err); p != nil && p.Code == "bad_change" {
		return refusalOf(p)
	} else if err != nil {
		return core.Refuse(core.CodeNotReady, "no upstream of this follower has taken the request; try again, or try a builder")
	}
	return nil
}
