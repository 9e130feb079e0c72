package roster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"

	"github.com/cloudflare/circl/sign/mldsa/mldsa65"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// MaxGrantBytes bounds an amendment, which every relay is sent: about 700 relays, or thirty builders.
	MaxGrantBytes = 64 << 10

	maxAddressBytes = 255
	maxNodes        = 3 * set.MaxOrigins
	oldKeyUnit      = 1 << 20 // of the number that has a change's node
	minChangeBytes  = 1 + 32 + 1 + 1
	signatureBytes  = genesis.PublicKeySize + genesis.SignatureSize
)

// MaxRequestBytes bounds a block's requests. It has room for the largest, with every builder's signature and every
// acceptance. A validator's signature is under twice as long as its key, which the grants have.
func MaxRequestBytes(g *genesis.Genesis) int {
	return 4*MaxGrantBytes + signatureBytes*(len(g.Builders)+MaxNewcomers)
}

// ParseJSON reads a request as operators write it. Two bytes of JSON can make a Change of over a hundred, so
// it first counts the commas, which part the elements of every list. A change has fewer of those than it has
// bytes in an amendment, and a signature or an acceptance has a few.
func ParseJSON(g *genesis.Genesis, text []byte) (*Request, error) {
	most := MaxGrantBytes + 4*(len(g.Builders)+MaxNewcomers)
	if commas := bytes.Count(text, []byte(",")); commas > most {
		return nil, fmt.Errorf("it has %d commas, at most %d", commas, most)
	}
	q, decoder := new(Request), json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(q); err != nil {
		return nil, err
	}
	return q, nil
}

func writeChange(w *codec.Writer, c Change) {
	w.Count(c.Node + int(c.OldKey)*oldKeyUnit)
	w.Bytes(c.Member.MemberKey[:])
	if !c.Member.Vacant() {
		w.Bytes(c.Member.DialKey[:])
	}
	for _, field := range [][]byte{[]byte(c.Member.Address), c.Member.ValidatorKey} {
		w.Count(len(field))
		w.Bytes(field)
	}
}

func readChange(r *codec.Reader) (c Change) {
	number := r.Index("node", len(oldKeyNames)*oldKeyUnit)
	if c.Node, c.OldKey = number%oldKeyUnit, OldKey(number/oldKeyUnit); c.Node >= maxNodes {
		r.Failf("node: %d, at most %d", c.Node, maxNodes-1)
	}
	c.Member.MemberKey = r.Hash()
	if !c.Member.Vacant() {
		c.Member.DialKey = r.Hash()
	}
	c.Member.Address = string(r.Bytes(r.Count("bytes in an address", maxAddressBytes, 1)))
	c.Member.ValidatorKey = append(c.Member.ValidatorKey, r.Bytes(r.Count("bytes in a key", mldsa65.PublicKeySize, 1))...)
	return c
}

func writeRaise(w *codec.Writer, raise Raise) {
	w.Count(raise.ItemsPerS)
	w.Uint(uint64(raise.From))
}

func readRaise(r *codec.Reader) Raise {
	return Raise{r.Index("rating", math.MaxInt32), set.Tick(r.Index("tick", int(lastTick)+1))}
}

func writeSignature(w *codec.Writer, s Signature) {
	w.Bytes(s.Key)
	w.Bytes(s.Bytes)
}

func readSignature(r *codec.Reader) Signature {
	return Signature{r.Bytes(genesis.PublicKeySize), r.Bytes(genesis.SignatureSize)}
}

func changesOf(changes []Change) []byte {
	var w codec.Writer
	w.Count(len(changes))
	for _, c := range changes {
		writeChange(&w, c)
	}
	return w.Buffer()
}

// signed is the request but for its signatures.
func (q *Request) signed() []byte {
	var w codec.Writer
	w.Bytes(q.Network[:])
	w.Uint(uint64(q.Since))
	if w.Bytes(changesOf(q.Changes)); len(q.Changes) == 0 {
		writeRaise(&w, q.Raise)
	}
	return w.Buffer()
}

// AppendRequests encodes requests that have been checked, one after another.
func AppendRequests(b []byte, requests ...*Request) []byte {
	w := codec.AppendTo(b)
	for _, q := range requests {
		w.Bytes(q.signed())
		w.Count(len(q.Signatures))
		for _, s := range q.Signatures {
			writeSignature(&w, s)
		}
		w.Count(len(q.Acceptances))
		for _, a := range q.Acceptances {
			writeSignature(&w, a.Signature)
			w.Count(len(a.Validator))
			w.Bytes(a.Validator)
		}
	}
	return w.Buffer()
}

// ParseRequests is the inverse of AppendRequests. It keeps the slice.
func ParseRequests(encoded []byte) (requests []*Request, _ error) {
	r := codec.NewReader(encoded)
	for r.More() {
		q := new(Request)
		r.Fill(q.Network[:])
		q.Since = uint32(r.Index("since", math.MaxInt32))
		for range r.Count("changes", maxNodes, minChangeBytes) {
			q.Changes = append(q.Changes, readChange(&r))
		}
		if len(q.Changes) == 0 {
			q.Raise = readRaise(&r)
		}
		for range r.Count("signatures", maxNodes, signatureBytes) {
			q.Signatures = append(q.Signatures, readSignature(&r))
		}
		for range r.Count("acceptances", MaxNewcomers, signatureBytes) {
			q.Acceptances = append(q.Acceptances, Acceptance{readSignature(&r), r.Bytes(r.Count("bytes in a signature", mldsa65.SignatureSize, 1))})
		}
		requests = append(requests, q)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("requests: %w", err)
	}
	return requests, nil
}

// NoGrants stands for them in a head whose amendment changes no seat. No grant is so short.
const NoGrants = "\xff"

// A grant's flags.
const (
	byBuildersFlag = 1 << iota
	announcedFlag
	raiseFlag
	flagsEnd
)

// EncodeGrants returns grants as a head has them. None take no bytes.
func EncodeGrants(grants []Grant) string {
	var w codec.Writer
	for _, g := range grants {
		writeChange(&w, g.Change)
		flags := 0
		if g.ByBuilders {
			flags |= byBuildersFlag
		}
		if g.Announced {
			flags |= announcedFlag
		}
		if g.Raise == (Raise{}) {
			w.Count(flags)
		} else {
			w.Count(flags | raiseFlag)
			writeRaise(&w, g.Raise)
		}
	}
	return string(w.Buffer())
}

// ParseGrants is the inverse of EncodeGrants, for a network with so many seats.
func ParseGrants(encoded string, seats int) (grants []Grant, _ error) {
	if encoded == NoGrants {
		return nil, nil
	}
	r := codec.NewReader([]byte(encoded))
	for r.More() {
		change, flags := readChange(&r), r.Index("flags", flagsEnd)
		g := Grant{Change: change, ByBuilders: flags&byBuildersFlag != 0, Announced: flags&announcedFlag != 0}
		if flags&raiseFlag != 0 {
			g.Raise = readRaise(&r)
		}
		if grants = append(grants, g); g.Node >= seats {
			r.Failf("node: %d, at most %d", g.Node, seats-1)
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("grants: %w", err)
	}
	return grants, nil
}
