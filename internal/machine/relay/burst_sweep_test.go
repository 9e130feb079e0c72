//go:build sweeps

package relay_test

import "testing"

func TestATwinsBundleThatOneBuilderHasIsWithinTwoBlocksAmidABurst(t *testing.T) {
	t.Parallel()
	burst{shards: 1, twins: 1, rows: 1, items: 1000, hostile: 25, rivals: 500}.play(t, 2)
}
