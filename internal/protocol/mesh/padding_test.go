package mesh

import (
	"runtime"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestPaddedAnswersPinBoundedMemory(t *testing.T) {
	const answers = 160
	body := fixture.NewNetwork(1, "free").Body(0)
	segment := func(origin, items int) *set.Segment {
		return fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Origin: origin}, 1, slices.Repeat(body, items)))
	}
	p, megabyte := pool{origins: answers}, segment(0, 3400)
	deliver := func(origin int) *set.Segment {
		answer := []*set.Segment{segment(origin, 1), megabyte}
		set.Pack(answer)
		genuine := p.padding.admit(answer)[0]
		p.put(p.row(fixture.Tick), genuine)
		p.prove(p.row(fixture.Tick), genuine)
		return genuine
	}
	before := heapBytes()
	for origin := range answers - 1 {
		deliver(origin)
	}
	if pinned := heapBytes() - before; pinned > maxPaddingBytes+4<<20 {
		t.Errorf("%d bytes of live segments keep %d", p.bytes, pinned)
	}
	p.padding.expire(freedAt(megabyte))
	if !deliver(answers - 1).Packed() {
		t.Error("answers are still unpacked after the padding has gone")
	}
}
