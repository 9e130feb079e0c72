//go:build realtime

package prover

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestAProverThatIsSlowerThanThePatienceGetsToFinish(t *testing.T) {
	client := connect(t, network.ID, broken{fold: func() (proof.Proof, error) {
		time.Sleep(100 * time.Millisecond)
		return make(proof.Proof, proof.Size), nil
	}}, network.Genesis)
	client.patience = 40 * time.Millisecond
	_, err := client.Fold(proof.Fold{})
	if !proof.Failed(err) {
		t.Fatalf("the first try: %v", err)
	}
	for try := int32(0); err != nil && try < maxDoublings; try++ {
		_, err = client.Fold(proof.Fold{})
	}
	if err != nil {
		t.Error(err)
	}
}

// Each check that waits holds a proof, so their patience is what bounds a node's memory while its prover is paused.
func TestChecksGetNoMorePatienceWhenFoldsDo(t *testing.T) {
	client := connect(t, network.ID, paused{resumed: t.Context().Done()}, network.Genesis)
	client.patience = 200 * time.Millisecond
	client.doublings.Store(maxDoublings)
	began := time.Now()
	if err := client.Verify(set.Statement{}, make(proof.Proof, proof.Size)); !proof.Failed(err) || time.Since(began) >= client.patience<<maxDoublings {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
}
