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
	"github.com/tidewater-chain/tidewater/item"
)

// watchedRecords notes whether they have been searched.
type watchedRecords struct {
	chaintest.Records
	searched bool
	notices  int // that have been read
}

func (r *watchedRecords) Notice(height uint64) *chain.Notice {
	r.notices++
	return r.Records.Notice(height)
}

func (r *watchedRecords) Places(ids []item.ID, since item.Time) (map[item.ID]chain.Place, error) {
	r.searched = true
	return r.Records.Places(ids, since)
}

// waitAmong has 30 hostile feeds keep one kind of inquiry each at a builder, and an honest one make the other kind.
// It returns how many of theirs are worked on before that is.
func waitAmong(t *testing.T, hostileSearch bool) (ahead int) {
	const honest = 30
	g, records := fixture.NewChain(honest+1, 1, interval).Genesis, &watchedRecords{Records: chaintest.Records{Stale: true}} // so that it denies nothing
	var tasks []core.Task
	waiting := map[int]bool{}
	h := follower.New(core.Config{Genesis: g, Self: honest + 1, Commits: commits, Records: records}, func(e core.Effect) {
		switch e := e.(type) {
		case core.Task:
			tasks = append(tasks, e)
		case core.Send:
			if _, ok := e.Message.(*wire.Verdict); ok {
				waiting[e.Peer] = false
			}
		}
	})
	h.RelyOn(func() *chain.Notice { return nil })
	h.Rely(chain.Checkpoint{Height: 1}) // not even tentatively
	for ; ahead < 10*honest; ahead++ {
		h.Tick(fixture.Now)
		for relay := range honest + 1 {
			if h.Heard(relay, 0); !waiting[relay] {
				waiting[relay] = true
				if err := h.Receive(relay, &wire.Inquiry{Expiry: fixture.Now, IDs: []item.ID{{1}}, Search: hostileSearch == (relay != honest), Asker: relay}); err != nil {
					t.Fatal(err)
				}
			}
		}
		task := tasks[0]
		tasks, records.searched = tasks[1:], false
		result := task.Run(nil).(follower.Checked)
		if records.searched != hostileSearch {
			break
		}
		h.Checked(result)
	}
	return ahead
}

// A recount reads 130 s of batches, which takes seconds at the rated load.
func TestASearchWaitsForOneRecountAtMost(t *testing.T) {
	if ahead := waitAmong(t, false); ahead > 1 {
		t.Errorf("it waited for %d", ahead)
	}
}

func TestARecountWaitsForOneSearchOfEachPeer(t *testing.T) {
	if ahead := waitAmong(t, true); ahead > 30 {
		t.Errorf("it waited for %d", ahead)
	}
}

// A bench is the first of four builders, with 200 feeds. Its disk and its links wait for the test.
type bench struct {
	*follower.Follower
	tasks []core.Task
	sent  map[int][]wire.Message
	disk  watchedRecords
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

// search is for an item or two, so that a denial tells which it answers.
func (b *bench) search(from, asker int) {
	_ = b.Receive(from, &wire.Inquiry{Search: true, Asker: asker, IDs: make([]item.ID, 1+asker%2)})
}

func (b *bench) work(turns int) {
	for ; turns > 0 && len(b.tasks) > 0; turns-- {
		task := b.tasks[0]
		b.tasks = b.tasks[1:]
		b.Checked(task.Run(nil).(follower.Checked))
	}
}

func TestABuilderAsksAnotherForManySearchesAtOnceButNotForAll(t *testing.T) {
	b := newBench()
	for relay := range benchFeeds {
		b.search(relay, relay)
	}
	b.work(benchFeeds)
	if b.Tick(fixture.Now); searchesIn(b.sent[benchPeer]) != wire.MaxPullsPerTick {
		t.Errorf("it sent %d searches before any answer", searchesIn(b.sent[benchPeer]))
	}
	b.Forget(benchPeer)
	b.Tick(fixture.Now)
	for relay := range benchFeeds {
		if len(b.sent[relay]) != 1 {
			t.Fatalf("the link has ended, and relay %d has had %d answers", relay, len(b.sent[relay]))
		}
	}
}

func TestAnotherBuildersSearchesTakeOnePlaceAndAreAnsweredInOrder(t *testing.T) {
	b := newBench()
	for relay := range wire.MaxPullsPerTick {
		b.search(benchPeer, relay)
	}
	b.search(benchPeer+1, 0)
	if b.work(2); len(b.sent[benchPeer+1]) != 1 {
		t.Error("a third builder waits for more than one of them")
	}
	b.work(benchFeeds)
	for relay, m := range b.sent[benchPeer] {
		if denials := m.(*wire.Verdict).Denials; len(denials) != 1 || denials[0].Absent != uint64(1+2*(relay%2)) {
			t.Fatalf("answer %d has %+v", relay, denials)
		}
	}
	b.sent[benchPeer] = nil
	for range 1000 {
		b.search(benchPeer, 0)
	}
	if kept := 1000 - len(b.sent[benchPeer]); kept > wire.MaxPullsPerTick+1 {
		t.Errorf("it keeps %d of a flood", kept)
	}
}
