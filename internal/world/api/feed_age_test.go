package api

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReaderFromAnotherBuilderIsReplayedNothingOldByAnIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := NewFeed()
		f.publish(plainEvent("old", nil))
		time.Sleep(feedAge)
		f.publish(plainEvent("recent", nil))
		time.Sleep(time.Second)
		events, _ := f.read(&place{restarted: true})
		var names []string
		for _, e := range events {
			names = append(names, e.name)
		}
		if !slices.Equal(names, []string{"gap", "recent"}) || events[0].number != 1 {
			t.Errorf("it gets %v, and the gap has the number %d", names, events[0].number)
		}
	})
}
