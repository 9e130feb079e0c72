package app

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/item"
)

// maxOrderBytes holds the longest top as JSON, however it is indented.
const maxOrderBytes = 128 * batch.MaxTop

// Socket is an application in another process, which serves HTTP at a Unix socket. It may come and go.
type Socket struct{ transport *http.Transport }

// NewSocket dials only when it is asked something.
func NewSocket(path string) Socket {
	return Socket{&http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", path)
		},
		MaxIdleConnsPerHost: maxChecks, WriteBufferSize: 64 << 10, DisableCompression: true,
	}}
}

// Close ends the connections that are kept for later calls.
func (s Socket) Close() { s.transport.CloseIdleConnections() }

// Check is a CheckFunc.
func (s Socket) Check(ctx context.Context, body item.Body) (reason string, _ error) {
	status, answer, err := s.post(ctx, "/check", net.Buffers{body}, maxReasonBytes)
	switch reason = strings.TrimSpace(string(answer)); {
	case err != nil, status == http.StatusNoContent:
		return "", err
	case status != http.StatusUnprocessableEntity || reason == "":
		return "", fmt.Errorf("it answered %d %q; want 204, or 422 with a reason", status, reason)
	}
	return reason, nil
}

// Order is an OrderFunc.
func (s Socket) Order(ctx context.Context, b *batch.Batch) (order batch.Order, _ error) {
	bodies := make(net.Buffers, 0, b.Len())
	for _, body := range b.Items() {
		bodies = append(bodies, body)
	}
	status, answer, err := s.post(ctx, fmt.Sprintf("/order?height=%d&time_ms=%d", b.Height, b.Time), bodies, maxOrderBytes)
	if err != nil {
		return order, err
	}
	if status != http.StatusOK {
		return order, fmt.Errorf("it answered %d %.200q; want 200", status, answer)
	}
	decoder := json.NewDecoder(bytes.NewReader(answer))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&order)
	return order, err
}

// post returns as much of the answer as is within a limit.
func (s Socket) post(ctx context.Context, path string, bodies net.Buffers, limit int64) (status int, answer []byte, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://app"+path, new(slices.Clone(bodies)))
	if err != nil {
		return 0, nil, err
	}
	// The application may close a kept connection just as it is used. With these the transport asks again on another, and sends no such header.
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(new(slices.Clone(bodies))), nil }
	request.Header["Idempotency-Key"] = nil
	request.Header.Set("Content-Type", "application/octet-stream")
	for _, body := range bodies { // the simplest servers can't read chunks
		request.ContentLength += int64(len(body))
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(response.Body, limit))
	return response.StatusCode, answer, err
}
