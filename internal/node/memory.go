package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/finality/witness"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// memoryFile is how a builder tells that its folder is a copy or was wiped, and whether its operator has spoken since.
//
// Invariant: an operator's word works once. It is a checkpoint that names a start which the builder has made in this folder since
// it last saw the chain go on. Nobody knew that start's life before the loss, so no earlier word can name it, whatever the clocks say.
type memoryFile struct {
	*node
	cell    *store.Cell
	writer  sync.WaitGroup
	writing atomic.Bool
	saved   atomic.Pointer[origin]
	// mayLaunch says that the folder has the operator's word for a launch, and looking that it is being read.
	mayLaunch, looking atomic.Bool

	// These belong to the loop.
	found     origin
	birth     uint64
	voteless  bool // it started with no record of votes, and none of a witnessed batch
	shownCopy bool // it is copied, and not just an older release's
	vouched   bool // its checkpoint names one of found.starts
	launched  bool // it has seen a final batch, and ended any word for a launch
}

// An origin is the folder in which a builder last saw the chain go on, and its starts since then in the folder that it has now.
type origin struct {
	sureIn    uint64   // see store.Birth
	term      set.Term // of the key that the record of votes was then for
	startedIn uint64
	starts    [startsKept]uint64 // their lives, newest first
}

// startsKept lets a word outlast a few restarts, before or after it is put in the settings.
const startsKept = 16

// Older releases keep a start's date after startedIn. They take this for none, and read no further.
const noDate = 0

func (o origin) bytes() []byte {
	fields := []any{o.sureIn, o.term, o.startedIn, noDate}
	for _, life := range o.starts {
		fields = append(fields, life)
	}
	return fmt.Append(nil, fields...)
}

func parseOrigin(text string) (o origin, err error) {
	r := strings.NewReader(text)
	_, err = fmt.Fscan(r, &o.sureIn, &o.term, &o.startedIn, new(item.Time))
	for i := 0; i < startsKept && r.Len() > 0 && err == nil; i++ {
		_, err = fmt.Fscan(r, &o.starts[i])
	}
	return o, err
}

// These are no folder's.
const (
	unknownBirth  = 1
	unnotedBirth  = 2 // an older release had the folder, and nothing shows it to be a copy
	unmarkedBirth = 3 // an older release found the folder empty
)

// forgetRestoredStarts voids every earlier word if the record of votes has been deleted, as the guide asks after a restore: a
// snapshot may have starts that a word has named since. It comes before that folder is made again, so that no crash hides the deletion.
func (n *node) forgetRestoredStarts() (err error) {
	dir := filepath.Join(n.opts.Dir, "chain")
	if _, err := n.opts.FS.Stat(filepath.Join(dir, "signed")); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	cell, err := store.OpenCell(n.opts.FS, filepath.Join(dir, "origin"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cell.Close()) }()
	text, _ := cell.Load()
	if text != nil {
		if err := store.EndLaunch(n.opts.FS, n.opts.Dir); err != nil {
			return err
		}
	}
	found, err := parseOrigin(string(text))
	if err != nil || cell.Restored() { // openMemory then takes no start from it, and must still see why
		return nil
	}
	clear(found.starts[:])
	return cell.Save(found.bytes())
}

func openMemory(n *node, signed *store.Cell, notices *store.Batches, life uint64) (*memoryFile, error) {
	path := filepath.Join(n.opts.Dir, "chain", "origin")
	cell, err := store.OpenCell(n.opts.FS, path)
	if err != nil {
		return nil, err
	}
	votes, _ := signed.Load() // the engine reports damage
	f := &memoryFile{node: n, cell: cell, birth: store.Birth(n.opts.FS, path), voteless: votes == nil && n.firm.saved.Load().Height == 0}
	text, err := cell.Load()
	if f.found = (origin{sureIn: f.birth, term: n.term}); text != nil {
		f.found, err = parseOrigin(string(text))
	}
	if err != nil {
		n.noteDamage("the folder's origin", err)
		f.found = origin{sureIn: unknownBirth, term: n.term}
	}
	if f.saved.Store(new(f.found)); votes == nil {
		f.found.term = n.term
	}
	// An older release noted no origin. If its folder is no copy, the relays' own disks end the survey as usual.
	switch {
	case cell.Restored(), n.firm.cell.Restored(), f.found.sureIn == unnotedBirth && f.found.startedIn != f.birth:
		f.found.sureIn = unknownBirth
	case text == nil && (votes != nil || len(notices.SharedHeights()) > 0): // after a restore the guide has the votes deleted
		f.found.sureIn = unnotedBirth
	}
	if cell.Restored() || f.found.startedIn != f.birth {
		f.found.startedIn, f.found.starts = f.birth, [startsKept]uint64{}
	}
	f.vouched = slices.ContainsFunc(n.opts.Checkpoint.Starts(), func(named uint64) bool { return named != 0 && slices.Contains(f.found.starts[:], named) })
	copy(f.found.starts[:], append([]uint64{life}, f.found.starts[:]...))
	if f.shownCopy = f.copied() && f.found.sureIn != unnotedBirth; f.shownCopy {
		n.log.Warn("this builder's folder may be a copy, so it may have forgotten final batches")
	}
	f.mayLaunch.Store(n.opts.Disposable || store.HasLaunch(n.opts.FS, n.opts.Dir))
	return f, nil
}

func (f *memoryFile) copied() bool {
	return f.birth != 0 && f.found.sureIn != 0 && f.found.sureIn != unmarkedBirth && f.found.sureIn != f.birth
}

// review is called on the loop, again and again, and starts the writes that are due. It is told whether the chain has gone on
// since the builder's start, and whether the engine doubts its record of votes.
func (f *memoryFile) review(outlived, doubted bool) witness.Memory {
	if !f.launched && f.firm.saved.Load().Height > 0 {
		f.launched = true
		f.writer.Go(f.endLaunch)
	}
	if outlived {
		f.save(origin{sureIn: f.birth, term: f.term})
		return witness.Intact
	}
	switch f.save(f.found); {
	case f.vouched:
		return witness.Intact
	case f.copied():
		return witness.Copied
	case !f.voteless && (!doubted || f.found.term != f.term): // the engine doubts the last key's record too
		return witness.Intact
	case f.mayLaunch.Load():
		return witness.Launching
	}
	if !f.launched && !f.looking.Swap(true) {
		f.writer.Go(func() {
			defer f.looking.Store(false)
			f.mayLaunch.Store(store.HasLaunch(f.opts.FS, f.opts.Dir))
		})
	}
	return witness.Wiped
}

func (f *memoryFile) save(o origin) {
	if o != *f.saved.Load() && !f.writing.Swap(true) {
		f.writer.Go(func() {
			defer f.writing.Store(false)
			if f.noteWrite(f.cell.Save(o.bytes())) == nil {
				f.saved.Store(&o)
			}
		})
	}
}

func (f *memoryFile) endLaunch() {
	if err := store.EndLaunch(f.opts.FS, f.opts.Dir); err != nil {
		f.log.Warn("cannot delete the operator's word for the launch, so the next start will", "err", err.Error())
	}
}

func (f *memoryFile) close() error {
	f.writer.Wait()
	return f.cell.Close()
}
