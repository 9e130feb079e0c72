package client_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
)

// A relay may close an idle connection just as a client begins to write to it.
func TestASubmissionOutlivesTheClosingOfAnIdleConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go answerOnceAndReset(conn.(*net.TCPConn))
		}
	}()
	relay := client.NewNode(listener.Addr().String(), &http.Client{Transport: new(http.Transport)})
	for i := range 50 {
		if _, err := relay.Submit(t.Context(), []byte("item"), make([]byte, 8<<20)); err != nil {
			t.Fatalf("submission %d: %v", i, err)
		}
	}
}

func answerOnceAndReset(conn *net.TCPConn) {
	defer conn.Close()
	in := bufio.NewReader(conn)
	request, err := http.ReadRequest(in)
	if err != nil {
		return
	}
	io.Copy(io.Discard, request.Body)
	story := fmt.Sprintf(`{"id": "%v"}`, item.Body("item").ID())
	fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(story), story)
	in.Peek(1)
	conn.SetLinger(0)
}
