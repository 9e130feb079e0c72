package p2p

import (
	"slices"
	"testing"
	"time"
)

func TestTheOperatorHearsOnceOfEachLongSpellOfFailedDials(t *testing.T) {
	var u unreached
	var told []int64
	for second := range int64(100) {
		if u.note(time.Unix(second, 0), 3, map[bool]error{true: errEndless}[second != 10 && second != 50]) {
			told = append(told, second)
		}
	}
	if want := []int64{26, 66}; !slices.Equal(told, want) {
		t.Errorf("told at seconds %v, want %v", told, want)
	}
}
