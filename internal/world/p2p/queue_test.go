package p2p

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestBulkGoesOneAtATimeAndOnlyWhenNothingElseWaits(t *testing.T) {
	zeros := make([]byte, proof.Size)
	rapid.Check(t, func(t *rapid.T) {
		var q sendQueue
		waiting := map[bool][]wire.Message{} // by whether they are bulk
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				m := rapid.SampledFrom([]wire.Message{&wire.Beat{}, &wire.Proof{Proof: zeros}, &wire.Segments{}}).Draw(t, "message")
				if q.push(m) == nil {
					waiting[Bulk(m.Kind())] = append(waiting[Bulk(m.Kind())], m)
				}
			},
			"write": func(t *rapid.T) {
				run, size := q.take()
				defer q.done(size)
				bulk := len(waiting[false]) == 0
				next := waiting[bulk]
				if bulk && len(run) > 1 || len(run) > len(next) || len(run) == 0 && len(next) > 0 ||
					!slices.EqualFunc(run, next[:len(run)], func(q queued, m wire.Message) bool { return q.message == m }) {
					t.Fatalf("took %v of %v", run, waiting)
				}
				waiting[bulk] = next[len(run):]
			},
		})
	})
}

// The peer reads nothing until the beat is sent, so only the sockets' buffers can hold what is ahead of it.
func TestABeatOvertakesABacklogOfSegments(t *testing.T) {
	const backlog = 1000
	bulk := bulkMessage()
	w := newNetwork(t)
	a, b := w.start(0), w.start(1)
	a.Dial(1)
	link := w.expect(a, Up).Link
	for range backlog {
		link.Send(bulk)
	}
	awaitStall(a)
	link.Send(&wire.Beat{})
	w.expect(b, Up)
	ahead := 0
	for w.expect(b, Received).Message.Kind() != wire.KindBeat {
		ahead += wire.Size(bulk)
	}
	// Without a limit on unsent bytes, Linux takes about 4 MB.
	if t.Logf("%d KB were ahead of the beat", ahead>>10); ahead > 1<<20 {
		t.Error("want under 1 MB")
	}
}

func TestAnyMemberLinksWithAnyOtherBesideTheServices(t *testing.T) {
	for _, pair := range [][2]genesis.Node{{2, 3}, {3, 2}, {0, 2}, {2, 0}} {
		w := newNetwork(t)
		a, b := w.start(pair[0]), w.start(pair[1])
		b.Handle("chain", func(_ genesis.Node, c net.Conn) { c.Close() })
		out, back := w.link(a, b)
		if c, err := a.Open(t.Context(), pair[1], "chain"); (err != nil) != w.genesis.IsRelay(pair[0]) {
			t.Errorf("%v: the service: %v", pair, err)
		} else if err == nil {
			c.Close()
		}
		out.Send(&wire.Beat{})
		back.Send(&wire.Beat{})
		w.expect(a, Received)
		w.expect(b, Received)
	}
}

// awaitStall returns when a host has stopped writing. Returning too soon only makes a test easier.
func awaitStall(h *Host) {
	for written := uint64(0); written != h.Traffic().Links.Out.Load(); time.Sleep(100 * time.Millisecond) {
		written = h.Traffic().Links.Out.Load()
	}
}

func TestAProofThatWasTooEarlyWaitsForNoBacklog(t *testing.T) {
	const backlog = 1000
	w := newNetwork(t)
	a, b := w.start(0), w.start(1)
	link, _ := w.link(a, b)
	const proofs = 3 // no tick has room for the last
	for i := range byte(proofs) {
		link.Send(&wire.Proof{Proof: bytes.Repeat([]byte{i + 1}, proof.Size)})
	}
	bulk := bulkMessage()
	for range backlog {
		link.Send(bulk)
	}
	awaitStall(a)
	time.Sleep(set.DefaultTick)
	for ahead := 0; ; ahead++ {
		if p, ok := w.expect(b, Received).Message.(*wire.Proof); ok && p.Proof[0] == proofs {
			return
		}
		if ahead == backlog {
			t.Fatal("the whole backlog went first")
		}
	}
}

// bulkMessage has 18 KB.
func bulkMessage() wire.Message {
	nonces := make([]int, 60)
	for i := range nonces {
		nonces[i] = i
	}
	return &wire.Segments{Segments: []*set.Segment{fixture.NewNetwork(1, "free").Segment(fixture.Tick, 0, nonces...)}}
}
