package p2p

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// A knock is the dialler's number, a nonce and a tag.
	numberBytes, nonceBytes, tagBytes = 2, 8, 16
	knockBytes                        = numberBytes + nonceBytes + tagBytes

	// keptNonces is how many of one member's knocks at this node an eavesdropper
	// must have recorded before any of them is good a second time.
	keptNonces = 256
)

// knocks tell who is dialling before a handshake has cost anything. A knock is the server
// name in a ClientHello, under a secret that two members work out from the roster alone,
// so it serves on first contact and after any restart. It only says whose quota pays
// for the handshake: the hellos, which are post-quantum, still say who is there.
type knocks struct {
	self genesis.Node
	key  *ecdh.PrivateKey

	mu    sync.Mutex
	pairs map[genesis.Node]*pair // at most the roster
}

// pair is what this node shares with the holder of one dial key.
type pair struct {
	key    item.Hash
	secret []byte // nil if the key is none
	nonces [][nonceBytes]byte
}

func (k *knocks) with(peer genesis.Node, m *members) *pair {
	key := m.seats[peer].DialKey
	if p := k.pairs[peer]; p == nil || p.key != key {
		public, _ := ecdh.X25519().NewPublicKey(key[:]) // any 32 bytes will do
		secret, _ := k.key.ECDH(public)
		k.pairs[peer] = &pair{key: key, secret: secret}
	}
	return k.pairs[peer]
}

func (p *pair) tag(numberAndNonce []byte) []byte {
	mac := hmac.New(sha256.New, p.secret)
	mac.Write([]byte("tidewater/knock"))
	mac.Write(numberAndNonce)
	return mac.Sum(nil)[:tagBytes]
}

// make returns a new knock for a peer.
func (k *knocks) make(peer genesis.Node, m *members) string {
	knock := make([]byte, numberBytes+nonceBytes, knockBytes)
	binary.BigEndian.PutUint16(knock, uint16(k.self))
	rand.Read(knock[numberBytes:])
	k.mu.Lock()
	defer k.mu.Unlock()
	return hex.EncodeToString(append(knock, k.with(peer, m).tag(knock)...))
}

// hear returns who made a knock, if that is a member, for this node, and the knock is new.
func (k *knocks) hear(name string, m *members) (peer genesis.Node, known bool) {
	knock, err := hex.DecodeString(name)
	if err != nil || len(knock) != knockBytes {
		return 0, false
	}
	if peer = genesis.Node(binary.BigEndian.Uint16(knock)); peer >= len(m.seats) {
		return 0, false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	p, nonce := k.with(peer, m), [nonceBytes]byte(knock[numberBytes:])
	if p.secret == nil || !hmac.Equal(knock[knockBytes-tagBytes:], p.tag(knock[:knockBytes-tagBytes])) || slices.Contains(p.nonces, nonce) {
		return 0, false
	}
	p.nonces = append(p.nonces[max(0, len(p.nonces)+1-keptNonces):], nonce)
	return peer, true
}
