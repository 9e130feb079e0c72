package store

import (
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	segmentsSuffix = ".segments"
	// inlineBytes of items may be written again at each checkpoint. That costs less than the two syncs of a file of their own.
	inlineBytes = 256 << 10
)

// column keeps a busy relay's pending segments in files beside its checkpoint, which then has only their digests.
// So each is written once, however long it is pending.
//
// Invariant: a file is synced before any checkpoint names its segments, and stays until one that names none of them has succeeded.
type column struct {
	dir         folder
	inlineBytes int
	files       map[item.Hash]string // by a segment's digest
}

// file returns a set with stubs in place of the segments that are in files. It writes a file of the others first, if they are large.
func (c *column) file(whole set.Set) (set.Set, error) {
	present, err := c.dir.list(segmentsSuffix)
	if err != nil {
		return set.Set{}, err
	}
	segments := slices.Collect(whole.Segments())
	maps.DeleteFunc(c.files, func(_ item.Hash, name string) bool { return !slices.Contains(present, name) })
	unfiled, bytes := slices.DeleteFunc(slices.Clone(segments), func(s *set.Segment) bool { return c.files[s.Digest()] != "" }), 0
	for _, s := range unfiled {
		bytes += len(s.Bodies())
	}
	if bytes > c.inlineBytes {
		name, w := rand.Text()+segmentsSuffix, codec.AppendTo(nil)
		w.Segments(unfiled)
		if err := c.dir.replace(name, w.Buffer()); err != nil {
			return set.Set{}, err
		}
		for _, s := range unfiled {
			c.files[s.Digest()] = name
		}
	}
	for i, s := range segments {
		if c.files[s.Digest()] != "" {
			segments[i] = set.Stub(s.Name(), s.Digest())
		}
	}
	return set.Of(segments...)
}

// prune deletes the files that a checkpoint which has succeeded does not need. One that can't be deleted now is tried again.
func (c *column) prune(kept set.Set, reprieved func(name string) bool) error {
	needed := make(map[string]bool)
	for s := range kept.Segments() {
		needed[c.files[s.Digest()]] = true
	}
	present, err := c.dir.list("")
	for _, name := range present {
		if (strings.HasSuffix(name, segmentsSuffix) || isAside(name)) && !needed[name] && !reprieved(name) {
			err = errors.Join(err, c.dir.remove(name))
		}
	}
	return err
}

// filed is what the files of segments have.
type filed struct {
	names, unread []string
	segments      map[item.Hash]*set.Segment
}

// load passes over damage, which matters only if a checkpoint needs the file.
func (c *column) load() (f filed, err error) {
	if f.names, err = c.dir.list(segmentsSuffix); err != nil {
		return filed{}, err
	}
	f.segments = make(map[item.Hash]*set.Segment)
	for _, name := range f.names {
		switch payload, err := c.dir.load(name); {
		case err == nil:
			r := codec.NewReader(payload)
			for _, s := range r.Segments(anySegmentsIn(payload)) {
				f.segments[s.Digest()], c.files[s.Digest()] = s, name
			}
		case IsUnread(err):
			f.unread = append(f.unread, name)
		case !isDamage(err):
			return filed{}, err
		}
	}
	return f, nil
}

// fill is the reverse of column.file. A segment that is in no intact file stays a stub.
func (f filed) fill(stubbed set.Set) (filled set.Set, missing int) {
	segments := slices.Collect(stubbed.Segments())
	for i, s := range segments {
		if whole := f.segments[s.Digest()]; s.IsStub() && whole != nil {
			segments[i] = whole
		} else if s.IsStub() {
			missing++
		}
	}
	filled, _ = set.Of(segments...) // they come from a set, so their origins are in range
	return filled, missing
}
