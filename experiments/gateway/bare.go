package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A bareClient writes its requests straight to sockets, and reuses its proofs' memory. It takes a third of the
// Go client's CPU, so that a few cores can both run a relay and overload it.
type bareClient struct {
	forger *proof.StandIn
	spaces sync.Pool

	mu   sync.Mutex
	idle []bareConn
}

type bareConn struct {
	net.Conn
	answers *bufio.Reader
	freed   time.Time
}

// keptIdle is less than a relay keeps an idle connection, since nothing here notices one that it has closed.
const keptIdle = 90 * time.Second

func (b *bareClient) connect() (c bareConn, err error) {
	b.mu.Lock()
	if last := len(b.idle) - 1; last >= 0 {
		c, b.idle = b.idle[last], b.idle[:last]
	}
	b.mu.Unlock()
	if c.Conn != nil && time.Since(c.freed) > keptIdle {
		_ = c.Close()
		c.Conn = nil
	}
	if c.Conn == nil {
		c.Conn, err = net.DialTimeout("tcp", strings.TrimPrefix(*url, "http://"), patience)
		c.answers = bufio.NewReaderSize(c.Conn, 1<<10)
	}
	return c, err
}

func (b *bareClient) submit(bodies []item.Body, ack client.Ack) error {
	c, err := b.connect()
	if err != nil {
		return err
	}
	answer, text, err := b.exchange(c, bodies, ack)
	if err != nil || answer.Close {
		_ = c.Close()
	} else {
		c.freed = time.Now()
		b.mu.Lock()
		b.idle = append(b.idle, c)
		b.mu.Unlock()
	}
	if err != nil || answer.StatusCode < http.StatusMultipleChoices {
		return err
	}
	problem := new(client.Problem)
	if err := json.Unmarshal(text, problem); err != nil {
		return err
	}
	return problem
}

func (b *bareClient) exchange(c bareConn, bodies []item.Body, ack client.Ack) (*http.Response, []byte, error) {
	space, _ := b.spaces.Get().(*proof.Proof)
	if space == nil {
		space = new(make(proof.Proof, proof.Size))
	}
	var items bytes.Buffer
	for _, body := range bodies {
		items.Write(body)
	}
	path := "/v1/items?"
	if len(bodies) > 1 {
		path = fmt.Sprintf("/v1/bundles?items=%d&", len(bodies))
	}
	head := fmt.Appendf(nil, "POST %sack=%s&sent=%d HTTP/1.1\r\nHost: relay\r\nContent-Length: %d\r\n\r\n",
		path, ack, time.Now().UnixMilli(), items.Len()+proof.Size)
	_ = c.SetDeadline(time.Now().Add(patience))
	_, _ = (&net.Buffers{head, items.Bytes(), b.forger.Into(*space).VouchAll(item.IDs(bodies))}).WriteTo(c.Conn) // a refusal may be there all the same
	b.spaces.Put(space)
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return nil, nil, err
	}
	text, err := io.ReadAll(answer.Body)
	return answer, text, err
}
