package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// maxStride batches are fetched in their order, so that subscribers hear of each. From further behind, the newest comes first.
	maxStride = 128
	// A batch is overdue after two block intervals and lateBy. The source may then be holding batches back, so every upstream is asked each surveyEvery.
	lateBy, surveyEvery set.Ticks = 10, 4
	// slowestLine, in items a second, gives a large batch more time to come before another upstream is asked as well.
	slowestLine = 4000
)

// keepUp raises the anchor whenever an upstream may have a newer final batch, and then the tip, until ctx ends.
func (m *Mirror) keepUp(ctx context.Context) {
	tick := m.Genesis.Tick()
	for m.Checkpoint != (chain.Checkpoint{}) && m.hearsay.noteTrouble(m.upstreams.ask(ctx, small(m.anchor.resume))) != nil {
		if !wait.For(ctx, tick.Of(surveyEvery)) {
			return
		}
	}
	for surveyed := (time.Time{}); ctx.Err() == nil && m.archive.forked() == nil; {
		news := m.news.Next()
		var err error
		if m.hearsay.claimed() > m.anchor.roster.Trust().Height {
			err = m.upstreams.ask(ctx, request{askPatience, askBytes, true, m.climbToClaim})
		}
		if m.overdue() && time.Since(surveyed) >= tick.Of(surveyEvery) {
			m.survey(ctx)
			surveyed = time.Now()
		}
		if err = m.hearsay.noteTrouble(errors.Join(err, m.advance(ctx))); m.archive.unfit.Load() != nil {
			wait.For(ctx, tick.Of(surveyEvery)) // each try costs an upstream a batch
		} else if err != nil {
			news = nil // or an upstream could set the pace of its own failures
		} else if !m.overdue() || !surveyed.IsZero() {
			m.caughtUp.Store(true)
		}
		select {
		case <-news:
		case <-time.After(tick.Length() / 2):
		case <-ctx.Done():
		}
	}
}

func (m *Mirror) climbToClaim(ctx context.Context, node *client.Node) error {
	gained, err := m.anchor.climb(ctx, node)
	if err == nil && gained == 0 {
		return errors.New("it attests no newer batch")
	}
	return err
}

func (m *Mirror) overdue() bool {
	return m.now().Sub(m.anchor.roster.Trust().AsOf) > 2*m.Genesis.BlockInterval()+m.Genesis.Tick().Of(lateBy)
}

// survey asks the source and then all the others at once. One that is well ahead of the source takes its place.
func (m *Mirror) survey(ctx context.Context) {
	source, session := m.upstreams.current()
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	ask := func(at int) {
		ctx, cancel := context.WithTimeout(ctx, askPatience) // nobody is asked in its place; what takes longer is for climbToClaim
		defer cancel()
		_ = m.upstreams.try(ctx, at, small(func(ctx context.Context, node *client.Node) error { // in a halt each fails
			gained, err := m.anchor.climb(ctx, node)
			if gained > 1 && at != source {
				m.upstreams.change(session, at, fmt.Errorf("%s is %d batches ahead of it", node.URL(), gained))
			}
			if gained > 0 && !m.overdue() {
				enough()
			} else if ctx.Err() == nil {
				m.anchor.foresee(ctx, node)
			}
			return err
		}))
	}
	ask(source)
	var asking sync.WaitGroup
	for at := range m.upstreams.nodes {
		if at != source && ctx.Err() == nil {
			asking.Go(func() { ask(at) })
		}
	}
	asking.Wait()
}

// advance fetches the batches from the tip up to the anchor, and serves each. It leaves those that no upstream has to tendHistory.
func (m *Mirror) advance(ctx context.Context) error {
	trust, tip := m.anchor.roster.Trust(), m.Witnessed()
	if trust.Height <= tip {
		return nil
	}
	if err := m.archive.noteWrite(m.anchor.roster.Sync()); err != nil {
		return err
	}
	m.hearsay.claim(trust.Height)
	m.herald.feed.Rate(trust.Roster.Highest())
	lowest := max(tip, 1) // the tip's own head shows a fork
	if trust.Height-tip > maxStride {
		lowest = trust.Height
	}
	var heads []chain.Head
	var failure error
	for head, err := range m.descend(ctx, trust.Height, trust.Head) {
		if failure = err; err == nil && head.Height > tip {
			heads = append(heads, head)
		}
		if head.Height <= lowest {
			break
		}
	}
	for _, head := range slices.Backward(heads) {
		if err := m.archive.forked(); err != nil {
			return err
		}
		n, b, err := m.fetch(ctx, head, true)
		if failure = err; client.AsProblem(err) != nil {
			continue
		}
		if err == nil {
			err = m.archive.keep(ctx, n, b)
		}
		if err != nil {
			return err
		}
		m.serve(n, b)
	}
	return failure
}

