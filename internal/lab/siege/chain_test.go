package siege

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	blocks, interval = 30, 4 * time.Second
	// groundItems crowd one place in a census. Each takes 4,096 hashes to find.
	groundItems = 1200
	// groundExpiry is when they expired.
	groundExpiry = fixture.Now - 60_000
)

// history is the blocks before a siege. They are empty, but for the items that were ground.
var history = sync.OnceValue(func() (finalized []core.Finalized) {
	n, commits := network(), chaintest.Commits{Builders: builders}
	var ledger chain.Ledger
	ground := grind()
	for age := range blocks {
		a := proof.Aggregate{Set: ground, Cutoff: fixture.Now.Add(time.Duration(age-blocks) * interval)}
		d := fixture.Must(ledger.Draft(n.ID, chain.LimitsOf(n.Genesis), 0, a))
		finalized, ground = append(finalized, core.Finalized{Notice: commits.Sign(&d.Block), Census: ledger.Apply(d.Head, d.Batch)}), set.Set{}
	}
	return finalized
})

// grind makes items whose IDs begin with 12 zero bits.
func grind() set.Set {
	var segments []*set.Segment
	for nonce := uint64(0); len(segments) < groundItems; nonce++ {
		body := fixture.Must(item.Item{Kind: item.Transaction, Network: network().ID, Expiry: groundExpiry, Nonce: nonce}.Encode())
		if id, n := body.ID(), len(segments); id[0] == 0 && id[1] < 16 {
			segments = append(segments, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - 250 - set.Tick(n/100), Origin: n % 100}, 1, body)))
		}
	}
	return fixture.Must(set.Of(segments...))
}

// inquireOfTheGround asks for the largest verdict that there is.
func inquireOfTheGround(p *peer) {
	p.say(&wire.Inquiry{Expiry: groundExpiry, IDs: slices.Repeat([]item.ID{{}}, chain.MaxInquiry)})
}

// redialForNotices asks for them all on each new link, once a tick.
func redialForNotices(p *peer) {
	p.step(core.Disconnected{Peer: p.node})
	p.step(core.Connected{Peer: p.node})
	for height := range uint64(blocks) {
		p.say(&wire.NoticePull{Height: height + 1})
	}
}

// showAnUnreadableNotice claims a height of its own, and is otherwise honest.
func showAnUnreadableNotice(p *peer) {
	p.twist = func(b *wire.Beat) { b.Height = uint64(blocks + 1 + p.node) }
	p.offer(p.truth(), p.cell(p.name(p.node, p.row())))
}

// unreadable is a notice of the largest size, by builders that nobody has heard of.
func unreadable(g *genesis.Genesis, height uint64) *wire.Notice {
	return &wire.Notice{Encoded: append(chain.Head{Height: height, Roster: 1}.Append(nil), make([]byte, chain.LimitsOf(g).NoticeBytes-1000)...)}
}

// founders know of no amendment. As with real signatures, they can't tell a later set of builders from a forger.
type founders struct{ chaintest.Commits }

func (f founders) Under(*roster.Roster) chain.Verifier { return f }

func (f founders) Verify(head chain.Head, commit []byte) error {
	if head.RosterBefore() > 0 {
		return chain.ErrOldRoster
	}
	return f.Commits.Verify(head, commit)
}
