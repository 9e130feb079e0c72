package prover

import (
	"maps"
	"math"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/world/prover/pb"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// bases has one version of each row, against which the next is described. Both ends keep
// one. They may come to differ, since a base is named by its root and so can't be mistaken.
type bases struct {
	mu   sync.Mutex
	rows map[set.RowID]*set.Row // of at most wire.MaxRows ticks
}

func (b *bases) get(id set.RowID) *set.Row {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rows[id]
}

// keep takes rows in order.
func (b *bases) keep(rows []*set.Row) {
	if len(rows) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rows == nil {
		b.rows = make(map[set.RowID]*set.Row)
	}
	for _, row := range rows {
		b.rows[row.ID()] = row.Stubs()
	}
	oldest := rows[len(rows)-1].Tick() - wire.MaxRows
	maps.DeleteFunc(b.rows, func(id set.RowID, _ *set.Row) bool { return id.Tick <= oldest })
}

func (b *bases) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rows = nil
}

// encodeFold takes a witness that is trimmed.
func encodeFold(network item.Network, f proof.Fold, known *bases) *pb.FoldRequest {
	r := &pb.FoldRequest{Network: network[:], Own: encodeOwn(f.Own), Copied: encodeHeads(f.Copied), Cutoff: int64(f.Cutoff)}
	r.LeisureMicros = uint32(min(max(0, f.Leisure.Microseconds()), math.MaxUint32))
	var kept []*set.Row
	for _, row := range f.Output.Rows() {
		base := known.get(row.ID())
		built := encodeRow(row, base)
		if base != nil {
			root := base.Head().Root
			built.Base = root[:]
		}
		// A checkpoint's row, or a patch's, is a sliver of the set's, and would make a poor base.
		if built.Keep = 2*len(row.Segments()) >= len(base.Segments()); built.Keep {
			kept = append(kept, row)
		}
		r.Built = append(r.Built, built)
	}
	known.keep(kept)
	for _, in := range f.Inputs {
		input := &pb.Input{Proof: in.Proof, Cutoff: int64(in.Cutoff), Heads: encodeHeads(in.Heads)}
		for _, row := range in.Open.Rows() {
			input.Opened = append(input.Opened, encodeRow(row, f.Output.Row(row.ID())))
		}
		r.Inputs = append(r.Inputs, input)
	}
	return r
}

// encodeRow describes a row as a change to a base, which may be nil.
func encodeRow(row, base *set.Row) *pb.Row {
	r := &pb.Row{Tick: int64(row.Tick()), Shard: uint32(row.ID().Shard)}
	remove := func(s *set.Segment) { r.Removed = withBit(r.Removed, s.Name().Origin) }
	old := base.Segments()
	for _, s := range row.Segments() {
		origin, digest := s.Name().Origin, s.Digest()
		for ; len(old) > 0 && old[0].Name().Origin < origin; old = old[1:] {
			remove(old[0])
		}
		if len(old) > 0 && old[0].Name().Origin == origin && old[0].Digest() == digest {
			old = old[1:]
			continue
		}
		r.Added, r.Digests = withBit(r.Added, origin), append(r.Digests, digest[:]...)
	}
	for _, s := range old {
		remove(s)
	}
	return r
}

func withBit(bitmap []byte, i int) []byte {
	bitmap = append(bitmap, make([]byte, max(0, i/8+1-len(bitmap)))...)
	bitmap[i/8] |= 1 << (i % 8)
	return bitmap
}

func encodeHeads(heads []set.Head) []*pb.Head {
	encoded := make([]*pb.Head, len(heads))
	for i := range heads {
		h := &heads[i]
		encoded[i] = &pb.Head{Tick: int64(h.Tick), Shard: uint32(h.Shard), Root: h.Root[:]}
	}
	return encoded
}

func encodeParts(parts []proof.Part) []*pb.Part {
	encoded := make([]*pb.Part, len(parts))
	for i, part := range parts {
		encoded[i] = &pb.Part{Ids: encodeIDs(part.IDs), Proof: part.Proof}
		if from := part.From; from != nil {
			encoded[i].Source = &pb.Source{
				Cutoff: int64(from.Cutoff), Heads: encodeHeads(from.Heads), Row: encodeRow(from.Row, nil), Origin: uint32(from.Origin),
				Term: uint32(from.Title.Term), Key: from.Title.Key[:], Demand: uint32(from.Demand), Ids: encodeIDs(from.IDs), Links: set.AppendLinks(nil, from.Links),
			}
		}
	}
	return encoded
}

func encodeIDs(ids []item.ID) (encoded []byte) {
	for _, id := range ids {
		encoded = append(encoded, id[:]...)
	}
	return encoded
}

func encodeOwn(own *proof.Own) *pb.Own {
	if own == nil {
		return nil
	}
	name := own.Segment.Name()
	encoded := &pb.Own{
		Tick: int64(name.Tick), Shard: uint32(name.Shard), Origin: uint32(name.Origin), Demand: uint32(own.Segment.Demand()),
		Bodies: own.Segment.Bodies(), Parts: encodeParts(own.Parts), Signature: own.Signature.Bytes, Term: uint32(own.Segment.Term()),
		Links: set.AppendLinks(nil, own.Segment.Links()),
	}
	if key := own.Signature.Key; key != nil {
		encoded.PublicKey = key[:]
	}
	return encoded
}
