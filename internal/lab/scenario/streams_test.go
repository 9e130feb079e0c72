package scenario

import "testing"

// Every regression and every mark names a seed, and means the workload that it drew when the file was written.
func TestEachKindOfDrawKeepsItsNumber(t *testing.T) {
	for i, kind := range []int{
		streamLoadRelays, streamTraffic, streamFault, streamHostile, streamRoundTrip, streamVictims, streamChange,
		streamAck, streamTheft, streamResend, streamBundles, streamBundleAcks, streamFollowed, streamLoss,
	} {
		if kind != i+1 {
			t.Errorf("the kind that was number %d is now %d, so every seed draws something else", i+1, kind)
		}
	}
}
