package api

import (
	"context"
	"errors"
	"io"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// ErrNotFound is how a backend says that it has no such item, segment or batch.
var ErrNotFound = errors.New("not found")

// ErrDamaged is how a builder with no chain says that a batch's file is spoilt. No other node has a copy.
var ErrDamaged = core.Refuse(core.CodeNotReady, "this builder sealed a batch at that height, but its file is damaged, and no other node has it; the builder's log says more")

// Node is what the API needs of any node. The methods of Node, Relay and Builder
// are called concurrently, and return when ctx ends. A *core.Refusal among their
// errors goes to the client as it is.
type Node interface {
	Status(ctx context.Context) (core.Status, error)
	Story(ctx context.Context, id item.ID) (core.Story, error)
	// Segment returns a segment that the node holds whole, under a verified proof.
	Segment(ctx context.Context, name set.Name) (*set.Segment, error)
}

// Relay is what the API needs of a relay.
type Relay interface {
	// Expect comes before Screen and Submit of some items, and done after them.
	Expect(bodies []item.Body) (done func())
	// Screen fails if Submit would, whatever the proof. sent is when the client says that it sent the item, or else when that arrived, or 0.
	Screen(ctx context.Context, from fair.Source, sent item.Time, bodies []item.Body) error
	// ScreenUnseen fails if Screen would for any new items, so many.
	ScreenUnseen(ctx context.Context, from fair.Source, items int) error
	// Fates answers each question, in a network with a chain. It gives chain.Untold where it can't tell for now.
	Fates(ctx context.Context, from fair.Source, questions []chain.Question) ([]chain.Reply, error)
	// Evidence fetches from builders the file that shows an item to be included. The item's fate is final.
	Evidence(ctx context.Context, id item.ID) ([]byte, error)
	// Submit fails only if the relay gave no answer. It may keep the submission's slices, and fills in its Request and Objection.
	// It calls logged, which does not block, as soon as the item is on the relay's disk.
	Submit(ctx context.Context, s core.Submitted, logged func()) (core.Answer, error)
}

// A File is read a piece at a time.
type File interface {
	io.ReadCloser
	Size() int64
}

// A Peek reads pieces of a file, and checks none.
type Peek interface {
	io.ReaderAt
	Close()
}

// Pending reports whether an item that a builder has covered still is.
type Pending = func(id item.ID, expiry item.Time) (bool, error)

// Builder is what the API needs of a builder.
type Builder interface {
	Coverage(ctx context.Context, id item.ID) (*batch.Coverage, error)
	// Pool returns covered segments after a name, in order, until they hold limit items. Not all of those need be
	// pending: some may have expired, and some be second copies of items that are included. pending fails if it can't tell.
	Pool(ctx context.Context, after set.Name, limit int) (_ []*set.Segment, pending Pending, _ error)
	// Settled fails if an item that matches has expired, and so left the pool, though a block that is being decided may have it.
	// It is given those that match in Pool's segments and were not pending.
	Settled(ctx context.Context, matches func(item.Body) bool, passed []item.Body) error
	// Fates is as a relay's.
	Fates(ctx context.Context, from fair.Source, questions []chain.Question) ([]chain.Reply, error)
	Seal(ctx context.Context, choice core.Choice) (*batch.Batch, error)
	// Witnessed is the height above which a batch is not served yet, nor its items called final.
	Witnessed() uint64
	// Heights lists the retained batches from a height on, ascending and consecutive. It begins above a hole only if nobody could fill that.
	Heights(from uint64) ([]uint64, error)
	// Whole fails if the builder lacks a batch that it is set to keep, which may have had any item.
	Whole() error
	// WholeFor is Whole for a live item. It passes if no batch that is lacking can have that.
	WholeFor(id item.ID, expiry item.Time) error
	// Includes reports whether a batch is known to have a live item.
	Includes(id item.ID, expiry item.Time) bool
	// Head returns the head of a stored batch, if there is a chain.
	Head(height uint64) (_ chain.Head, ok bool)
	BatchFile(height uint64) ([]byte, error)
	// OpenBatch is BatchFile for a client that may be slow.
	OpenBatch(height uint64) (File, error)
	// Peek is BatchFile for a reader that needs little of it.
	Peek(height uint64) (Peek, error)
	// FinalHead returns that of a final batch, pruned or not, if there is a chain.
	FinalHead(height uint64) (chain.Head, error)
	// Certificate returns the head and the commit of a stored batch, if there is a chain.
	Certificate(ctx context.Context, height uint64) ([]byte, error)
}
