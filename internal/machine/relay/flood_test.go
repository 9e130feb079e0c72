package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// strangersCall is about 1,000 items that nobody has sent.
func strangersCall(nth int) core.AskFates {
	call := core.AskFates{Source: fair.SourceOf([]byte{10, 0, 0, 1})}
	for i := range chain.MaxQuestions {
		call.Questions = append(call.Questions, chain.Question{ID: item.ID{byte(nth >> 8), byte(nth), byte(i >> 8), byte(i)}, Expiry: fixture.Now})
	}
	return call
}

// waitsOfCopies sends relay 0 copies of 40 included items, while a stranger asks the relays for so many fates a second.
// It returns how long each answer took.
func waitsOfCopies(t *testing.T, fatesPerSecond int) (waits []time.Duration) {
	const stepsPerSecond = 8
	s := inTwoShards(t)
	s.blocks(10)
	copies := make([]item.Body, 40)
	for i, it := 0, lasting(s.Stage, 100*time.Second).Decode(); i < len(copies); i++ {
		it.Nonce++
		copies[i] = fixture.Must(it.Encode())
		accept(t, s.Stage, 1, copies[i])
	}
	s.blocks(8)
	sentAt, calls := make(map[uint64]item.Time), 0
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if a, ok := e.(core.Answer); ok {
			if waits = append(waits, s.Time().Sub(sentAt[a.Request])); !a.Story().Final {
				t.Errorf("to a copy the answer is %+v, %v", a.Story(), a.Refusal)
			}
		}
		return e
	}
	for step := range 30 * stepsPerSecond {
		for range fatesPerSecond / stepsPerSecond / chain.MaxQuestions {
			calls++
			s.Post(calls%sagaBuilder, strangersCall(calls))
		}
		if next := len(sentAt); step >= 20 && step%5 == 0 && next < len(copies) { // at each phase of the tick
			request := 1<<40 + uint64(next)
			sentAt[request] = s.Time()
			s.Post(0, core.Submitted{Request: request, Bodies: copies[next : next+1], Proof: s.Part(copies[next]).Proof})
		}
		s.Pass(time.Second / stepsPerSecond)
	}
	if len(waits) != len(copies) {
		t.Fatalf("%d copies had an answer", len(waits))
	}
	return waits
}

func TestAFloodOfFatesHoldsUpNoAnswerToACopy(t *testing.T) {
	t.Parallel()
	quiet, flooded := waitsOfCopies(t, 0), waitsOfCopies(t, 8000)
	longest, usual := slices.Max(flooded), slices.Max(quiet)
	knownbug.Expect(t, 1330, longest > usual+set.DefaultTick/2, "the longest wait is %v, and %v with no flood", longest, usual)
}
