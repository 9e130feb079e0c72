package p2p

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/version"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	alpn          = "tidewater"
	exporterLabel = "EXPORTER-tidewater-link"
	exportedBytes = 32
)

// A Refusal is a dial's failure when the other end answered, and would not link. Neither end is
// at fault by the protocol, but waiting won't mend it: one has the wrong build, genesis or key.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// conn is a connection on which both ends have proven who they are.
type conn struct {
	peer    genesis.Node
	key     item.Hash // that it proved
	run     run
	began   time.Time // its handshake
	dialled bool      // by this end
	service string
	version uint16
	column  wire.Column // that it showed
	ban     Ban         // that it answered with
	socket  *socket
	stream  net.Conn
}

// close says no goodbye, so that it never waits for the peer to read.
func (c *conn) close() { _ = c.socket.Close() }

// A handshaker turns raw connections into authenticated ones, in two round trips.
//
// TLS 1.3 agrees on a key by X25519MLKEM768, and on nobody's identity: its certificate is
// a throwaway. Each end then signs a value exported from that session with its member key.
// Somebody in the middle would have two sessions with two values, so neither signature would
// pass. The dialler signs first, and a stranger never costs a node a signature.
type handshaker struct {
	genesis  *genesis.Genesis
	members  atomic.Pointer[members]
	preamble preamble
	signer   *genesis.Signer
	knocks   *knocks
	twins    *twins
	tls      *tls.Config
	traffic  *Traffic
	banned   func(genesis.Node) Ban // or nil
	turnLeft func(*conn) time.Duration
	outdated func(caller, called item.Hash) (genesis.Node, bool)
	giver    func(item.Hash) (genesis.Node, bool)
	curious  bool // it hears introductions
	heir     bool // it takes bequests
}

func newHandshaker(cfg Config, traffic *Traffic) (*handshaker, error) {
	public, private, _ := ed25519.GenerateKey(nil) // the system's randomness does not fail
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	if err != nil {
		return nil, fmt.Errorf("TLS certificate: %w", err)
	}
	s := &handshaker{
		genesis:  cfg.Genesis,
		preamble: preamble{cmp.Or(cfg.Versions, Versions{version.Protocol, version.Protocol}), cfg.Genesis.Network()},
		signer:   cfg.Key.Signer(),
		knocks:   &knocks{self: cfg.Self, key: cfg.Key.DialKey(), pairs: make(map[genesis.Node]*pair)},
		twins:    &twins{self: cfg.Self, peers: make(map[genesis.Node]*runs)},
		traffic:  traffic,
		banned:   cfg.Banned,
		outdated: cfg.outdatedSeat,
		giver:    cfg.giverSeat,
		curious:  cfg.Introduced != nil,
		heir:     cfg.Heir != nil,
		tls: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768},
			NextProtos:                  []string{alpn},
			Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
			InsecureSkipVerify:          true, // the hellos say who is there
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true, // a message is of no use until it is whole
		},
	}
	if cfg.Members == nil {
		cfg.Members = slices.Concat(cfg.Genesis.Relays, cfg.Genesis.Builders)
	}
	s.members.Store(newMembers(cfg.Members, nil))
	rand.Read(s.twins.own[:])
	return s, nil
}

func (s *handshaker) outbound(ctx context.Context, raw net.Conn, to genesis.Node, key item.Hash, service string, column wire.Column) (*conn, error) {
	c := &conn{dialled: true, service: service, socket: newSocket(raw, &s.traffic.Links)}
	knocking := s.tls.Clone()
	knocking.ServerName = s.knocks.make(to, s.members.Load())
	return c.shake(ctx, tls.Client(c.socket, knocking), func(exported []byte) error {
		if err := writeHello(c.stream, s.sign(genesis.ContextDial, exported, key, service, column)); err != nil || service == introductionService {
			return err
		}
		answer, err := readHello(c.stream)
		if err != nil {
			return err
		}
		if len(answer.credentials) == 0 {
			return Refusal(fmt.Sprintf("it refuses: %q", answer.note))
		}
		if service == farewellService { // amendments prove themselves, and the key that answers may be in one of them
			return nil
		}
		if err := s.identify(c, genesis.ContextAnswer, exported, answer); err != nil {
			return err
		}
		if c.peer != to {
			return fmt.Errorf("%s answered in its place", s.genesis.Describe(c.peer))
		}
		c.ban = parseBan(answer.note)
		return nil
	})
}

