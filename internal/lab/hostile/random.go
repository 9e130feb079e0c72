package hostile

import (
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Messages are drawn by reflection, so a field that is added to one is attacked at once.
var randomAttacks = []*attack{
	randomly("altered", func(d dice) wire.Message { return d.altered(d.remembered()) }),
	randomly("misdirected", dice.remembered),
	// Most kinds of message get it convicted at once, so half are beats, which peers act on first.
	randomly("invented", dice.anything),
	// The others are soon convicted. This one is not, and so goes on for as long as the run.
	randomly("unprovable", func(d dice) wire.Message {
		return d.invented(anyOf(d, d.unprovable()...))
	}),
}

var randomVariants = []*attack{
	// Peers take turns, a tick each, at getting more than beats. So they don't all shut it out within seconds.
	randomly("invented-in-turns", func(d dice) wire.Message {
		if int(d.cfg.tick().At(d.now.Wall))%inventedTurns != d.peer%inventedTurns {
			return d.invented(blanks[0])
		}
		return d.anything()
	}),
}

func (d dice) anything() wire.Message { return d.invented(anyOf(d, blanks[0], anyOf(d, blanks...))) }

func (d dice) unprovable() []wire.Message {
	if d.cfg.isBuilder() && d.cfg.Plan.IsBuilder(d.peer) {
		return []wire.Message{new(wire.Beat), new(wire.Want)}
	}
	if d.cfg.Plan.IsBuilder(d.peer) {
		return []wire.Message{new(wire.Beat)}
	}
	return []wire.Message{new(wire.Beat), new(wire.Pull)}
}

var blanks = []wire.Message{
	new(wire.Beat), new(wire.Offer), new(wire.Proof), new(wire.Pull), new(wire.Segments),
	new(wire.NoticePull), new(wire.Notice), new(wire.Inquiry), new(wire.Verdict), new(wire.Have), new(wire.Want), new(wire.Export), new(wire.News),
}

const (
	// A drawn message goes before or after about one honest message in so many.
	drawnEvery = 4
	// inventedTurns is how many groups of peers take turns.
	inventedTurns = 8
	// rememberedMessages bounds the stock of true messages to draw from.
	rememberedMessages = 64
	// maxDrawnLength bounds a drawn list. Size is the business of other kinds.
	maxDrawnLength = 4
	// wellFormedTries bounds the draws for one message.
	wellFormedTries = 8
)

// memory is a sample of what the node has sent and heard.
type memory struct {
	messages []wire.Message
	segments []*set.Segment
}

// dice draws one node's messages for one peer.
type dice struct {
	*traitor
	peer genesis.Node
}

func randomly(name string, draw func(dice) wire.Message) *attack {
	return &attack{
		name: name,
		restore: func(t *traitor, l *link, message wire.Message) wire.Message {
			dice{t, l.peer}.remember(message)
			return message
		},
		rewrite: func(t *traitor, l *link, message wire.Message) wire.Message {
			d := dice{t, l.peer}
			d.remember(message)
			if d.random.IntN(drawnEvery) != 0 {
				return message
			}
			drawn := d.wellFormed(draw)
			if d.random.IntN(2) == 0 {
				message, drawn = drawn, message
			}
			t.send(l, message)
			return drawn
		},
		intrude: func(in *intrusion) intruder { return babbler{in, draw} },
	}
}

// A babbler sends a stranger about a message a tick.
type babbler struct {
	*intrusion
	draw func(dice) wire.Message
}

func (b babbler) hear(message wire.Message) { dice{b.traitor, b.peer}.remember(message) }

func (b babbler) move() {
	if b.random.IntN(int(b.cfg.tick().Length()/raidPoll)) == 0 {
		b.say(dice{b.traitor, b.peer}.wellFormed(b.draw))
	}
}

// wellFormed draws until the decoder takes the result.
func (d dice) wellFormed(draw func(dice) wire.Message) wire.Message {
	decoder := wire.NewDecoder(d.cfg.Node.Genesis)
	for range wellFormedTries {
		message := draw(d)
		if p, ok := message.(*wire.Proof); ok && len(p.Proof) > 0 && len(p.Proof) == len(d.honest.Proof) {
			return p // the simulator's proofs are short, and have no encoding
		}
		if decoded, err := decoder.Decode(wire.Append(nil, message)); err == nil {
			return decoded
		}
	}
	return plainBeat(d.now.Wall)
}

func anyOf[T any](d dice, choices ...T) T { return choices[d.random.IntN(len(choices))] }

// sample keeps a value, in place of any other once there are enough.
func sample[T any](d dice, kept []T, value T) []T {
	if len(kept) < rememberedMessages {
		return append(kept, value)
	}
	kept[d.random.IntN(len(kept))] = value
	return kept
}

func (d dice) remember(message wire.Message) {
	d.memory.messages = sample(d, d.memory.messages, message)
	if m, ok := message.(*wire.Segments); ok && len(m.Segments) > 0 {
		d.memory.segments = sample(d, d.memory.segments, anyOf(d, m.Segments...))
	}
}

func (d dice) remembered() wire.Message {
	if len(d.memory.messages) == 0 {
		return plainBeat(d.now.Wall)
	}
	return anyOf(d, d.memory.messages...)
}

// invented returns a message of the same type as like, with every field drawn.
func (d dice) invented(like wire.Message) wire.Message {
	v := reflect.New(reflect.TypeOf(like).Elem())
	d.fill(v.Elem())
	return d.mended(v.Interface().(wire.Message))
}

// altered returns a copy of a message with one thing in it drawn anew.
func (d dice) altered(message wire.Message) wire.Message {
	v := reflect.New(reflect.TypeOf(message).Elem())
	v.Elem().Set(reflect.ValueOf(message).Elem())
	d.alter(v.Elem())
	return d.mended(v.Interface().(wire.Message))
}

// mended puts right what would make nearly every drawn offer or beat malformed.
func (d dice) mended(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.Offer:
		m.Rows = slices.Clone(m.Rows)
		sortRows(m)
		for i, row := range m.Rows {
			m.Rows[i].Printed = row.Printed.And(row.Added)
			m.Rows[i].Prints = make([]set.Print, m.Rows[i].Printed.Len())
			copy(m.Rows[i].Prints, row.Prints)
		}
	case *wire.Beat:
		m.Hearsay = m.Hearsay[:min(len(m.Hearsay), wire.MaxHearsay)]
	}
	return message
}

