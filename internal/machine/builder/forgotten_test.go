package builder_test

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Bug 2190. Another builder bequeaths more than this one has room for.
func TestABuilderHasAProofOfAllThatItAnnouncesInAFloodOfBequests(t *testing.T) {
	for name, c := range map[string]struct{ bequests, rows int }{"many segments": {36, 200}, "many proofs": {1200, 1}} {
		t.Run(name, func(t *testing.T) { flood(t, c.bequests, set.Tick(c.rows)) })
	}
}

func flood(t *testing.T, bequests int, rows set.Tick) {
	const giver, heir = relays, relays + 1
	s := stage.New(fixture.NewChain(relays, 2, time.Second))
	for nonce := range bequests {
		var segments []*set.Segment
		for age := range rows {
			for origin := range relays {
				segments = append(segments, s.Segment(s.Genesis.Tick().At(s.Time())-age, origin, nonce*1000+len(segments)))
			}
		}
		given := proof.Aggregate{Set: fixture.Must(set.Of(segments...))}
		given.Proof = fixture.Forge(s.Genesis.SetupSecret, s.ID, given.Statement())
		s.Post(heir, bequest.Received{From: bequest.Giver{Seat: giver}, Bequest: bequest.Bequest{Input: given.Input()}})
	}
	s.Ticks(2)
	announced := 0
	for _, e := range stage.Effects[core.Covered](s.Nodes[heir]) {
		for _, segment := range e.Segments {
			if _, ok := s.Builder().Coverage(segment.Item(0).ID()); !ok {
				t.Fatalf("it has announced %v, and has no proof of it", segment.Name())
			}
			announced++
		}
	}
	if held, given := len(s.Builder().Pool(set.Name{}, math.MaxInt)), bequests*int(rows)*relays; announced < given/4 || held == given {
		t.Errorf("of %d segments it holds %d, and has announced %d", given, held, announced)
	}
}
