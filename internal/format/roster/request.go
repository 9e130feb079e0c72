package roster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cloudflare/circl/sign/mldsa/mldsa65"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Why a request is turned down.
var (
	ErrInvalid      = errors.New("the change can't be made")
	ErrStale        = errors.New("the seat has changed since the request was made")
	ErrUnauthorized = errors.New("the request lacks a signature")
	ErrFixed        = fmt.Errorf("%w: with an engine of its own, a network's roster is fixed", ErrInvalid)
)

// Change is a seat's new entry. Joining, moving, changing keys and leaving are all that.
type Change struct {
	Node   genesis.Node   `json:"node"`
	Member genesis.Member `json:"member"`
	OldKey OldKey         `json:"old_key,omitzero"`
}

func (c Change) same(d Change) bool {
	a, b := c.Member, d.Member
	return c.Node == d.Node && c.OldKey == d.OldKey && a.MemberKey == b.MemberKey && a.DialKey == b.DialKey && a.Address == b.Address && bytes.Equal(a.ValidatorKey, b.ValidatorKey)
}

// Request asks for changes, all or none. Each needs the signature of its seat's
// holder, unless a quorum of the builders have signed. Each new key must accept its entry.
//
// A request is void once an amendment after Since has made its changes, on whoever's signatures, so
// it can't be replayed. It is also void once one of its seats has changed. For the builders' requests only
// their own changes count, or a thief could stay ahead of its removal by moving, or spoil another's by leaving.
type Request struct {
	Network    item.Network `json:"network"`
	Since      uint32       `json:"since"` // the number of the roster that its signers saw
	Changes    []Change     `json:"changes"`
	Signatures []Signature  `json:"signatures"`

	Acceptances []Acceptance `json:"acceptances,omitempty"`
	// Raise, unless it is zero, is all that the request asks for. It needs a quorum of the builders.
	Raise Raise `json:"raise,omitzero"`
}

// Raises reports whether the request is for a higher rating.
func (q *Request) Raises() bool { return q.Raise != Raise{} }

// Signature is one member's consent to a request.
type Signature struct {
	Key   []byte `json:"key"`
	Bytes []byte `json:"signature"`
}

// key returns nil if the bytes are not a key.
func (s Signature) key() (*genesis.PublicKey, item.Hash) {
	if len(s.Key) != genesis.PublicKeySize {
		return nil, item.Hash{}
	}
	key := (*genesis.PublicKey)(s.Key)
	return key, key.Hash()
}

// Sign adds a member's signature, in place of any that it has given.
func (q *Request) Sign(s *genesis.Signer) {
	key := s.Public()[:]
	q.Signatures = slices.DeleteFunc(q.Signatures, func(other Signature) bool { return bytes.Equal(other.Key, key) })
	q.Signatures = append(q.Signatures, Signature{key, s.Sign(genesis.ContextRoster, q.signed())})
}

// Check returns nil if the roster would grant a request, and says whether that is on the builders' authority.
func (r *Roster) Check(network item.Network, q *Request) (byBuilders bool, err error) {
	return r.check(network, q, unverified)
}

// Whether a request's signatures are known to be of it, by the keys that they name. No amendment changes that.
const (
	unverified = false
	verified   = true
)

func (r *Roster) check(network item.Network, q *Request, verified bool) (byBuilders bool, err error) {
	if err := r.CheckChanges(network, q); err != nil {
		return false, err
	}
	signers, builders, err := r.signers(q, verified)
	if err != nil {
		return false, err
	}
	quorum := Quorum(r.Builders())
	if byBuilders = builders >= quorum; !byBuilders && q.Raises() {
		return false, fmt.Errorf("%w: a raise needs %d builders', and has %d", ErrUnauthorized, quorum, builders)
	}
	for _, c := range q.Changes {
		switch h := r.Latest(c.Node); {
		case !byBuilders && c.OldKey != 0:
			return false, fmt.Errorf("%w: retiring or revoking a key of %s needs %d builders', and has %d", ErrUnauthorized, r.g.Describe(c.Node), quorum, builders)
		case !byBuilders && h.Since > q.Since:
			return false, fmt.Errorf("%w: %s, by amendment %d", ErrStale, r.g.Describe(c.Node), h.Since)
		case !byBuilders && !signers[c.Node] && h.Vacant():
			return false, fmt.Errorf("%w: filling the seat of %s needs %d builders', and has %d", ErrUnauthorized, r.g.Describe(c.Node), quorum, builders)
		case !byBuilders && !signers[c.Node]:
			return false, fmt.Errorf("%w: a change to %s needs its holder's, or %d builders', and has %d", ErrUnauthorized, r.g.Describe(c.Node), quorum, builders)
		}
	}
	return byBuilders, r.checkAcceptances(q, verified) // last, since anybody can make hundreds
}

