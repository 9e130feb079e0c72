package validator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// The backfill goes downwards, since clients ask for the newest batches. But builders prune upwards.
//
// Invariant: what a builder would keep for longer than another that has it, it fetches first, and from the oldest up.

const (
	// rescueTries is how often one builder is asked where its batches begin, since it may prune some just as they are fetched.
	rescueTries = 3
	// Each builder is asked what it keeps in every keptEvery, and in every unheardEvery until it has answered.
	keptEvery, unheardEvery = time.Minute, 5 * time.Second
)

// kept is a builder's word of its batches.
type kept struct {
	builder int
	oldest  uint64 // of its newest run, or 0 if it has none
	keep    int    // its setting
}

func (v *Validator) answerKept(int, []byte) ([]byte, error) {
	var w codec.Writer
	if stored := v.History().Heights; len(stored) > 0 {
		w.Uint(stored[0])
	} else {
		w.Uint(0)
	}
	w.Uint(uint64(v.Keep))
	return w.Buffer(), nil
}

// askKept leaves out the builders that don't answer in good time. Once so many have, the rest get as long again.
func (v *Validator) askKept(ctx context.Context, enough int, builders ...int) (answers []kept) {
	ctx, cancel := context.WithTimeout(ctx, 2*answerTime)
	defer cancel()
	const mostBytes = 20
	var heard atomic.Int64
	began := time.Now()
	replies, _ := inParallel(len(builders), func(i int) ([]byte, error) {
		reply, err := v.Backbone.Call(ctx, builders[i], keptService, nil, mostBytes)
		if err == nil && heard.Add(1) == int64(enough) {
			time.AfterFunc(time.Since(began)+time.Millisecond, cancel)
		}
		return reply, err
	})
	for i, reply := range replies {
		r := codec.NewReader(reply)
		if k := (kept{builders[i], r.Uint(), int(r.Uint())}); r.Finish() == nil {
			answers = append(answers, k)
		}
	}
	return answers
}

// watchKept learns the other builders' settings until ctx ends.
func (v *Validator) watchKept(ctx context.Context) {
	heardAt := map[int]time.Time{}
	for ok := v.Keep > 0; ok; ok = wait.For(ctx, unheardEvery) {
		due := slices.DeleteFunc(v.seatedOthers(), func(builder int) bool { return time.Since(heardAt[builder]) < keptEvery })
		for _, k := range v.askKept(ctx, len(due), due...) {
			heardAt[k.builder] = time.Now()
			v.mu.Lock()
			if delete(v.retention.outkeptBy, k.builder); store.KeepsMore(k.keep, v.Keep) {
				v.retention.outkeptBy[k.builder] = true
			}
			v.mu.Unlock()
		}
	}
}

// OutkeptBy returns the builders that, when they last answered, were set to keep more batches than this one. They may have the only copies of some.
func (v *Validator) OutkeptBy() []int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.retention.outkeptBy))
}

// rescue fetches the batches up to a height that other builders will prune sooner than this one would. It decides nothing, and leaves its failures to the backfill.
func (v *Validator) rescue(ctx context.Context, top uint64) {
	floor := uint64(1)
	if keep := uint64(v.Keep); keep > 0 {
		floor = top - min(top, keep) + 1
	}
	if store.Lacking(floor, top, v.Batches) <= spread { // so few take no longer from the top
		return
	}
	others := v.askKept(ctx, chain.Quorum(v.Roster.Current().Builders())-1, v.seatedOthers()...)
	others = slices.DeleteFunc(others, func(k kept) bool { return k.oldest == 0 || !store.KeepsMore(v.Keep, k.keep) })
	slices.SortFunc(others, func(a, b kept) int { return cmp.Compare(a.oldest, b.oldest) })
	failed := map[uint64]bool{}
	for _, other := range others {
		for range rescueTries {
			from := v.firstLacking(max(floor, other.oldest), top)
			if from > top || failed[from] || ctx.Err() != nil {
				break
			}
			v.fetchUpwards(ctx, from, top)
			if from = v.firstLacking(from, top); from > top {
				return
			}
			failed[from] = true
			if again := v.askKept(ctx, 1, other.builder); len(again) > 0 {
				other = again[0]
			}
		}
	}
}

func (v *Validator) firstLacking(from, top uint64) uint64 {
	for from <= top && v.Batches.Has(from) {
		from++
	}
	return from
}

// fetchUpwards is fetchAhead in the other direction. It ends with the first batch that it can't get by itself.
func (v *Validator) fetchUpwards(ctx context.Context, from, top uint64) {
	for bytes := 0; from <= top; from = v.firstLacking(from, top) {
		began, r := time.Now(), v.planRoundUp(from, top, bytes)
		if r.heights < 2 || !v.fetchRound(ctx, r) {
			if v.fetch(ctx, from) != nil {
				return
			}
			r.bytes = v.Batches.Size(from)
		}
		from++
		bytes = nextRoundBytes(r.bytes, time.Since(began))
	}
}

// planRoundUp takes the batches from a height up to a top that are lacked, as far as their heads are known and their bytes fit.
func (v *Validator) planRoundUp(from, top uint64, bytes int) (r round) {
	for height := from; height <= top && !v.Batches.Has(height); height++ {
		if head, known := v.Head(height); !known || !r.grow(head, bytes) {
			break
		}
	}
	r.trim()
	r.top = from + r.heights - 1
	return r
}

// reclaim is for a batch that is too old by its date, which says nothing of when it became final. If too few builders
// remember that, the batch is fetched as long as relays have its pieces. It returns false if they have none.
func (v *Validator) reclaim(ctx context.Context, height uint64) (bool, error) {
	v.mu.Lock()
	guessed := v.retention.guessed && height > v.retention.servedLong && height >= v.retention.pruned
	v.mu.Unlock()
	if !guessed || v.Deposits == nil {
		return false, nil
	}
	dealt, err := v.Deposits.Survey(ctx, height+1)
	if dealt != height {
		return false, err
	}
	if err := v.fetch(ctx, height); nobodyHas(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.retention.owed = min(cmp.Or(v.retention.owed, height), height)
	return true, nil
}
