package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// A pipeListener fails with each of its errors, and then yields one connection.
type pipeListener struct {
	failures []error
	conns    chan net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if len(l.failures) > 0 {
		err := l.failures[0]
		l.failures = l.failures[1:]
		return nil, &net.OpError{Op: "accept", Err: os.NewSyscallError("accept", err)}
	}
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error   { close(l.conns); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }

// uploadFor submits an item in virtual time, and wants a success.
func uploadFor(t *testing.T, length time.Duration, failures ...error) {
	synctest.Test(t, func(t *testing.T) {
		relay := &fake{stories: map[item.ID]core.Story{}}
		s := New(Config{Node: relay, Relay: relay, Genesis: testGenesis(), Registry: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
		s.Limits.UploadTimeout = length + time.Second
		near, far := net.Pipe()
		listener := &pipeListener{failures, make(chan net.Conn, 1)}
		listener.conns <- far
		var serving sync.WaitGroup
		defer serving.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		defer near.Close()
		serving.Go(func() {
			if err := s.Serve(ctx, listener); err != nil {
				t.Errorf("the server ended: %v, %v", err, far.Close())
			}
		})
		body := newBody()
		upload := slices.Concat([]byte(body), proofOf(body))
		must(fmt.Fprintf(near, "POST /v1/items HTTP/1.1\r\nHost: relay\r\nContent-Length: %d\r\n\r\n%s", len(upload), upload[:len(upload)-1]))(t)
		time.Sleep(length)
		must(near.Write(upload[len(upload)-1:]))(t)
		resp := must(http.ReadResponse(bufio.NewReader(near), nil))(t)
		if answer := must(io.ReadAll(resp.Body))(t); resp.StatusCode != http.StatusOK {
			t.Errorf("the answer is %d, %s", resp.StatusCode, answer)
		}
	})
}

func TestAnUploadThatTakesAsLongAsItMayGetsItsAnswer(t *testing.T) { uploadFor(t, time.Minute) }

func TestAKernelThatIsShortOfMemoryEndsNoServer(t *testing.T) {
	uploadFor(t, 0, syscall.ENOBUFS, syscall.ENOMEM)
}

type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

func TestStrangersCannotFillTheLog(t *testing.T) {
	const (
		settings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		goAway   = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x01" // with an error
	)
	var lines lineCounter
	r, began := newSecureRig(t, func(s *Server) { s.Log = slog.New(slog.NewTextHandler(&lines, nil)) }), time.Now()
	for sent := 0; sent < 3*firstComplaints; {
		conn := r.dialTLS("h2", "http/1.1")
		if conn.ConnectionState().NegotiatedProtocol == "h2" { // or else the last connection still has its place
			must(io.WriteString(conn, preface+settings+goAway))(t)
			_ = conn.CloseWrite()
			_, _ = io.Copy(io.Discard, conn)
			sent++
		}
		_ = conn.Close()
	}
	if got, most := lines.Load(), firstComplaints+int64(time.Since(began)/complaintPause); got == 0 || got > most {
		t.Errorf("the log has %d lines, want 1 to %d", got, most)
	}
}
