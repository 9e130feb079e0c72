package node

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestEveryNodeTellsFatesWithEvidenceThatVerifies(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 1, 200*time.Millisecond))
	var nodes []*client.Node
	for self := range 3 {
		node, _ := w.start(self, vfs.NewMem())
		nodes = append(nodes, node)
	}
	w.awaitFile(nodes[theBuilder], 1)
	paid := w.liveBody(1)
	unsent := paid.Decode()
	unsent.Expiry = item.TimeOf(time.Now())
	questions := append([]client.Question{{ID: paid.ID()}}, client.About(fixture.Must(unsent.Encode()))...)
	w.place(nodes[0], paid)
	height := w.heightOf(nodes[0], paid)
	for _, node := range nodes {
		var evidence []byte
		w.eventually("final fates", func(ctx context.Context) error {
			fates, err := node.Fates(ctx, questions)
			if err != nil || !fates[0].Final || !fates[1].Final {
				return fmt.Errorf("it says %+v, %v", fates, err)
			}
			if fates[0].Height != height || fates[1].State != client.StateNever {
				t.Errorf("one item is in batch %d and the other in none, and %s says %+v", height, node.URL(), fates)
			}
			evidence, err = node.Inclusion(ctx, height, paid.ID())
			return err
		})
		if _, err := fixture.Must(verify.New(w.Genesis)).SignedOnly().Inclusion(evidence, paid.ID()); err != nil {
			t.Errorf("from %s: %v", node.URL(), err)
		}
	}
}

// One held question is enough: nothing but an ending makes a node look at fates again.
func TestEveryNodeAnswersAHeldQuestionAsTheItemEnds(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 1, time.Second))
	var nodes []*client.Node
	for self := range 3 {
		node, _ := w.start(self, vfs.NewMem())
		nodes = append(nodes, node)
	}
	w.awaitFile(nodes[theBuilder], 1)
	paid := w.liveBody(1)
	w.place(nodes[0], paid)
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			w.eventually("a fate", func(ctx context.Context) error {
				fates, err := node.WithWait(30*time.Second).Fates(ctx, client.About(paid))
				switch {
				case err != nil || fates[0].State == client.StateUnseen:
					return fmt.Errorf("it says %+v, %v", fates, err)
				case fates[0].State != client.StateIncluded:
					t.Errorf("%s answered with %+v", node.URL(), fates[0])
				}
				return nil
			})
		})
	}
	asking.Wait()
}
