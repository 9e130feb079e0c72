package follower_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func searchesIn(sent []wire.Message) (n int) {
	for _, m := range sent {
		n += max(1, len(m.(*wire.Inquiry).Joined))
	}
	return n
}

func TestManySearchesShareMessagesAndEachGetsItsOwnDenial(t *testing.T) {
	const searches = wire.MaxPullsPerTick
	b, other := newBench(), benchOf(benchPeer, benchFeeds)
	for relay := range searches {
		b.search(relay, relay)
	}
	b.work(searches)
	atOnce := len(b.sent[benchPeer])
	b.Wake()
	if sent := b.sent[benchPeer]; atOnce == 0 || searchesIn(sent) != searches || len(sent) > searches*2/3 {
		t.Fatalf("%d searches went in %d messages, %d of them at once", searchesIn(sent), len(sent), atOnce)
	}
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
	for relay := range searches {
		if len(b.sent[relay]) != 1 {
			t.Fatalf("relay %d has had %d answers", relay, len(b.sent[relay]))
		}
		if d := b.sent[relay][0].(*wire.Verdict).Denials; len(d) != 2 || d[1].Builder != benchPeer || d[1].Absent != uint64(1+2*(relay%2)) {
			t.Fatalf("relay %d got %+v", relay, d)
		}
	}
}

func TestARelayMaySendNoJoinedSearches(t *testing.T) {
	if newBench().Receive(0, &wire.Inquiry{Search: true, Joined: make([]wire.JoinedSearch, 2)}) == nil {
		t.Error("that is no offence")
	}
}

func TestOnlyTheFirstSearchesWaitForABuilderThatHangs(t *testing.T) {
	b := newBench()
	b.Heard(benchPeer+1, 0)
	b.Heard(benchPeer+2, 0) // which never answers
	for relay, atOnce := range []bool{false, true} {
		b.search(relay, relay)
		b.work(1)
		for _, builder := range []int{benchPeer, benchPeer + 1} {
			_ = b.Receive(builder, &wire.Verdict{Denials: []wire.Denial{{Builder: builder}}})
		}
		if answered := len(b.sent[relay]) == 1; answered != atOnce {
			t.Errorf("search %d is answered as soon as a quorum has: %v", relay, answered)
		}
		for range 3 {
			b.Tick(fixture.Now)
		}
	}
}

// Each notice that is read has its commit verified, and a hostile builder can fill every turn of its own.
func TestJoinedSearchesReadNoMoreNoticesThanOne(t *testing.T) {
	read := func(m *wire.Inquiry) int {
		b := newBench()
		if err := b.Receive(benchPeer, m); err != nil {
			t.Fatal(err)
		}
		b.work(1)
		return b.disk.notices
	}
	one := read(&wire.Inquiry{Search: true, Undated: true})
	joined := read(&wire.Inquiry{Search: true, Joined: slices.Repeat([]wire.JoinedSearch{{Undated: true}}, wire.MaxJoined)})
	if one == 0 || joined > one {
		t.Errorf("one search read %d notices in its turn, and joined ones %d", one, joined)
	}
}
