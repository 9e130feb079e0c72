package verify_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet/comettest"
	"github.com/tidewater-chain/tidewater/item"
)

// A story is a chain of four builders, each of whose batches includes the item with ID 0. Builder i has key 1+i, or 101+i once replaced.
type story struct {
	*chaintest.History
	g        *genesis.Genesis
	included *chain.Included
}

var founders = map[int]int{0: 1, 1: 2, 2: 3}

func newStory(start item.Time, blocks int) *story {
	s := &story{g: fixture.NewChain(1, 4, time.Second).Genesis}
	s.g.TimeMs, s.g.TrustingPeriodMs = int64(start)/60_000*60_000, time.Hour.Milliseconds()
	s.included = chain.IncludedIn(&batch.Batch{Parts: []batch.Part{{Entries: []batch.Entry{{Body: item.Body{0}}}}}})
	sign := comettest.Signer(fixture.Key(1), fixture.Key(2), fixture.Key(3), fixture.Key(4), fixture.Key(101), fixture.Key(102), fixture.Key(103))
	s.History = chaintest.NewHistory(s.g, start, func(r *roster.Roster, b *chain.Block) *chain.Notice {
		b.Head.Items, b.Head.Included = 1, s.included.Root()
		return sign(r, b)
	})
	for range blocks {
		s.Add()
	}
	return s
}

func lately() item.Time { return item.TimeOf(time.Now().Truncate(time.Minute).Add(-time.Minute)) }

// attest signs the head at top, by some builders with some keys.
func (s *story) attest(top, height uint64, keys map[int]int) chain.Attestation {
	a := chain.Attestation{Signatures: map[int][]byte{}}
	for at := top; at >= height; at-- {
		a.Heads = append(a.Heads, s.Notices[at].Head)
	}
	for builder, key := range keys {
		a.Signatures[builder] = chain.ClaimOf(s.g.Network(), a.Heads[0]).Sign(fixture.Key(key))
	}
	return a
}

func (s *story) evidence(height uint64, a chain.Attestation) []byte {
	file, _ := s.included.Evidence(s.Notices[height].Certificate(), item.ID{})
	return append(batch.Attest(a.Bytes()), file...)
}

func (s *story) wallet(checkpoint uint64) *verify.Verifier {
	return fixture.Must(fixture.Must(verify.New(s.g)).Trusting(s.At(checkpoint).Checkpoint, s.Source))
}

func verdict(v *verify.Verifier, file []byte) string {
	switch got, err := v.Inclusion(file, item.ID{}); {
	case errors.Is(err, verify.ErrOnlySigned) && errors.Is(err, verify.ErrUnknown):
		return "signed"
	case errors.Is(err, verify.ErrUnknown):
		return "unknown"
	case err != nil:
		return "false"
	case got.Final:
		return "final"
	}
	return "passed, though not final"
}

func TestARenewedCheckpointShowsNoBatchToBeFinal(t *testing.T) {
	s := newStory(lately(), 3)
	own := s.At(3).Checkpoint
	renewed := own
	renewed.AsOf = item.TimeOf(time.Now())
	heads := func(from uint64, _ int) ([]byte, error) { return s.Notices[from].Head.Append(nil), nil }
	for checkpoint, want := range map[verify.Checkpoint]string{own: "final", renewed: "signed", own.Naming(7): "signed"} {
		v := fixture.Must(fixture.Must(verify.New(s.g)).Trusting(checkpoint, s.Source)).Tracing(heads)
		for _, height := range []uint64{1, 3} {
			bare, _ := s.included.Evidence(s.Notices[height].Certificate(), item.ID{})
			if got, attested := verdict(v, bare), verdict(v, s.evidence(height, s.attest(height, height, founders))); got != want || attested != "final" {
				t.Errorf("batch %d is %s, and %s with an attestation; want %s and final", height, got, attested, want)
			}
		}
	}
}

