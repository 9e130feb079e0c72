package sim

import (
	"cmp"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/resubmit"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/proof"
)

// A parked connection is one that a builder keeps for its next call to an heir's process, as package p2p does.
type parked struct {
	to    *process
	until time.Duration
}

// bequeath has a call cost both ends its bytes and its round trips, and a handshake unless a connection is parked. Only an appeal takes time on a line, and a hostile heir takes nothing.
func (p *process) bequeath(offer bequest.Offer) {
	heir, giver, trip := p.hosts[offer.Heir], p.host, p.plan.RoundTrip(p.node, offer.Heir)
	key, ended := bequest.Giver{Seat: p.node}, false
	if p.seats.Roster != nil {
		_, key.Term, _ = p.seats.Roster.Find(p.member.MemberKey)
	}
	leaving := new(tenant)
	end := func(e bequest.Offered) {
		if leaving.moveTo(nil); !ended {
			ended = true
			p.step(e)
		}
	}
	p.later(cmp.Or(offer.Appeal, bequestPatience), func() { end(offer.Failure()) })
	cut := func() bool { return p.plan.Cut(p.node, heir.node, p.now) || p.plan.Cut(heir.node, p.node, p.now) }
	// As in package p2p, an appeal outlasts its patience only while its bytes reach the heir's process.
	sending := false
	var look func()
	look = func() {
		if c := p.plan.Condition(heir.node, p.now); sending && !ended && !c.Killed && !c.Paused && !cut() {
			p.later(time.Second, look)
			return
		}
		end(bequest.Offered{Offer: offer, Failed: true, Stalled: true})
	}
	if offer.Appeal > wire.AppealPatience {
		p.later(wire.AppealPatience, look)
	}
	if cut() {
		return
	}
	handshakes := 1
	if c := p.parked[heir.node]; c.to == heir.process && p.now < c.until {
		handshakes = 0
	}
	delete(p.parked, heir.node)
	listed := handshakes*handshakeLegs*handshakeBytes/2 + len(offer.List())
	p.countOut(heir, listed)
	p.network.start(p.charge(cost.Handshake, handshakes), nothing)
	answer := func(to *process) {
		reply, ok := to.answerList(key, offer.Listed())
		b, outcome := offer.Draw(reply)
		if offer.Appeal > 0 && outcome.Bytes > 0 {
			to.post(giver.actor, trip/2, func() {
				sending = true
				leaving = giver.uplink.carry(listed+outcome.Bytes, func() {
					if ended || giver.process != p || giver.plan.Cut(giver.node, heir.node, giver.now) {
						return
					}
					p.prove(heir.node, b.Proof, func() {
						p.countOut(heir, outcome.Bytes)
						p.later(trip, func() { end(outcome) })
						p.post(heir.actor, trip/2, func() {
							heir.countIn(giver, listed+outcome.Bytes)
							to.later(0, func() { to.step(bequest.Received{From: key, Bequest: b}) })
						})
					})
				})
			})
			return
		}
		if heir.countIn(giver, listed+outcome.Bytes); !ok {
			outcome = offer.Failure()
		}
		finish := func() {
			if ok && p.builder != nil {
				p.park(to)
			}
			p.countOut(heir, outcome.Bytes)
			p.do(func() { end(outcome) })
		}
		to.post(giver.actor, trip/2, func() {
			if outcome.Bytes == 0 {
				finish()
				return
			}
			if p.builder != nil {
				p.do(func() { p.step(bequest.Proving{Heir: heir.node}) })
			}
			p.prove(heir.node, b.Proof, func() {
				p.post(heir.actor, trip/2, func() { to.do(func() { to.step(bequest.Received{From: key, Bequest: b}) }) })
				p.after(trip, finish)
			})
		})
	}
	p.post(heir.actor, time.Duration(handshakes*handshakeLegs+1)*trip/2, func() {
		if to := heir.process; to != nil && to.running() && !heir.plan.HostileAt(heir.node, heir.now) {
			to.network.start(heir.charge(cost.Handshake, handshakes), func() { to.do(func() { answer(to) }) })
		}
	})
}

// answerList is for an heir. With a stopwatch, its next step pays for that.
func (p *process) answerList(from bequest.Giver, list []bequest.Listed) (reply bequest.Answer, ok bool) {
	read := func() { reply, ok = p.builder.Answer(from, list) }
	if p.watch == nil {
		read()
	} else {
		p.watch.stepped += p.watch.time("step", "call", read)
	}
	return reply, ok
}

// prove sends a call's proof in the next turn that the proofs to a node have, as package p2p does.
func (p *process) prove(to genesis.Node, carried proof.Proof, sent func()) {
	p.timer(max(0, p.soonestProof[to]-(p.now-p.started)), func() {
		if p.linking[to] > 0 {
			p.timer(p2p.SpacingMargin, func() { p.prove(to, carried, sent) })
			return
		}
		if !p.admitsProof(to) {
			p.prove(to, carried, sent)
			return
		}
		p.tap.Left(to, &wire.Proof{Proof: carried})
		sent()
	})
}

func (p *process) park(to *process) {
	if p.parked == nil {
		p.parked = map[genesis.Node]parked{}
	}
	p.parked[to.node] = parked{to, p.now + handshakeTimeout/2}
}

// firstResubmission is above the number of any client's request.
const firstResubmission = 1 << 63

// resubmit has a call take its round trips. The sender's proving and the bytes cost nothing, and a hostile relay does not answer.
func (p *process) resubmit(c resubmit.Call) {
	relay, trip := p.hosts[c.Relay], p.plan.RoundTrip(p.node, c.Relay)
	request, err := c.Request(p.standIn)
	e, malformed := resubmit.Parse(p.node, request)
	if err != nil || malformed != nil || p.plan.Cut(p.node, relay.node, p.now) || p.plan.Cut(relay.node, p.node, p.now) {
		return
	}
	arrive := func() {
		if to := relay.process; to != nil && to.running() && !relay.plan.HostileAt(relay.node, relay.now) {
			e.Request = firstResubmission + uint64(len(to.resubmitted))
			to.resubmitted = append(to.resubmitted, func(r *core.Refusal) {
				to.post(p.host.actor, trip/2, func() { p.do(func() { p.step(c.Outcome(resubmit.Reply(r), nil)) }) })
			})
			to.do(func() { to.step(e) })
		}
	}
	p.timer(handshakeLegs*trip/2, func() { p.prove(relay.node, e.Proof, func() { p.post(relay.actor, trip/2, arrive) }) })
}

// bequestPatience is how long a giver waits for an heir that does not answer.
const bequestPatience = 8 * time.Second

// replicaBytes is what a replica takes on a disk.
func replicaBytes(r core.Replica) int {
	w := codec.Measure()
	w.Opening(codec.OpeningOf(r.Input, r.Segments))
	return w.Len() + r.Proof.Size()
}
