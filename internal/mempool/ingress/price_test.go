package ingress

import "testing"

func TestAFewDearBundlesDoNotMakeUpThePrice(t *testing.T) {
	var p paid
	for fee := range uint64(100) {
		p.note(fee, 20)
	}
	for range 7 {
		p.note(1_000_000, 20)
	}
	if fee := p.at(0.5); fee >= 75 {
		t.Errorf("with half of its credit left, it asks for %d, which turns down some of the best quarter", fee)
	}
}
