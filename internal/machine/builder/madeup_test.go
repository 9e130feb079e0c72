package builder_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/stripe"
	"github.com/tidewater-chain/tidewater/item"
)

// Liars cut an export that has no proof, and send it under the proof of another, with heads and stripes that are spoilt in any way.
func TestMadeUpStripesCoverNothingAndBlameNobodyElse(t *testing.T) {
	s := newStriping(t)
	random, decoder := rand.New(rand.NewPCG(1, 2)), wire.NewDecoder(s.Genesis)
	liars, honest, row := s.bearers[:13], s.bearers[13:], s.Genesis.Tick().At(s.Time())
	proven, unproven := s.Aggregate(s.Segment(row, 1, 1, 2)), s.Aggregate(s.Segment(row, 1, 3, 4))
	for round := range len(liars) * len(honest) {
		liar, to := liars[round%len(liars)], honest[round/len(liars)]
		head, stripes := stripe.Cut(&wire.Export{Cutoff: unproven.Cutoff, Set: unproven.Set}, 1+random.IntN(stripingBuilders))
		messages := []wire.Message{head, &wire.Proof{Proof: proven.Proof}, &wire.StripePull{Stripes: head.Stripes}}
		for i, m := range stripes {
			switch random.IntN(4 * len(stripes)) {
			case 0:
				m = falsify(m).(*wire.Stripe)
			case 1:
				m = wire.NewStripe(m.Data[:random.IntN(len(m.Data))])
			case 2:
				m = stripes[0]
			case 3:
				head.Bytes += random.IntN(5) - 2
			}
			head.Stripes[i], messages = m.Hash, append(messages, m)
			for range random.IntN(3) {
				m.For.Add(random.IntN(stripingBuilders))
			}
		}
		random.Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
		for _, m := range messages {
			if decoded, err := decoder.Decode(wire.Append(nil, m)); err == nil {
				s.Post(to, core.Received{Peer: liar, Message: decoded})
			}
		}
		s.Settle()
	}
	if !slices.ContainsFunc(liars, s.hungUp) || slices.ContainsFunc(honest, s.hungUp) {
		t.Error("no liar was blamed, or an honest bearer was")
	}
	for _, b := range honest {
		if slices.ContainsFunc(stage.Effects[core.Covered](s.Nodes[b]), func(e core.Covered) bool { return len(e.Segments) > 0 }) {
			t.Errorf("builder %d covered something", b)
		}
	}
}

func TestStripesThatNeverMakeAnExportAreFewAndSoonForgotten(t *testing.T) {
	s := newStriping(t)
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	liars, to, before, most := s.bearers[:3], s.bearers[13], heap(), wire.NewDecoder(s.Genesis).MaxSize()
	post := func(liar genesis.Node, n int) {
		head := &wire.Striped{Bytes: most, Stripes: make([]item.Hash, stripingBuilders)}
		var stripes []*wire.Stripe
		for i := range head.Stripes {
			data := make([]byte, head.StripeBytes())
			data[0], data[1], data[2] = byte(liar), byte(n), byte(i)
			stripes = append(stripes, wire.NewStripe(data))
			head.Stripes[i] = stripes[i].Hash
		}
		s.Post(to, core.Received{Peer: liar, Message: head})
		for _, m := range stripes {
			s.Post(to, core.Received{Peer: liar, Message: m})
		}
	}
	for n := range 10 * len(liars) {
		post(liars[n%len(liars)], n)
	}
	s.Settle()
	if held := (heap() - before) / len(liars); held > 4*most+2*wire.MaxStripeBytes {
		t.Errorf("it holds %d bytes for each liar, where a message may have %d", held, most)
	}
	s.Ticks(6)
	for _, n := range s.Nodes {
		n.Effects = nil
	}
	if held := heap() - before; held > most {
		t.Errorf("it still holds %d bytes", held)
	}
	runtime.KeepAlive(s)
}

// A head and a proof cost a liar 131 KB, and name megabytes that honest bearers have brought.
func TestALiarCannotHaveAnHonestExportRebuiltManyTimesAtOnce(t *testing.T) {
	s := newStriping(t)
	s.export(largeExport)
	liar, to := s.bearers[0], s.bearers[1]
	sends := slices.DeleteFunc(stage.Effects[core.Send](s.Nodes[s.dealer]), func(e core.Send) bool { return e.Peer != liar })
	head := slices.IndexFunc(sends, func(e core.Send) bool { return e.Message.Kind() == wire.KindStriped })
	s.Nodes[to].Effects = nil
	for _, e := range slices.Repeat(sends[head:head+2], 30) {
		s.Post(to, core.Received{Peer: liar, Message: e.Message})
	}
	s.Settle()
	if tasks := len(stage.Effects[core.Task](s.Nodes[to])); tasks == 0 || tasks > 2*4 {
		t.Errorf("it rebuilt and checked %d copies", tasks/2)
	}
}
