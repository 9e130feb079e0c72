package hostile

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var garbageAttacks = []*attack{
	{name: "repeated-pulls", deaf: true, rewrite: ignoreAll, eachTick: pullAgain},
	{name: "malformed", eachTick: sendMalformed},
	{name: "oversized", eachTick: sendOversized},
	{name: "too-often", rewrite: stutter},
	{name: "out-of-turn", eachTick: sendUnasked},
	{name: "extreme-values", eachTick: sendExtremes},
}

// barrage is how many times a message is repeated: enough to hurt, if a peer lets it.
const barrage = 100

// pullAgain asks over and over for all that the peer has offered lately.
func pullAgain(t *traitor, l *link) {
	beat(t, l)
	pull := t.cfg.pull(slices.Clone(l.offered))
	for range barrage {
		t.send(l, pull)
	}
}

func stutter(t *traitor, l *link, message wire.Message) wire.Message {
	if _, ok := message.(*wire.Beat); ok {
		for range barrage {
			t.send(l, message)
		}
	}
	return message
}

func (t *traitor) sendOneOf(l *link, messages ...wire.Message) {
	t.send(l, messages[t.random.IntN(len(messages))])
}

func only(origin int) (b set.Bitmap) {
	b.Add(origin)
	return b
}

// sendMalformed sends what the encoder will write, but no decoder should read.
func sendMalformed(t *traitor, l *link) {
	now, outside := t.cfg.tick().At(t.now.Wall), only(len(t.cfg.Node.Genesis.Relays)+64)
	t.sendOneOf(l,
		&wire.Proof{Proof: make(proof.Proof, 1000)},
		&wire.Offer{Rows: []wire.RowChange{removal(rowOf(t.cfg.Node, now)), removal(rowOf(t.cfg.Node, now-1))}},
		&wire.Offer{Rows: []wire.RowChange{bluff(rowOf(t.cfg.Node, now), outside)}},
		&wire.Pull{Rows: []wire.RowPull{{RowID: rowOf(t.cfg.Node, now), Whole: outside}}},
	)
}

func sendOversized(t *traitor, l *link) {
	rows := make([]wire.RowPull, 8*wire.MaxRows)
	for i := range rows {
		rows[i].Tick = set.Tick(i)
	}
	t.sendOneOf(l, &wire.Proof{Proof: make(proof.Proof, 64*proof.Size)}, &wire.Pull{Rows: rows})
}

// sendUnasked sends well-formed messages that answer nothing.
func sendUnasked(t *traitor, l *link) {
	stub := set.Stub(set.Name{Tick: t.cfg.tick().At(t.now.Wall)}, item.Hash{1})
	if t.honest.Proof != nil && l.peer%2 == 0 {
		t.send(l, &wire.Proof{Proof: t.honest.Proof})
	}
	for range 2 { // the first may pass for an answer
		t.send(l, &wire.Segments{Segments: []*set.Segment{stub}})
	}
}

// sendExtremes looks for arithmetic that overflows, with the most that the decoder lets through.
func sendExtremes(t *traitor, l *link) {
	extreme := []int64{math.MinInt64, -1, 1, math.MaxInt64}[t.random.IntN(4)]
	row := rowOf(t.cfg.Node, min(max(set.Tick(extreme), 0), codec.MaxTick))
	t.send(l, &wire.Beat{Time: item.Time(extreme), Echo: item.Time(^extreme), Held: math.MaxInt64, Offers: math.MaxUint64, Wanted: true, Subscribed: true})
	if !t.cfg.Plan.IsBuilder(l.peer) {
		t.send(l, &wire.Pull{Rows: []wire.RowPull{{RowID: row, Whole: only(0), Stubs: only(0)}}})
	} else if cells := []wire.Cells{{RowID: row, Origins: only(0)}}; t.cfg.isBuilder() {
		t.send(l, &wire.Want{Rows: cells})
		t.sendOneOf(l, &wire.Have{Rows: cells, Gone: cells}, &wire.Export{Cutoff: item.Time(extreme)})
	}
	if !t.cfg.isBuilder() {
		t.send(l, &wire.Offer{Salt: l.salt, Cutoff: item.Time(extreme), Rows: []wire.RowChange{bluff(row, only(0))}})
	}
}
