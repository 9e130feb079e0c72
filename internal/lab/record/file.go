package record

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"github.com/klauspost/compress/zstd"
)

const (
	magic = "tidewater record 7\n"
	// maxBlock bounds what one compressed block may expand to.
	maxBlock = 1 << 30
)

// file is a record on disk, after the magic. What is small stays in Rest. What grows
// with the run goes into columns, each compressed by itself so that it gets an
// entropy table of its own.
type file struct {
	Rest    []byte
	Columns [][]byte
}

// WriteFile saves a record, and syncs it: its machine may be about to lose power.
func WriteFile(path string, r *Record) error {
	data, err := encode(r)
	if err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

// ReadFiles loads the records of one run.
func ReadFiles(paths ...string) ([]*Record, error) {
	var records []*Record
	var shared layout // working it out takes longer than reading a machine's record
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		r, err := decode(data, &shared)
		if err != nil {
			return nil, fmt.Errorf("record %s: %w", path, err)
		}
		records = append(records, r)
	}
	return records, nil
}

func encode(r *Record) ([]byte, error) {
	var l layout
	if err := l.follow(r.Run.Scenario); err != nil {
		return nil, err
	}
	rest, packed := sortedCopy(r), &columns{}
	if packed.record(rest, &l); packed.err != nil {
		return nil, packed.err
	}
	var restBytes bytes.Buffer
	if err := gob.NewEncoder(&restBytes).Encode(withoutColumns(rest)); err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer compressor.Close()
	f := file{Rest: compressor.EncodeAll(restBytes.Bytes(), nil)}
	for _, column := range packed.data {
		f.Columns = append(f.Columns, compressor.EncodeAll(column, nil))
	}
	out := bytes.NewBufferString(magic)
	err = gob.NewEncoder(out).Encode(f)
	return out.Bytes(), err
}

func decode(data []byte, l *layout) (*Record, error) {
	data, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok {
		return nil, errors.New("not a record, or one from another version")
	}
	var f file
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&f); err != nil {
		return nil, err
	}
	rest, packed, err := f.decompress()
	if err != nil {
		return nil, err
	}
	r := &Record{}
	if err := gob.NewDecoder(bytes.NewReader(rest)).Decode(r); err != nil {
		return nil, err
	}
	if err := l.follow(r.Run.Scenario); err != nil {
		return nil, err
	}
	if packed.record(r, l); packed.err != nil {
		return nil, packed.err
	}
	return r, nil
}

func (f file) decompress() (rest []byte, packed *columns, err error) {
	if len(f.Columns) != columnCount {
		return nil, nil, fmt.Errorf("it has %d columns, want %d", len(f.Columns), columnCount)
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlock), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, nil, err
	}
	defer decompressor.Close()
	packed = &columns{reading: true}
	for i, column := range f.Columns {
		if packed.data[i], err = decompressor.DecodeAll(column, nil); err != nil {
			return nil, nil, err
		}
	}
	rest, err = decompressor.DecodeAll(f.Rest, nil)
	return rest, packed, err
}
