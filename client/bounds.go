package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
)

// A node may lie, so what it can make a client hold follows from the question.
const (
	// smallBytes is for a problem, or for what any answer has beside its entries.
	smallBytes, smallValues = 64 << 10, 256
	// An entry is at most an item's story, with the largest payload in hexadecimal.
	entryBytes, entryValues = 2 << 10, 32
	// pageEntries is the most that a node lists on a page. A status has fewer links.
	pageEntries = 5000
	// rosterEntries is for genesis, a page of its amendments, or the 65,536 IDs of a segment.
	rosterEntries = 1 << 15
	// evidenceBytes is for a proof with every builder's signatures, or for a node's metrics.
	evidenceBytes = 32 << 20
	batchBytes    = 1 << 30 // above a batch of every item that a builder can hold
	// likelyBytes is the most that is set aside on a node's word: two rated batches.
	likelyBytes = 128 << 20
)

// read returns the reader of an answer that has at most so many bytes.
func read(most int64) func(*http.Response, error) ([]byte, error) {
	return func(resp *http.Response, err error) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		defer resp.Body.Close()
		answer := bytes.NewBuffer(make([]byte, 0, min(resp.ContentLength, most, likelyBytes)+bytes.MinRead+1))
		_, err = answer.ReadFrom(http.MaxBytesReader(nil, resp.Body, most))
		return answer.Bytes(), err
	}
}

// decode returns the reader of JSON with at most so many entries. It counts the values first, since three bytes of a list can become a struct of hundreds.
func decode[T any](entries int) func(*http.Response, error) (T, error) {
	return func(resp *http.Response, err error) (v T, _ error) {
		body, err := read(int64(smallBytes+entries*entryBytes))(resp, err)
		if err != nil {
			return v, err
		}
		if bytes.Count(body, []byte(",")) > smallValues+entries*entryValues {
			return v, fmt.Errorf("the answer to %s has more values than a node's would", resp.Request.URL)
		}
		if err := json.Unmarshal(body, &v); err != nil {
			return v, fmt.Errorf("answer to %s: %w", resp.Request.URL, err)
		}
		return v, nil
	}
}
