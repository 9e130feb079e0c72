package node

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestTheMetricsTellAFinalHeightFromADecidedOne(t *testing.T) {
	w := newChainOfTwo(t)
	_, stopRelay := w.start(0, vfs.Default)
	builder, _ := w.start(theBuilder, vfs.Default)
	w.awaitStatus("some blocks", builder, func(s client.Status) bool { return s.Height > 20 })
	stopRelay()
	finalAfter := func(blocks uint64) string {
		from := fixture.Must(builder.Status(t.Context())).Height
		w.awaitStatus("more blocks", builder, func(s client.Status) bool { return s.Height > from+blocks })
		_, value, _ := bytes.Cut(fixture.Must(builder.Metrics(t.Context())), []byte("\ntidewater_chain_final_height "))
		value, _, _ = bytes.Cut(value, []byte("\n"))
		return string(value)
	}
	if first, later := finalAfter(10), finalAfter(5); first == "" || first == "0" || later != first {
		t.Errorf("with no relay, the final height went from %q to %q", first, later)
	}
}
