package builder_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/stripe"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const stripingRelays, stripingBuilders = 8, 40

// striping is a network in which relay 0's segments have no way but its builder's exports, and some builders spoil the stripes that they bear.
type striping struct {
	*stage.Stage
	t       *testing.T
	dealer  genesis.Node
	bearers []genesis.Node
	spoil   map[genesis.Node]func(*wire.Stripe) wire.Message
	nonce   int
}

func newStriping(t *testing.T) *striping {
	n := fixture.NewChain(stripingRelays, stripingBuilders, 0)
	n.Genesis.Shards, n.Genesis.SegmentItems, n.Genesis.RatedItemsPerS = 2, 4000, 50_000
	s := &striping{Stage: stage.New(n), t: t, dealer: overlay.NewLayout(n.Genesis).Home(0), spoil: map[genesis.Node]func(*wire.Stripe) wire.Message{}}
	for b := stripingRelays; b < n.Genesis.Nodes(); b++ {
		if b != s.dealer {
			s.bearers = append(s.bearers, b)
		}
	}
	s.Ticks(8)
	s.Intercept = func(from genesis.Node, effect core.Effect) core.Effect {
		send, _ := effect.(core.Send)
		switch m := send.Message.(type) {
		case *wire.Have:
			return nil
		case *wire.Offer, *wire.Proof:
			if from == 0 && send.Peer != s.dealer {
				return nil
			}
		case *wire.Stripe:
			if spoil := s.spoil[from]; spoil != nil {
				if send.Message = spoil(m); send.Message == nil {
					return nil
				}
				return send
			}
		}
		return effect
	}
	return s
}

func swallow(*wire.Stripe) wire.Message { return nil }

func falsify(m *wire.Stripe) wire.Message {
	data := slices.Clone(m.Data)
	data[0] ^= 1
	return wire.NewStripe(data)
}

// bundle makes so many items.
func (s *striping) bundle(items int) (bodies []item.Body) {
	for range items {
		s.nonce++
		bodies = append(bodies, s.Body(s.nonce))
	}
	return bodies
}

// export has relay 0 accept some items. It returns their bytes, and how long the last builder had to wait after the dealer's export left.
func (s *striping) export(items int) (size int, waited time.Duration) {
	s.t.Helper()
	for _, n := range s.Nodes {
		n.Effects = nil
	}
	var last item.Body
	for bodies := range slices.Chunk(s.bundle(items), 500) {
		var parts []proof.Part
		for _, body := range bodies {
			parts, size, last = append(parts, s.Part(body)), size+len(body), body
		}
		s.Post(0, core.Submitted{Request: uint64(s.nonce + size), Bodies: bodies, Proof: fixture.Must(s.Prover.Bundle(parts)).Proof})
	}
	lacks := func(b genesis.Node) bool {
		return !slices.ContainsFunc(stage.Effects[core.Covered](s.Nodes[b]), func(e core.Covered) bool {
			return slices.ContainsFunc(e.Segments, func(segment *set.Segment) bool { return bytes.HasSuffix(segment.Bodies(), last) })
		})
	}
	for end := s.Time().Add(8 * set.DefaultTick); slices.ContainsFunc(s.bearers, lacks); s.Pass(5 * time.Millisecond) {
		if s.Time() > end {
			s.t.Fatal("some builder lacks the items")
		}
		if s.sent(s.dealer) > 0 {
			waited += 5 * time.Millisecond
		}
	}
	return size, waited
}

// sent counts the bytes of items and stripes that a builder has sent.
func (s *striping) sent(b genesis.Node) (n int) {
	for _, send := range stage.Effects[core.Send](s.Nodes[b]) {
		n += wire.Split(send.Message).Bodies
	}
	return n
}

func (s *striping) anySent(kind wire.Kind) bool {
	return slices.ContainsFunc(s.Nodes, func(n *stage.Node) bool {
		return slices.ContainsFunc(stage.Effects[core.Send](n), func(e core.Send) bool { return e.Message.Kind() == kind })
	})
}

func (s *striping) hungUp(on genesis.Node) bool {
	return slices.ContainsFunc(s.Nodes, func(n *stage.Node) bool {
		return slices.ContainsFunc(stage.Effects[core.Hangup](n), func(e core.Hangup) bool { return e.Peer == on && e.Guilty })
	})
}

const largeExport = 1900 // items, which have 570 KB

func TestAnOrdinaryExportMakesOneHop(t *testing.T) {
	s := newStriping(t)
	if s.export(largeExport / 2); s.anySent(wire.KindStripe) {
		t.Error("it went in stripes")
	}
}

func TestALargeExportWaitsForNoThirdOfItsBearers(t *testing.T) {
	s := newStriping(t)
	for i, b := range s.bearers[:13] {
		s.spoil[b] = []func(*wire.Stripe) wire.Message{swallow, falsify}[i%2]
	}
	size, waited := s.export(largeExport)
	if s.anySent(wire.KindStripePull) || waited > set.DefaultTick/5 {
		t.Errorf("it took %v, and was asked for: %v", waited, s.anySent(wire.KindStripePull))
	}
	for b := stripingRelays; b < len(s.Nodes); b++ {
		if sent := s.sent(b); sent > size*8/5 || s.hungUp(b) {
			t.Errorf("builder %d sent %d bytes for %d, or was blamed", b, sent, size)
		}
	}
}