// CheckChanges is Check for a request that is yet to be signed.
func (r *Roster) CheckChanges(network item.Network, q *Request) error {
	switch {
	case r.g.Engine != "":
		return ErrFixed
	case q.Network != network:
		return fmt.Errorf("%w: it is for network %v, and this is %v", ErrInvalid, q.Network, network)
	case q.Since > r.Number():
		return fmt.Errorf("%w: it follows amendment %d, and only %d are known here", ErrStale, q.Since, r.Number())
	case q.Raises():
		return r.checkRaise(q)
	case len(q.Changes) == 0:
		return fmt.Errorf("%w: the request has none", ErrInvalid)
	}
	if a := r.Granting(q); a != nil {
		return fmt.Errorf("%w: amendment %d has made its changes", ErrStale, a.Number)
	}
	for _, c := range q.Changes {
		if c.Node < 0 || c.Node >= r.g.Nodes() {
			return fmt.Errorf("%w: node %d, and genesis has seats 0 to %d", ErrInvalid, c.Node, r.g.Nodes()-1)
		}
		switch h := r.Latest(c.Node); {
		case h.decided > q.Since:
			return fmt.Errorf("%w: %s, by amendment %d", ErrStale, r.g.Describe(c.Node), h.decided)
		case c.Member.Vacant() && h.Vacant() && h.Since <= q.Since && c.OldKey != Revoked:
			return fmt.Errorf("%w: %s: it is vacant already", ErrInvalid, r.g.Describe(c.Node))
		}
	}
	if n := len(r.Newcomers(q)); n > MaxNewcomers {
		return fmt.Errorf("%w: it has %d new keys, at most %d; make several requests", ErrInvalid, n, MaxNewcomers)
	}
	return r.draft().add(q.Changes)
}

// signers returns the seats whose holders have signed, and how many of those are builders'. The
// signature of a builder that has gone since counts for nothing, and any other stranger's is an error.
func (r *Roster) signers(q *Request, verified bool) (seats map[genesis.Node]bool, builders int, _ error) {
	seats, seen, signed := make(map[genesis.Node]bool), make(map[item.Hash]bool), q.signed()
	for i, s := range q.Signatures {
		key, hash := s.key()
		if key == nil {
			return nil, 0, fmt.Errorf("%w: signature %d has a key of %d bytes, not %d", ErrUnauthorized, i, len(s.Key), genesis.PublicKeySize)
		}
		n, known := r.indexed().keys[string(hash[:])]
		concerned := known && (!r.g.IsRelay(n) || slices.ContainsFunc(q.Changes, func(c Change) bool { return c.Node == n }))
		switch {
		case !concerned || seen[hash]:
			return nil, 0, fmt.Errorf("%w: the key %v is neither a builder's nor of a seat that would change, or has signed twice", ErrUnauthorized, hash)
		case !verified && !key.Verify(genesis.ContextRoster, signed, s.Bytes):
			return nil, 0, fmt.Errorf("%w: that of %s is not of this request", ErrUnauthorized, r.g.Describe(n))
		}
		seen[hash] = true
		if r.Latest(n).MemberKey == hash {
			if seats[n] = true; !r.g.IsRelay(n) {
				builders++
			}
		}
	}
	return seats, builders, nil
}

// A draft is changes that can be made together.
type draft struct {
	*Roster
	seats            map[genesis.Node]bool
	newKeys          map[string]bool
	relays, builders int // that would be left
	leavers          int // builders whose seats would be vacated
	bytes            int // of the grants
}

