package api

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

const liveRequest = "GET /livez HTTP/1.1\r\nHost: relay\r\n"

func TestARequestOfManyHeadersIsNotHeldUntilItEnds(t *testing.T) {
	for name, before := range map[string]int{"as the first": 0, "sent ahead, behind others": 2} {
		t.Run(name, func(t *testing.T) {
			conn := newRig(t).dial()
			must(io.WriteString(conn, strings.Repeat(liveRequest+"\r\n", before)+liveRequest+strings.Repeat("ab:\n", 900)))(t)
			for _, want := range append(slices.Repeat([]int{http.StatusOK}, before), http.StatusBadRequest) {
				if resp, _ := conn.answer(); resp.StatusCode != want {
					t.Fatalf("got %s, want %d", resp.Status, want)
				}
			}
		})
	}
}

func TestARequestThatNamesManyTrailersIsNotHeld(t *testing.T) {
	conn, names := newRig(t).dial(), "0"
	for i := range 1000 {
		names += fmt.Sprint(",", i)
	}
	must(fmt.Fprintf(conn, "%sTransfer-Encoding: chunked\r\nTrailer: %s\r\n\r\n0\r\n\r\n", liveRequest, names))(t)
	if resp, err := http.ReadResponse(conn.answers, nil); err == nil {
		resp.Body.Close()
		t.Errorf("got %s", resp.Status)
	}
}

func TestLinesCountForOneRequestAndNotInItsBody(t *testing.T) {
	conn, body := newRig(t).dial(), strings.Repeat("\n", 3*bufferBytes)
	head := fmt.Sprintf("%s%sContent-Length: %d\r\n\r\n", liveRequest, strings.Repeat("Name: value\r\n", maxHeaderLines-4), len(body))
	must(io.WriteString(conn, strings.Repeat(head+body, 3)))(t)
	for range 3 {
		if resp, _ := conn.answer(); resp.StatusCode != http.StatusOK {
			t.Fatalf("got %s", resp.Status)
		}
	}
}

func TestTLSIsGivenNoLongHandshakeToHold(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate
	defer lender.Close()
	r := newRig(t, func(s *Server) { s.Certificate = func() *tls.Certificate { return &lender.TLS.Certificates[0] } })
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: append(slices.Repeat([]string{"x"}, 3000), "http/1.1")}
	if conn, err := tls.Dial("tcp", r.addr, config); err == nil {
		conn.Close()
		t.Error("the node has answered a ClientHello of 3,000 protocols")
	}

	conn := must(tls.Dial("tcp", r.addr, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}))(t)
	defer conn.Close()
	honest, body := rawConn{conn, t, bufio.NewReader(conn)}, strings.Repeat("x", 100<<10)
	for range 3 {
		must(fmt.Fprintf(conn, "%sContent-Length: %d\r\n\r\n%s", liveRequest, len(body), body))(t)
		if resp, _ := honest.answer(); resp.StatusCode != http.StatusOK {
			t.Fatalf("a request in the longest records got %s", resp.Status)
		}
	}
}
