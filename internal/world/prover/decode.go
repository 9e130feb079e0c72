package prover

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/prover/pb"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	errMalformed   = errors.New("malformed request")
	errUnknownBase = errors.New("the prover does not keep a row's base")
)

const hashBytes = len(item.Hash{})

// A decoder remembers the first thing that was wrong. What it returns after that is not to be used.
type decoder struct{ err error }

func (d *decoder) fail(kind, why error) {
	if d.err == nil && why != nil {
		d.err = fmt.Errorf("%w: %w", kind, why)
	}
}

func (d *decoder) require(ok bool, what string) bool {
	if !ok {
		d.fail(errMalformed, errors.New(what))
	}
	return ok
}

func decodeFold(r *pb.FoldRequest, known *bases) (proof.Fold, error) {
	var d decoder
	var kept []*set.Row
	built := make([]*set.Row, len(r.Built))
	for i, encoded := range r.Built {
		var base *set.Row
		if len(encoded.Base) > 0 {
			if base = known.get(d.rowID(encoded.Tick, encoded.Shard)); base == nil || base.Head().Root != d.hash(encoded.Base) {
				return proof.Fold{}, errUnknownBase
			}
		}
		if built[i] = d.row(encoded, base); encoded.Keep {
			kept = append(kept, built[i])
		}
	}
	f := proof.Fold{Output: d.set(built), Copied: d.heads(r.Copied), Cutoff: item.Time(r.Cutoff), Leisure: time.Duration(r.LeisureMicros) * time.Microsecond}
	if d.err == nil {
		known.keep(kept)
	}
	for _, in := range r.Inputs {
		opened := make([]*set.Row, len(in.Opened))
		for i, encoded := range in.Opened {
			opened[i] = d.row(encoded, f.Output.Row(d.rowID(encoded.Tick, encoded.Shard)))
		}
		f.Inputs = append(f.Inputs, proof.Input{Proof: in.Proof, Cutoff: item.Time(in.Cutoff), Heads: d.heads(in.Heads), Open: d.set(opened)})
	}
	f.Own = d.own(r.Own)
	return f, d.err
}

func (d *decoder) hash(b []byte) (h item.Hash) {
	d.require(copy(h[:], b) == hashBytes && len(b) == hashBytes, "a hash has 32 bytes")
	return h
}

func (d *decoder) rowID(tick int64, shard uint32) set.RowID {
	d.require(0 <= tick && tick < 1<<48 && shard < set.MaxShards, "a row's name is out of range")
	return set.RowID{Tick: set.Tick(tick), Shard: int(shard)}
}

func (d *decoder) heads(encoded []*pb.Head) []set.Head {
	heads := make([]set.Head, len(encoded))
	for i, h := range encoded {
		heads[i] = set.Head{RowID: d.rowID(h.Tick, h.Shard), Root: d.hash(h.Root)}
	}
	return heads
}

func (d *decoder) row(r *pb.Row, base *set.Row) *set.Row {
	id, digests := d.rowID(r.Tick, r.Shard), r.Digests
	segments := slices.DeleteFunc(slices.Clone(base.Segments()), func(s *set.Segment) bool { return hasBit(r.Removed, s.Name().Origin) })
	d.require(8*len(r.Added) <= set.MaxOrigins, "an origin is out of range")
	for origin := range 8 * len(r.Added) {
		if hasBit(r.Added, origin) && d.require(len(digests) >= hashBytes, "a digest is missing") {
			segments, digests = append(segments, set.Stub(id.Cell(origin), item.Hash(digests))), digests[hashBytes:]
		}
	}
	d.require(len(digests) == 0, "a digest has no origin")
	slices.SortFunc(segments, func(a, b *set.Segment) int { return a.Name().Origin - b.Name().Origin })
	row, err := set.NewRow(segments)
	d.fail(errMalformed, err)
	return row
}

func hasBit(bitmap []byte, i int) bool { return i/8 < len(bitmap) && bitmap[i/8]>>(i%8)&1 != 0 }

func (d *decoder) set(rows []*set.Row) (s set.Set) {
	if d.err == nil {
		var err error
		s, err = set.FromRows(rows)
		d.fail(errMalformed, err)
	}
	return s
}

func (d *decoder) parts(encoded []*pb.Part) []proof.Part {
	parts := make([]proof.Part, len(encoded))
	for i, part := range encoded {
		parts[i] = proof.Part{IDs: d.ids(part.Ids), Proof: part.Proof, From: d.source(part.Source)}
	}
	return parts
}

func (d *decoder) ids(encoded []byte) (ids []item.ID) {
	for id := range slices.Chunk(encoded, hashBytes) {
		ids = append(ids, d.hash(id))
	}
	return ids
}

func (d *decoder) source(s *pb.Source) *proof.Source {
	if s == nil || !d.require(s.Row != nil, "a source has no row") {
		return nil
	}
	title := set.Title{Term: set.Term(s.Term)}
	d.require(copy(title.Key[:], s.Key) == len(s.Key) && s.Origin < set.MaxOrigins && s.Demand <= math.MaxUint16, "a source's title, origin or demand is out of range")
	return &proof.Source{Cutoff: item.Time(s.Cutoff), Heads: d.heads(s.Heads), Row: d.row(s.Row, nil), Origin: int(s.Origin), Title: title, Demand: uint16(s.Demand), IDs: d.ids(s.Ids), Links: set.ParseLinks(s.Links)}
}

func (d *decoder) own(o *pb.Own) *proof.Own {
	if o == nil {
		return nil
	}
	d.require(o.Origin < set.MaxOrigins && o.Demand <= math.MaxUint16, "the new segment's origin or demand is out of range")
	own := &proof.Own{Parts: d.parts(o.Parts), Signature: proof.Signature{Bytes: o.Signature}}
	title := set.Title{Term: set.Term(o.Term)}
	if len(o.PublicKey) == genesis.PublicKeySize {
		own.Signature.Key = (*genesis.PublicKey)(o.PublicKey)
		title = set.TitleOf(title.Term, own.Signature.Key.Hash())
	}
	var err error
	own.Segment, err = set.NewTitledSegment(d.rowID(o.Tick, o.Shard).Cell(int(o.Origin)), title, uint16(o.Demand), o.Bodies, set.ParseLinks(o.Links)...)
	d.fail(proof.ErrUnproven, err)
	return own
}