// inbound accepts a connection for one of the services that its peer is offered.
// It calls admit when the dialler has spoken, and before that has cost any work.
func (s *handshaker) inbound(ctx context.Context, raw net.Conn, admit func(knock string) error, offers func(genesis.Node) []string) (*conn, error) {
	c := &conn{socket: newSocket(raw, &s.traffic.Links)}
	c.socket.ration.N = maxKnockBytes
	gate := &tls.Config{SessionTicketsDisabled: true, GetConfigForClient: func(first *tls.ClientHelloInfo) (*tls.Config, error) {
		c.socket.ration.N += maxHandshakeBytes - maxKnockBytes
		return s.tls, admit(first.ServerName)
	}}
	return c.shake(ctx, tls.Server(c.socket, gate), func(exported []byte) error {
		theirs, err := readHello(c.stream)
		if err != nil {
			return err
		}
		c.service, err = theirs.note, s.identify(c, genesis.ContextDial, exported, theirs)
		if err == nil && c.service == introductionService && s.curious {
			return nil
		}
		if err == nil && !s.forFormer(c.service) && !slices.Contains(offers(c.peer), c.service) {
			err = Refusal(fmt.Sprintf("%s is not offered the service %.40q", s.genesis.Describe(c.peer), c.service))
		}
		if err != nil {
			return errors.Join(err, writeHello(c.stream, hello{preamble: s.preamble, note: err.Error()}))
		}
		if left := s.turnLeft(c); left > 0 && !wait.For(ctx, left) {
			return ctx.Err()
		}
		var ban Ban
		if s.banned != nil && c.service == linkService {
			ban = s.banned(c.peer)
		}
		return writeHello(c.stream, s.sign(genesis.ContextAnswer, exported, c.key, ban.note(), wire.Column{}))
	})
}

// forFormer reports whether a service is offered to keys that have left the roster, and so to no relay that has a seat.
func (s *handshaker) forFormer(service string) bool {
	return service == farewellService || service == bequestService && s.heir
}

// shake runs TLS's handshake and then the hellos, and closes the connection if either fails or ctx ends.
func (c *conn) shake(ctx context.Context, secured *tls.Conn, greet func(exported []byte) error) (*conn, error) {
	spare := context.AfterFunc(ctx, c.close)
	c.began, c.stream = time.Now(), &corkedConn{Conn: secured, socket: c.socket}
	exported, err := export(secured)
	if err == nil {
		err = greet(exported)
	}
	if !spare() {
		err = ctx.Err()
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	c.socket.trust()
	return c, nil
}

func export(secured *tls.Conn) ([]byte, error) {
	if err := secured.Handshake(); err != nil {
		return nil, err
	}
	state := secured.ConnectionState()
	return state.ExportKeyingMaterial(exporterLabel, nil, exportedBytes)
}

func (s *handshaker) sign(context genesis.Context, exported []byte, to item.Hash, note string, column wire.Column) hello {
	h := hello{preamble: s.preamble, note: note}
	own := &credentials{To: to, Run: s.twins.own, Column: column, Key: *s.signer.Public()}
	copy(own.Signature[:], s.signer.Sign(context, h.signed(exported, own)))
	h.credentials, _ = binary.Append(nil, binary.BigEndian, own) // it has a fixed size
	return h
}

// identify fills in who is at c's other end. Its errors are worded for both ends' operators.
func (s *handshaker) identify(c *conn, context genesis.Context, exported []byte, h hello) error {
	dialler, answerer := h.preamble, s.preamble
	if c.dialled {
		dialler, answerer = answerer, dialler
	}
	agreed, ok := dialler.common(answerer.Versions)
	if !ok {
		return Refusal(fmt.Sprintf("the dialler speaks protocol versions %v, and the node that it dialled %v; upgrade the older", dialler.Versions, answerer.Versions))
	}
	if dialler.Network != answerer.Network {
		return Refusal(fmt.Sprintf("the dialler is of network %v, and the node that it dialled of %v; compare their genesis files", dialler.Network, answerer.Network))
	}
	theirs := new(credentials)
	if n, err := binary.Decode(h.credentials, binary.BigEndian, theirs); err != nil || n < len(h.credentials) {
		return fmt.Errorf("credentials of %d bytes, want %d", len(h.credentials), binary.Size(theirs))
	}
	members := s.members.Load()
	peer, listed := members.find(theirs.Key.Hash())
	farewell := !c.dialled && h.note == farewellService
	if theirs.To != s.signer.Public().Hash() && !farewell {
		return Refusal("another node is at this address than the dialler's roster says")
	}
	if !c.dialled && s.forFormer(h.note) {
		if farewell {
			peer, listed = s.outdated(theirs.Key.Hash(), theirs.To)
		} else {
			peer, listed = s.giver(theirs.Key.Hash())
		}
		if !listed {
			return Refusal(fmt.Sprintf("the key %v has not left the roster", theirs.Key.Hash()))
		}
	}
	if stranger := !c.dialled && h.note == introductionService && s.curious; !listed && !stranger {
		return Refusal(fmt.Sprintf("the key %v is not in the roster", theirs.Key.Hash()))
	}
	if !theirs.Key.Verify(context, h.signed(exported, theirs), theirs.Signature[:]) {
		return errors.New("the signature is not of this session")
	}
	predecessor := peer == s.twins.self && theirs.Key.Hash() != theirs.To
	if listed && members.seats[peer].MemberKey == theirs.Key.Hash() && !predecessor { // twins have one key
		s.twins.note(peer, theirs.Run, c.began, c.dialled)
	}
	c.peer, c.key, c.run, c.version, c.column = peer, theirs.Key.Hash(), theirs.Run, agreed, theirs.Column
	return nil
}
