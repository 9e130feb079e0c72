package status

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// maxEvidence files take 6 MB with 40 builders.
	maxEvidence = chain.MaxInquiry
	// evidenceFor lets a client that was told to try again find its file.
	evidenceFor = 5 * time.Second
	// passTicks is the time between the first two passes of lookForCopies. It is a power of two.
	passTicks = 4
)

// evidence is the inclusions that the relay wants one builder to prove: for a client, since no quorum tells their fates, or in a halt.
type evidence struct {
	files   []*file   // oldest first
	claimed []item.ID // since the last tick

	witnessed uint64    // the newest height that is
	stillFor  uint64    // ticks since it became so
	copies    []item.ID // what is left of this pass: see lookForCopies
}

// A file is one that a client waits for.
type file struct {
	id      item.ID
	askedAt time.Duration
	encoded []byte
}

func (e *evidence) claim(id item.ID) {
	if len(e.claimed) < chain.MaxInquiry && !slices.Contains(e.claimed, id) {
		e.claimed = append(e.claimed, id)
	}
}

func (e *evidence) find(id item.ID) *file {
	if i := slices.IndexFunc(e.files, func(f *file) bool { return f.id == id }); i >= 0 {
		return e.files[i]
	}
	return nil
}

// Evidence returns the file for an item whose fate is chain.Final. It returns nil until a builder has supplied that, and sets about asking.
func (t *Tracker) Evidence(id item.ID) []byte {
	e := &t.evidence
	if f := e.find(id); f != nil {
		return f.encoded
	}
	if len(e.files) < maxEvidence {
		e.files = append(e.files, &file{id: id, askedAt: t.mempool.Steady()})
	}
	return nil
}

// askEvidence is for each tick. Clients' files and the claims go first in turn.
func (t *Tracker) askEvidence() {
	e := &t.evidence
	e.files = slices.DeleteFunc(e.files, func(f *file) bool { return t.mempool.Steady()-f.askedAt > evidenceFor })
	var wanted []item.ID
	for _, f := range e.files {
		if f.encoded == nil {
			wanted = append(wanted, f.id)
		}
	}
	ids := slices.Concat(wanted, e.claimed)
	if t.follower.Ticks()%2 == 0 {
		ids = slices.Concat(e.claimed, wanted)
	}
	ids, e.claimed = ids[:min(len(ids), chain.MaxInquiry)], nil
	t.lookForCopies()
	if copies := min(len(e.copies), chain.MaxInquiry-len(ids)); len(ids)+copies > 0 && t.follower.Asker().AskEvidence(append(ids, e.copies[:copies]...)) {
		e.copies = e.copies[copies:]
	}
}

// lookForCopies is for the pending items that builders checked before the newest batch. That may have them from other relays, and only
// the next would tell. So while none comes, a pass takes them whenever the wait has doubled, since one builder answers, and may be behind or hostile.
func (t *Tracker) lookForCopies() {
	e, n := &t.evidence, t.tally.Witnessed()
	if e.stillFor++; e.witnessed != n.Height() {
		e.witnessed, e.stillFor, e.copies = n.Height(), 0, nil
	}
	due := uint64(t.interval/t.cadence.Length()) + rumourTicks
	if e.stillFor < due || bits.OnesCount64(e.stillFor-due+passTicks) > 1 || len(e.copies) > 0 || n == nil {
		return
	}
	for s := range t.stories.open.in(func(p *page) bool { return p.soonest <= n.Head.LastExpiry }) {
		if s.pending() && s.through < n.Height() && s.Expiry <= n.Head.LastExpiry {
			e.copies = append(e.copies, s.ID)
		}
	}
}

// heedFound takes evidence, which is as good as a quorum's word of a fate.
func (t *Tracker) heedFound(found chain.Found) {
	for i, body := range found.Bodies {
		id := body.ID()
		if f := t.evidence.find(id); f != nil && f.encoded == nil {
			f.encoded = found.Evidence(i)
		}
		t.fates.remember(id, chain.Fate{Outcome: chain.Final, Expiry: body.Expiry(), Height: found.Head.Height})
		t.endByFate(id)
	}
}
