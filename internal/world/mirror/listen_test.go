package mirror

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestAFrameOfTheStreamTakesAsLongAsItsBytesKeepComing(t *testing.T) {
	const start = "HTTP/1.0 200 OK\r\nContent-Type: " + client.FramesType + "\r\n\r\n\x00\x10\x00\x00" // of a frame of 1 MiB
	for pace, least := range map[int]time.Duration{100: 0, 20 << 10: 50 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			m := &Mirror{Config: Config{Genesis: fixture.NewChain(1, 1, time.Second).Genesis}}
			u, _ := sending(start, 1<<20-1, map[string]int{"source:1": pace}, "source:1")
			began := time.Now()
			err := m.hear(t.Context(), t.Context(), u.nodes[0])
			if took := time.Since(began); took < least || took > least+5*time.Second || errors.Is(err, errSilent) != (least == 0) {
				t.Errorf("at %d bytes a second it ends after %v: %v", pace, took, err)
			}
			time.Sleep(time.Minute) // for the sender to notice
		})
	}
}
