package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

var errEarlierDamage = errors.New("the last run found damage, and ended before its first checkpoint")

// recovery is the reading of a log's folder.
type recovery struct {
	*Log
	found  core.Recovered
	damage []error
}

// recover reads all that is intact, and reports the rest. It needs no room, so a relay can start on a full disk.
func (l *Log) recover() (core.Recovered, error) {
	r := recovery{Log: l}
	for _, read := range []func() error{r.readManifest, r.readCheckpoint, r.readItems, r.readStories} {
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
	return r.found, nil
}

func (r *recovery) readManifest() error {
	err := r.manifest.load()
	if !isDamage(err) {
		return err
	}
	names, listErr := r.dir.list("")
	used := slices.ContainsFunc(names, func(name string) bool {
		return name == manifestFile || name == checkpointFile || r.items.owns(name) || r.stories.owns(name)
	})
	if used {
		r.damage = append(r.damage, err)
	}
	return listErr
}

func (r *recovery) readCheckpoint() error {
	payload, err := r.dir.load(checkpointFile)
	if isDamage(err) {
		if r.manifest.checkpointed || !errors.Is(err, fs.ErrNotExist) {
			r.damage = append(r.damage, err)
		}
		return nil
	}
	if err != nil {
		return err
	}
	var network item.Network
	if network, r.found.Checkpoint, err = decodeCheckpoint(payload); err != nil {
		return fmt.Errorf("its checkpoint is in a format that this version can't read: %w", err)
	}
	if err := r.checkNetwork(network); err != nil {
		return err
	}
	if r.found.Column.Set, err = r.column.fill(r.found.Column.Set); isDamage(err) { // its one proof is of all the segments
		r.found.Checkpoint, r.damage = core.Checkpoint{}, append(r.damage, err)
		return nil
	}
	return err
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
		if err == nil && entry.Seq > r.found.Through {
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
	at := make(map[item.ID]int)
	damage, err := r.stories.replay(func(payload []byte) (uint64, error) {
		stories, err := decodeStories(payload)
		if err != nil {
			return 0, err
		}
		for _, s := range stories {
			if i, known := at[s.ID]; known {
				r.found.Stories[i] = s
			} else {
				at[s.ID], r.found.Stories = len(r.found.Stories), append(r.found.Stories, s)
			}
		}
		r.storyRank = max(r.storyRank, lastExpiry(stories))
		return r.storyRank, nil
	})
	r.damage = append(r.damage, damage...)
	return err
}
