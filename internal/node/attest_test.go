package node

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

func TestBuildersAttestWhatIsWitnessedAndNothingElse(t *testing.T) {
	const relays, asker = 2, 5
	w := networkOf(t, fixture.NewChain(relays, 4, 200*time.Millisecond))
	t.Cleanup(func() { time.Sleep(time.Second) }) // no relay is left to drain while CometBFT's gossip wakes and ends
	var apis [6]*client.Node
	var stops [6]func()
	hosts := make(chan backbone.Host, 1)
	for n := range apis {
		apis[n], stops[n] = w.start(n, vfs.NewMem(), func(o *Options) {
			if n == asker {
				o.Services = func(h backbone.Host) backbone.Host { hosts <- h; return h }
			}
		})
	}
	w.awaitLaunch(apis[:]...)
	builder := apis[relays]
	var checkpoint verify.Checkpoint
	fixture.Must(0, checkpoint.UnmarshalText([]byte(w.awaitStatus("a checkpoint", builder, func(s client.Status) bool { return witnessedBy(s) > 0 }).Chain.Checkpoint)))
	offline := fixture.Must(fixture.Must(verify.New(w.Genesis)).Trusting(checkpoint, func(uint32) ([][]byte, error) { return nil, nil }))
	judge := func(height uint64) (verify.Batch, []byte) {
		w.awaitFile(builder, height)
		file := fixture.Must(builder.FinalBatch(t.Context(), height))
		return fixture.Must(offline.SignedOnly().Batch(file)), file
	}
	if b, _ := judge(checkpoint.Height + 2); !b.Final {
		t.Errorf("a batch after the checkpoint: %s", b.Caveat)
	}

	// With no relays the chain goes on, and nothing more is witnessed.
	stops[0]()
	stops[1]()
	s := w.awaitStatus("batches that are not witnessed", builder, func(s client.Status) bool { return s.Height > witnessedBy(s)+20 })
	others := backbone.New(w.Genesis, asker, <-hosts)
	ask := func(height uint64) error {
		_, err := others.Call(context.Background(), 0, "chain-attest", binary.BigEndian.AppendUint64(nil, height), 4<<10)
		return err
	}
	if witnessed, decided := ask(witnessedBy(s)), ask(witnessedBy(s)+1); witnessed != nil || !errors.Is(decided, backbone.ErrRefused) {
		t.Errorf("of its witnessed batch it says %v, and of the next %v", witnessed, decided)
	}

	// In a halt it still serves the batch.
	stops[4]()
	stops[5]()
	b, file := judge(witnessedBy(s))
	if attestation, _, _ := batch.CutAttestation(file); attestation != nil || b.Final {
		t.Errorf("two of four are up, and it says %+v", b.Finality)
	}
}
