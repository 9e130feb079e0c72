package follower_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
)

// A bench is the first of four builders, with 200 feeds. Its disk and its links wait for the test.
type bench struct {
	*follower.Follower
	tasks []core.Task
	sent  map[int][]wire.Message
	disk  chaintest.Records
}

const benchFeeds, benchPeer = 200, 201

func newBench() *bench { return benchOf(benchFeeds, benchPeer) }

func benchOf(self, peer int) *bench {
	b, g := &bench{sent: map[int][]wire.Message{}}, fixture.NewChain(benchFeeds, 4, interval).Genesis
	cfg := core.Config{Genesis: g, Self: self, Commits: commits, Records: &b.disk, Keyring: vouch.Simulated{Self: self, Derives: true}}
	b.Follower = follower.New(cfg, func(e core.Effect) {
		switch e := e.(type) {
		case core.Task:
			b.tasks = append(b.tasks, e)
		case core.Send:
			b.sent[e.Peer] = append(b.sent[e.Peer], e.Message)
		}
	})
	keys := vouch.NewKeys(cfg, 0, benchFeeds)
	derive, _ := keys.Refresh(b.Roster(), roster.Epoch{})
	keys.Derived(derive.Run(nil).(vouch.Derived))
	b.TagWith(keys)
	b.Heard(peer, 0)
	b.Tick(fixture.Now)
	return b
}

// ask is about an item or two, so that a denial tells which inquiry it answers.
func (b *bench) ask(from, asker int) {
	_ = b.Receive(from, &wire.Inquiry{About: wire.Fates, Asker: asker, Questions: make([]chain.Question, 1+asker%2)})
}

func (b *bench) work(turns int) {
	for ; turns > 0 && len(b.tasks) > 0; turns-- {
		task := b.tasks[0]
		b.tasks = b.tasks[1:]
		b.Checked(task.Run(nil).(follower.Checked))
	}
}

func TestABuilderPassesAnotherManyInquiriesAtOnceButNotAll(t *testing.T) {
	b := newBench()
	for relay := range benchFeeds {
		b.ask(relay, relay)
	}
	b.work(benchFeeds)
	for range 3 {
		b.Tick(fixture.Now)
	}
	if len(b.sent[benchPeer]) != wire.MaxPullsPerTick {
		t.Errorf("it sent %d inquiries before any answer", len(b.sent[benchPeer]))
	}
	b.Forget(benchPeer)
	b.Tick(fixture.Now)
	for relay := range benchFeeds {
		if len(b.sent[relay]) != 1 {
			t.Fatalf("the link has ended, and relay %d has had %d answers", relay, len(b.sent[relay]))
		}
	}
}

func TestAnotherBuildersInquiriesHoldUpNoThirdAndAreAnsweredInOrder(t *testing.T) {
	b := newBench()
	for relay := range wire.MaxPullsPerTick {
		b.ask(benchPeer, relay)
	}
	b.ask(benchPeer+1, 0)
	if b.work(2); len(b.sent[benchPeer+1]) != 1 {
		t.Error("a third builder waits for more than one turn")
	}
	b.work(benchFeeds)
	for relay, m := range b.sent[benchPeer] {
		if denials := m.(*wire.Verdict).Denials; len(denials) != 1 || len(denials[0].Fates) != 1+relay%2 {
			t.Fatalf("answer %d has %+v", relay, denials)
		}
	}
	b.sent[benchPeer] = nil
	for range 1000 {
		b.ask(benchPeer, 0)
	}
	if kept := 1000 - len(b.sent[benchPeer]); kept > wire.MaxPullsPerTick+1 {
		t.Errorf("it keeps %d of a flood", kept)
	}
}

func TestEachOfManyInquiriesGetsItsOwnDenials(t *testing.T) {
	const inquiries = wire.MaxPullsPerTick / 2
	b, other := newBench(), benchOf(benchPeer, benchFeeds)
	for relay := range inquiries {
		b.ask(relay, relay)
	}
	b.work(inquiries)
	for _, m := range b.sent[benchPeer] {
		if err := other.Receive(benchFeeds, m); err != nil {
			t.Fatal(err)
		}
	}
	other.work(len(b.sent[benchPeer]))
	for _, m := range other.sent[benchFeeds] {
		if err := b.Receive(benchPeer, m); err != nil {
			t.Fatal(err)
		}
	}
	for relay := range inquiries {
		if len(b.sent[relay]) != 1 {
			t.Fatalf("relay %d has had %d answers", relay, len(b.sent[relay]))
		}
		if d := b.sent[relay][0].(*wire.Verdict).Denials; len(d) != 2 || d[1].Builder != benchPeer || len(d[1].Fates) != 1+relay%2 {
			t.Fatalf("relay %d got %+v", relay, d)
		}
	}
}

func TestOnlyTheFirstInquiriesWaitForABuilderThatHangs(t *testing.T) {
	b := newBench()
	b.Heard(benchPeer+1, 0)
	b.Heard(benchPeer+2, 0) // which never answers
	for relay, atOnce := range []bool{false, true} {
		b.ask(relay, relay)
		b.work(1)
		for _, builder := range []int{benchPeer, benchPeer + 1} {
			_ = b.Receive(builder, &wire.Verdict{ForFates: true, Denials: []wire.Denial{{Builder: builder}}})
		}
		if answered := len(b.sent[relay]) == 1; answered != atOnce {
			t.Errorf("inquiry %d is answered as soon as a quorum has: %v", relay, answered)
		}
		for range 3 {
			b.Tick(fixture.Now)
		}
	}
}
