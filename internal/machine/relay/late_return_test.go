package relay_test

import "testing"

// Until the relay returns, no builder can tell this from TestADeliveredItemWaitsForNoSegmentThatEveryHonestBuilderLacks.
// So a rule that included the second item in time there would break the order here.
func TestOrderHoldsIfTheEarlierItemReturnsAfterBlocksThatOwedTheLater(t *testing.T) {
	s := withFourBuilders(t)
	first, second, _ := s.strand(t)
	s.blocks(8)
	s.Start(0)
	if s.blocks(17); s.included[first.ID()] == 0 || s.included[second.ID()] < s.included[first.ID()] {
		t.Errorf("the items are in batches %d and %d, where 0 is none", s.included[first.ID()], s.included[second.ID()])
	}
}
