package p2p

import (
	"io"
	"net"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestAFlowCountsTheBytesOfBothDirections(t *testing.T) {
	const request, answer = 1000, 100
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	caller := fixture.Must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	callee := fixture.Must(listener.Accept())
	defer callee.Close()
	before := flowOf(caller)
	fixture.Must(caller.Write(make([]byte, request)))
	fixture.Must(io.ReadFull(callee, make([]byte, request)))
	fixture.Must(callee.Write(make([]byte, answer))) // which acknowledges the request
	fixture.Must(io.ReadFull(caller, make([]byte, answer)))
	if after := flowOf(caller); after.moved-before.moved != request+answer || after.inFlight {
		t.Errorf("the flow was %+v, and is %+v", before, after)
	}
}