func (r *Roster) draft() *draft {
	return &draft{Roster: r, seats: map[genesis.Node]bool{}, newKeys: map[string]bool{}, relays: r.indexed().relays, builders: r.Builders()}
}

// add takes all of some changes, or none. Addresses in genesis may differ between nodes, so its verdict never depends on one.
func (d *draft) add(changes []Change) error {
	seats, keys, relays, builders := make(map[genesis.Node]bool), make(map[string]bool), d.relays, d.builders
	leavers := d.leavers
	for _, c := range changes {
		was := d.Latest(c.Node)
		err := cmp.Or(d.checkEntry(c, was, keys), d.checkOldKey(c))
		if seats[c.Node] || d.seats[c.Node] {
			err = errors.New("it is changed twice")
		}
		if err != nil {
			return fmt.Errorf("%w: %s: %w", ErrInvalid, d.g.Describe(c.Node), err)
		}
		seats[c.Node] = true
		seated := &builders
		if d.g.IsRelay(c.Node) {
			seated = &relays
		}
		switch {
		case was.Vacant() == c.Member.Vacant(), c.OldKey == Revoked:
		case was.Vacant():
			*seated++
		default:
			if *seated--; !d.g.IsRelay(c.Node) {
				leavers++
			}
		}
	}
	if builders == 0 {
		return fmt.Errorf("%w: no builder would be left", ErrInvalid)
	}
	// Only their voters are sure to have this block's batch and the next, and nobody can fetch from a builder that has left.
	if n := d.Builders(); leavers > Quorum(n)-(n-1)/3-1 {
		return fmt.Errorf("%w: %d of %d builders would leave at once, and could take the only copies of a batch with them; remove fewer at a time, or replace them", ErrInvalid, leavers, n)
	}
	// A relay feeds two builders. Unless over a third have a feed, the rest don't vote after a restart, and so could admit none.
	if 3*2*relays <= builders {
		return fmt.Errorf("%w: %d relays would be left, and %d builders need %d; admit one first, or replace this one", ErrInvalid, relays, builders, builders/6+1)
	}
	size := d.bytes + len(changesOf(changes)) + len(changes)
	if size > MaxGrantBytes {
		return fmt.Errorf("%w: they take %d bytes, at most %d; make several requests", ErrInvalid, size, MaxGrantBytes)
	}
	maps.Copy(d.seats, seats)
	maps.Copy(d.newKeys, keys)
	d.relays, d.builders, d.leavers, d.bytes = relays, builders, leavers, size
	return nil
}

// checkEntry adds the entry's keys to some that are new.
func (d *draft) checkEntry(c Change, was Holder, newKeys map[string]bool) error {
	used := func(key []byte) bool {
		_, seated := d.indexed().keys[string(key)]
		return seated || d.newKeys[string(key)] || newKeys[string(key)]
	}
	m, validatorBytes := c.Member, mldsa65.PublicKeySize
	if d.g.IsRelay(c.Node) || m.Vacant() {
		validatorBytes = 0
	}
	switch {
	case len(m.ValidatorKey) != validatorBytes:
		return fmt.Errorf("validator_key: %d bytes, want %d", len(m.ValidatorKey), validatorBytes)
	case m.Vacant() && (m.Address != "" || m.DialKey != item.Hash{}):
		return errors.New("it would be vacant, and keep an address or a dial_key")
	case m.Vacant():
		return nil
	case m.DialKey == item.Hash{} || m.MemberKey == was.MemberKey && m.DialKey != was.DialKey:
		return errors.New("dial_key: want the one that goes with the member_key")
	case !isAddress(m.Address):
		return fmt.Errorf("address: %.80q is not HOST:PORT", m.Address)
	case m.MemberKey == was.MemberKey && bytes.Equal(m.ValidatorKey, was.ValidatorKey):
		return nil
	case was.Term == set.MaxTerm:
		return fmt.Errorf("it has had %d keys, which is the most", set.MaxTerm)
	case used(m.MemberKey[:]) || validatorBytes > 0 && used(m.ValidatorKey):
		return errors.New("the key is in the roster, or has been; make a new one")
	}
	newKeys[string(m.MemberKey[:])], newKeys[string(m.ValidatorKey)] = true, true
	return nil
}

