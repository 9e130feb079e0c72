package client

import (
	"context"
	"fmt"
	"io"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// This file is what a follower asks of its upstream.

// Segments are some that a builder has covered, with their items.
type Segments struct {
	At       item.Time
	Segments []*set.Segment
}

// Listed says that the whole of a builder's pool has come. An item that it had covered before is in those segments, or in a batch up to Decided.
type Listed struct {
	Decided uint64 `json:"decided"`
	Final   uint64 `json:"final"`
}

// StreamSegments gives a builder's pool as Segments, then Listed, and then the events of [Node.Stream] with Segments in place of Covered.
// It has an Alive event in every tick, and can't be resumed.
func (n *Node) StreamSegments(ctx context.Context) (*Stream, error) {
	resp, err := n.watch(ctx, "/v1/stream/segments", nil)
	if err != nil {
		return nil, err
	}
	return n.framed(resp, true)
}

func segmentsOf(data []byte) (*Segments, error) {
	at, rest, ok := cutNumber(data)
	if !ok {
		return nil, io.ErrUnexpectedEOF
	}
	r := codec.NewReader(rest)
	segments := r.ListedSegments(codec.SegmentLimits{Origins: set.MaxOrigins, Items: 1 << 16, Bytes: maxEventBytes})
	return &Segments{item.Time(at), segments}, r.Finish()
}

// Attestation fetches a quorum's signed word that the batch at a height is final, or the latest batch for 0.
func (n *Node) Attestation(ctx context.Context, height uint64) ([]byte, error) {
	return read(evidenceBytes)(n.get(ctx, "/v1/batches/"+heightName(height)+"/attestation"))
}

// CommittedBatch is [Node.FinalBatch] with no attestation, for a caller that knows the batch's head to be final.
func (n *Node) CommittedBatch(ctx context.Context, height uint64) ([]byte, error) {
	return read(batchBytes)(n.get(ctx, fmt.Sprintf("/v1/batches/%d", height)))
}
