package store

import (
	"bytes"
	"slices"
	"testing"
)

// threeGroups returns a file as a journal writes it, and its records.
func threeGroups(name string) (file []byte, payloads [][]byte) {
	f := newFramer(name)
	for _, group := range [][]string{{"one", "two"}, {"three"}, {"four", "five"}} {
		var buf []byte
		for _, payload := range group {
			buf = f.appendFrame(buf, []byte(payload))
			payloads = append(payloads, []byte(payload))
		}
		file = append(file, buf...)
		f.written, f.synced = int64(len(file)), int64(len(file))
		file = append(file, f.appendFrame(nil)...)
		f.written = int64(len(file))
	}
	return file, payloads
}

func TestATornTailIsNotCorruption(t *testing.T) {
	file, payloads := threeGroups("a")
	found := 0
	for size := range len(file) + 1 {
		records, corrupt := newFramer("a").scan(file[:size])
		if len(corrupt) > 0 || len(records) < found {
			t.Fatalf("cut at %d: %d records after %d, corrupt %v", size, len(records), found, corrupt)
		}
		found = len(records)
		for i, r := range records {
			if !bytes.Equal(r.payload, payloads[i]) {
				t.Fatalf("cut at %d: record %d is %q, want %q", size, i, r.payload, payloads[i])
			}
		}
	}
	if found != len(payloads) {
		t.Fatalf("the whole file has %d records, want %d", found, len(payloads))
	}
}

func TestEveryFlippedBitIsReportedAndCostsAtMostOneRecord(t *testing.T) {
	file, payloads := threeGroups("a")
	synced := len(file) - headerBytes // all but the last mark
	for bit := range synced * 8 {
		file[bit/8] ^= 1 << (bit % 8)
		records, corrupt := newFramer("a").scan(file)
		if len(corrupt) != 1 || int64(bit/8) < corrupt[0].start || int64(bit/8) >= corrupt[0].end {
			t.Fatalf("flip in byte %d: reported %v", bit/8, corrupt)
		}
		if len(records) < len(payloads)-1 {
			t.Fatalf("flip in byte %d: %d of %d records left", bit/8, len(records), len(payloads))
		}
		for _, r := range records {
			if !slices.ContainsFunc(payloads, func(p []byte) bool { return bytes.Equal(p, r.payload) }) {
				t.Fatalf("flip in byte %d: served %q", bit/8, r.payload)
			}
		}
		file[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAFrameCountsOnlyInItsOwnPlace(t *testing.T) {
	file, _ := threeGroups("a")
	if records, _ := newFramer("b").scan(file); len(records) > 0 {
		t.Errorf("another file's frames gave %d records", len(records))
	}
	if records, _ := newFramer("a").scan(append([]byte{0}, file...)); len(records) > 0 {
		t.Errorf("shifted frames gave %d records", len(records))
	}
}

func FuzzScan(f *testing.F) {
	file, _ := threeGroups("a")
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		records, _ := newFramer("a").scan(data)
		var end int64
		for _, r := range records {
			if r.offset < end || !bytes.HasPrefix(data[r.offset+headerBytes:], r.payload) {
				t.Fatalf("the record at %d overlaps the one that ends at %d, or is not in the file", r.offset, end)
			}
			end = r.offset + headerBytes + int64(len(r.payload))
		}
	})
}
