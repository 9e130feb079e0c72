package api

import (
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/tidewater-chain/tidewater/set"
)

// Each reads just enough of one event not to be timed out, long after the feed has dropped that event.
func TestSlowSubscribersKeepABoundedPartOfWhatTheFeedHasDropped(t *testing.T) {
	r, segment := newRig(t, func(s *Server) { s.Feed.limit = 1 }), newSegment(1, 1, 65_000) // far more than the sockets hold
	size := int64(len(segment.Bodies()))
	var readers []net.Conn
	for range 6 {
		conn := must(net.Dial("tcp", r.addr))(t)
		defer conn.Close()
		must(0, conn.(*net.TCPConn).SetReadBuffer(256<<10))(t)
		r.server.Feed.Covered(1, []*set.Segment{segment})
		fmt.Fprint(conn, "GET /v1/stream/bodies?cursor=oldest HTTP/1.0\r\n\r\n")
		must(io.CopyN(io.Discard, conn, pieceBytes))(t)
		readers = append(readers, conn)
	}
	r.server.Feed.Skipped(1)
	for _, conn := range readers {
		_, _ = io.CopyN(io.Discard, conn, size/3)
	}
	var kept int64
	for _, conn := range readers {
		if _, err := io.CopyN(io.Discard, conn, size/2); err == nil {
			kept += size
		}
	}
	if kept == 0 || kept > 64<<20 {
		t.Errorf("they kept %d MB", kept>>20)
	}
}
