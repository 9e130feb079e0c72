package follower_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// watchedRecords notes whether they have been searched.
type watchedRecords struct {
	chaintest.Records
	searched bool
}

func (r *watchedRecords) Places(ids []item.ID) (map[item.ID]chain.Place, error) {
	r.searched = true
	return r.Records.Places(ids)
}

// waitAmong has 30 hostile feeds keep one kind of inquiry each at a builder, and an honest one make the other kind.
// It returns how many of theirs are worked on before that is.
func waitAmong(t *testing.T, hostileEvidence bool) (ahead int) {
	const honest = 30
	g, records := fixture.NewChain(honest+1, 1, interval).Genesis, new(watchedRecords)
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
				m := &wire.Inquiry{Expiry: fixture.Now, IDs: []item.ID{{1}}}
				if hostileEvidence == (relay != honest) {
					m.About = wire.Evidence
				}
				if err := h.Receive(relay, m); err != nil {
					t.Fatal(err)
				}
			}
		}
		task := tasks[0]
		tasks, records.searched = tasks[1:], false
		result := task.Run(nil).(follower.Checked)
		if records.searched != hostileEvidence {
			break
		}
		h.Checked(result)
	}
	return ahead
}

// A recount reads 130 s of batches, which takes seconds at the rated load.
func TestEvidenceWaitsForOneRecountAtMost(t *testing.T) {
	if ahead := waitAmong(t, false); ahead > 1 {
		t.Errorf("it waited for %d", ahead)
	}
}

func TestARecountWaitsForEvidenceOnceForEachPeer(t *testing.T) {
	if ahead := waitAmong(t, true); ahead > 30 {
		t.Errorf("it waited for %d", ahead)
	}
}

// Its records take themselves for current, as they do while the keeper applies a batch whose notice has come.
func TestABuildersCheckClearsNoItemWhileItKnowsOfABatchThatItLacks(t *testing.T) {
	town, segment := newTown(), network.Segment(fixture.Tick, 0, 1)
	b := town.nodes[builder]
	if c := b.Check(segment); c.Depth != chain.Current {
		t.Errorf("before any batch it says %+v", c)
	}
	town.finalize(1)
	if c := b.Check(segment); c.Depth != chain.Partial || c.Height != 1 {
		t.Errorf("with the notice of batch 1 alone it says %+v", c)
	}
	b.Rely(chain.Checkpoint{Height: 2})
	if c := b.Check(segment); c.Depth != chain.Unchecked {
		t.Errorf("below its checkpoint it says %+v", c)
	}
}
