package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// inFlight messages can be on their way to the subject. A catch-up's are the most.
const inFlight = 256

// peer plays one of the subject's neighbours, over a real link. What it holds
// at each tick follows from its routes, so it needs no pool and no prover.
type peer struct {
	*stage
	self       genesis.Node
	host       *p2p.Host
	dials      bool // or else it waits to be dialled
	subscribes bool
	routes     []route
	feeds      []genesis.Node // a builder's, in order
	vouchersBy set.Bitmap
	view       *view // of the subject's set

	link     *p2p.Link
	outbox   chan letter
	sender   *publish.Sender
	heard    wire.Beat // the subject's latest
	heardAt  time.Time
	offersIn uint64
	unproved set.Statement
	imported *wire.Export // the subject's, until its proof comes
}

// A letter is a message on its way. The whole round trip is spent in this one
// direction, which the subject cannot tell from half in each.
type letter struct {
	message wire.Message
	due     time.Time
}

// run plays the peer until ctx ends or the subject does something wrong.
func (p *peer) run(ctx context.Context) error {
	next := set.DefaultCadence.At(now()) + 1
	tick, folded := time.NewTimer(until(p.tickTime(next))), time.NewTimer(time.Hour)
	folded.Stop()
	var offeredOn *p2p.Link
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-tick.C:
			if p.tick(ctx, next) {
				offeredOn = p.link
				folded.Reset(foldTime)
			}
			next = max(next+1, set.DefaultCadence.At(now().Add(-p.world.phases[p.self]))+1)
			tick.Reset(until(p.tickTime(next)))
		case <-folded.C:
			if p.link == offeredOn {
				p.send(ctx, &wire.Proof{Proof: fixture.Forge(p.genesis.SetupSecret, p.world.network, p.unproved)})
			}
		case e := <-p.host.Events():
			if err := p.handle(ctx, e); err != nil {
				return fmt.Errorf("%s: %w", p.genesis.Describe(p.self), err)
			}
		}
	}
}

func now() item.Time                  { return item.TimeOf(time.Now()) }
func until(t item.Time) time.Duration { return time.Until(time.UnixMilli(int64(t))) }

func (p *peer) tickTime(t set.Tick) item.Time {
	return set.DefaultCadence.Start(t).Add(p.world.phases[p.self])
}

func (p *peer) send(ctx context.Context, m wire.Message) {
	select {
	case p.outbox <- letter{m, time.Now().Add(roundTrip(p.self, p.subject))}:
	case <-ctx.Done():
	}
}

// carry delivers the outbox, until ctx ends.
func carry(ctx context.Context, outbox <-chan letter, link *p2p.Link) {
	for {
		select {
		case l := <-outbox:
			time.Sleep(time.Until(l.due))
			link.Send(l.message)
		case <-ctx.Done():
			return
		}
	}
}

// tick reports whether it made an offer or an export, which a proof must follow.
func (p *peer) tick(ctx context.Context, t set.Tick) bool {
	if p.link == nil {
		if p.dials {
			p.host.Dial(p.subject)
		}
		return false
	}
	p.beat(ctx)
	at := p.tickTime(t)
	if !p.genesis.IsRelay(p.self) {
		return p.exports && p.export(ctx, at)
	}
	if !p.heard.Subscribed {
		return false
	}
	held := p.holds(at)
	offer := p.sender.Offer(held, at, wire.SetBudget(p.genesis)*3/4, nil)
	offer.Pushed = publish.Pushed(offer, held, nil, publish.PushBytes(p.genesis.IsRelay(p.subject)), p.view.origins)
	p.unproved = held.Statement(at)
	p.send(ctx, offer)
	return p.sender.Current(held)
}

func (p *peer) beat(ctx context.Context) {
	beat := &wire.Beat{Time: now(), Offers: p.offersIn, Wanted: true, Subscribed: p.subscribes}
	if p.heard.Time != 0 {
		beat.Echo, beat.Held = p.heard.Time, time.Since(p.heardAt)
	}
	if !p.genesis.IsRelay(p.subject) {
		beat.Routes = p.vouchersBy
	}
	if !p.genesis.IsRelay(p.self) && !p.genesis.IsRelay(p.subject) {
		p.vouch(ctx, beat)
	}
	p.send(ctx, beat)
}

// holds returns the segments that have reached this peer by a time, and not expired.
func (p *peer) holds(at item.Time) set.Set {
	var rows []*set.Row
	for t := p.world.oldest(at); t <= set.DefaultCadence.At(at); t++ {
		row := p.world.part(set.RowID{Tick: t, Shard: p.genesis.Seat(p.self).Shard}, at, func(origin genesis.Node) time.Duration { return p.routes[origin].took })
		if row != nil {
			rows = append(rows, row)
		}
	}
	return must(set.FromRows(rows))
}

func (p *peer) handle(ctx context.Context, e p2p.Event) error {
	switch e.Kind {
	case p2p.Up:
		outbox := make(chan letter, inFlight)
		p.link, p.outbox = e.Link, outbox
		p.tasks.Go(func() { carry(ctx, outbox, e.Link) })
		p.beat(ctx)
	case p2p.Down:
		if !p.patient {
			return fmt.Errorf("the link went down: %w", e.Err)
		}
		p.link, p.heard, p.offersIn, p.imported, p.sender = nil, wire.Beat{}, 0, nil, p.newSender()
		p.view.rows, p.view.pending = make(map[set.RowID]viewRow), nil
	case p2p.Received:
		return p.receive(ctx, e.Message)
	}
	return nil
}

func (p *peer) newSender() *publish.Sender {
	return publish.NewSender(set.Salt{byte(p.self), byte(p.self >> 8)})
}

func (p *peer) receive(ctx context.Context, message wire.Message) error {
	switch m := message.(type) {
	case *wire.Beat:
		if p.heard, p.heardAt = *m, time.Now(); !m.Subscribed {
			p.sender = p.newSender()
		}
	case *wire.Pull:
		p.send(ctx, publish.Answer(m, p.find, wire.AnswerBytes(p.genesis), wire.SetBudget(p.genesis)))
	case *wire.Offer:
		p.offersIn, p.imported = p.offersIn+1, nil
		p.view.offered(m)
		if pull := p.view.pull(m, p.takes); pull != nil {
			p.send(ctx, pull)
		}
		return p.view.delivered(m.Pushed)
	case *wire.Segments:
		return p.view.answered(m)
	case *wire.Export:
		p.imported = m
	case *wire.Proof:
		if export := p.imported; export != nil {
			p.imported = nil
			return p.checkExport(export, m.Proof)
		}
		return p.view.proved(m.Proof, now())
	case *wire.Have, *wire.Vouchers, *wire.SecretPull, *wire.Secret:
	case *wire.Want:
		if !p.patient {
			return errors.New("the subject has missed segments, and asks for them")
		}
	default:
		return errors.New("the subject sent an unexpected " + message.Kind().String())
	}
	return nil
}

// takes reports whether the subject is the first to offer this peer an origin's segments.
func (p *peer) takes(origin genesis.Node) bool { return p.routes[origin].lastHop == p.subject }

func (p *peer) find(id set.RowID, origins set.Bitmap) []*set.Segment {
	return p.world.row(id).Pick(origins)
}
