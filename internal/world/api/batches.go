package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// maxCatalog batches are remembered: 2 MB, or 18 hours of 2 s blocks.
	maxCatalog = 1 << 15
	// pageReadBytes is how much one page of the list may read from disk.
	pageReadBytes = 256 << 20
	// witnessedWithin is a tick for each of a notice's five steps: a Beat, the pull, the sync, and Beats to one builder and the rest; and one to spare.
	witnessedWithin set.Ticks = 6
)

// A catalog remembers what batch files hold, so that listing reads each once.
type catalog struct {
	mu    sync.Mutex
	known map[uint64]client.Batch
}

func (c *catalog) get(height uint64) (client.Batch, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, ok := c.known[height]
	return b, ok
}

func (c *catalog) put(b client.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) == maxCatalog {
		c.known = make(map[uint64]client.Batch)
	}
	c.known[b.Height] = b
}

func (s *Server) getBatches(w http.ResponseWriter, r *http.Request) error {
	from, err := numberOf("from", r.URL.Query().Get("from"))
	if err != nil {
		return err
	}
	limit, err := limitOf(r)
	if err != nil {
		return err
	}
	return s.lookup(w, r, "application/json", func(context.Context) ([]byte, error) {
		page, err := s.batchPage(from, limit)
		if err != nil {
			return nil, err
		}
		return jsonLine(page)
	})
}

func (s *Server) batchPage(from uint64, limit int) (client.BatchPage, error) {
	page := client.BatchPage{Batches: []client.Batch{}}
	holed, witnessed := s.Builder.Whole(), s.Builder.Witnessed()
	heights, err := s.Builder.Heights(from)
	if err != nil {
		return page, err
	}
	if first := max(from, 1); first <= witnessed && !slices.Contains(heights, first) {
		page.Incomplete = cmp.Or(holed, s.Builder.Whole()) != nil // or else those before were pruned
	}
	budget := pageReadBytes
	for _, height := range heights {
		if len(page.Batches) == limit || budget <= 0 {
			page.Next = height
			break
		}
		entry, read, err := s.describeBatch(height)
		if damaged := errors.Is(err, ErrDamaged); damaged || errors.Is(err, ErrNotFound) { // or else pruned just now
			page.Incomplete = page.Incomplete || damaged
			continue
		}
		if err != nil {
			return page, fmt.Errorf("batch %d: %w", height, err)
		}
		page.Batches, budget = append(page.Batches, entry), budget-read
	}
	return page, nil
}

func (s *Server) describeBatch(height uint64) (entry client.Batch, bytesRead int, err error) {
	if entry, ok := s.catalog.get(height); ok {
		return entry, 0, nil
	}
	if entry, ok := s.Feed.announced.get(height); ok {
		file, err := s.Builder.OpenBatch(height) // to find out if it is damaged
		if err != nil {
			return entry, 0, err
		}
		s.catalog.put(entry)
		return entry, int(file.Size()), file.Close()
	}
	file, err := s.Builder.BatchFile(height)
	if err != nil {
		return entry, 0, err
	}
	b, err := batch.Decode(file)
	if err != nil {
		return entry, 0, err
	}
	entry = client.Batch{Height: height, Time: b.Time, Items: b.Len(), Final: s.Final}
	s.catalog.put(entry)
	return entry, len(file), nil
}

// awaitWitnesses holds a request for a batch that has just been decided, since the relay that told the client its height is ahead of the rest.
func (s *Server) awaitWitnesses(r *http.Request, height uint64) {
	if height <= s.Builder.Witnessed() {
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), s.Genesis.Tick().Of(witnessedWithin))
	defer cancel()
	if status, err := s.status(r.Context()); err == nil && height <= status.Height {
		for endings := s.Endings.Next(); height > s.Builder.Witnessed() && ctx.Err() == nil; endings = s.Endings.Next() {
			select {
			case <-endings:
			case <-ctx.Done():
			}
		}
	}
}

// heightOf reads the height in a path, which may be "latest".
func (s *Server) heightOf(r *http.Request) (uint64, error) {
	if text := r.PathValue("height"); text != "latest" {
		height, err := numberOf("height", text)
		if err == nil {
			s.awaitWitnesses(r, height)
		}
		return height, err
	}
	status, err := s.status(r.Context())
	if err != nil {
		return 0, err
	}
	heights, err := s.Builder.Heights(min(status.Height, s.Builder.Witnessed())) // so that it needn't wait for old batches
	if err != nil || len(heights) == 0 {
		return 0, cmp.Or(err, s.Builder.Whole(), error(core.Reject(codeNotFound, "there is no batch yet")))
	}
	return heights[len(heights)-1], nil
}

func (s *Server) getBatch(w http.ResponseWriter, r *http.Request) error {
	height, err := s.heightOf(r)
	if err != nil {
		return err
	}
	commit, err := choiceOf(r, "commit", "true", "false")
	if err != nil {
		return err
	}
	var p payload
	err = s.inTurn(r, func(ctx context.Context) error {
		file, err := s.Builder.OpenBatch(height)
		if err != nil {
			return noBatch(err, height)
		}
		if p.file = file; !s.Final || commit == "false" {
			return nil
		}
		certificate, err := s.Builder.Certificate(ctx, height)
		p.data = batch.Certify(certificate)
		return err
	})
	if p.file != nil {
		defer p.file.Close()
	}
	if err == nil && p.data == nil {
		s.download(w, r, "application/octet-stream", p)
	} else if err == nil {
		s.downloadCertified(w, r, height, p)
	}
	return err
}