func TestALargeExportArrivesThoughEveryBearerFails(t *testing.T) {
	s := newStriping(t)
	for _, b := range s.bearers {
		s.spoil[b] = swallow
	}
	size, waited := s.export(largeExport)
	if sent := s.sent(s.dealer); waited > set.DefaultTick/2 || sent > len(s.bearers)*size*101/100 {
		t.Errorf("it took %v, and the dealer sent %d bytes for %d", waited, sent, size)
	}
}

func TestADealerGivesABuilderNoMoreThanACopy(t *testing.T) {
	s := newStriping(t)
	size, _ := s.export(largeExport)
	before := s.sent(s.dealer)
	for _, send := range stage.Effects[core.Send](s.Nodes[s.dealer]) {
		if head, ok := send.Message.(*wire.Striped); ok {
			s.Post(s.dealer, core.Received{Peer: s.bearers[0], Message: &wire.StripePull{Stripes: head.Stripes}})
		}
	}
	if s.Settle(); s.sent(s.dealer)-before < size || s.sent(s.dealer)-before > size*101/100 {
		t.Errorf("39 pulls of all stripes got %d bytes of an export of %d", s.sent(s.dealer)-before, size)
	}
}

func TestBuildersThatBringNothingSoonGetNothingBorne(t *testing.T) {
	s := newStriping(t)
	junk, liars, honest := wire.NewStripe(make([]byte, 100<<10)), s.bearers[:13], s.bearers[13:]
	for b := range stripingBuilders {
		junk.For.Add(b)
	}
	flood := func() (borne int) {
		s.Nodes[honest[0]].Effects = nil
		for _, liar := range slices.Repeat(liars, 3) {
			s.Post(honest[0], core.Received{Peer: liar, Message: junk})
		}
		s.Ticks(1)
		return s.sent(honest[0])
	}
	const line = 125e6 / 2 // in a tick
	for tick := range 10 {
		if borne := flood(); tick == 0 && borne == 0 || borne > line*0.6 || tick > 7 && borne > 0 {
			t.Errorf("in tick %d it passed on %d bytes", tick, borne)
		}
	}
	if s.export(largeExport); s.sent(honest[0]) == 0 {
		t.Error("it then bore nothing for an honest dealer")
	}
}

func TestBearersCannotBeAimedAtOneBuilder(t *testing.T) {
	s := newStriping(t)
	junk, liars, bearer, victim := wire.NewStripe(make([]byte, 300<<10)), s.bearers[:13], s.bearers[13], s.bearers[14]
	junk.For.Add(victim - stripingRelays)
	s.Nodes[bearer].Effects = nil
	const ticks, line = 4, 125e6 / 2 // in a tick
	for range ticks {
		for _, liar := range slices.Repeat(liars, 3) {
			s.Post(bearer, core.Received{Peer: liar, Message: junk})
		}
		s.Ticks(1)
	}
	if all := s.sent(bearer) * len(s.bearers); all == 0 || all > ticks*line/2 {
		t.Errorf("all bearers would send it %d bytes in %d ticks", all, ticks)
	}
}

func TestAGatewaysBuilderEarnsItsCredit(t *testing.T) {
	s := newStriping(t)
	for n := range 20 { // of which it may owe 15
		if s.export(largeExport); s.anySent(wire.KindStripePull) || !s.anySent(wire.KindStripe) {
			t.Fatalf("export %d was not borne", n)
		}
		s.Ticks(2)
	}
}

func TestOnlyTheDealerIsBlamedForItsStripes(t *testing.T) {
	for name, deal := range map[string]func(*wire.Export) (*wire.Striped, []*wire.Stripe){
		"another set": func(e *wire.Export) (*wire.Striped, []*wire.Stripe) {
			return stripe.Cut(&wire.Export{Cutoff: e.Cutoff}, 3)
		},
		"no export": func(e *wire.Export) (*wire.Striped, []*wire.Stripe) {
			head, stripes := stripe.Cut(e, 3)
			stripes[0] = falsify(stripes[0]).(*wire.Stripe)
			head.Stripes[0] = stripes[0].Hash
			return head, stripes
		},
	} {
		s := newStriping(t)
		a := s.Aggregate(s.Segment(s.Genesis.Tick().At(s.Time()), 1, 1, 2))
		head, stripes := deal(&wire.Export{Cutoff: a.Cutoff, Set: a.Set})
		to, bearer := s.bearers[0], s.bearers[1]
		s.Post(to, core.Received{Peer: bearer, Message: stripes[0]})
		s.Post(to, core.Received{Peer: s.dealer, Message: head})
		s.Post(to, core.Received{Peer: s.dealer, Message: &wire.Proof{Proof: a.Proof}})
		s.Post(to, core.Received{Peer: bearer, Message: stripes[2]})
		if s.Settle(); !s.hungUp(s.dealer) || s.hungUp(bearer) {
			t.Errorf("%s: the dealer was blamed: %v; the bearer: %v", name, s.hungUp(s.dealer), s.hungUp(bearer))
		}
	}
}
