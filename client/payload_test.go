package client

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidewater-chain/tidewater/proof"
)

func TestAnUploadArrivesWholeIsCountedOnceAndLeavesLittleGarbage(t *testing.T) {
	const uploads, mostGarbage = 200, 40 << 10 // for each, with the server's, and with what pools drop under the race detector
	items, itemProof := []byte("some items"), bytes.Repeat([]byte("proof..."), proof.Size/8)
	want, buffer := sha256.Sum256(slices.Concat(items, itemProof)), make([]byte, 32<<10)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		got := sha256.New()
		if _, err := io.CopyBuffer(got, r.Body, buffer); err != nil || !bytes.Equal(got.Sum(nil), want[:]) {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer relay.Close()
	node := NewNode(relay.URL, nil)
	node.uploads = new(atomic.Int32)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range uploads {
		if _, err := read(smallBytes)(node.post(t.Context(), "/v1/items", items, itemProof)); err != nil {
			t.Fatal(err)
		}
	}
	runtime.ReadMemStats(&after)
	if garbage := (after.TotalAlloc - before.TotalAlloc) / uploads; garbage > mostGarbage || node.uploads.Load() != uploads {
		t.Errorf("%d uploads were counted as %d, and each allocated %d bytes, want at most %d", uploads, node.uploads.Load(), garbage, mostGarbage)
	}
}
