package validator

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// servingStep is how often the servings are noted and saved. A restart loses that much of their ages.
const servingStep = time.Minute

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
	s := &v.served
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
	v.mu.Lock()
	v.servedLong = s.long
	v.mu.Unlock()
	if tip := v.Tip(); tip != nil {
		v.prune(tip.Head)
	}
}

// answerOwed is for a builder that has lost its servings, or never had any. One that has none yet itself
// names all that it has, unless it keeps everything.
func (v *Validator) answerOwed(int, []byte) ([]byte, error) {
	v.mu.Lock()
	owed := v.servedLong + 1
	v.mu.Unlock()
	if stored := v.Batches.Heights(); len(stored) > 0 && (owed > 1 || v.Keep > 0) {
		return binary.BigEndian.AppendUint64(nil, max(owed, stored[0])), nil
	}
	return nil, nil
}

// learnOwed takes the lowest height that some honest builder keeps for clients. It fails if too few answer to tell.
func (v *Validator) learnOwed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, veryLate*answerTime)
	defer cancel()
	others := v.seatedOthers()
	replies, errs := inParallel(len(others), func(i int) ([]byte, error) { return v.Backbone.Call(ctx, others[i], owedService, nil, 8) })
	var claims []uint64
	for _, reply := range replies {
		if len(reply) == 8 {
			claims = append(claims, binary.BigEndian.Uint64(reply))
		}
	}
	liars := (v.Roster.Current().Builders() - 1) / 3
	if slices.Sort(claims); len(claims) <= liars {
		return errors.Join(errs...)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.owed = claims[liars]
	return nil
}

// Served is the height up to which batches have been served for the stories' retention.
func (v *Validator) Served() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.servedLong
}

func (v *Validator) saveServings() {
	var w codec.Writer
	w.Uint(v.served.long)
	for _, s := range v.served.lately {
		w.Uint(s.height)
		w.Uint(uint64(time.Since(s.since)))
	}
	_ = v.Notices.PutNote(w.Buffer()) // an older one only puts pruning off
}

func (v *Validator) loadServings() {
	note, err := v.Notices.Note()
	if _, corrupt := errors.AsType[*store.CorruptError](err); corrupt {
		v.Damaged("the note of what has been served", err)
	}
	r := codec.NewReader(note)
	v.served = servings{long: r.Uint()}
	for {
		height, age := r.Uint(), r.Uint()
		if !r.OK() {
			return
		}
		v.served.lately = append(v.served.lately, serving{height, time.Now().Add(-time.Duration(age))})
	}
}
