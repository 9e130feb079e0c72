package store

import (
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// pageHeads share a file, of about 60 KB. That is 34 files a day with blocks of 10 s.
const pageHeads = 256

// recentPages are in memory. Heads are read in order, but each lookup that misses reads the oldest batch's and the newest's.
const recentPages = 4

// Heads keeps at most one head for each height, for longer than their notices are kept. It vouches for none: a reader follows their hashes.
// A head stays in memory until Sync, so that a block costs no write. It is safe for concurrent use.
type Heads struct {
	pages   *Batches
	damaged func(error)
	syncing sync.Mutex

	mu       sync.Mutex // never held for the disk, since a node's loop may wait for it
	unsynced page

	reading sync.Mutex
	recent  map[uint64]page // by number: those lately read or written
}

// A page is some heads, by their heights.
type page map[uint64]chain.Head

// OpenHeads opens or creates the folder. A page that is found damaged or unreadable is reported, and is set aside until all its heads have come again.
func OpenHeads(disk vfs.FS, path string, damaged func(error)) (*Heads, error) {
	pages, err := OpenBatches(disk, path)
	if err != nil {
		return nil, err
	}
	return &Heads{pages: pages, damaged: damaged, unsynced: page{}}, nil
}

// Put takes a head in place of any other of its height.
func (h *Heads) Put(head chain.Head) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsynced[head.Height] = head
}

// Get reports false if there is no head of that height, or it can't be read just now.
func (h *Heads) Get(height uint64) (chain.Head, bool) {
	h.mu.Lock()
	head, found := h.unsynced[height]
	h.mu.Unlock()
	if !found {
		p, _ := h.load(height / pageHeads)
		head, found = p[height]
	}
	return head, found
}

// load returns a page that the caller must not change.
func (h *Heads) load(number uint64) (page, error) {
	h.reading.Lock()
	defer h.reading.Unlock()
	if !h.pages.Has(number) && !h.pages.HasStaged(number) {
		return nil, nil
	}
	if p := h.recent[number]; p != nil {
		return p, nil
	}
	encoded, err := h.pages.Load(number, func(err error) {
		h.damaged(err)
		var tag item.Hash
		_, _ = rand.Read(tag[:])          // which never fails
		_ = h.pages.SetAside(number, tag) // or else nothing is written in its place
	})
	if err != nil && (!errors.Is(err, ErrNoBatch) || h.pages.Has(number)) {
		return nil, err
	}
	p, whole := page{}, true
	for _, tag := range h.pages.tags(number) {
		aside, err := h.pages.Staged(number, tag)
		p.read(aside)
		whole = whole && !IsUnread(err) && !Failed(err)
	}
	if p.read(encoded); whole {
		h.keep(number, p)
	}
	return p, nil
}

func (p page) read(encoded []byte) {
	for r := codec.NewReader(encoded); r.OK() && r.More(); {
		head := chain.ReadHead(&r)
		p[head.Height] = head
	}
}

// keep is called with h.reading held.
func (h *Heads) keep(number uint64, p page) {
	if h.recent == nil || len(h.recent) >= recentPages {
		h.recent = map[uint64]page{}
	}
	h.recent[number] = p
}

// Unsynced counts the heads that a crash would lose.
func (h *Heads) Unsynced() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.unsynced)
}

// SyncBelow makes the heads below a height durable, with any others of their pages.
func (h *Heads) SyncBelow(height uint64) error {
	h.syncing.Lock()
	defer h.syncing.Unlock()
	due := map[uint64]bool{}
	h.mu.Lock()
	for unsynced := range h.unsynced {
		if unsynced < height {
			due[unsynced/pageHeads] = true
		}
	}
	h.mu.Unlock()
	for number := range due {
		if err := h.syncPage(number); err != nil {
			return err
		}
	}
	return nil
}

func (h *Heads) syncPage(number uint64) error {
	p := page{}
	stored, err := h.load(number)
	maps.Copy(p, stored)
	h.mu.Lock()
	for height := range uint64(pageHeads) {
		if head, found := h.unsynced[number*pageHeads+height]; found {
			p[head.Height] = head
		}
	}
	h.mu.Unlock()
	var encoded []byte
	for _, height := range slices.Sorted(maps.Keys(p)) {
		encoded = p[height].Append(encoded)
	}
	put := h.pages.putBeside
	if len(p) == pageHeads || number == 0 && len(p) == pageHeads-1 { // there is no head 0
		put = h.pages.Put
	}
	if err == nil {
		err = put(number, encoded)
	}
	if err != nil {
		return err
	}
	h.reading.Lock()
	if delete(h.recent, number); !h.pages.HasStaged(number) {
		h.keep(number, p)
	}
	h.reading.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.unsynced, func(height uint64, head chain.Head) bool { return p[height] == head })
	return nil
}

// Prune deletes the pages that have only heads below a height.
func (h *Heads) Prune(oldest uint64) {
	h.mu.Lock()
	maps.DeleteFunc(h.unsynced, func(height uint64, _ chain.Head) bool { return height < oldest })
	h.mu.Unlock()
	h.pages.Prune(oldest / pageHeads)
}

// Close releases the folder, and syncs nothing.
func (h *Heads) Close() error { return h.pages.Close() }
