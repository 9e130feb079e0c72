package p2p

import (
	"testing"
	"time"
)

func TestALinkStartsAfreshUnlessItsLineIsBusyOrWasFull(t *testing.T) {
	const tick, least, proofBytes = 500 * time.Millisecond, 100 * time.Millisecond, 128 << 10
	var f Freshness
	now, is := time.Now(), flow{least: least}
	for _, step := range []struct {
		name         string
		after, queue time.Duration
		resentBytes  uint64
		busy, want   bool
	}{
		{name: "a clear line", want: true},
		{name: "three packets lost by chance", after: tick, resentBytes: 3 * 1448, want: true},
		{name: "a backlog", after: tick, busy: true},
		{name: "the backlog has gone", after: tick, want: true},
		{name: "a queue", after: tick, queue: 2 * fullQueue},
		{name: "no queue, since the line is being spared", after: fullRest - tick},
		{name: "the next try", after: tick, want: true},
		{name: "a policer drops a fifth, with no queue", after: tick, resentBytes: proofBytes / 5},
		{name: "soon after that", after: tick},
		{name: "long after that", after: fullRest, want: true},
	} {
		now, is.recent, is.busy = now.Add(step.after), least+step.queue, step.busy
		is.sentBytes, is.resentBytes = is.sentBytes+proofBytes+step.resentBytes, is.resentBytes+step.resentBytes
		if got := f.due(now, is); got != step.want {
			t.Errorf("%s: due is %v", step.name, got)
		}
	}
}
