package deposit

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A rack drops first what came first. So no heights that a former holder of the dealer's seat made up can keep out its successor's.
//
// Invariant: it never has more than its room, nor more than spare unless the disk has that left. Within that, it keeps each piece until its clock has run for keptFor, and older ones while they fit in spare.
type rack struct {
	name        string // of its folder
	files       *store.Batches
	sealOf      func(piece []byte) []byte
	replaced    *replaced
	room, spare int
	space       *space
	left        func() int // of its shelf's share of that
	clock       clock
	held        []stored // oldest first; a start goes by their heights
	bytes       int      // of those
}

type stored struct {
	height uint64
	bytes  int
	came   time.Duration // by the rack's clock
	seal   []byte        // empty until it has been read
	look   store.Look    // of the file then
}

// A clock runs only while pieces come, and begins again in each life. So neither a halt nor a restart makes a piece old.
type clock struct {
	step, now time.Duration // a piece moves it on by a step at most
	last      time.Time
}

func (c *clock) advance() {
	c.now, c.last = c.now+min(c.step, time.Since(c.last)), time.Now()
}

func (r *rack) open(v *Vault, name string) (err error) {
	r.name, r.replaced = name, &v.replaced
	if r.files, err = store.OpenBatches(v.disk, v.disk.PathJoin(v.path, name)); err != nil {
		return err
	}
	for _, height := range r.files.Heights() {
		r.hold(height)
	}
	return nil
}

func (r *rack) answer(request frame) frame {
	if len(request.piece) > 0 {
		if err := r.put(request); err != nil || !r.files.Has(request.height) {
			return frame{wanted: err == nil}
		}
		return frame{height: request.height}
	}
	heights := r.files.Heights()
	switch i, found := slices.BinarySearch(heights, request.height); {
	case found && !request.wanted:
		return frame{height: request.height, piece: r.seal(request.height)}
	case found:
		piece, _ := r.files.Get(request.height) // one that is damaged is one fewer
		return frame{height: request.height, piece: piece}
	case i > 0:
		return frame{height: heights[i-1]}
	}
	return frame{}
}

// seal reads a piece only if its file has changed, so that asking costs the disk no more than dealing did. It is empty if the piece is damaged.
func (r *rack) seal(height uint64) []byte {
	h := &r.held[r.place(height)]
	if look, _ := r.files.Look(height); len(h.seal) == 0 || look != h.look {
		piece, _ := r.files.Get(height)
		h.seal, h.look = r.sealOf(piece), look
	}
	return h.seal
}

func (r *rack) place(height uint64) int {
	return slices.IndexFunc(r.held, func(h stored) bool { return h.height == height })
}

func (r *rack) put(f frame) error {
	room := min(r.room, max(r.spare, r.left()))
	r.trim(room) // or else a full disk would stay so
	if err := r.replaced.keep(r, f.height); err != nil {
		return err
	}
	if err := r.files.Put(f.height, f.piece); err != nil {
		return err
	}
	if i := r.place(f.height); i >= 0 {
		r.count(-r.held[i].bytes)
		r.held = slices.Delete(r.held, i, i+1)
	}
	if !f.wanted {
		r.clock.advance()
	}
	r.hold(f.height)
	for i := len(r.held) - 1; f.wanted && i > 0 && r.held[i-1].height > f.height; i-- { // as if it had come in its turn
		r.held[i-1], r.held[i] = r.held[i], r.held[i-1]
	}
	r.trim(room)
	return nil
}

func (r *rack) trim(room int) {
	for ; len(r.held) > 1; r.held = r.held[1:] {
		young := r.clock.now-r.held[0].came <= keptFor
		if r.bytes <= room && (young || r.bytes <= r.spare) {
			return
		} else if young && r.bytes <= r.room {
			r.space.warn()
		}
		r.count(-r.held[0].bytes)
		r.files.Discard(r.held[0].height)
	}
}

// drop discards the pieces from one height up to another, which stays.
func (r *rack) drop(from, to uint64) {
	r.held = slices.DeleteFunc(r.held, func(h stored) bool {
		if h.height < from || h.height >= to {
			return false
		}
		r.count(-h.bytes)
		r.files.Discard(h.height)
		return true
	})
}

func (r *rack) count(bytes int) {
	r.bytes += bytes
	r.space.bytes.Add(int64(bytes))
}

func (r *rack) hold(height uint64) {
	h := stored{height: height, came: r.clock.now, bytes: max(leastBytes, r.files.Size(height))}
	r.held = append(r.held, h)
	r.count(h.bytes)
}
