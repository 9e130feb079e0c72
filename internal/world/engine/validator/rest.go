package validator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A request for a batch is its head, and then the number of bytes to leave out, unless that is 0.
const offsetBytes = 4

func parseBatchRequest(request []byte) (_ chain.Head, offset int64, _ error) {
	if len(request) == chain.HeadBytes+offsetBytes {
		request, offset = request[:chain.HeadBytes], int64(binary.BigEndian.Uint32(request[chain.HeadBytes:]))
	}
	head, err := chain.ParseHead(request)
	return head, offset, err
}

// answerBatch tries the staged name first, because publishing renames it to the other.
func (v *Validator) answerBatch(_ int, request []byte) (backbone.File, error) {
	head, offset, err := parseBatchRequest(request)
	if err != nil {
		return nil, err
	}
	file, err := v.Batches.OpenStaged(head.Height, head.Hash())
	if err != nil {
		file, err = v.Batches.Open(head.Height)
	}
	if err != nil {
		whole, err := orNothing(v.File(head.Height)) // which reports it, if it is damaged
		if whole == nil {
			return backbone.InMemory(nil), err
		}
		file = &store.Reader{SectionReader: io.NewSectionReader(bytes.NewReader(whole), 0, int64(len(whole))), Closer: io.NopCloser(nil)}
	}
	if offset >= file.Size() {
		return nil, errors.Join(fmt.Errorf("an offset of %d, in %d bytes", offset, file.Size()), file.Close())
	}
	file.SectionReader = io.NewSectionReader(file.SectionReader, offset, file.Size()-offset)
	return file, nil
}

var errThinLine = errors.New("the line to the builders that may have it is busy, or has stalled")

// await is begin, once that allows a call.
func (t *transfer) await(ctx context.Context) error {
	for began := time.Now(); !t.begin(); {
		if !wait.For(ctx, retryPause/10) || t.stalledSince(began) {
			return errThinLine
		}
	}
	return nil
}

func stalled(ctx context.Context, called time.Time, err error) bool {
	return err != nil && ctx.Err() == nil && time.Since(called) >= veryLate*answerTime
}

// callForNotice takes turns with the batches on a thin line, since the keeper asks for as many notices at once.
func (v *Validator) callForNotice(ctx context.Context, builder int, q query, request []byte) ([]byte, error) {
	t := v.suppliers.line.forNotice(builder)
	waiting, stop := context.WithTimeout(ctx, holdOut)
	defer stop()
	if err := t.await(waiting); err != nil {
		return nil, err
	}
	defer t.end(nil, false)
	called := time.Now()
	reply, err := v.call(ctx, builder, q, request)
	if stalled(ctx, called, err) {
		t.stall()
	}
	return reply, err
}

// callForBatch is call for the part of a batch that a builder has yet to send. It returns the whole.
func (v *Validator) callForBatch(ctx context.Context, builder int, q query, request []byte) ([]byte, error) {
	ctx, stop := context.WithTimeout(ctx, max(holdOut, q.patience()))
	defer stop()
	t, useful := v.suppliers.line.take(builder, request), v.suppliers.meter(builder)
	defer t.release(q.limit)
	for {
		if err := t.await(ctx); err != nil {
			return nil, err
		}
		had, rest, called := len(t.start), request, time.Now()
		if had > 0 {
			rest = binary.BigEndian.AppendUint32(slices.Clip(request), uint32(had))
		}
		listening, hangUp := context.WithCancel(ctx)
		brought, err := v.Backbone.CallWatched(listening, builder, batchService, rest, q.limit-had, func(bytes, size int) {
			if useful(bytes); !t.arrived(bytes, size) {
				hangUp()
			}
		})
		rests, refused := listening.Err() != nil && ctx.Err() == nil, errors.Is(err, backbone.ErrRefused)
		if hangUp(); len(brought) == 0 && stalled(ctx, called, err) {
			t.stall()
		}
		switch all := t.end(brought, err != nil && !refused); {
		case err == nil && len(brought) == 0: // it lacks the batch
			return nil, nil
		case err == nil:
			return all, nil
		case rests, refused && had > 0: // what came so far may be a liar's, and longer than the batch, so it begins again
		default:
			return nil, err
		}
	}
}
