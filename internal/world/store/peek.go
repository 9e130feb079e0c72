package store

import "github.com/cockroachdb/pebble/v2/vfs"

// A Peek reads pieces of what Put stored. The checksum is of the whole, so whoever peeks must check each piece.
type Peek struct{ file vfs.File }

// Peek opens a height's file, or returns ErrNoBatch.
func (b *Batches) Peek(height uint64) (Peek, error) {
	file, err := b.dir.fs.Open(b.dir.join(batchName(height)))
	return Peek{file}, missing(height, err)
}

// ReadAt implements io.ReaderAt.
func (p Peek) ReadAt(piece []byte, offset int64) (int, error) {
	return p.file.ReadAt(piece, headerBytes+offset)
}

// Close releases the file.
func (p Peek) Close() { _ = p.file.Close() } // nothing was written
