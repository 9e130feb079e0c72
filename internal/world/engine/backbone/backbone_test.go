package backbone

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// echoHost has one service, and calls it as builder 1 of a roster with three relays.
type echoHost struct{ handler func(genesis.Node, net.Conn) }

func (h *echoHost) Handle(_ string, handler func(genesis.Node, net.Conn)) { h.handler = handler }

func (h *echoHost) Open(context.Context, genesis.Node, string) (net.Conn, error) {
	near, far := net.Pipe()
	go h.handler(4, far)
	return near, nil
}

func serve(answer func(from int, request []byte) ([]byte, error)) *Backbone {
	b := New(&genesis.Genesis{Relays: make([]genesis.Member, 3), Builders: make([]genesis.Member, 2)}, 3, new(echoHost))
	b.Handle("test", answer)
	return b
}

func TestACallReturnsItsReplyOrWhyNot(t *testing.T) {
	b := serve(func(from int, request []byte) ([]byte, error) {
		if len(request) == 0 {
			return nil, errors.New("say something")
		}
		return bytes.Repeat([]byte{byte(from)}, 1<<20), nil
	})
	if reply, err := b.Call(t.Context(), 1, "test", []byte{0}, 1<<20); err != nil || !bytes.Equal(reply, bytes.Repeat([]byte{1}, 1<<20)) {
		t.Errorf("got %d bytes, and %v", len(reply), err)
	}
	if _, err := b.Call(t.Context(), 1, "test", []byte{0}, 1<<20-1); err == nil {
		t.Error("a reply above the limit was taken")
	}
	if _, err := b.Call(t.Context(), 1, "test", nil, 1<<20); err == nil || !strings.Contains(err.Error(), "say something") {
		t.Errorf("a refusal gave %v", err)
	}
}

func TestAServiceForSmallRequestsHoldsNoLargeOne(t *testing.T) {
	b := serve(func(int, []byte) ([]byte, error) { return nil, nil })
	if _, err := b.Call(t.Context(), 1, "test", make([]byte, 1<<20), 0); err == nil {
		t.Error("it has read a request of 1 MiB")
	}
}

func TestABuilderThatHangsCostsBoundedTimeAndCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entered, release := make(chan struct{}, 2*MaxCallsEach), make(chan struct{})
		defer close(release)
		b := serve(func(int, []byte) ([]byte, error) {
			entered <- struct{}{}
			<-release
			return nil, nil
		})
		for range cap(entered) {
			began := time.Now()
			if _, err := b.Call(t.Context(), 1, "test", nil, 0); err == nil || time.Since(began) > stallTimeout {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		if len(entered) != 1 {
			t.Errorf("%d calls are being answered at once, want 1", len(entered))
		}
	})
}

// Work is what counts, so here the caller hangs up without reading, and calls again at once.
func TestABuilderGetsItsShareOfAServiceAndNoMore(t *testing.T) {
	for _, size := range []int{0, 60 << 20} {
		synctest.Test(t, func(t *testing.T) {
			const span = time.Minute
			var cost atomic.Int64
			reply := make([]byte, size)
			b := serve(func(int, []byte) ([]byte, error) {
				cost.Add(int64(callBytes + size))
				return reply, nil
			})
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Millisecond) {
				stream, _ := b.Open(t.Context(), 1, "test")
				_ = writeFrame(stream, statusOK, InMemory(nil))
				_ = stream.Close()
			}
			share := serviceBytesPerS / 2 * int64((span + savedFor).Seconds())
			if got := cost.Load(); got > share+int64(2*(callBytes+size)) || got < share*9/10 {
				t.Errorf("replies of %d bytes cost %d in all, and its share is %d", size, got, share)
			}
		})
	}
}

func TestAReplyThatDripsIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := serve(nil)
		b.HandleStreams("test", func(_ int, stream net.Conn) {
			_, _ = readFrame(stream, 0)
			for _, err := stream.Write([]byte{statusOK, 0, 0, 1, 0}); err == nil; _, err = stream.Write([]byte{0}) {
				time.Sleep(stallTimeout / 2)
			}
		})
		began := time.Now()
		if _, err := b.Call(t.Context(), 1, "test", nil, 1<<10); err == nil || time.Since(began) > Patience {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(stallTimeout) // for the handler to notice
	})
}

func TestALargeReplyTakesAsLongAsAThinLineNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 8 << 20
		b := serve(nil)
		b.HandleStreams("test", func(_ int, stream net.Conn) {
			_, _ = readFrame(stream, 0)
			_, err := stream.Write(binary.BigEndian.AppendUint32([]byte{statusOK}, size))
			for ; err == nil; _, err = stream.Write(make([]byte, 2*leastBytesPerS)) {
				time.Sleep(time.Second)
			}
		})
		began := time.Now()
		if reply, err := b.Call(t.Context(), 1, "test", nil, size); len(reply) != size {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(stallTimeout) // for the handler to notice
	})
}
