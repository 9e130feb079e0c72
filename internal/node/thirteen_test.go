//go:build sweeps

package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// Of thirteen builders, `final` takes five.
func TestBatchesBecomeFinalWithFourBuildersDownAndOutliveEveryBuildersDisk(t *testing.T) {
	const relays, seats, down, top = 13, 13, 4, 16
	w := networkOf(t, fixture.NewChain(relays, seats, time.Second))
	relay, _ := w.start(0, vfs.NewMem())
	for r := 1; r < relays; r++ {
		w.start(r, vfs.NewMem())
	}
	builders, stops := make([]*client.Node, seats), make([]func(), seats)
	for i := range seats {
		builders[i], stops[i] = w.start(relays+i, vfs.NewMem())
	}
	w.awaitFile(builders[0], 2)
	for _, stop := range stops[seats-down:] {
		stop()
	}
	w.place(relay, w.liveBody(1))
	var files [top + 1][]byte
	for height := uint64(1); height <= top; height++ {
		w.awaitFile(builders[0], height)
		files[height] = fixture.Must(builders[0].BatchFile(t.Context(), height))
	}
	for _, stop := range stops {
		stop()
	}
	for i := range seats {
		builders[i], _ = w.start(relays+i, w.wipe(relays+i))
	}
	for i, builder := range builders {
		for height := uint64(1); height <= top; height++ {
			w.awaitFile(builder, height)
			if again := fixture.Must(builder.BatchFile(t.Context(), height)); !bytes.Equal(bare(again), bare(files[height])) {
				t.Errorf("at builder %d, batch %d has come back as another", i, height)
			}
		}
	}
	later := w.awaitHeight(builders[0], 0) + 3
	if s := w.awaitStatus("new blocks", builders[0], func(s client.Status) bool { return s.Height >= later }); s.Chain.LostHeight != 0 && s.Chain.LostHeight <= top {
		t.Errorf("the chain has given up batch %d", s.Chain.LostHeight)
	}
}

func bare(file []byte) []byte {
	_, bare, _ := batch.CutCertificate(file)
	return bare
}