// isAddress allows only visible ASCII, since operators' tools print what members choose.
func isAddress(address string) bool {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	return err == nil && len(address) <= maxAddressBytes && !strings.ContainsFunc(address, func(c rune) bool { return c <= ' ' || c > '~' })
}

// An index spares each request a pass over every seat.
type index struct {
	once   sync.Once
	keys   map[string]genesis.Node // every member key and validator key that has ever had a seat
	relays int                     // that are seated
}

func (r *Roster) indexed() *index {
	i := &r.index
	i.once.Do(func() {
		i.keys, i.relays = make(map[string]genesis.Node, r.g.Nodes()), r.relays()
		for n := range r.g.Nodes() {
			for _, h := range append(slices.Clip(r.history[n]), Holder{Member: *r.g.Member(n)}) {
				i.keys[string(h.MemberKey[:])], i.keys[string(h.ValidatorKey)] = n, n
			}
		}
	})
	return i
}

// Grant returns what the requests in a block of some date come to. It fails if any can't be granted with the rest.
func (r *Roster) Grant(network item.Network, at item.Time, requests []*Request) (grants []Grant, _ error) {
	var changes []Change
	for i, q := range requests {
		if q.Raises() && slices.ContainsFunc(requests[:i], (*Request).Raises) {
			return nil, fmt.Errorf("%w: a block has one raise at most", ErrInvalid)
		}
		byBuilders, err := r.Check(network, q)
		if err != nil {
			return nil, err
		}
		own, err := r.grantsFor(q, byBuilders, at)
		if err != nil {
			return nil, err
		}
		changes, grants = append(changes, q.Changes...), append(grants, own...)
	}
	if len(requests) < 2 {
		return grants, nil
	}
	return grants, r.draft().add(changes)
}

// grantsFor returns what a checked request comes to in a block of some date, or fails if it must wait.
func (r *Roster) grantsFor(q *Request, byBuilders bool, at item.Time) (grants []Grant, _ error) {
	if q.Raises() {
		return []Grant{{ByBuilders: true, Raise: q.Raise}}, nil
	}
	if !byBuilders && at < r.OpenFrom(q.Changes) {
		return nil, fmt.Errorf("%w: members' own requests must wait until %d", ErrInvalid, r.OpenFrom(q.Changes))
	}
	if grants = r.announcements(q, byBuilders); grants != nil {
		return grants, nil
	}
	if until := r.QueuedUntil(q.Changes); at < until {
		return nil, fmt.Errorf("%w: it is in the exit queue until %d", ErrInvalid, until)
	}
	for _, c := range q.Changes {
		grants = append(grants, Grant{Change: c, ByBuilders: byBuilders})
	}
	return grants, nil
}

// Granting returns the amendment that made a request's changes, or nil.
func (r *Roster) Granting(q *Request) *Amendment {
	if len(q.Changes) == 0 {
		a, _ := r.Raising(q.Raise)
		return a
	}
	for _, h := range r.history[q.Changes[0].Node] { // no other amendment can have
		if h.Since <= q.Since || h.oldKey != Revoked && !q.Changes[0].same(Change{q.Changes[0].Node, h.Member, h.oldKey}) {
			continue
		}
		a := r.amendments[h.Since-1]
		lacks := func(c Change) bool {
			return !slices.ContainsFunc(a.Grants, func(g Grant) bool { return !g.Announced && g.same(c) })
		}
		if !slices.ContainsFunc(q.Changes, lacks) {
			return a
		}
	}
	return nil
}

// InForce reports whether a request has been granted, and is acted on at a time, once the block at a height is final. A raise may still wait for the tick that it names.
func (r *Roster) InForce(q *Request, now item.Time, final uint64) bool {
	a, epoch := r.Granting(q), r.Epoch(r.g.Tick().At(now), final)
	if q.Raises() {
		return a != nil && a.Number <= epoch.Relays
	}
	return a != nil && !slices.ContainsFunc(q.Changes, func(c Change) bool { return r.Holder(c.Node, epoch).Since < a.Number })
}
