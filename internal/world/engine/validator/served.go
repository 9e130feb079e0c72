package validator

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

const (
	// servingStep is how often the servings are noted and saved. A restart loses that much of their ages.
	servingStep = time.Minute
	// firstServingStep is for a builder that starts with something to prune. It doubles, so a short life keeps about half of its length.
	firstServingStep = servingStep / 15
)

// servings is for how long batches have been witnessed, and so served. That began long after their dates if most relays were away.
//
// Invariant: no age is more than the builder has run since. So a restart, or an old or empty disk, can only put pruning off.
type servings struct {
	long   uint64    // clients have had the stories' retention to fetch up to this height
	lately []serving // oldest first
}

type serving struct {
	height uint64
	since  time.Time
}

// tendServings is the keeper's. It also prunes, since a full disk may keep any further batch from coming.
func (v *Validator) tendServings() {
	s := &v.retention.served
	witnessed := v.Witnessed()
	if v.Shown != nil {
		witnessed = max(witnessed, v.Shown())
	}
	if n := len(s.lately); s.long < witnessed && (n == 0 || s.lately[n-1].height < witnessed) {
		s.lately = append(s.lately, serving{witnessed, time.Now()})
	}
	for len(s.lately) > 0 && time.Since(s.lately[0].since) >= core.StoryRetention {
		s.long, s.lately = s.lately[0].height, s.lately[1:]
	}
	stored := v.Batches.Heights()
	v.mu.Lock()
	v.retention.servedLong = s.long
	if v.Keep == 0 && len(stored) > 0 { // what an archive has fetched again is no longer pruned
		v.retention.prunedBefore = min(v.retention.prunedBefore, stored[0])
	}
	v.mu.Unlock()
	if tip := v.Tip(); tip != nil {
		v.prune(tip.Head)
	}
}

// answerOwed is for a builder that has lost its servings, or never had any. One that has none yet itself names all that it has,
// unless it keeps everything. If it lacks any that it has not long served, it can't tell what else is owed, and adds a byte to say so.
// It goes by its newest run of batches, since an old disk has others that everybody else has pruned.
func (v *Validator) answerOwed(int, []byte) ([]byte, error) {
	owed, stored := v.Served()+1, v.History().Heights
	if len(stored) == 0 || owed == 1 && v.Keep == 0 {
		return nil, nil
	}
	reply := binary.BigEndian.AppendUint64(nil, max(owed, stored[0]))
	if stored[0] > owed {
		reply = append(reply, 0)
	}
	return reply, nil
}

// learnOwed takes the lowest height that is named, and that some honest builder keeps for clients or can't gainsay.
// So newcomers don't outvote the one builder that knows. It fails if those that are silent could name a lower one,
// and then lets go of nothing that it took to be owed.
func (v *Validator) learnOwed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, veryLate*answerTime)
	defer cancel()
	others := v.seatedOthers()
	replies, errs := inParallel(len(others), func(i int) ([]byte, error) { return v.Backbone.Call(ctx, others[i], owedService, nil, 9) })
	var named, sure []uint64
	unsure := 0
	for i, reply := range replies {
		if len(reply) >= 8 {
			named = append(named, binary.BigEndian.Uint64(reply))
		}
		if len(reply) == 8 {
			sure = append(sure, binary.BigEndian.Uint64(reply))
		} else if errs[i] == nil {
			unsure++
		}
	}
	slices.Sort(named)
	slices.Sort(sure)
	liars := (v.Roster.Current().Builders() - 1) / 3
	err := errors.Join(errs...)
	enough := err == nil || len(others)-len(sure) <= liars
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, height := range named {
		if agreed, _ := slices.BinarySearch(sure, height+1); agreed+unsure > liars {
			if enough || v.retention.owed == 0 || height < v.retention.owed {
				v.retention.owed = max(1, height)
			}
			break
		}
	}
	if !enough {
		return err
	}
	v.retention.owedKnown, v.retention.guessed = true, len(sure) <= liars
	return nil
}

// Served is the height up to which batches have been served for the stories' retention.
func (v *Validator) Served() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.retention.servedLong
}

func (v *Validator) saveServings() {
	var w codec.Writer
	w.Uint(v.retention.served.long)
	for _, s := range v.retention.served.lately {
		w.Uint(s.height)
		w.Uint(uint64(time.Since(s.since)))
	}
	v.mu.Lock()
	w.Uint(max(v.retention.pruned, v.retention.prunedBefore)) // a height with no age
	v.mu.Unlock()
	_ = v.Notices.PutNote(w.Buffer()) // an older one only puts pruning off
}

func (v *Validator) loadServings() {
	note, err := v.Notices.Note()
	if _, corrupt := errors.AsType[*store.CorruptError](err); corrupt {
		v.Damaged("the note of what has been served", err)
	}
	r := codec.NewReader(note)
	v.retention.served = servings{long: r.Uint()}
	for {
		height, age := r.Uint(), r.Uint()
		if !r.OK() {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.retention.prunedBefore = height
			return
		}
		v.retention.served.lately = append(v.retention.served.lately, serving{height, time.Now().Add(-time.Duration(age))})
	}
}
