package resubmit

import (
	"cmp"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

type (
	// A Call is an effect: prove a bundle, and send it to a relay. Answered follows.
	Call struct {
		Relay  genesis.Node
		Parts  []proof.Part
		Bodies []item.Body
	}
	// Answered is an event at the sender.
	Answered struct {
		Call
		Taken, Refused bool    // neither, if the call failed
		Cause          item.ID // if one item of several had the bundle turned down
	}
)

// MaxBytes bounds a request.
func MaxBytes(g *genesis.Genesis) int {
	return min(item.MaxBundle, g.MostCeiling())*item.MaxSize + g.ProofSizes().Most + 16
}

// Request proves the bundle, and encodes it.
func (c Call) Request(system proof.System) ([]byte, error) {
	bundle, err := system.Bundle(c.Parts)
	w := codec.AppendTo(nil)
	w.Count(len(c.Bodies))
	for _, body := range c.Bodies {
		w.Bytes(body)
	}
	w.Proof(bundle.Proof)
	return w.Buffer(), err
}

// Parse decodes a request. All senders together have the share of one network of clients, which no address is in.
func Parse(from genesis.Node, request []byte) (core.Submitted, error) {
	s := core.Submitted{Source: fair.Source{0, 1<<32 - 1, 0, uint32(from)}, Ack: core.AckLogged}
	r, seen := codec.NewReader(request), map[item.ID]bool{}
	for range r.Count("items", item.MaxBundle, 1) {
		body := r.Body()
		s.Bodies, seen[body.ID()] = append(s.Bodies, body), true
	}
	if s.Proof = r.Proof(); len(seen) == 0 || len(seen) < len(s.Bodies) {
		r.Failf("a bundle has no item, or has one twice")
	}
	return s, r.Finish()
}

// Reply encodes a relay's answer.
func Reply(refusal *core.Refusal) []byte {
	w := codec.AppendTo(nil)
	if w.Bool(refusal == nil); refusal != nil {
		w.Bytes(refusal.Item[:])
	}
	return w.Buffer()
}

// Outcome decodes a reply, unless the call has failed.
func (c Call) Outcome(reply []byte, err error) Answered {
	r := codec.NewReader(reply)
	a := Answered{Call: c, Taken: r.Bool()}
	if a.Refused = !a.Taken; a.Refused {
		a.Cause = r.Hash()
	}
	if cmp.Or(err, r.Finish()) != nil {
		return Answered{Call: c}
	}
	return a
}
