package mirror

import (
	"context"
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
			err := m.hear(t.Context(), t.Context(), u.nodes[0], never)
			if took := time.Since(began); took < least || took > least+5*time.Second || errors.Is(err, errSilent) != (least == 0) {
				t.Errorf("at %d bytes a second it ends after %v: %v", pace, took, err)
			}
			time.Sleep(time.Minute) // for the sender to notice
		})
	}
}

// Both upstreams send a frame that takes a minute, so the fault may as well be the follower's own line.
func TestASourceThatSendsBytesAndNoEventIsLeftAndGetsLongerNextTime(t *testing.T) {
	const start = "HTTP/1.0 200 OK\r\nContent-Type: " + client.FramesType + "\r\n\r\n\x00\x10\x00\x00"
	synctest.Test(t, func(t *testing.T) {
		u, _ := sending(start, 1<<20-1, map[string]int{"first:1": 17 << 10, "second:1": 17 << 10}, "first:1", "second:1")
		m := &Mirror{Config: Config{Genesis: fixture.NewChain(1, 1, time.Second).Genesis, Log: u.log}, upstreams: u}
		ctx, cancel := context.WithCancel(t.Context())
		var stays []time.Duration
		go m.listen(ctx)
		for range 12 {
			_, session := u.current()
			began := time.Now()
			<-session.Done()
			stays = append(stays, time.Since(began))
		}
		if stays[0] > 5*time.Second || stays[1] > 5*time.Second || stays[11] < time.Minute {
			t.Errorf("it stays for %v", stays)
		}
		cancel()
		time.Sleep(time.Minute) // for the senders to notice
	})
}
