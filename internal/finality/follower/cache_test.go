package follower_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A searchedBuilder decodes a batch whenever it reads one, as from a disk, and counts that.
type searchedBuilder struct {
	chaintest.Records
	network  *fixture.Network
	follower *follower.Follower
	file     []byte
	reads    int
	last     core.Effect
}

func newSearchedBuilder(relays int) *searchedBuilder {
	b := &searchedBuilder{network: fixture.NewChain(relays, 1, interval)}
	b.follower = follower.New(core.Config{Genesis: b.network.Genesis, Self: relays, Commits: commits, Records: b}, func(e core.Effect) { b.last = e })
	b.follower.RelyOn(func() *chain.Notice { return nil })
	return b
}

func (b *searchedBuilder) Batch(uint64) *batch.Batch {
	b.reads++
	return fixture.Must(batch.Decode(b.file))
}

// finalize makes or replaces batch 1, with so many items of each relay, whose nonces count from first.
func (b *searchedBuilder) finalize(first, each int) {
	var segments []*set.Segment
	for relay := range b.network.Genesis.Relays {
		nonces := make([]int, each)
		for i := range nonces {
			nonces[i] = first + relay*each + i
		}
		segments = append(segments, b.network.Segment(fixture.Tick, relay, nonces...))
	}
	a := proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: fixture.Now}
	d := fixture.Must(new(chain.Ledger).Draft(b.network.ID, chain.LimitsOf(b.network.Genesis), 0, a))
	b.Add(commits.Sign(&d.Block), d.Batch)
	b.file = fixture.Must(d.Batch.MarshalBinary())
}

// shows reports whether a relay that asks for evidence of an item gets it.
func (b *searchedBuilder) shows(relay, nonce int) bool {
	id := b.network.Body(nonce).ID()
	b.follower.Tick(fixture.Now)
	b.follower.Heard(relay, 0)
	if b.follower.Receive(relay, &wire.Inquiry{About: wire.Evidence, IDs: []item.ID{id}}) != nil {
		return false
	}
	b.follower.Checked(b.last.(core.Task).Run(nil).(follower.Checked))
	f, err := chain.OpenFindings(b.last.(core.Send).Message.(*wire.Verdict).Encoded, commits)
	return err == nil && len(f) == 1 && slices.Contains(item.IDs(f[0].Bodies), id)
}

// To read a rated batch takes 0.4 s, in which the builder answers no other inquiry.
func TestRelaysThatAskForEvidenceTogetherCostABuilderOneReadOfABatch(t *testing.T) {
	const relays = 100
	b := newSearchedBuilder(relays)
	b.finalize(0, 3)
	for relay := range relays {
		if !b.shows(relay, 3*relay) {
			t.Fatalf("relay %d is not shown its item", relay)
		}
	}
	if b.reads != 1 {
		t.Fatalf("it read the batch %d times", b.reads)
	}
	for range 60 {
		b.follower.Tick(fixture.Now)
	}
	if !b.shows(0, 0) || b.reads != 2 {
		t.Errorf("with an inquiry after 60 idle ticks, it has read the batch %d times", b.reads)
	}
}

func TestEvidenceShowsTheBatchThatHasReplacedACachedOne(t *testing.T) {
	b := newSearchedBuilder(4)
	for first := range 2 {
		if b.finalize(first, 3); !b.shows(0, 2) {
			t.Errorf("version %d of the batch is not shown", first)
		}
	}
	old := b.file
	b.finalize(2, 3)
	if b.file, old = old, b.file; b.shows(0, 2) {
		t.Error("one batch is shown under another's head")
	}
	if b.file = old; !b.shows(0, 2) {
		t.Error("it goes on with the batch that it read while that was being replaced")
	}
}
