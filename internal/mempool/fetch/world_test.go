package fetch_test

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/fetch"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	relays = 16
	places = 128 // as at a builder, where each source's share of work is least
	// step is how far the clock moves at a time, and chaseEvery is as in package mesh.
	step, chaseEvery = 25 * time.Millisecond, set.DefaultTick / 4
	roundTrip        = 2 * step
)

var network = fixture.NewNetwork(relays, "free")

// world runs one fetcher as a mesh would, on a fake clock. It is the fetcher's Owner.
type world struct {
	*fetch.Fetcher
	pool    *pool.Pool
	now     time.Duration
	due     map[time.Duration][]func()
	peers   map[genesis.Node]*peer
	waiting set.Bitmap // origins that have no credit
	lazy    bool       // it wants nothing
	looks   int        // at rows, to see whether they are wanted
	proven  []*set.Segment
}

func newWorld() *world {
	w := &world{pool: pool.New(network.Genesis), due: map[time.Duration][]func(){}, peers: map[genesis.Node]*peer{}}
	w.Fetcher = fetch.New(network.Genesis, w.pool, 1, places, w)
	w.run(step)
	return w
}

func (w *world) after(d time.Duration, f func()) { w.due[w.now+d] = append(w.due[w.now+d], f) }

func (w *world) row() set.Tick { return set.DefaultCadence.At(fixture.Now.Add(w.now)) }

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += step
		w.Advance(w.now, fixture.Now.Add(w.now), 0)
		w.pool.Advance(w.row())
		if w.now%set.DefaultTick == 0 {
			w.pool.Tick()
			w.Tick()
		}
		if w.now%chaseEvery == 0 {
			w.Chase()
		}
		for i := 0; i < len(w.due[w.now]); i++ {
			w.due[w.now][i]()
			for _, offence := range w.Offences() {
				w.peers[offence.Peer].convict(offence.Err)
				w.peers[offence.Peer].doubted = offence.Doubtful
			}
		}
	}
}

// rootsAsProofs is a prover for which a set's root is its proof.
type rootsAsProofs struct{ proof.System }

func (rootsAsProofs) Verify(st set.Statement, p proof.Proof) error {
	if !bytes.Equal(st.Root[:], p) {
		return proof.ErrInvalid
	}
	return nil
}

func (w *world) Emit(e core.Effect) {
	w.after(step, func() { w.Checked(e.(core.Task).Run(rootsAsProofs{}).(fetch.Checked)) })
}
func (w *world) Wants(genesis.Node, set.RowID, set.Bitmap) bool { w.looks++; return !w.lazy }
func (w *world) Waiting(set.RowID) set.Bitmap                   { return w.waiting }
func (w *world) Void(*set.Segment) bool                         { return false }
func (w *world) Expired(s *set.Segment) bool                    { return s.Expiry() <= fixture.Now.Add(w.now) }
func (w *world) Carry(*set.Segment) bool                        { return true }
func (w *world) Keeps(*fetch.Claim) bool                        { return true }
func (w *world) Proven(_ *fetch.Claim, s []*set.Segment)        { w.proven = append(w.proven, s...) }

// peer is the far end of a link. It is honest until its fields are changed.
type peer struct {
	w    *world
	node genesis.Node

	room      int  // for each offer
	unprinted bool // its offers have no prints
	pushes    func(set.Set) []*set.Segment
	answers   func([]*set.Segment) []*set.Segment
	delay     time.Duration // of its answers
	quiet     bool

	sender  *publish.Sender // of this link; nil if there is none
	holds   set.Set
	whole   int // cells that it has been asked for with their items
	offence error
	doubted bool // its latest offence
}

func (w *world) link(node genesis.Node) *peer {
	p := &peer{w: w, node: node, room: math.MaxInt, delay: roundTrip}
	w.peers[node] = p
	p.connect()
	return p
}

func (p *peer) connect() {
	p.w.Remove(p.node)
	p.sender = publish.NewSender(set.Salt{byte(p.node)})
	p.w.Add(p.node, p)
}

func (p *peer) convict(offence error) {
	if offence != nil {
		p.offence, p.sender = offence, nil
		p.w.Remove(p.node)
	}
}

// say delivers a message after a time, if the link has lasted.
func (p *peer) say(d time.Duration, deliver func() error) {
	link := p.sender
	p.w.after(d, func() {
		if link != nil && p.sender == link {
			p.convict(deliver())
		}
	})
}

// offer offers as much of a set as there is room for. It proves it, if asked to, once it is all told.
func (p *peer) offer(segments []*set.Segment, proves bool) {
	if p.sender == nil {
		return
	}
	p.holds = fixture.Must(set.Of(slices.Clone(segments)...))
	st := p.holds.Statement(fixture.Now.Add(p.w.now))
	offer := p.sender.Offer(p.holds, st.Cutoff, p.room, nil)
	for i := 0; i < len(offer.Rows) && p.unprinted; i++ {
		offer.Rows[i].Printed, offer.Rows[i].Prints = nil, nil
	}
	if p.pushes != nil {
		offer.Pushed = p.pushes(p.holds)
	}
	p.convict(p.w.Offer(p.node, offer, true))
	if proves && p.sender != nil && p.sender.Current(p.holds) {
		p.say(step, func() error { return p.w.Proof(p.node, &wire.Proof{Proof: st.Root[:]}) })
	}
}

func (p *peer) Distance() time.Duration { return 0 }

func (p *peer) Quiet() bool { return p.quiet }

func (p *peer) Room() int { return wire.SetBudget(network.Genesis) }

func (p *peer) Send(m wire.Message) {
	pull := m.(*wire.Pull)
	for _, row := range pull.Rows {
		p.whole += row.Whole.Len()
	}
	find := func(id set.RowID, origins set.Bitmap) []*set.Segment { return p.holds.Row(id).Pick(origins) }
	answer := publish.Answer(pull, find, wire.AnswerBytes(network.Genesis), p.Room())
	if p.answers != nil {
		answer.Segments = p.answers(answer.Segments)
	}
	p.say(p.delay, func() error { return p.w.Segments(p.node, answer) })
}
