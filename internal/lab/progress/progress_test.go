package progress

import (
	"strings"
	"testing"
	"time"
)

func TestTheEstimateFollowsThePace(t *testing.T) {
	var out strings.Builder
	m := New(&out, 0, 100)
	for _, at := range [][2]float64{{1, 5}, {10, 50}, {12, 51}, {20, 60}, {30, 100}} {
		m.report(m.began.Add(time.Duration(at[0])*time.Second), at[1], "job")
	}
	if want := "job, in 10s; about 10s left\njob, in 20s; about 15s left\njob, in 30s; nearly done\n"; out.String() != want {
		t.Errorf("got\n%swant\n%s", &out, want)
	}
}
