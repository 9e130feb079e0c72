package sim

import (
	"slices"
	"testing"
)

func TestEachBuilderIsSentABlockOnce(t *testing.T) {
	for _, c := range []struct{ builders, block, mostCopies int }{{1, 9 << 20, 0}, {2, 9 << 20, 1}, {4, 200_000, 3}, {40, 600_000, 5}, {40, 2_500_000, 2}} {
		sent, all := partsSent(c.builders, c.builders-1, 7, c.block), 0
		for _, bytes := range sent {
			all += bytes
		}
		if all != (c.builders-1)*c.block || slices.Max(sent) > c.mostCopies*c.block {
			t.Errorf("%+v: they sent %v", c, sent)
		}
	}
}
