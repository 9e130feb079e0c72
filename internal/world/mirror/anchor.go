package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/attest"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// An anchor is the highest head that is known to be final, and the roster after it. Every other head is believed by its hash.
//
// Invariant: it has no amendment above that head, since the block of such an amendment may yet be replaced.
type anchor struct {
	m      *Mirror
	roster *store.Roster

	raising sync.Mutex
	newest  atomic.Pointer[chain.Attestation] // of that head, unless a checkpoint or the disk gave it
	older   *attest.Cache
	decided atomic.Pointer[chain.Trust] // see foresee
	keptTo  uint64                      // the height up to which older has been given those that were the newest; under raising
}

func newAnchor(m *Mirror, trusted *store.Roster) *anchor {
	a := &anchor{m: m, roster: trusted}
	a.older = attest.NewCache(trusted.Trust, a.fetchOlder, m.Genesis.Tick().Length()/10, 1)
	if tip, t := m.archive.tip.Load(), trusted.Trust(); tip != nil {
		if resumed, err := t.Resume(checkpointAt(tip.Head, m.now()), t.Roster); err == nil { // or else amendments were damaged, and come again
			trusted.Believe(resumed)
		}
	}
	return a
}

// checkpointAt lets no date that has yet to come prolong the trust in a head.
func checkpointAt(head chain.Head, now item.Time) chain.Checkpoint {
	c := head.Checkpoint()
	if c.AsOf >= now.Add(chain.MaxDrift) {
		c.AsOf = head.Cleared()
	}
	return c
}

// history is a node's amendments up to a number, and nothing after them.
func history(ctx context.Context, node *client.Node, upTo uint32) chain.Source {
	return func(after uint32) ([][]byte, error) {
		if after >= upTo {
			return nil, nil
		}
		certificates, err := node.History(ctx, after)
		return certificates[:min(len(certificates), int(upTo-after))], err
	}
}

// resume takes the operator's word, for which it may need a node's amendments.
func (a *anchor) resume(ctx context.Context, node *client.Node) error {
	c, own := a.m.Checkpoint, a.roster.Trust()
	r, err := chain.Replay(own.Roster, c.Amendments, a.m.Commits, history(ctx, node, c.Amendments))
	if err == nil {
		own, err = own.Resume(c, r)
	}
	if err == nil {
		a.roster.Believe(own)
	}
	return err
}

// mend fetches the amendments again, for those whose files are damaged.
func (a *anchor) mend(ctx context.Context, node *client.Node) error {
	return a.roster.Mend(a.m.Commits, history(ctx, node, a.roster.Current().Number()))
}

// climb asks a node for its newest final head, and goes up to that. It returns by how many heights.
func (a *anchor) climb(ctx context.Context, node *client.Node) (gained uint64, _ error) {
	attestation, err := fetchAttestation(ctx, node, 0)
	if err != nil {
		return 0, err
	}
	own, top := a.roster.Trust(), attestation.Heads[0]
	if known, ok := a.m.archive.heads.Get(top.Height); top.Height <= own.Height && (!ok || known == top) {
		return 0, nil
	}
	next, err := own.CatchUp(chain.Checkpoint{}, a.m.Commits, a.m.now(), history(ctx, node, top.Roster))
	if err != nil {
		return 0, err
	}
	if next, err = a.judge(own, next, attestation); err != nil {
		return 0, err
	}
	a.raising.Lock()
	defer a.raising.Unlock()
	before := a.roster.Trust()
	if _, err := before.Merge(next); err != nil {
		return 0, a.m.archive.halt(err)
	}
	if next.Height <= before.Height {
		return 0, nil
	}
	for _, head := range attestation.Heads {
		a.m.archive.learn(head)
	}
	a.retire(next.Height)
	a.roster.Believe(next)
	a.newest.Store(&attestation)
	return next.Height - before.Height, nil
}

// foresee learns a node's amendments that are decided and not final, since a new member may be needed to make its own final. It believes none: they are only passed on.
func (a *anchor) foresee(ctx context.Context, node *client.Node) {
	own := a.roster.Trust()
	next, _ := own.CatchUp(chain.Checkpoint{}, a.m.Commits, a.m.now(), func(after uint32) ([][]byte, error) { return node.DecidedHistory(ctx, after) })
	if next.Amendments == own.Amendments {
		return
	}
	a.raising.Lock()
	defer a.raising.Unlock()
	if last, was := chain.TrustIn(next.Roster), a.decided.Load(); was == nil || was.Time < last.Time { // a block that replaces another is the later
		a.decided.Store(&last)
	}
}

// foreseen is the trust with those amendments, unless what is final has gone another way.
func (a *anchor) foreseen() chain.Trust {
	own := a.roster.Trust()
	if decided := a.decided.Load(); decided != nil {
		own, _ = own.Merge(*decided)
	}
	return own
}

