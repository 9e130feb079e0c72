package p2p

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2pnetwork "github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2pupgrader "github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multistream"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A second implementation would use the upgrader that every libp2p host has.
func TestStockLibp2pLinks(t *testing.T) {
	w := newNetwork(t)
	h, member := w.start(0), w.genesis.Relays[0]

	muxers := []libp2pupgrader.StreamMuxer{{ID: libp2pyamux.ID, Muxer: libp2pyamux.DefaultTransport}}
	tls := fixture.Must(libp2ptls.New(libp2ptls.ID, fixture.Must(crypto.UnmarshalEd25519PrivateKey(keyOf(1).Peer())), muxers))
	stock := fixture.Must(libp2pupgrader.New([]sec.SecureTransport{tls}, muxers, nil, nil, nil))
	raw := fixture.Must(manet.WrapNetConn(fixture.Must(DialTCP(t.Context(), member.Address))))
	c := fixture.Must(stock.Upgrade(t.Context(), nil, raw, libp2pnetwork.DirOutbound, fixture.Must(libp2pID(member.PeerKey[:])), &libp2pnetwork.NullScope{}))
	defer c.Close()
	stream := fixture.Must(c.OpenStream(t.Context()))
	if err := multistream.SelectProtoOrFail(fmt.Sprintf("/tidewater/1/%v/link", w.genesis.Network()), stream); err != nil {
		t.Fatal(err)
	}
	beat := &wire.Beat{Offers: 5}
	fixture.Must(stream.Write(wire.Append(binary.BigEndian.AppendUint32(nil, uint32(wire.Size(beat))), beat)))

	w.expect(h, Up)
	if e := w.expect(h, Received); e.Peer != 1 || e.Message.(*wire.Beat).Offers != 5 {
		t.Fatalf("got %+v from %d", e.Message, e.Peer)
	}
}
