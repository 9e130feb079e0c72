package api

import (
	"slices"
	"testing"
)

func TestRoomEvictsTheStalestOfTheGreediest(t *testing.T) {
	r := newRoom(4)
	var evicted []string
	enter := func(name, addr string) *seat {
		return r.enter(sourceOf(addr), func() { evicted = append(evicted, name) })
	}
	honest := enter("honest", "192.0.2.1:1")
	first := enter("first", "[2001:db8::1]:1")
	second := enter("second", "[2001:db8::2]:1") // the same /64
	enter("third", "[2001:db8::3]:1")
	first.touch()
	enter("fourth", "[2001:db8::4]:1")
	enter("newcomer", "192.0.2.2:1")

	if want := []string{"second", "third"}; !slices.Equal(evicted, want) {
		t.Errorf("evicted %q, want %q", evicted, want)
	}
	if !honest.leave() || second.leave() {
		t.Error("leave misreports who kept a seat")
	}
	if r.taken != 3 || len(r.sources) != 2 {
		t.Errorf("%d seats of %d sources remain, want 3 of 2", r.taken, len(r.sources))
	}
}
