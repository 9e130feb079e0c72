package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// A notice that the builders have lost is put together again from the relays, each of which has its shard's part.
// One honest relay in each shard is enough, whichever builder it feeds, and no relay's word is believed.

// Relays are those that feed the builder.
type Relays interface {
	// Part returns what some relay of a shard, but none of those excepted, says is its part of a notice. It returns nothing if none has any.
	Part(_ context.Context, height uint64, shard int, except []genesis.Node) (from genesis.Node, encoded []byte, _ error)
}

// parts are those that this builder's relays have supplied. Relays ration them, so other builders can't make it ask twice.
// They are kept only while it is seeking, and are no more than relays keep.
type parts struct {
	storing sync.Mutex // see putNotice

	mu       sync.Mutex
	soughtAt time.Time
	held     map[partName]*chain.Notice
}

type partName struct {
	height uint64
	shard  int
}

// seeking reports whether the builders have lately lacked a notice.
func (p *parts) seeking() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held != nil
}

func (p *parts) tidy() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.soughtAt) > holdOut {
		p.held = nil
	}
}

func (p *parts) seek() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.soughtAt = time.Now(); p.held == nil {
		p.held = make(map[partName]*chain.Notice)
	}
}

func (p *parts) get(name partName) *chain.Notice {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held[name]
}

func (p *parts) put(name partName, n *chain.Notice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held != nil {
		p.held[name] = n
	}
}

// seek brings a height's notice to the disk, from builders or relays. It fails unless that is whole, but returns any part that there is.
// For above, see opener.
func (v *Validator) seek(ctx context.Context, height uint64, above <-chan struct{}) (*chain.Notice, error) {
	own := v.ownNotice(height)
	if own != nil && own.Settlement.Whole() {
		return own, nil
	}
	return v.seekRest(ctx, height, own, v.opener(ctx, height, own, above))
}

// seekRest is seek, given any part that is here.
func (v *Validator) seekRest(ctx context.Context, height uint64, own *chain.Notice, open opener) (*chain.Notice, error) {
	var found []*chain.Notice
	if v.parts.seeking() { // it takes long to hear from every builder that it lacks this one too
		found = v.fromRelays(ctx, height, own, open)
	}
	best, err := own, error(nil)
	if chain.Join(found...) == nil {
		if best, err = v.fromBuildersOrPieces(ctx, height, own, open); err == nil || ctx.Err() != nil {
			return best, err
		}
		v.parts.seek()
		found = v.fromRelays(ctx, height, best, open)
	}
	if whole := chain.Join(found...); whole != nil {
		if err := v.putNotice(whole); err != nil {
			return nil, err
		}
		return whole, nil
	}
	if n := v.withdrawNotice(ctx, height, open); n != nil {
		return n, nil
	}
	if best == nil && len(found) > 0 {
		if failure := v.putNotice(found[0]); failure != nil {
			return nil, failure
		}
		best = found[0]
	}
	return best, err
}

// fromRelays adds to a part, which may be nil, all that it can get from this builder's relays, and then through other builders from theirs.
func (v *Validator) fromRelays(ctx context.Context, height uint64, own *chain.Notice, open opener) (found []*chain.Notice) {
	if own != nil {
		found = append(found, own)
	}
	for _, get := range []func(context.Context, partName, opener) *chain.Notice{v.ownPart, v.othersPart} {
		if v.keeper.outOfPatience() || chain.Join(found...) != nil {
			break
		}
		more, _ := inParallel(v.Shards, func(shard int) (*chain.Notice, error) {
			if slices.ContainsFunc(found, func(n *chain.Notice) bool { return n.Part(shard) != nil }) {
				return nil, nil
			}
			return get(ctx, partName{height, shard}, open), nil
		})
		for _, n := range more {
			if n != nil && (found == nil || n.Head == found[0].Head) {
				found = append(found, n)
			}
		}
	}
	return found
}

// ownPart asks this builder's relays until one gives a true part, or returns nil.
func (v *Validator) ownPart(ctx context.Context, name partName, open opener) *chain.Notice {
	if n := v.parts.get(name); n != nil {
		if _, err := open(n.Part(name.shard)); err == nil { // or else it is of a batch that was replaced
			return n
		}
	}
	for liars := []genesis.Node(nil); v.Relays != nil && ctx.Err() == nil && !v.keeper.outOfPatience(); {
		from, encoded, err := v.Relays.Part(ctx, name.height, name.shard, liars)
		if err != nil || encoded == nil {
			break
		}
		if n, err := open.part(encoded, name.shard); err == nil {
			v.parts.put(name, n)
			return n
		}
		liars = append(liars, from)
	}
	return nil
}

// othersPart is for a shard in which this builder has no relay, or none of use.
func (v *Validator) othersPart(ctx context.Context, name partName, open opener) (n *chain.Notice) {
	var w codec.Writer
	w.Uint(name.height)
	w.Count(name.shard)
	accept := func(reply []byte) (err error) {
		n, err = open.part(reply, name.shard)
		return err
	}
	if v.askAround(ctx, v.suppliers.order(v.Backbone.Others(), name.height), query{service: partService, request: w.Buffer, limit: v.Limits.NoticeBytes, accept: accept}) != nil {
		return nil
	}
	return n
}

// answerPart troubles its relays only if this builder is in need too. Otherwise it has the whole notice, and has been asked for that.
func (v *Validator) answerPart(_ int, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	name := partName{r.Uint(), r.Index("shard", v.Shards)}
	if err := r.Finish(); err != nil || !v.parts.seeking() {
		return nil, err
	}
	if _, err := v.verifierFor(name.height, nil); err != nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), (veryLate-1)*answerTime)
	defer cancel()
	if n := v.ownPart(ctx, name, v.signed(name.height, nil)); n != nil {
		return n.Part(name.shard), nil
	}
	return nil, nil
}

// An opener checks what somebody says is the notice of one height, or a part of it.
type opener func(encoded []byte) (*chain.Notice, error)

// opener is given any part that is here. A notice is checked by the one above. If that is still
// on its way, above is closed when it has come: so many can be fetched at once, though they are checked one by one.
func (v *Validator) opener(ctx context.Context, height uint64, own *chain.Notice, above <-chan struct{}) opener {
	return func(encoded []byte) (*chain.Notice, error) {
		if above != nil && own == nil {
			select {
			case <-above:
			case <-ctx.Done():
				return nil, errLacks // which is not held against the sender
			}
		}
		n, err := v.signed(height, own)(encoded)
		if err == nil && own == nil {
			err = v.placed(n.Head)
		}
		if err != nil {
			return nil, err
		}
		return n, nil
	}
}

// signed is enough for what this builder only passes on.
func (v *Validator) signed(height uint64, own *chain.Notice) opener {
	return func(encoded []byte) (*chain.Notice, error) {
		verifier, err := v.verifierFor(height, own)
		if err != nil {
			return nil, err
		}
		n, err := chain.OpenNotice(encoded, verifier)
		if err == nil && n.Height() != height {
			return nil, fmt.Errorf("got notice %d", n.Height())
		}
		return n, err
	}
}

func (open opener) part(encoded []byte, shard int) (*chain.Notice, error) {
	n, err := open(encoded)
	if err == nil && n.Part(shard) == nil {
		return nil, errors.New("got another shard's part")
	}
	return n, err
}
