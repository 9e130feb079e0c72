package node

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// A shelf holds the batches that a builder has sealed by itself, numbered from 1.
// They are all that it knows of its seals after a restart, so each stays while its
// items may be alive, however few the shelf is set to keep.
type shelf struct {
	*store.Batches
	keep   int     // 0 is all
	recent []stamp // those within the horizon of the newest, oldest first
}

type stamp struct {
	number uint64
	time   item.Time
}

// recall reads the batches whose items may be alive, newest first. It fails if a later start might read one that this can't.
func (s *shelf) recall(log *slog.Logger, now item.Time, each func(*batch.Batch)) error {
	for _, number := range slices.Backward(s.Heights()) {
		b := new(batch.Batch)
		file, err := s.Get(number)
		if store.Failed(err) || store.IsUnread(err) && s.isFresh(number, now) {
			return fmt.Errorf("without batch %d, whose items may be alive until %v after it was written, it would seal them again: %w", number, chain.Horizon, err)
		}
		if err == nil {
			err = b.UnmarshalBinary(file)
		}
		if err != nil {
			log.Warn("skipping a damaged batch, whose items may be sealed again", "number", number, "err", err)
			continue
		}
		if len(s.recent) > 0 && b.Time.Add(chain.Horizon) <= s.recent[0].time {
			break
		}
		s.recent = append(s.recent, stamp{number, b.Time})
		each(b)
	}
	slices.Reverse(s.recent)
	return nil
}

func (s *shelf) isFresh(number uint64, now item.Time) bool {
	look, err := s.Look(number)
	return err != nil || item.TimeOf(look.Modified()).Add(chain.Horizon) > now
}

func (s *shelf) next() uint64 {
	if numbers := s.Heights(); len(numbers) > 0 {
		return numbers[len(numbers)-1] + 1
	}
	return 1
}

// oldestKept is the number below which a file may be gone by pruning. Any goroutine may call it.
func (s *shelf) oldestKept() uint64 {
	if s.keep == 0 {
		return 1
	}
	return s.next() - min(s.next(), uint64(s.keep))
}

// add stores a batch durably under the next number, and prunes.
func (s *shelf) add(b *batch.Batch) error {
	number := s.next()
	file, err := b.MarshalBinary()
	if err != nil {
		return err
	}
	if err := s.Put(number, file); err != nil {
		return err
	}
	s.recent = slices.DeleteFunc(s.recent, func(old stamp) bool { return old.time.Add(chain.Horizon) <= b.Time })
	s.recent = append(s.recent, stamp{number, b.Time})
	if keep := uint64(s.keep); 0 < keep && keep < number {
		s.Prune(min(s.recent[0].number, number-keep+1))
	}
	return nil
}
