package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// An archive is a follower's disk. All that it has is final, and may be the last copy.
//
// Invariant: a batch is deleted only because the setting says so. No failed read is leave for that, nor any upstream's word.
type archive struct {
	batches, certificates *store.Batches
	heads                 *store.Heads
	index                 *index.Index
	log                   *slog.Logger
	diskErrors            prometheus.Counter

	tip     atomic.Pointer[chain.Notice] // the highest batch that is served, with no settlement; nil before the first
	recent  atomic.Pointer[batch.Batch]  // one that is being indexed
	floor   atomic.Uint64                // batches below this are pruned, here or at every upstream
	guessed atomic.Uint64                // a floor below which an upstream that was silent may have more
	oldest  atomic.Uint64                // the lowest batch that it has had, by any of its files
	fork    atomic.Pointer[string]
	damage  atomic.Int64
	unfit   atomic.Pointer[error] // why the last write failed, or nil

	// Each hole that may have opened adds to opened. searched is what that was when the last search for older batches began.
	opened, searched atomic.Uint64
	changed          wait.Signal
}

func openArchive(cfg Config) (a *archive, err error) {
	a = &archive{log: cfg.Log, diskErrors: cfg.DiskErrors}
	if a.batches, err = store.OpenBatches(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	if a.certificates, err = store.OpenBatches(cfg.FS, filepath.Join(cfg.Dir, "certificates")); err != nil {
		return nil, errors.Join(err, a.batches.Close())
	}
	if a.heads, err = store.OpenHeads(cfg.FS, filepath.Join(cfg.Dir, "heads"), a.damaged("a page of heads")); err != nil {
		return nil, errors.Join(err, a.batches.Close(), a.certificates.Close())
	}
	a.index = index.New(a.batches, cfg.FS, filepath.Join(cfg.Dir, "lookups"), a.file, cfg.Log)
	a.index.Cores = runtime.GOMAXPROCS(0)
	a.index.Served = func() uint64 { return a.tip.Load().Height() }
	a.index.Recent = func(height uint64) *batch.Batch {
		if b := a.recent.Load(); b != nil && b.Height == height {
			return b
		}
		return nil
	}
	a.floor.Store(1)
	a.opened.Add(1)
	if err := errors.Join(a.recallFork(), a.recall()); err != nil {
		return nil, errors.Join(err, a.close())
	}
	return a, nil
}

// recallFork needs only the note's name, since nothing else is noted.
func (a *archive) recallFork() error {
	switch note, err := a.batches.Note(); {
	case err == nil:
		a.fork.Store(new(string(note)))
	case store.Failed(err):
		return err
	case !errors.Is(err, fs.ErrNotExist):
		a.fork.Store(new(fmt.Sprint(chain.ErrForked, ", by a note that can't be read")))
	}
	return nil
}

// recall finds the tip, and the heads that a crash has lost. Batches above the tip stay, and are withheld until the tip has reached them again.
func (a *archive) recall() error {
	a.restore()
	a.oldest.Store(math.MaxUint64)
	for _, files := range []*store.Batches{a.batches, a.certificates} {
		for _, heights := range [][]uint64{files.SharedHeights(), files.Aside()} {
			if len(heights) > 0 {
				lower(&a.oldest, heights[0])
			}
		}
	}
	if aside := len(a.batches.Aside()) + len(a.certificates.Aside()); aside > 0 {
		a.damaged("files that are set aside")(fmt.Errorf("%d still can't be read", aside))
	}
	stored := a.batches.Heights()
	for _, height := range slices.Backward(stored) {
		if _, known := a.heads.Get(height); known && a.tip.Load() != nil {
			break
		}
		encoded, err := a.certificate(height)
		if store.Failed(err) {
			return err
		}
		if n, malformed := chain.ParseCertificate(encoded); err == nil && malformed == nil {
			a.heads.Put(n.Head)
			a.tip.CompareAndSwap(nil, n)
		}
	}
	if len(stored) > 0 && stored[len(stored)-1] > a.tip.Load().Height() {
		top := stored[len(stored)-1]
		a.damaged("certificates")(fmt.Errorf("batches %d to %d have none", a.tip.Load().Height()+1, top))
		a.index.Withheld = func(height uint64) error {
			if a.tip.Load().Height() < height && height <= top {
				return errLacks(height)
			}
			return nil
		}
	}
	return nil
}

// restore takes back the files that a read error has set aside, if it has passed.
func (a *archive) restore() {
	a.batches.Restore()
	a.certificates.Restore()
}

func lower(height *atomic.Uint64, to uint64) {
	for was := height.Load(); to < was && !height.CompareAndSwap(was, to); {
		was = height.Load()
	}
}

func (a *archive) close() error {
	return errors.Join(a.index.Close(), a.heads.Close(), a.certificates.Close(), a.batches.Close())
}

// damaged returns the report of damage to something.
func (a *archive) damaged(what string) func(error) {
	return func(err error) {
		a.log.Warn("the disk is damaged, and what it lacks is fetched again", "what", what, "err", err)
		a.damage.Add(1)
		a.reopen()
	}
}

// reopen has the older batches looked through again.
func (a *archive) reopen() {
	a.opened.Add(1)
	a.changed.Raise()
}

// filling reports whether a hole may be one that no upstream has been asked to fill.
func (a *archive) filling() bool { return a.searched.Load() != a.opened.Load() }

// halt is for two heads that contradict each other, though each was shown to be final. From then on nothing is served, after a restart either.
func (a *archive) halt(why error) error {
	if text := why.Error(); a.fork.CompareAndSwap(nil, &text) {
		a.log.Error("the chain has forked, so this follower answers nothing more", "err", why, "note", a.batches.PutNote([]byte(text)))
	}
	return why
}

func (a *archive) forked() error {
	if fork := a.fork.Load(); fork != nil {
		return core.Refuse(core.CodeNotReady, "%s", *fork)
	}
	return nil
}

// learn takes a head that is final.
func (a *archive) learn(head chain.Head) {
	if known, ok := a.heads.Get(head.Height); !ok {
		a.heads.Put(head)
	} else if known != head {
		_ = a.halt(twoHeads(head.Height, known.Hash(), head.Hash())) // forked has it from now on
	}
}

func twoHeads(height uint64, one, other item.Hash) error {
	return fmt.Errorf("%w: batch %d is final both as %v and as %v", chain.ErrForked, height, one, other)
}

// noteWrite keeps the outcome of a write for the status.
func (a *archive) noteWrite(err error) error {
	if err == nil {
		a.unfit.Store(nil)
	} else if a.diskErrors.Inc(); a.unfit.Swap(&err) == nil {
		a.log.Error("cannot write to the disk", "err", err)
	}
	return err
}

// keep stores a checked batch, and indexes it.
func (a *archive) keep(ctx context.Context, n *chain.Notice, b *batch.Batch) error {
	file, err := b.MarshalBinary() // the index goes by the offsets in this encoding, whatever an upstream sent
	if err == nil {
		err = a.certificates.Put(b.Height, n.Certificate())
	}
	if a.recent.Store(b); err == nil && !a.batches.Has(b.Height) {
		err = a.batches.Put(b.Height, file)
	}
	if err == nil {
		lower(&a.oldest, b.Height)
		_ = a.index.Add(ctx, b.Height) // or else a query has to, and fails if it can't
	}
	a.recent.CompareAndSwap(b, nil)
	return a.noteWrite(err)
}

func (a *archive) has(height uint64) bool { return a.batches.Has(height) && a.certificates.Has(height) }

func (a *archive) file(height uint64) ([]byte, error) { return a.read(a.batches, height) }

func (a *archive) certificate(height uint64) ([]byte, error) { return a.read(a.certificates, height) }

// read sets a file aside that is damaged, unreadable or gone, and then fails with store.ErrNoBatch.
func (a *archive) read(files *store.Batches, height uint64) ([]byte, error) {
	if !files.Has(height) {
		return nil, store.ErrNoBatch
	}
	return files.Load(height, func(err error) {
		if !errors.Is(err, store.ErrNoBatch) || height >= a.floor.Load() { // or else it has just been pruned
			a.opened.Add(1)
			_ = files.SetAside(height, store.Unnamed) // or else the next read does
			a.damaged(fmt.Sprint("batch ", height))(err)
		}
	})
}

// run returns the consecutive stored heights that end at the tip, which the caller must not change, and the first. With none, that is above the tip.
func (a *archive) run() (heights []uint64, first uint64) {
	tip := a.tip.Load().Height()
	stored := a.batches.SharedHeights()
	last, found := slices.BinarySearch(stored, tip)
	if !found {
		return nil, tip + 1
	}
	from := sort.Search(last, func(i int) bool { return tip-stored[i] == uint64(last-i) })
	return stored[from : last+1 : last+1], stored[from]
}

// prune deletes the batches below a height, and the heads below another.
func (a *archive) prune(batches, heads uint64) {
	if a.oldest.Load() < batches {
		a.certificates.Prune(batches)
		a.batches.Prune(batches)
		a.heads.Prune(min(batches, heads))
		a.oldest.Store(batches)
	}
}

// missing counts the batches from the floor to the tip that lack a file. While the floor is a guess, the next older one counts too.
func (a *archive) missing() int {
	floor := a.floor.Load()
	if 1 < floor && floor <= a.guessed.Load() {
		floor--
	}
	return store.Lacking(floor, a.tip.Load().Height(), a.batches, a.certificates)
}
