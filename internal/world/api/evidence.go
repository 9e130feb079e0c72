package api

import (
	"context"
	"math"
	"net/http"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/item"
)

var errNoChain = core.Reject(codeNotFound, "this network has no chain, so nothing on it is included")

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
	file, err := s.Builder.Peek(height)
	if err != nil {
		return nil, noBatch(err, height)
	}
	defer file.Close()
	certificate, err := s.Builder.Certificate(ctx, height)
	if err != nil {
		return nil, noBatch(err, height)
	}
	offset, err := s.offsetOf(ctx, height, id)
	if err != nil {
		return nil, notIn(run{height, height}.searched(inBatches), err, "batch %d does not include item %v; the item's story has its height", height, id)
	}
	return s.opening(file, height, offset, certificate, id)
}

// offsetOf finds an item in a batch's file. The index finds it quickly, but only the whole file shows that it is not there.
func (s *Server) offsetOf(ctx context.Context, height uint64, id item.ID) (offset uint32, _ error) {
	head, _ := s.Builder.Head(height) // without one, the search may have more batches to index first
	hits, _ := s.Index.Find(ctx, index.Query{Field: index.ID, Value: id, Since: head.Date()}, 1)
	if len(hits) > 0 && hits[0].Height == height {
		return hits[0].Offset, nil
	}
	b, _, err := s.readBatch(height)
	if err != nil {
		return 0, err
	}
	err = ErrNotFound
	b.Locate(func(e batch.Entry, at int) {
		if e.ID == id {
			offset, err = uint32(at), nil
		}
	})
	return offset, err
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
