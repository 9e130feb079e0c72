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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

	// These belong to the loop.
	found     origin
	birth     uint64
	voteless  bool // it started with no record of votes, and none of a witnessed batch
	shownCopy bool // it is copied, and not just an older release's
	vouched   bool // its checkpoint names one of found.starts
	launched  bool // see launchMark
	unmarked  bool // it has no such mark, and could make none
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

// launchWindow is how long a new genesis stands for its operators' word to launch. A launch mark can be lost with its disk.
const launchWindow = time.Hour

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
	unmarkedBirth = 3 // the folder was empty when the key could have no launch mark, so a key's folder that is writable since shows nothing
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
	if f.unmarked = !n.opts.Disposable; n.opts.KeyFile != "" {
		for _, mark := range []string{f.launchMark(), f.markBesideKey()} {
			_, err := n.opts.FS.Stat(mark)
			f.launched = f.launched || !errors.Is(err, fs.ErrNotExist)
		}
		f.unmarked = !f.launched && !f.canMark()
	}
	if f.unmarked && f.voteless && !f.copied() {
		f.found.sureIn = unmarkedBirth
	}
	f.unmarked = f.unmarked || f.found.sureIn == unmarkedBirth
	return f, nil
}

func (f *memoryFile) copied() bool {
	return f.birth != 0 && f.found.sureIn != 0 && f.found.sureIn != unmarkedBirth && f.found.sureIn != f.birth
}

// launchMark is an empty file that says that the network has had a final batch. It lies where it outlives the folder.
func (f *memoryFile) launchMark() string {
	if f.opts.LaunchDir != "" {
		return filepath.Join(f.opts.LaunchDir, fmt.Sprintf("%v.launched", f.owner.Network))
	}
	return f.markBesideKey()
}

func (f *memoryFile) markBesideKey() string {
	return fmt.Sprintf("%s.%v.launched", f.opts.KeyFile, f.owner.Network)
}

// canMark reports whether the builder can make that file. If it can't, the lack of a mark shows nothing.
func (f *memoryFile) canMark() bool {
	trial := f.launchMark() + ".trial"
	file, err := f.opts.FS.Create(trial, vfs.WriteCategoryUnspecified)
	return err == nil && errors.Join(file.Close(), f.opts.FS.Remove(trial)) == nil
}

// review is called on the loop, again and again, and starts the writes that are due. It is told whether the chain has gone on
// since the builder's start, whether the engine doubts its record of votes, and the latest that a quorum's time lets that start be, or 0.
func (f *memoryFile) review(outlived, doubted bool, startedBy item.Time) witness.Memory {
	if !f.launched && f.opts.KeyFile != "" && f.firm.saved.Load().Height > 0 {
		f.launched = true
		f.writer.Go(f.markLaunch)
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
	case f.launched:
		return witness.Wiped
	case f.unmarked:
		return witness.Unmarked
	case f.opts.Disposable && f.opts.KeyFile == "":
	case f.opts.Genesis.TimeMs == 0:
		return witness.Late
	case startedBy == 0:
		return witness.Undated
	case startedBy.Sub(item.Time(f.opts.Genesis.TimeMs)) > launchWindow:
		return witness.Late
	}
	return witness.Empty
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

func (f *memoryFile) markLaunch() {
	synced := func(file vfs.File, err error) error {
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	err := synced(f.opts.FS.Create(f.launchMark(), vfs.WriteCategoryUnspecified))
	if err == nil {
		err = synced(f.opts.FS.OpenDir(filepath.Dir(f.launchMark())))
	}
	if err != nil {
		f.log.Warn("cannot note the launch beside the key; make this empty file if the key's folder may become writable, or the loss of every node's folder would then pass for a launch", "file", f.launchMark(), "err", err.Error())
	}
}

func (f *memoryFile) close() error {
	f.writer.Wait()
	return f.cell.Close()
}
