//go:build realtime

package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
)

// One shard of a full-size network runs. Relay 0 gets no place, and its peers fill its rows and pass nothing on.
// Liars end every appeal that is over its share, and the first three in any case, as hostile builders would.
func TestLiarsEndNoAppealsOfAUsualRelaysBacklog(t *testing.T) {
	t.Parallel()
	const relays, conn, loaded = 4000, 40 << 10, 40
	network := fixture.NewChain(relays, 4, 0)
	network.Genesis.Shards = 16
	var shard []genesis.Node
	index := network.Genesis.Seat(0).Shard
	s := stage.NewWith(network, func(n genesis.Node) bool { return n >= relays || network.Genesis.Seat(n).Shard == index })
	for origin := range s.Genesis.ShardSize(index) {
		shard = append(shard, s.Genesis.RelayAt(genesis.Seat{Shard: index, Origin: origin}))
	}
	s.Ticks(16)
	appeals, largest := 0, 0
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		switch e := effect.(type) {
		case core.Send:
			if kind := e.Message.Kind(); min(from, e.Peer) == 0 && max(from, e.Peer) >= relays {
				if kind != wire.KindBeat {
					return nil
				}
				return core.Hangup{Peer: e.Peer}
			} else if from == 0 && (kind == wire.KindProof || kind == wire.KindOffer) {
				return nil
			}
		case core.Dial:
			if from == 0 && e.Peer >= relays {
				s.Post(0, core.Connected{Peer: e.Peer})
				s.Post(0, core.Disconnected{Peer: e.Peer})
				return nil
			}
		case bequest.Offer:
			if from != 0 {
				break
			}
			var all bequest.Answer
			for i := range e.Assets {
				all.Lacking.Add(i)
				all.Room.Add(i)
			}
			_, outcome := e.Draw(all)
			size := conn + len(e.List()) + outcome.Bytes
			if appeals, largest = appeals+1, max(largest, size); appeals <= 3 || size > 128<<20/(relays/10) {
				s.Post(0, e.Failure())
				return nil
			}
		}
		return effect
	}
	nonce := uint64(0)
	var bodies []item.Body
	for range loaded {
		for _, relay := range shard {
			it := lasting(s, time.Minute).Decode()
			nonce++
			it.Nonce = nonce
			body := fixture.Must(it.Encode())
			if s.Post(relay, core.Submitted{Ack: core.AckLogged, Bodies: []item.Body{body}, Proof: s.Part(body).Proof}); relay == 0 {
				bodies = append(bodies, body)
			}
		}
		s.Ticks(1)
	}
	s.Ticks(40)
	missing := 0
	for _, body := range bodies {
		if _, known := s.Builder().Story(body.ID()); !known {
			missing++
		}
	}
	if t.Logf("%d appeals, of up to %d bytes", appeals, largest); appeals <= 3 || missing > 0 {
		t.Errorf("the last builder lacks %d of %d items", missing, len(bodies))
	}
}
