package p2p

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestClosingDropsWhatIsUnsentOnlyIfItCutsAWriteShort(t *testing.T) {
	const beyondAnyBuffer = 64 << 20
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for size, want := range map[int]error{100: nil, beyondAnyBuffer: syscall.ECONNRESET} {
		near, far := newSocket(fixture.Must(net.Dial("tcp", listener.Addr().String())), new(Meter)), fixture.Must(listener.Accept())
		defer far.Close()
		written := make(chan error, 1)
		go func() {
			_, err := near.Write(make([]byte, size))
			written <- err
		}()
		if fixture.Must(far.Read(make([]byte, 1))); want == nil && <-written != nil {
			t.Fatal("a short write failed")
		}
		near.Close()
		if _, err := io.Copy(io.Discard, far); !errors.Is(err, want) {
			t.Errorf("after a write of %d bytes the reader ends with %v, want %v", size, err, want)
		}
	}
}