// retire keeps the newest attestation if the next, of a height, can't reach all that it can and no kept one does.
// So the batches that this follower has seen become final need no fetch, for which their first readers would all wait in one line.
func (a *anchor) retire(next uint64) {
	if newest := a.newest.Load(); newest == nil {
		a.keptTo = next - 1
	} else if top := newest.Heads[0].Height; next-a.keptTo > chain.MaxAttested {
		a.older.Keep(a.extend(*newest, a.keptTo+1), top)
		a.keptTo = top
	}
}

// judge returns the trust at an attested head, given the trust at the last amendment up to that head.
func (a *anchor) judge(own, amended chain.Trust, attestation chain.Attestation) (chain.Trust, error) {
	top, now := attestation.Heads[0], a.m.now()
	// Only what is final can show a fork. An amendment above that has only its commit, and its block may have been replaced.
	err := own.Check(top, now)
	if err == nil && top.Height <= own.Height {
		err = fmt.Errorf("%w: there are two batches at height %d", chain.ErrForked, top.Height)
	}
	if !contradicts(err) {
		err = amended.Check(top, now)
	} else if own.Expired(now) == nil && own.CheckAttestation(attestation, a.m.network) == nil {
		return own, a.m.archive.halt(err)
	}
	switch {
	case contradicts(err):
		return own, falsely(err)
	case err != nil:
		return own, err
	}
	next, err := amended.Resume(checkpointAt(top, now), amended.Roster)
	if err != nil {
		return own, err
	}
	return next, next.CheckAttestation(attestation, a.m.network) // an honest node's fails for a moment as the builders change
}

func contradicts(err error) bool {
	return errors.Is(err, chain.ErrForked) || errors.Is(err, chain.ErrForged)
}

// fetchAttestation checks no signature. A height of 0 asks for the newest.
func fetchAttestation(ctx context.Context, node *client.Node, height uint64) (chain.Attestation, error) {
	encoded, err := node.Attestation(ctx, height)
	if err != nil {
		return chain.Attestation{}, err
	}
	a, err := chain.ParseAttestation(encoded)
	return a, falsely(err)
}

// Get implements api.Attester.
func (a *anchor) Get(ctx context.Context, from fair.Source, height uint64) (chain.Attestation, error) {
	if newest := a.newest.Load(); newest != nil && newest.Heads[0].Height-height < chain.MaxAttested {
		if reaching := a.extend(*newest, height); reaching.Heads[len(reaching.Heads)-1].Height <= height {
			return reaching, nil
		}
	}
	return a.older.Get(ctx, from, height)
}

// extend adds heads to an attestation down to a height, as far as they are at hand and it has room.
func (a *anchor) extend(attestation chain.Attestation, height uint64) chain.Attestation {
	heads := slices.Clip(attestation.Heads)
	if last := heads[len(heads)-1].Height; last > height {
		heads = slices.Grow(heads, int(min(last-height, chain.MaxAttested)))
	}
	for last := heads[len(heads)-1].Height; last > height && len(heads) < chain.MaxAttested; last-- {
		head, ok := a.m.archive.heads.Get(last - 1)
		if !ok {
			break
		}
		heads = append(heads, head)
	}
	return chain.Attestation{Heads: heads, Signatures: attestation.Signatures}
}

// fetchOlder asks for the top of a height's run, so that one attestation serves for all of the run.
func (a *anchor) fetchOlder(ctx context.Context, t chain.Trust, height uint64) (sound chain.Attestation, err error) {
	var first sync.Once
	below := (height - 1) / chain.MaxAttested * chain.MaxAttested
	top := min(below+chain.MaxAttested, a.m.Witnessed())
	err = a.m.upstreams.ask(ctx, small(func(ctx context.Context, node *client.Node) (err error) {
		var attestation, reaching chain.Attestation
		var reaches bool
		for _, asked := range []uint64{top, height} { // a follower may answer for the top with a newer one, which has no room to reach the height
			if attestation, err = fetchAttestation(ctx, node, asked); err != nil {
				return err
			}
			attestation = a.extend(attestation, below+1)
			if reaching, reaches = attestation.DownTo(height); reaches {
				break
			}
		}
		if own, _ := a.m.archive.heads.Get(height); !reaches || reaching.Check(own) != nil {
			return fmt.Errorf("it attests other batches than %d", height)
		}
		if _, err := chain.ParseAttestation(attestation.Bytes()); err != nil {
			return falsely(err)
		}
		if err = t.CheckAttestation(attestation, a.m.network); err == nil {
			first.Do(func() { sound = attestation })
		}
		return err
	}))
	if err != nil {
		err = fmt.Errorf("%w: %w", attest.ErrUnreached, err)
	}
	return sound, err
}
