package chain_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// included finalizes a batch of the items with the first nonces, and returns its tree and certificate.
func included(items int) (*chain.Included, []byte) {
	nonces := make([]int, items)
	for i := range nonces {
		nonces[i] = i
	}
	d := fixture.Must(draft(new(chain.Ledger), fixture.Now, network.Segment(fixture.Tick, 0, nonces...)))
	return chain.IncludedIn(d.Batch), chaintest.Commits{}.Sign(&d.Block).Certificate()
}

func TestEveryIncludedItemHasEvidenceAndNoOther(t *testing.T) {
	for _, items := range []int{1, 256, 257, 700} {
		tree, certificate := included(items)
		for nonce := range items + 1 {
			want := network.Body(nonce).ID()
			file, found := tree.Evidence(certificate, want)
			id, head, err := chain.OpenEvidence(file, commits)
			if nonce == items && found || nonce < items && (err != nil || id != want || head.Height != 1) {
				t.Fatalf("item %d of %d: found %v, and opened as %v at height %d: %v", nonce, items, found, id, head.Height, err)
			}
		}
	}
}

func TestNoByteOfEvidenceCanBeChanged(t *testing.T) {
	tree, certificate := included(600)
	file, _ := tree.Evidence(certificate, network.Body(599).ID())
	for at := range file {
		changed := slices.Clone(file)
		changed[at] ^= 1
		// The stand-in's commit is padded with zeros that it doesn't read.
		if _, _, err := chain.OpenEvidence(changed, commits); err == nil && (file[at] != 0 || at < chain.HeadBytes || at > len(certificate)+8) {
			t.Errorf("byte %d of %d was changed", at, len(file))
		}
		if _, _, err := chain.OpenEvidence(file[:at], commits); err == nil {
			t.Errorf("the first %d bytes of %d were enough", at, len(file))
		}
	}
}
