package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A frame is one record in a file:
//
//	magic    4 bytes
//	length   uint32  of the payload; 0 in a mark
//	synced   uint64  bytes of this file that had been synced before this frame was written
//	payload  uint32  CRC-32C of the payload
//	header   uint32  CRC-32C of the file's name, the frame's offset and the 20 bytes above
//	the payload
//
// Integers are big-endian. The header's checksum ties a frame to its place, so
// neither a stale block of another file nor a frame that a client hid in an
// item (file names are unguessable) is ever taken for a record.
//
// The synced field tells a torn tail from corruption: unreadable bytes are
// corrupt if any later frame says that they had been synced.
const headerBytes = 24

var (
	magic      = []byte("TWL1")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// IsStored reports whether a file begins as those in a node's folder do.
func IsStored(file []byte) bool { return bytes.HasPrefix(file, magic) }

// framer writes and reads the frames of one file.
type framer struct {
	seed            uint32
	written, synced int64 // the file's size, and how much of that is durable
}

func newFramer(file string) framer {
	return framer{seed: crc32.Checksum([]byte(file), castagnoli)}
}

// appendFrame appends a frame whose payload is the parts joined. The caller
// will write buf at the end of the file.
func (f framer) appendFrame(buf []byte, parts ...[]byte) []byte {
	buf = f.appendHeader(buf, parts)
	for _, part := range parts {
		buf = append(buf, part...)
	}
	return buf
}

// frame is appendFrame without the copy: it puts a header before the parts.
func (f framer) frame(parts [][]byte) [][]byte {
	return append([][]byte{f.appendHeader(nil, parts)}, parts...)
}

func lengthOf(parts [][]byte) (length int) {
	for _, part := range parts {
		length += len(part)
	}
	return length
}

func (f framer) appendHeader(buf []byte, parts [][]byte) []byte {
	var sum uint32
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return f.appendHeaderOf(buf, lengthOf(parts), sum)
}

func (f framer) appendHeaderOf(buf []byte, length int, sum uint32) []byte {
	start := len(buf)
	buf = append(buf, magic...)
	buf = binary.BigEndian.AppendUint32(buf, uint32(length))
	buf = binary.BigEndian.AppendUint64(buf, uint64(f.synced))
	buf = binary.BigEndian.AppendUint32(buf, sum)
	return binary.BigEndian.AppendUint32(buf, f.headerSum(f.written+int64(start), buf[start:]))
}

func (f framer) headerSum(offset int64, fields []byte) uint32 {
	sum := crc32.Update(f.seed, castagnoli, binary.BigEndian.AppendUint64(nil, uint64(offset)))
	return crc32.Update(sum, castagnoli, fields)
}

// header is a frame's header whose checksum held.
type header struct {
	length, synced int64
	payloadSum     uint32
}

func (f framer) headerAt(data []byte, offset int64) (header, bool) {
	return f.parseHeader(data[offset:], offset)
}

func (h header) matches(payload []byte) bool {
	return int64(len(payload)) == h.length && crc32.Checksum(payload, castagnoli) == h.payloadSum
}

// parseHeader takes a file's bytes from an offset on.
func (f framer) parseHeader(h []byte, offset int64) (header, bool) {
	if len(h) < headerBytes || !bytes.HasPrefix(h, magic) ||
		binary.BigEndian.Uint32(h[20:]) != f.headerSum(offset, h[:20]) {
		return header{}, false
	}
	return header{
		length:     int64(binary.BigEndian.Uint32(h[4:])),
		synced:     int64(binary.BigEndian.Uint64(h[8:])),
		payloadSum: binary.BigEndian.Uint32(h[16:]),
	}, true
}

// endsInMark reports whether a file says that all its records were synced.
func (f framer) endsInMark(data []byte) bool {
	h, ok := f.headerAt(data, int64(max(0, len(data)-headerBytes)))
	return ok && h.length == 0
}

// frame is a payload that passed its checksums, and where it was found.
type frame struct {
	offset  int64
	payload []byte
}

// span is the bytes of a file from start up to end.
type span struct{ start, end int64 }

// scan returns every intact record of a file, and the unreadable spans that
// are known to have been synced, by the file or by f.synced. It reads on past damage, so one flipped bit
// costs one record. The payloads alias data.
func (f framer) scan(data []byte) (records []frame, corrupt []span) {
	var unreadable []span
	synced := f.synced
	size := int64(len(data))
	for offset := int64(0); offset < size; {
		h, ok := f.headerAt(data, offset)
		if !ok {
			next := f.nextHeader(data, offset)
			unreadable = append(unreadable, span{offset, next})
			offset = next
			continue
		}
		synced = max(synced, h.synced)
		end := min(offset+headerBytes+h.length, size)
		payload := data[offset+headerBytes : end : end]
		switch {
		case !h.matches(payload):
			unreadable = append(unreadable, span{offset, end})
		case h.length > 0:
			records = append(records, frame{offset, payload})
		}
		offset = end
	}
	for _, s := range unreadable {
		if s.start < synced {
			corrupt = append(corrupt, s)
		}
	}
	return records, corrupt
}

// only returns the record of a file that is one whole frame.
func (f framer) only(data []byte) (record []byte, whole bool) {
	records, _ := f.scan(data)
	if len(records) != 1 || headerBytes+len(records[0].payload) != len(data) {
		return nil, false
	}
	return records[0].payload, true
}

// intact returns where the last of a file's records ends that has no damage before it.
func (f framer) intact(data []byte, records []frame) (end int64) {
	for _, r := range records {
		h, ok := f.headerAt(data, end)
		if afterMark := ok && h.length == 0 && r.offset == end+headerBytes; r.offset != end && !afterMark {
			break
		}
		end = r.offset + headerBytes + int64(len(r.payload))
	}
	return end
}

// nextHeader returns the offset of the first header after offset, or the
// file's size if there is none.
func (f framer) nextHeader(data []byte, offset int64) int64 {
	for {
		skip := bytes.Index(data[offset+1:], magic)
		if skip < 0 {
			return int64(len(data))
		}
		offset += 1 + int64(skip)
		if _, ok := f.headerAt(data, offset); ok {
			return offset
		}
	}
}
