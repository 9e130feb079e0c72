package store

import (
	"errors"
	"hash/crc32"
	"io"

	"github.com/tidewater-chain/tidewater/item"
)

// A Reader gives one stored batch from the disk, without holding it in memory. It
// goes on working if the batch is pruned or replaced meanwhile.
type Reader struct {
	*io.SectionReader
	io.Closer
}

// Open is Get for a batch that is to be streamed. It reads the file once, to check it.
func (b *Batches) Open(height uint64) (*Reader, error) { return b.open(height, batchName(height)) }

// OpenStaged is Open for what Stage stored.
func (b *Batches) OpenStaged(height uint64, tag item.Hash) (*Reader, error) {
	return b.open(height, staged{height, tag}.name())
}

func (b *Batches) open(height uint64, name string) (*Reader, error) {
	file, err := b.dir.fs.Open(b.dir.join(name))
	if err != nil {
		return nil, missing(height, err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if !newFramer(batchName(height)).holdsOneRecord(io.NewSectionReader(file, 0, info.Size())) {
		return nil, errors.Join(&CorruptError{File: b.dir.join(name), Bytes: info.Size()}, file.Close())
	}
	return &Reader{io.NewSectionReader(file, headerBytes, info.Size()-headerBytes), file}, nil
}

// holdsOneRecord reports whether a file reads back as one whole frame.
func (f framer) holdsOneRecord(file io.Reader) bool {
	start := make([]byte, headerBytes)
	n, _ := io.ReadFull(file, start)
	h, ok := f.headerAt(start[:n], 0)
	sum := crc32.New(castagnoli)
	length, err := io.Copy(sum, file)
	return ok && err == nil && length == h.length && sum.Sum32() == h.payloadSum
}