func TestOnlyAQuorumsAttestationOfThatBatchMakesItFinalOffline(t *testing.T) {
	start := lately()
	s, replaced := newStory(start, 6), newStory(start+1, 1)
	spliced := s.attest(2, 2, founders)
	spliced.Heads = append(spliced.Heads, replaced.Notices[1].Head)
	otherNetwork, otherPurpose := s.attest(1, 1, nil), s.attest(1, 1, nil)
	for builder, key := range founders {
		otherNetwork.Signatures[builder] = chain.ClaimOf(item.Network{1}, s.Notices[1].Head).Sign(fixture.Key(key))
		otherPurpose.Signatures[builder] = fixture.Key(key).SignAsValidator(genesis.ContextAccept, chain.ClaimOf(s.g.Network(), s.Notices[1].Head))
	}
	v := s.wallet(3)
	for name, c := range map[string]struct {
		file []byte
		want string
	}{
		"below the checkpoint":           {s.evidence(1, s.attest(1, 1, founders)), "final"},
		"above it":                       {s.evidence(5, s.attest(5, 5, founders)), "final"},
		"by way of later heads":          {s.evidence(1, s.attest(6, 1, founders)), "final"},
		"two of four":                    {s.evidence(1, s.attest(1, 1, map[int]int{0: 1, 1: 2})), "signed"},
		"one key in three seats":         {s.evidence(1, s.attest(1, 1, map[int]int{0: 1, 1: 1, 2: 1})), "signed"},
		"strangers, and no such seat":    {s.evidence(1, s.attest(1, 1, map[int]int{0: 1, 1: 2, 2: 103, 9: 3})), "signed"},
		"for another network":            {s.evidence(1, otherNetwork), "signed"},
		"for another purpose":            {s.evidence(1, otherPurpose), "signed"},
		"of an earlier batch":            {s.evidence(2, s.attest(1, 1, founders)), "false"},
		"replaced, by a hostile builder": {replaced.evidence(1, replaced.attest(1, 1, map[int]int{0: 1})), "signed"},
		"replaced, with the true one's":  {replaced.evidence(1, s.attest(1, 1, founders)), "false"},
		"replaced, below a true head":    {replaced.evidence(1, spliced), "false"},
		"with no head":                   {s.evidence(1, chain.Attestation{}), "false"},
	} {
		if got := verdict(v, c.file); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
	if got := verdict(fixture.Must(verify.New(s.g)), s.evidence(1, s.attest(1, 1, founders))); got != "signed" {
		t.Errorf("with no checkpoint: %s", got)
	}
}

// The history's newest head has only a commit, so all that is above the checkpoint may be a replaced branch.
func TestHeadsAboveTheCheckpointMakeNothingFinal(t *testing.T) {
	s := newStory(lately(), 6)
	v := s.wallet(2).Tracing(func(from uint64, _ int) ([]byte, error) { return s.Notices[from].Head.Append(nil), nil })
	for height, want := range map[uint64]string{1: "final", 2: "final", 3: "signed", 5: "signed", 6: "signed"} {
		file, _ := s.included.Evidence(s.Notices[height].Certificate(), item.ID{})
		if got := verdict(v, file); got != want {
			t.Errorf("batch %d: %s, want %s", height, got, want)
		}
	}
}

func TestOnlyThePresentBuildersAttest(t *testing.T) {
	s := newStory(lately(), 2)
	saved := s.evidence(1, s.attest(1, 1, founders))
	replace := func(builder int) {
		s.Add(roster.Change{Node: 1 + builder, Member: fixture.Key(101 + builder).Builder("new:1")})
		s.Add()
		s.Add()
	}
	want := func(what string, file []byte, want string) {
		t.Helper()
		for _, checkpoint := range []uint64{2, s.Height} {
			if got := verdict(s.wallet(checkpoint), file); got != want {
				t.Errorf("%s, by the checkpoint at %d: %s, want %s", what, checkpoint, got, want)
			}
		}
	}
	replace(0)
	want("one of its three has left", saved, "signed")
	want("a quorum has stayed", s.evidence(1, s.attest(1, 1, map[int]int{1: 2, 2: 3, 3: 4})), "final")
	replace(1)
	replace(2)
	want("all three have left", saved, "unknown")
	want("their successors attest it", s.evidence(1, s.attest(1, 1, map[int]int{0: 101, 1: 102, 2: 103})), "final")
}

func TestAnAttestationCountsOnlyWithinTheTrustingPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStory(lately(), 3)
		v, file := s.wallet(2), s.evidence(3, s.attest(3, 3, founders))
		before := verdict(v, file)
		time.Sleep(time.Hour)
		if after := verdict(v, file); before != "final" || after == "final" {
			t.Errorf("it is %s, and an hour later %s", before, after)
		}
	})
}

func TestNoByteOfAnAttestationCanBeChanged(t *testing.T) {
	s := newStory(lately(), 3)
	a := s.attest(2, 1, founders)
	v, file, size := s.wallet(3), s.evidence(1, a), len(batch.Attest(a.Bytes()))
	for i := 0; i < size; i++ {
		changed := slices.Clone(file)
		if changed[i] ^= 1; verdict(v, changed) == "final" || verdict(v, file[:i]) != "false" {
			t.Errorf("it passes with byte %d changed, or cut there", i)
		}
		if i > size-3*chain.AttestingBytes {
			i += 97 // through the signatures
		}
	}
}
