package tcp

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// pair's near end has a control that takes each loss for a full line.
func pair(t *testing.T) (near, far net.Conn) {
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far = fixture.Must(net.Dial("tcp", listener.Addr().String())), fixture.Must(listener.Accept())
	t.Cleanup(func() { near.Close(); far.Close() })
	if err := On(near, func(fd int) error { return setControl(fd, "reno") }); err != nil {
		t.Fatal(err)
	}
	return near, far
}

func TestAWrappedConnectionBearsLossOrSaysWhyNot(t *testing.T) {
	near, _ := pair(t)
	err := BearLoss(tls.Client(near, nil))
	if got := Control(near); (got == LossControl) != (err == nil) {
		t.Errorf("the control is %q, and the error %v", got, err)
	}
}

func TestAMissingControlNamesItsModuleAndChangesNothing(t *testing.T) {
	near, _ := pair(t)
	err := On(near, func(fd int) error { return setControl(fd, "absent") })
	if !errors.Is(err, unix.ENOENT) || !strings.Contains(err.Error(), "modprobe tcp_absent") || Control(near) != "reno" {
		t.Errorf("the control is %q, and the error %v", Control(near), err)
	}
}

func TestAFreshStartForgetsTheEstimate(t *testing.T) {
	near, far := pair(t)
	if err := BearLoss(near); err != nil {
		t.Skip(err)
	}
	estimate := func() (bytesPerS uint32) {
		_ = On(near, func(fd int) error {
			bytesPerS = fixture.Must(unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)).Bw_lo
			return nil
		})
		return bytesPerS
	}
	fixture.Must(near.Write(make([]byte, 1000)))
	fixture.Must(io.ReadFull(far, make([]byte, 1000)))
	fixture.Must(far.Write([]byte{1})) // which acknowledges that
	fixture.Must(near.Read(make([]byte, 1)))
	before := estimate()
	if err := StartAfresh(near); err != nil || before == 0 || estimate() != 0 || Control(near) != LossControl {
		t.Errorf("the estimate was %d and is %d, the control is %q, and the error %v", before, estimate(), Control(near), err)
	}
}
