package api

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/proof"
)

// It leaves out the connections' stacks, TLS and parsed headers, and the garbage collector's slack. So a real relay takes more.
func TestWhatStrangersMayHoldFitsASmallRelaysMemory(t *testing.T) {
	const budget = 128e6
	connections := Limits{}.WithDefaults(1).Connections * (maxHeaderBytes + 2*bufferBytes)
	held := connections + core.MostPlaces(1)*proof.Size + maxMultiplexed*windowBytes + maxDownloadBytes
	knownbug.Expect(t, 934, held > budget, "the default limits let strangers hold %d MB", held/1e6)
}
