package p2p

import (
	"context"
	"testing"

	"github.com/tidewater-chain/tidewater/item"
)

func TestOnlyABuilderHearsAnAppealAndOnlyTwoRequestsOfIt(t *testing.T) {
	const relay, builder = 1, 2
	w := newNetwork(t)
	giver := w.start(0)
	for heir, want := range map[int]int{relay: 0, builder: appealRequests} {
		w.start(heir, func(c *Config) {
			c.Heir = &Heir{MaxBytes: 100, Hear: func(context.Context, item.Hash) func([]byte) ([]byte, error) {
				return func(request []byte) ([]byte, error) { return request, nil }
			}}
		})
		answered := 0
		giver.Appeal(heir, callTimeout, func(call Call) {
			for range appealRequests + 1 {
				if answer, err := call([]byte("list"), nil); err == nil && string(answer) == "list" {
					answered++
				}
			}
		})
		if answered != want {
			t.Errorf("node %d answered %d requests, want %d", heir, answered, want)
		}
	}
}