// serve makes a stored batch the tip. Its items leave the pool only afterwards, so whoever looks in the pool and then in the batches misses none.
func (m *Mirror) serve(n *chain.Notice, b *batch.Batch) {
	skips := n.Height() > m.Witnessed()+1
	if skips {
		m.archive.opened.Add(1)
	}
	if m.archive.tip.Store(n); skips {
		m.archive.reopen() // again, since a search may have begun below the new tip
	}
	m.herald.final(client.Batch{Height: b.Height, Time: b.Time, Items: int(n.Head.Items)}, m.pool.settle(n.Head, b))
	m.endings.Raise()
	m.archive.changed.Raise()
}

// descend yields the heads from a final one downwards, and fetches those that it lacks. It ends with the first error.
func (m *Mirror) descend(ctx context.Context, height uint64, hash item.Hash) func(func(chain.Head, error) bool) {
	return func(yield func(chain.Head, error) bool) {
		for ; height > 0; height-- {
			var err error
			head, known := m.archive.heads.Get(height)
			if !known {
				head, err = m.fetchHeads(ctx, height, hash)
			} else if head.Hash() != hash {
				err = m.archive.halt(twoHeads(height, head.Hash(), hash))
			}
			if !yield(head, err) || err != nil {
				return
			}
			hash = head.Parent
		}
	}
}

// fetchHeads learns a page of heads, and returns the first, whose hash it is given.
func (m *Mirror) fetchHeads(ctx context.Context, height uint64, hash item.Hash) (chain.Head, error) {
	var first atomic.Value
	err := m.upstreams.ask(ctx, small(func(ctx context.Context, node *client.Node) error {
		encoded, err := node.Heads(ctx, height, chain.MaxAttested)
		if err != nil {
			return err
		}
		heads, _ := chain.ParseTrail(encoded)
		if len(heads) == 0 || heads[0].Hash() != hash {
			return falsely(fmt.Errorf("that is not the head of batch %d", height))
		}
		first.Store(heads[0])
		for next := hash; len(heads) > 0 && heads[0].Hash() == next; next, heads = heads[0].Parent, heads[1:] {
			m.archive.learn(heads[0])
		}
		return nil
	}))
	head, _ := first.Load().(chain.Head)
	return head, err
}

// fetch returns the batch of a final head, and its certificate. Clients check that commit, so it must be sound too.
func (m *Mirror) fetch(ctx context.Context, head chain.Head, urgent bool) (n *chain.Notice, b *batch.Batch, err error) {
	limits := chain.LimitsOf(m.Genesis)
	var first sync.Once
	due := askPatience + time.Duration(head.Items)*time.Second/slowestLine
	err = m.upstreams.ask(ctx, request{due, int64(limits.BatchBytes + limits.CertificateBytes() + m.Genesis.ProofSizes().Most), urgent, func(ctx context.Context, node *client.Node) error {
		file, err := node.CommittedBatch(ctx, head.Height)
		if err != nil {
			return err
		}
		notice, opened, err := m.open(head, file)
		if err == nil {
			first.Do(func() { n, b = notice, opened })
		}
		return err
	}})
	return n, b, err
}

func (m *Mirror) open(head chain.Head, file []byte) (n *chain.Notice, b *batch.Batch, err error) {
	certificate, bare, err := batch.CutCertificate(file)
	if err == nil {
		n, err = chain.ParseCertificate(slices.Clone(certificate)) // which must not keep the file in memory
	}
	if err == nil && n.Head != head {
		err = errors.New("it is another than the final one")
	}
	if err == nil {
		err = m.Commits.Under(m.anchor.roster.Current()).Verify(head, n.Commit)
	}
	if err == nil {
		b, err = head.Open(bare, m.network, m.Prover, nil)
	}
	if err != nil {
		return nil, nil, falsely(fmt.Errorf("batch %d: %w", head.Height, err))
	}
	return n, b, nil
}
