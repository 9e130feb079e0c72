package batch_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// scribbler spoils what it is given, as a vfs.File may.
type scribbler struct {
	bytes.Buffer
	largest int
}

func (s *scribbler) Write(p []byte) (int, error) {
	defer clear(p)
	s.largest = max(s.largest, len(p))
	return s.Buffer.Write(p)
}

func TestAFileIsTheSameWhenItIsWrittenInStretches(t *testing.T) {
	b := sealed()
	b.Order = batch.Order{Top: []item.ID{entry(3).ID}}
	for i := range 10_000 {
		b.Parts = append(b.Parts, batch.Part{Name: set.Name{Tick: tick + 2 + set.Tick(i/3), Origin: i % 3}, Entries: []batch.Entry{entry(4 + i), {ID: entry(i).ID}}[:1+i%2]})
	}
	var written scribbler
	if err := b.WriteChecked(&written); err != nil || !bytes.Equal(written.Bytes(), fixture.Must(b.MarshalBinary())) {
		t.Errorf("it wrote another file: %v", err)
	}
	if written.largest > written.Len()/3 {
		t.Errorf("it held %d bytes of %d", written.largest, written.Len())
	}
}

func TestNoFileIsWrittenWholeThatAClientWouldNotRead(t *testing.T) {
	for name, c := range map[string]struct {
		alter func(*batch.Batch)
		want  error
	}{
		"a builder out of range": {func(b *batch.Batch) { b.Builder = 2 * set.MaxOrigins }, batch.ErrMalformed},
		"an origin out of range": {func(b *batch.Batch) { b.Parts[1].Name.Origin = set.MaxOrigins }, batch.ErrMalformed},
		"too many entries":       {func(b *batch.Batch) { b.Parts[1].Entries = make([]batch.Entry, 1<<16+1) }, batch.ErrMalformed},
		"a body cut short":       {func(b *batch.Batch) { b.Parts[0].Entries[0].Body = entry(1).Body[:item.HeaderSize-1] }, batch.ErrMalformed},
		"too long an order":      {func(b *batch.Batch) { b.Order.Top = make([]item.ID, batch.MaxTop+1) }, batch.ErrMalformed},
		"an expired item":        {func(b *batch.Batch) { b.Parts[1].Entries[1] = entry(-60_000) }, batch.ErrExpired},
		"another network's item": {func(b *batch.Batch) { b.Network[0]++ }, proof.ErrOtherNetwork},
	} {
		b := sealed()
		c.alter(b)
		if err := b.WriteChecked(io.Discard); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
