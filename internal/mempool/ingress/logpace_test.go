package ingress

import (
	"testing"
	"time"
)

// A modelDisk syncs all that waits in one group, in a time that may grow with the group.
type modelDisk struct {
	sync, perItem time.Duration
	// It does nothing in a stall, which begins at 10 s.
	stall time.Duration
}

// offer counts what becomes of so many items a second, over the 15 s that follow the first 5.
func (d modelDisk) offer(perSecond int) (inTime, late, refused int) {
	gap := time.Second / time.Duration(perSecond)
	var p logPace
	var group []write
	var ends time.Duration
	for seq := range uint64(20 * time.Second / gap) {
		now, counts := time.Duration(seq)*gap, 0
		if now >= 5*time.Second {
			counts = 1
		}
		if stalled := now >= 10*time.Second && now < 10*time.Second+d.stall; now >= ends && !stalled {
			for _, w := range group {
				if p.ended(w.seq, now); now-w.asked < AnswerWithin {
					inTime += counts
				} else {
					late += counts
				}
			}
			group = append(group[:0], p.waiting...)
			ends = now + min(1, time.Duration(len(group)))*d.sync + time.Duration(len(group))*d.perItem
		}
		if p.behind(now) {
			refused += counts
		} else {
			p.began(seq, now)
		}
	}
	return inTime / 15, late, refused
}

func TestASlowDiskIsGivenWhatItCanSyncInTime(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		disk           modelDisk
		leastPerSecond int
	}{
		{modelDisk{sync: 4 * ms}, 159},
		{modelDisk{sync: 4 * ms, stall: 700 * ms}, 159},
		{modelDisk{sync: 200 * ms}, 157},
		{modelDisk{sync: 450 * ms}, 150},
		{modelDisk{sync: 4 * ms, perItem: 10 * ms}, 90}, // it can write 100 a second
		{modelDisk{sync: 200 * ms, perItem: 10 * ms}, 50},
	} {
		if inTime, late, refused := c.disk.offer(160); inTime < c.leastPerSecond || late > 0 {
			t.Errorf("%+v: %d items a second were synced in time; in all, %d were late and %d refused", c.disk, inTime, late, refused)
		}
	}
}

func TestAGatewayThatOutrunsItsDiskKeepsItBusyAndRidesOutAStall(t *testing.T) {
	disk := modelDisk{sync: 4 * time.Millisecond, perItem: 400 * time.Microsecond, stall: 700 * time.Millisecond} // 2,500 a second
	if inTime, late, _ := disk.offer(4000); inTime < 2250 || late > 0 {
		t.Errorf("%d items a second were synced in time, and %d were late", inTime, late)
	}
}
