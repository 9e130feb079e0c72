package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

var errEarlierDamage = errors.New("the last run found damage, and ended before its first checkpoint")

// recovery is the reading of a log's folder.
type recovery struct {
	*Log
	found  core.Recovered
	filed  filed
	begun  []item.ID // the journal's stories, oldest first
	damage []error
}

// recover reads all that is intact, and reports the rest. It needs no room, so a relay can start on a full disk.
func (l *Log) recover() (core.Recovered, error) {
	r := recovery{Log: l}
	for _, read := range []func() error{l.era.load, r.readManifest, r.readSegments, r.readCheckpoint, r.readAsides, r.readItems, r.readStories, r.readTables, r.listStories} {
		if err := read(); err != nil {
			return core.Recovered{}, err
		}
	}
	if l.manifest.damaged && len(r.damage) == 0 {
		r.damage = append(r.damage, errEarlierDamage)
	}
	for _, err := range r.damage {
		l.logger.Error("the disk lost data that it had synced; items that no peer holds may be gone", "error", err)
	}
	r.found.Damage, l.manifest.damaged = len(r.damage), len(r.damage) > 0
	if len(r.damage) > 0 {
		l.era.number++
	}
	r.found.Used = l.era.number << eraBits
	for _, file := range slices.Concat(l.items.closed, l.stories.closed) {
		if file.unread {
			r.await(file.name)
		}
	}
	return r.found, nil
}

func (r *recovery) keep(names ...string) { r.reprieve.names = append(r.reprieve.names, names...) }

// await keeps files that gave a read error, and has them tried again.
func (r *recovery) await(names ...string) {
	r.keep(names...)
	r.reprieve.unread.add(names...)
}

func (r *recovery) readManifest() error {
	err := r.manifest.load()
	if !isDamage(err) {
		return err
	}
	names, listErr := r.dir.list("")
	used := slices.ContainsFunc(names, func(name string) bool {
		return name == manifestFile || name == checkpointFile || r.items.owns(name) || r.stories.owns(name) || strings.HasSuffix(name, tableSuffix)
	})
	if used {
		r.damage = append(r.damage, err)
	}
	return listErr
}

func (r *recovery) readSegments() (err error) {
	r.filed, err = r.column.load()
	return err
}

// loadCheckpoint also counts the segments that are left as stubs. It keeps every file that a later start would need to do better.
func (r *recovery) loadCheckpoint(name string) (c core.Checkpoint, missing int, _ error) {
	payload, err := r.dir.loadPrepared(name, checkpointFile)
	if IsUnread(err) {
		r.await(name)
		r.keep(r.filed.names...)
	}
	if err != nil {
		return c, 0, err
	}
	network, c, err := decodeCheckpoint(payload)
	if err != nil {
		return c, 0, fmt.Errorf("its checkpoint is in a format that this version can't read: %w", err)
	}
	if c.Column.Set, missing = r.filed.fill(c.Column.Set); missing > 0 && len(r.filed.unread) > 0 {
		r.keep(name)
		r.await(r.filed.unread...)
	}
	return c, missing, r.checkNetwork(network)
}

func (r *recovery) readCheckpoint() error {
	c, missing, err := r.loadCheckpoint(checkpointFile)
	r.reprieve.checkpoint = r.reprieve.keeps(checkpointFile)
	if isDamage(err) {
		if r.manifest.checkpointed || !errors.Is(err, fs.ErrNotExist) {
			r.damage = append(r.damage, err)
		}
		return nil
	}
	r.found.Checkpoint, r.era.number = c, max(r.era.number, eraOf(c.Through))
	if missing > 0 {
		r.lackSegments(missing)
		r.found.Column = proof.Aggregate{}
		r.addRemnant(c.Column)
	}
	return err
}

func (r *recovery) lackSegments(missing int) {
	r.damage = append(r.damage, fmt.Errorf("%d of a checkpoint's segments are in no intact %s", missing, r.dir.join("*"+segmentsSuffix)))
}

// readAsides takes up the checkpoints that earlier starts could not read whole.
func (r *recovery) readAsides() error {
	names, err := r.dir.list(asideSuffix)
	for _, name := range names {
		if !isAside(name) {
			continue
		}
		switch c, missing, err := r.loadCheckpoint(name); {
		case err == nil:
			if r.reprieve.keeps(name) {
				r.lackSegments(missing)
			}
			r.found.Names = append(r.found.Names, c.Names...)
			r.addRemnant(c.Column)
		case isDamage(err):
			r.damage = append(r.damage, err)
		default:
			return err
		}
	}
	return err
}

// addRemnant adds an aggregate's whole segments to the column, which then has no proof of its own.
func (r *recovery) addRemnant(a proof.Aggregate) {
	f := &r.found
	if a.Proof == nil {
		return
	}
	if f.Column.Proof != nil {
		f.Remnants = append(f.Remnants, f.Column)
	}
	f.Remnants, f.Lapsed = append(f.Remnants, a), nil
	f.Column = proof.Aggregate{Set: core.WholeOf(f.Remnants...)}
}

func (r *recovery) checkNetwork(network item.Network) error {
	if network != r.network {
		return fmt.Errorf("it belongs to network %v, and this is %v: %w", network, r.network, ErrWrongFolder)
	}
	return nil
}

func (r *recovery) readItems() error {
	var foreign error
	damage, err := r.items.replay(func(payload []byte) (uint64, error) {
		entry, err := decodeItem(payload)
		// A checkpoint of a later era may have been made without this record.
		if err == nil && (entry.Seq > r.found.Through || eraOf(entry.Seq) < eraOf(r.found.Through)) {
			r.era.number = max(r.era.number, eraOf(entry.Seq))
			r.found.Items = append(r.found.Items, entry)
			foreign = cmp.Or(foreign, r.checkNetwork(entry.Bodies[0].Network()))
		}
		return entry.Seq, err
	})
	r.damage = append(r.damage, damage...)
	slices.SortStableFunc(r.found.Items, func(a, b core.Log) int { return cmp.Compare(a.Seq, b.Seq) })
	return cmp.Or(err, foreign)
}

func (r *recovery) readStories() error {
	damage, err := r.stories.replay(func(payload []byte) (uint64, error) {
		stories, err := decodeStories(payload)
		if err != nil {
			return 0, err
		}
		r.endings.note(stories, func(id item.ID) { r.begun = append(r.begun, id) })
		r.storyRank = max(r.storyRank, lastExpiry(stories))
		return r.storyRank, nil
	})
	r.damage = append(r.damage, damage...)
	return err
}

// listStories gives a story its ending from a table, in case a crash has left a file with only its beginning.
func (r *recovery) listStories() error {
	r.found.Stories = slices.Grow(r.found.Stories, len(r.begun))
	for _, id := range r.begun {
		story := r.endings.journal[id].story(id)
		if !story.Final {
			if ending, found, _ := r.Ending(id, story.Expiry); found { // or else builders will tell it again
				story = ending
				r.endings.note([]core.Story{ending}, nil)
			}
		}
		r.found.Stories = append(r.found.Stories, story)
	}
	return nil
}
