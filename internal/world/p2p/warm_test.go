package p2p

import (
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestAFewFillersFollowAProofAndAreNoMessages(t *testing.T) {
	w := newNetwork(t)
	a, b := w.start(0), w.start(1)
	out, _ := w.link(a, b)
	if measured := out.conn.socket.roundTrip; runtime.GOOS == "linux" && (measured <= 0 || measured > patience) {
		t.Errorf("the kernel's round trip on loopback is %v", measured)
	}
	out.warmth.every = 50 * time.Millisecond
	before := a.Traffic().Links.Out.Load()
	out.Send(&wire.Proof{Proof: make([]byte, proof.Size)})
	w.expect(b, Received)
	written := func() uint64 { return a.Traffic().Links.Out.Load() - before }
	const fillerBytes = 5 + 22 // with TLS's
	for written() < proof.Size {
		runtime.Gosched()
	}
	soon := written()
	time.Sleep(3 * mostFillers * out.warmth.every)
	if more := written() - soon; more == 0 || more > mostFillers*fillerBytes {
		t.Errorf("%d bytes followed the proof, want up to %d fillers of %d", more, mostFillers, fillerBytes)
	}
	out.Send(&wire.Beat{})
	if m := w.expect(b, Received).Message; m == nil || m.Kind() != wire.KindBeat {
		t.Errorf("the next message was %v", m)
	}
}
