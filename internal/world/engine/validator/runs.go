package validator

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// Where blocks are small and many, a call for each takes far longer than their bytes. So a builder that is far behind also
// asks for runs of them. That decides nothing: it only puts on the disk what the keeper is about to ask for.

const (
	// A run has so many heights, each with a proof, unless their files pass runBytes.
	runHeights = 24
	runBytes   = 4 << 20
	runsAtOnce = 4
)

var errEndOfRuns = errors.New("no further run is needed, or would fit")

// answerRun sends each height's notice and batch, from a top downwards, until it lacks one or the answer is full.
func (v *Validator) answerRun(_ int, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	top := r.Uint()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	var w codec.Writer
	for height := top; height > 0 && top-height < runHeights; height-- {
		// The caller is charged for what is sent, so nothing is read that won't be.
		if a, b := v.Notices.Size(height), v.Batches.Size(height); a == 0 || b == 0 || len(w.Buffer())+a+b > runBytes {
			break
		}
		notice, _ := v.read(v.Notices, height)
		batch, _ := v.File(height)
		if notice == nil || batch == nil {
			break
		}
		w.Count(len(notice))
		w.Bytes(notice)
		w.Count(len(batch))
		w.Bytes(batch)
	}
	return w.Buffer(), nil
}

// fetchRuns goes from top down to just above floor, or to the last that is needed, and gives up at the first run that nobody has whole.
func (v *Validator) fetchRuns(ctx context.Context, top, floor uint64, atOnce int, last func(chain.Head) bool) {
	runs := (top - floor + runHeights - 1) / runHeights
	take := func(ctx context.Context, run uint64, above <-chan struct{}, here chan<- struct{}) (*chain.Notice, error) {
		first, ended := top-(runs-run)*runHeights, false
		var w codec.Writer
		w.Uint(first)
		accept := func(reply []byte) error {
			r := codec.NewReader(reply)
			for height := first; !ended && first-height < runHeights; height-- {
				if !r.More() { // another builder may have more, unless they are large
					if ended = len(reply) > runBytes/2; !ended {
						return errLacks
					}
					break
				}
				head, err := v.keepOfRun(&r, height, v.opener(ctx, height, nil, above))
				if err != nil {
					return err
				}
				ended = height == floor+1 || last(head)
			}
			return nil
		}
		const lengthsBytes = 1 << 10
		q := query{service: runService, request: w.Buffer, bytes: atOnce * runBytes, limit: runBytes + lengthsBytes, accept: accept} // they share the line
		if err := v.askAround(ctx, v.suppliers.order(v.Backbone.Others(), run), q); err != nil || ended {
			return nil, errors.Join(err, errEndOfRuns)
		}
		close(here)
		return nil, nil
	}
	for range descend(ctx, runs, 0, atOnce, take) {
	}
}

// keepOfRun checks the next height of a run, and brings it to the disk.
func (v *Validator) keepOfRun(r *codec.Reader, height uint64, open opener) (chain.Head, error) {
	notice := r.Bytes(r.Count("bytes of a notice", runBytes, 1))
	file := r.Bytes(r.Count("bytes of a batch", runBytes, 1))
	if !r.OK() {
		return chain.Head{}, fmt.Errorf("height %d of a run: %w", height, r.Finish())
	}
	n, err := open(notice)
	if err == nil && !v.Notices.Has(height) {
		err = v.putNotice(n)
	}
	if err != nil {
		return chain.Head{}, err
	}
	if v.Batches.Has(height) {
		return n.Head, nil
	}
	b, err := v.open(n.Head, file)
	if err == nil {
		err = v.put(b)
	}
	return n.Head, err
}
