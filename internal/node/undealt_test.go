package node

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/proof"
)

// asIfDealt has a builder count some relays' pieces as kept, though it sends them nowhere. So it shows relays the notices of batches that only it has.
func asIfDealt(pretends func(relay genesis.Node) bool) func(*Options) {
	return func(o *Options) {
		o.Services = func(h backbone.Host) backbone.Host { return pretendingHost{h, pretends} }
	}
}

type pretendingHost struct {
	backbone.Host
	pretends func(relay genesis.Node) bool
}

func (h pretendingHost) Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error) {
	if service == deposit.Service && h.pretends(peer) {
		near, far := net.Pipe()
		go discardPieces(far)
		return near, nil
	}
	return piecesHost{h.Host, func(bool) bool { return !h.pretends(peer) }}.Open(ctx, peer, service)
}

// discardPieces says that it has kept each piece, and has none when it is asked.
func discardPieces(c net.Conn) {
	defer c.Close()
	type header struct {
		Height     uint64
		Part       uint16
		Wanted     bool
		From, Size uint32
	}
	for request := (header{}); binary.Read(c, binary.BigEndian, &request) == nil; {
		var answer header
		if size, _ := io.CopyN(io.Discard, c, int64(request.Size)); size > 0 {
			answer.Height = request.Height
		}
		if binary.Write(c, binary.BigEndian, answer) != nil {
			return
		}
	}
}

// leaveOneWitness stops relays 1 and 2 as if each had taken every piece first. So relay 0 goes on getting notices, and no batch is witnessed.
func (j *jury) leaveOneWitness() {
	j.down(juryBuilder)
	var gone atomic.Bool
	j.apis[juryBuilder], j.stops[juryBuilder] = j.start(juryBuilder, vfs.Default, asIfDealt(func(relay genesis.Node) bool { return relay != 0 && gone.Load() }))
	j.awaitFile(j.apis[juryBuilder], j.awaitHeight(j.apis[juryBuilder], 0)+2)
	gone.Store(true)
	j.down(1, 2)
}

// awaitDecided returns the height of the first batch that has any item. It need not be final.
func (w *network) awaitDecided(builder *client.Node) (height uint64) {
	w.t.Helper()
	w.eventually("the item's batch", func(ctx context.Context) error {
		for e := range builder.Follow(ctx, client.FromOldest) {
			if e.Decided != nil && e.Decided.Items > 0 {
				height = e.Decided.Height
				break
			}
		}
		return ctx.Err()
	})
	return height
}

func TestAReplicatedItemOutlivesABatchThatWasNeverDealt(t *testing.T) {
	j := newJury(t)
	j.down(1, 2)
	relay, body := j.apis[0], j.liveBody(1)
	j.place(relay, body)
	undealt := j.awaitDecided(j.apis[juryBuilder])
	if s := j.awaitTicks(0, 8); s.Height >= undealt || s.Items != 1 {
		t.Errorf("batch %d is on no disk but its builder's, and the relay has notice %d and %d items", undealt, s.Height, s.Items)
	}
	j.down(juryBuilder)
	j.wipe(juryBuilder)
	j.up(1, 2, juryBuilder)
	j.awaitFinal(j.apis[juryBuilder], body.ID())
	if told, served := j.heightOf(relay, body), j.heightOf(j.apis[juryBuilder], body); told != served {
		t.Errorf("the relay says that the item is in batch %d, and the builder that it is in %d", told, served)
	}
	if c := j.awaitTicks(0, 0).Chain; c.LostHeight != 0 || c.LostUntil != 0 {
		t.Errorf("the chain has given up batch %d, and bars items until %d", c.LostHeight, c.LostUntil)
	}
}

// One builder of four shows relays the notice. It comes back with no batch, which to the others is the same as keeping the batch back.
func TestNoItemIsToldAsIncludedInALostBatchWhoseNoticeWasLeaked(t *testing.T) {
	const relays, builders, hostile = 3, 4, 6
	w := networkOf(t, fixture.NewChain(relays, builders, time.Second))
	var apis [relays + builders]*client.Node
	var stops [relays + builders]func()
	var undealt atomic.Bool
	for n := range apis {
		pieces := withPieces(func(bool) bool { return !undealt.Load() })
		if n == hostile {
			pieces = asIfDealt(func(genesis.Node) bool { return undealt.Load() })
		}
		apis[n], stops[n] = w.start(n, vfs.NewMem(), pieces)
	}
	w.awaitLaunch(apis[:]...)
	undealt.Store(true)
	relay, body := apis[0], w.liveBody(1)
	w.place(relay, body)
	lost := w.awaitDecided(apis[relays])
	w.awaitHeight(relay, lost)
	for n := relays; n < len(apis); n++ {
		stops[n]()
	}
	for n := relays; n < len(apis); n++ {
		apis[n], _ = w.start(n, w.wipe(n))
	}

	tip := w.awaitHeight(relay, 0)
	w.awaitStatus("later final batches", relay, func(s client.Status) bool { return witnessedBy(s) >= tip+10 })
	story, err := relay.Story(t.Context(), body.ID())
	served, _ := apis[relays].Story(t.Context(), body.ID())
	if story.Final && (story.State != served.State || story.Height != served.Height) {
		t.Errorf("batch %d is gone. The relay says %+v, and a builder %+v", lost, story, served)
	}
	knownbug.Expect(t, 905, !story.Final, "the item's relay has kept its disk, no batch that anybody has includes the item, and the relay says %+v, %v", story, err)
}

// awaitingTwoNewcomers runs a relay and a builder, and returns a request that seats two more relays. They will be most of the builder's group.
func awaitingTwoNewcomers(t *testing.T, interval time.Duration) (*jury, *roster.Request) {
	n := fixture.NewChain(3, 1, interval)
	newcomers := []roster.Change{{Node: 1, Member: n.Genesis.Relays[1]}, {Node: 2, Member: n.Genesis.Relays[2]}}
	clear(n.Genesis.Relays[1:])
	n.ID, n.Prover = n.Genesis.Network(), fixture.Must(proof.NewStandIn(n.Genesis)).Unmetered()
	j := &jury{network: networkOf(t, n)}
	j.up(0, juryBuilder)
	j.awaitFile(j.apis[juryBuilder], 1)
	q := &roster.Request{Network: n.ID, Changes: newcomers}
	q.Sign(fixture.Key(juryBuilder).Signer())
	for _, c := range newcomers {
		q.Accept(fixture.Key(c.Node))
	}
	return j, q
}

func (j *jury) request(q *roster.Request) {
	if err := j.apis[juryBuilder].RequestChange(j.t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		j.t.Fatal(err)
	}
}

// joinThroughRelay0 starts a request's newcomers, and waits until batches are final with them.
func (j *jury) joinThroughRelay0(q *roster.Request) {
	for _, c := range q.Changes {
		j.apis[c.Node], _ = j.start(c.Node, vfs.Default, func(o *Options) { o.Join = []string{j.apis[0].URL()} })
	}
	j.awaitStatus("its seat", j.apis[2], func(s client.Status) bool { return s.Ready })
	j.awaitFile(j.apis[juryBuilder], j.awaitHeight(j.apis[juryBuilder], 0)+2)
}

// The only relay that they ask has the amendment only once its batch is dealt.
func TestNewRelaysJoinThroughARelayThoughNoDealCanDoWithoutThem(t *testing.T) {
	j, q := awaitingTwoNewcomers(t, 200*time.Millisecond)
	j.request(q)
	j.joinThroughRelay0(q)
}
