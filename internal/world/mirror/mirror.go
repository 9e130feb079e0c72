// Package mirror is the state of a follower, the node that has no seat: a verified copy of the chain's final batches, and an
// unverified copy of one builder's pool. It fills both over HTTP from its upstreams, and is what package api serves from.
//
// Invariant: nothing is stored, or called final, unless hashes lead to it from the operator's checkpoint, or from a head that a quorum
// of the present builders attest. So an upstream can make an answer late, or a pending item up, and nothing more.
package mirror

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// Config describes a Mirror.
type Config struct {
	Genesis *genesis.Genesis
	// From lists the API addresses of builders or other followers, and Relays those of the relays that submissions go to, if any.
	From, Relays []string
	// Checkpoint, if set, takes the place of genesis as what is believed first.
	Checkpoint chain.Checkpoint
	Commits    chain.Verifier
	Prover     proof.System
	FS         vfs.FS
	Dir        string
	// Keep is how many of the newest batches it keeps at least; 0 is all.
	Keep    int
	Wall    func() time.Time
	Metrics promauto.Factory
	// DiskErrors counts the writes that fail.
	DiskErrors prometheus.Counter
	Log        *slog.Logger
}

// A Mirror is safe for concurrent use.
type Mirror struct {
	Config
	network item.Network

	upstreams *upstreams
	hearsay   hearsay
	anchor    *anchor
	archive   *archive
	pool      *pool
	herald    *herald
	reviewer  *store.Reviewer

	news     wait.Signal // an upstream has told of a final batch
	endings  wait.Signal // the tip has risen
	caughtUp atomic.Bool // since its start, it has once had all that its upstreams could show to be final
}

// Open reads what a folder has. It asks nobody, and answers only what is final, until Run.
func Open(cfg Config) (*Mirror, error) {
	m := &Mirror{Config: cfg, network: cfg.Genesis.Network(), pool: newPool(), herald: &herald{feed: api.NewFeed()}, reviewer: store.NewReviewer()}
	m.upstreams = newUpstreams(cfg.From, cfg.Metrics, cfg.Log)
	var err error
	if m.archive, err = openArchive(cfg); err != nil {
		return nil, err
	}
	trusted, err := store.OpenRoster(cfg.FS, filepath.Join(cfg.Dir, "roster"), roster.New(cfg.Genesis), cfg.Commits, m.archive.damaged("the roster"))
	if err != nil {
		return nil, errors.Join(err, m.archive.close())
	}
	m.anchor = newAnchor(m, trusted)
	m.herald.told = m.Witnessed()
	m.herald.feed.Rate(trusted.Current().Highest())
	return m, nil
}

// Expose makes the mirror the node behind an API. It comes before Run.
func (m *Mirror) Expose(cfg *api.Config) {
	cfg.Node, cfg.Builder, cfg.Final, cfg.Feed, cfg.Index = m, m, true, m.herald.feed, m.archive.index
	cfg.Outlines, cfg.Holds = api.NewOutlines(), m.pool.holds
	m.archive.index.Indexed = cfg.Outlines.Note
	cfg.Roster, cfg.Attester, cfg.Endings = rosterAPI{m}, m.anchor, &m.endings
	cfg.Decided = m.anchor.foreseen
	if len(m.Relays) > 0 {
		cfg.Passer = newPasser(m)
	}
}

// Run follows the upstreams until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, job := range []func(context.Context){m.listen, m.keepUp, m.tendHistory, m.review, m.archive.index.Run} {
		running.Go(func() { job(ctx) })
	}
	running.Wait()
}

func (m *Mirror) review(ctx context.Context) {
	m.reviewer.Run(ctx, m.archive.read, m.archive.certificates, m.archive.batches)
}

// Review is that of store.Reviewer. The status then counts what it has found.
func (m *Mirror) Review(ctx context.Context, readSince time.Time) error {
	return m.reviewer.Review(ctx, readSince)
}

// Close releases the folder. Run must have returned.
func (m *Mirror) Close() error {
	m.upstreams.http.CloseIdleConnections()
	return errors.Join(m.anchor.roster.Close(), m.archive.close())
}

func (m *Mirror) now() item.Time { return item.TimeOf(m.Wall()) }
