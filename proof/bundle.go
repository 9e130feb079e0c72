package proof

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/item"
)

// A BundleVerifier is a System that can check a bundle's proof without folding it.
type BundleVerifier interface {
	// VerifyBundle checks a proof that Bundle made of exactly these items, in this order.
	VerifyBundle([]item.ID, Proof) error
}

// VerifyItems checks an item's proof, or a bundle's. A System that is no BundleVerifier
// is asked to bundle the proof again, which it does only if that verifies, at the price of a fold.
func VerifyItems(system System, ids []item.ID, p Proof) error {
	if len(ids) == 1 {
		return system.VerifyItem(ids[0], p)
	}
	if verifier, ok := system.(BundleVerifier); ok {
		return verifier.VerifyBundle(ids, p)
	}
	_, err := system.Bundle([]Part{{IDs: ids, Proof: p}})
	return err
}

// leastShare of parts is worth a core of its own: each share is one more input to the last fold.
const leastShare = 8

// BundleAll is System.Bundle on all the cores, for a client.
func BundleAll(system System, parts []Part) (Part, error) {
	if len(parts) == 1 { // a relay checks a single item by its own proof
		return parts[0], nil
	}
	if len(parts) <= leastShare {
		return system.Bundle(parts)
	}
	cores := runtime.GOMAXPROCS(0)
	shares := slices.Collect(slices.Chunk(parts, max(leastShare, (len(parts)+cores-1)/cores)))
	bundles := make([]Part, len(shares))
	var folds errgroup.Group
	for i, share := range shares {
		folds.Go(func() (err error) {
			bundles[i], err = system.Bundle(share)
			return err
		})
	}
	if err := folds.Wait(); err != nil {
		return Part{}, err
	}
	return BundleAll(system, bundles)
}
