package p2p

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
)

func TestABuildersCallsToAnHeirShareAConnectionUntilOneFails(t *testing.T) {
	w := newNetwork(t)
	seats := roster.New(w.genesis)
	var dials atomic.Int32
	giver := w.start(2, func(c *Config) {
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dials.Add(1)
			return DialTCP(ctx, address)
		}
	})
	w.start(3, func(c *Config) {
		c.Roster = func() *roster.Roster { return seats }
		c.Heir = &Heir{MaxBytes: 100, Hear: func(context.Context, item.Hash) func([]byte) ([]byte, error) {
			var requests byte
			return func(request []byte) ([]byte, error) {
				if requests++; string(request) == "bad" {
					return nil, errors.New("refused")
				}
				return []byte{requests}, nil
			}
		}}
	})
	for i, step := range []struct {
		request string
		dials   int32
	}{{"list", 1}, {"list", 1}, {"bad", 1}, {"list", 2}} {
		giver.Bequeath(3, func(call Call) {
			answer, err := call([]byte(step.request), nil)
			if failed := err != nil; failed != (step.request == "bad") || !failed && answer[0] != 1 {
				t.Errorf("call %d was answered %v, %v; each must begin afresh", i, answer, err)
			}
		})
		if dials.Load() != step.dials {
			t.Errorf("%d dials after call %d, want %d", dials.Load(), i, step.dials)
		}
	}
}
