package test

import (
	"os"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

func TestANodeOutlivesWhateverReadsItsLog(t *testing.T) {
	s := newSite(t, "--relays", "1")
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	check(t, reader.Close())
	s.start(0)
	cmd := s.node(1)
	cmd.Stderr = writer
	builder := fixture.Must(launch.Start(cmd))
	defer builder.Kill()
	if !builder.AwaitReady(s.ctx, client.NewNode(s.api(1), nil)) {
		builder.Kill()
		t.Errorf("it was never ready, and ended with %v", builder.Wait())
	}
}
