package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// keptTrees batches have their IDs in memory, at 6.4 MB each at rated load.
// Wallets ask about the newest few, and each miss reads a whole batch.
const keptTrees = 4

var errNoChain = core.Reject(codeNotFound, "this network has no chain, so nothing on it is included")

// trees is the batches that evidence was last given from.
type trees struct {
	mu     sync.Mutex
	recent []heightTree // newest first
}

type heightTree struct {
	height uint64
	*chain.Included
}

func (t *trees) get(height uint64, read func(uint64) (*batch.Batch, error)) (*chain.Included, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.recent, func(h heightTree) bool { return h.height == height }); i >= 0 {
		return t.recent[i].Included, nil
	}
	b, err := read(height)
	if err != nil {
		return nil, err
	}
	t.recent = slices.Insert(t.recent[:min(len(t.recent), keptTrees-1)], 0, heightTree{height, chain.IncludedIn(b)})
	return t.recent[0].Included, nil
}

func (s *Server) readBatch(height uint64) (*batch.Batch, error) {
	file, err := s.Builder.BatchFile(height)
	if err != nil {
		return nil, noBatch(err, height)
	}
	b := new(batch.Batch)
	return b, b.UnmarshalBinary(file)
}

func noBatch(err error, height uint64) error {
	return notFound(err, "no batch is kept at height %d: it is yet to come, or has been pruned; /v1/batches lists those that are kept", height)
}

func (s *Server) getInclusion(w http.ResponseWriter, r *http.Request) error {
	if s.Builder == nil {
		return s.fetchInclusion(w, r)
	}
	height, err := s.heightOf(r)
	if err != nil {
		return err
	}
	id, err := idOf(r)
	if err != nil {
		return err
	}
	if !s.Final {
		return errNoChain
	}
	var p payload
	err = s.paced(s.searches, r, func(ctx context.Context) (err error) {
		p.data, err = s.evidence(ctx, height, id)
		return err
	})
	if err == nil {
		s.downloadCertified(w, r, height, p)
	}
	return err
}

func (s *Server) evidence(ctx context.Context, height uint64, id item.ID) ([]byte, error) {
	if err := s.vouch(math.MaxUint64); err != nil {
		return nil, err
	}
	included, err := s.trees.get(height, s.readBatch)
	if err != nil {
		return nil, err
	}
	certificate, err := s.Builder.Certificate(ctx, height)
	if err != nil {
		_, gone := s.Builder.BatchFile(height) // its tree may have outlived it
		return nil, noBatch(cmp.Or(gone, err), height)
	}
	evidence, ok := included.Evidence(certificate, id)
	if !ok {
		return nil, notIn(run{height, height}.searched(inBatches), ErrNotFound, "batch %d does not include item %v; the item's story has its height", height, id)
	}
	return evidence, nil
}

// pageHeads bounds the commits that one request has checked as they are read.
const pageHeads = 64

func (s *Server) getHeads(w http.ResponseWriter, r *http.Request) error {
	height, err := s.heightOf(r)
	if err != nil {
		return err
	}
	limit, err := limitOf(r)
	if err != nil {
		return err
	}
	if !s.Final {
		return errNoChain
	}
	return s.search(w, r, "application/octet-stream", func(context.Context) (trail []byte, _ error) {
		for count := min(limit, pageHeads); count > 0 && height > 0; count, height = count-1, height-1 {
			head, err := s.Builder.FinalHead(height)
			if err != nil && trail == nil {
				return nil, noBatch(err, height)
			} else if err != nil {
				break
			}
			trail = head.Append(trail)
		}
		if trail == nil {
			return nil, noBatch(ErrNotFound, height)
		}
		return trail, nil
	})
}
