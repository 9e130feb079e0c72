package validator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// The builder leaps to a higher tip just as it sets out for a lower one, and nobody has the heads between the two.
func TestABuilderThatCanPlaceNoNoticeTriesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.linkedAt = time.Now().Add(time.Hour)
		lower := r.notice(r.chain[1])
		if err := errors.Join(r.v.Finalize(lower), r.v.Finalize(r.notice(r.chain[tipHeight]))); err != nil {
			t.Fatal(err)
		}
		if err := r.v.catchUp(t.Context(), lower); !errors.Is(err, ErrLost) || r.v.History().Applied != 0 {
			t.Errorf("it has applied %d batches, and says %v", r.v.History().Applied, err)
		}
	})
}
