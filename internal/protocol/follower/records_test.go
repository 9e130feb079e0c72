package follower_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/item"
)

// watchedRecords notes whether they have been searched.
type watchedRecords struct {
	chaintest.Records
	searched bool
}

func (r *watchedRecords) Heights(ids []item.ID, since item.Time) (map[item.ID]uint64, error) {
	r.searched = true
	return r.Records.Heights(ids, since)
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

// At the rated load a recount takes about 4 s, and a story must end within 25.
func TestAnHonestRecountWaitsForFewHostileOnes(t *testing.T) {
	const honest = 30
	g, records := fixture.NewChain(honest+1, 1, interval).Genesis, &chaintest.Records{Stale: true}
	var tasks []core.Task
	answered := false
	h := follower.New(core.Config{Genesis: g, Self: honest + 1, Commits: commits, Records: records}, func(e core.Effect) {
		switch e := e.(type) {
		case core.Task:
			tasks = append(tasks, e)
		case core.Send:
			_, verdict := e.Message.(*wire.Verdict)
			answered = answered || verdict && e.Peer == honest
		}
	})
	h.RelyOn(func() *chain.Notice { return nil })
	h.Tick(fixture.Now)
	for relay := range honest + 1 {
		h.Heard(relay, 0)
		if err := h.Receive(relay, &wire.Inquiry{Expiry: fixture.Now - item.Time(relay), IDs: []item.ID{{1}}, Asker: relay}); err != nil {
			t.Fatal(err)
		}
	}
	recounts := 0
	for ; !answered; recounts++ {
		h.Checked(tasks[recounts].Run(nil).(follower.Checked))
	}
	knownbug.Expect(t, 124, 4*recounts > 25, "it is answered after %d recounts", recounts)
}
