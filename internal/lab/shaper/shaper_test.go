package shaper

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/tcp"
)

// bench is nodes 1 and 2, with a delay from 1 to 2 that a test can change.
type bench struct {
	ends   [3]*End
	meters [3][3]Meter // by node and peer
	addr   string
	listen net.Listener
	delay  atomic.Int64
}

func newBench(t *testing.T) *bench {
	b := new(bench)
	nodes := map[string]int{}
	for self := 1; self <= 2; self++ {
		b.ends[self] = &End{
			Self:  self,
			Nodes: nodes,
			Meter: func(peer int) *Meter { return &b.meters[self][peer] },
			Arrival: func(from, _ int, sent time.Time) time.Time {
				if from == 1 {
					return sent.Add(time.Duration(b.delay.Load()))
				}
				return sent
			},
		}
	}
	var err error
	if b.listen, err = b.ends[2].Listen("127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.listen.Close() })
	b.addr = b.listen.Addr().String()
	nodes[b.addr] = 2
	return b
}

func (b *bench) connect(t *testing.T) (one, two net.Conn) {
	one, err := b.ends[1].Dial(t.Context(), b.addr)
	if err != nil {
		t.Fatal(err)
	}
	if two, err = b.listen.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { one.Close(); two.Close() })
	return one, two
}

func TestBytesArriveLateWholeAndCounted(t *testing.T) {
	const delay = 50 * time.Millisecond
	b := newBench(t)
	one, two := b.connect(t)
	b.delay.Store(int64(delay))
	sent := make([]byte, 2*chunksInFlight*chunkBytes)
	rand.Read(sent)

	began := time.Now()
	go func() {
		one.Write(sent)
		one.Close()
	}()
	got, err := io.ReadAll(two)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes, or not the same ones: %v", len(got), len(sent), err)
	}
	if took := time.Since(began); took < delay {
		t.Errorf("the bytes took %v, under the delay of %v", took, delay)
	}
	if out, in := b.meters[1][2].Out.Load(), b.meters[2][1].In.Load(); out != int64(len(sent)) || in != out {
		t.Errorf("counted %d bytes out and %d in, want %d", out, in, len(sent))
	}
}

func TestOneWayCutStallsBytesCloseAndDials(t *testing.T) {
	b := newBench(t)
	one, two := b.connect(t)
	b.delay.Store(int64(time.Hour))

	two.Write([]byte("a"))
	if _, err := one.Read(make([]byte, 1)); err != nil {
		t.Fatalf("the open direction: %v", err)
	}
	one.Write([]byte("b"))
	one.Close()
	two.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := two.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read across the cut: %d bytes, %v", n, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := b.ends[1].Dial(ctx, b.addr); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("dial across the cut: %v", err)
	}
}

func TestBlockedReadEnds(t *testing.T) {
	for want, interrupt := range map[error]func(net.Conn){
		net.ErrClosed:          func(c net.Conn) { c.Close() },
		os.ErrDeadlineExceeded: func(c net.Conn) { c.SetReadDeadline(time.Now()) },
	} {
		_, two := newBench(t).connect(t)
		time.AfterFunc(10*time.Millisecond, func() { interrupt(two) })
		if _, err := two.Read(make([]byte, 1)); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestANodeReachesTheKernelsSocketThroughTheLab(t *testing.T) {
	if one, two := newBench(t).connect(t); tcp.Bare(one) == nil || tcp.Bare(two) == nil {
		t.Error("a node in the lab could not tune its links, and would send no fillers")
	}
}