// alter copies each list on its way down, because messages are shared.
func (d dice) alter(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct && v.NumField() > 0 && v.Type() != reflect.TypeFor[set.Set]():
		d.alter(v.Field(d.random.IntN(v.NumField())))
	case v.Kind() == reflect.Slice && v.Len() > 0 && v.Type() != reflect.TypeFor[set.Bitmap]() && d.random.IntN(4) > 0:
		v.Set(reflect.AppendSlice(reflect.Zero(v.Type()), v))
		d.alter(v.Index(d.random.IntN(v.Len())))
	default:
		d.fill(v)
	}
}

func (d dice) fill(v reflect.Value) {
	if !v.CanSet() {
		return
	}
	if known := d.plausible(v.Interface()); known != nil {
		v.Set(reflect.ValueOf(known))
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		v.SetBool(d.random.IntN(2) == 0)
	case v.CanInt():
		v.SetInt(d.near(0, 1))
	case v.CanUint():
		v.SetUint(uint64(d.near(0, 1)))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		d.fill(v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			d.fill(v.Field(i))
		}
	case kind == reflect.Slice:
		n := d.random.IntN(maxDrawnLength + 1)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			d.fill(v.Index(i))
		}
	}
}

// plausible draws a value of like's type that a peer will look at twice, or returns nil for a plain type.
func (d dice) plausible(like any) any {
	switch like.(type) {
	case genesis.Node:
		return d.random.IntN(d.cfg.Node.Genesis.Nodes())
	case uint32:
		return min(uint32(d.near(0, 1)), wire.Unlimited)
	case item.Time:
		return item.Time(d.near(int64(d.now.Wall), int64(item.Time(0).Add(d.cfg.tick().Length()))))
	case time.Duration:
		return time.Duration(d.near(0, int64(d.cfg.tick().Length())))
	case set.Tick:
		return set.Tick(d.near(int64(d.cfg.tick().At(d.now.Wall)), 1))
	case set.Bitmap:
		var b set.Bitmap
		width := origins(d.cfg.Node)
		for range anyOf(d, 0, 1, 3, width) {
			b.Add(d.random.IntN(width))
		}
		return b
	case proof.Proof:
		return d.honest.Proof
	case set.Set:
		return must(set.Of(d.plausible((*set.Segment)(nil)).(*set.Segment)))
	case *set.Segment:
		if len(d.memory.segments) > 0 && d.random.IntN(4) > 0 {
			return anyOf(d, d.memory.segments...)
		}
		return set.Stub(cellOf(d.cfg.Node, d.cfg.tick().At(d.now.Wall), 0), item.Hash{1})
	}
	return nil
}

// near draws a number that is mostly a few steps from centre, and otherwise far off or at the end of its range.
func (d dice) near(centre, step int64) int64 {
	if d.random.IntN(8) == 0 {
		return anyOf[int64](d, math.MinInt64, -1, 0, math.MaxInt64)
	}
	steps := anyOf[int64](d, 1, 3, 3, 300)
	return centre + step*(d.random.Int64N(2*steps+1)-steps)
}
