package edge

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tidewater-chain/tidewater/internal/core/fair"
)

func at(address string) fair.Source {
	return SourceOf(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
}

func TestAMappedAddressIsItsIPv4Self(t *testing.T) {
	if at("[::ffff:192.0.2.1]:1") != at("192.0.2.1:2") || at("192.0.2.1:1") == at("192.0.2.2:1") {
		t.Error("sources do not follow addresses")
	}
}

func TestAPoolEvictsTheStalestOfTheGreediest(t *testing.T) {
	p := NewPool(4)
	var evicted []string
	enter := func(name, address string) *Slot {
		return p.Enter(at(address), 1, func() { evicted = append(evicted, name) })
	}
	honest := enter("honest", "192.0.2.1:1")
	first := enter("first", "[2001:db8::1]:1")
	second := enter("second", "[2001:db8::2]:1") // the same /64
	enter("third", "[2001:db8::3]:1")
	first.Touch()
	enter("fourth", "[2001:db8::4]:1")
	enter("newcomer", "192.0.2.2:1")
	second.Move(at("192.0.2.3:1"))

	if want := []string{"second", "third"}; !slices.Equal(evicted, want) {
		t.Errorf("evicted %q, want %q", evicted, want)
	}
	if !honest.Leave() || second.Leave() || p.Size() != 3 {
		t.Errorf("Leave misreports who kept a slot, or %d are left and not 3", p.Size())
	}
}

func TestTurnsGoRoundTheSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, ends := NewTurns(1, 4), map[string]error{}
		done := make(chan func(), 10)
		take := func(ctx context.Context, name, address string) {
			go func() {
				err := turns.Take(ctx, at(address))
				done <- func() { ends[name] = err }
			}()
			synctest.Wait()
		}
		impatient, giveUp := context.WithCancel(t.Context())
		for _, name := range []string{"running", "evicted", "next", "last"} {
			take(t.Context(), name, "192.0.2.1:1")
		}
		take(impatient, "impatient", "192.0.2.2:1")
		take(t.Context(), "honest", "192.0.2.3:1")
		giveUp()
		synctest.Wait()
		turns.Release()
		turns.Release()
		synctest.Wait()
		for len(done) > 0 {
			(<-done)()
		}
		for name, want := range map[string]error{"running": nil, "evicted": ErrCrowded, "impatient": context.Canceled, "next": nil, "honest": nil} {
			if got, ended := ends[name]; !ended || !errors.Is(got, want) {
				t.Errorf("%s: ended %v with %v, want %v", name, ended, got, want)
			}
		}
		if len(ends) != 5 {
			t.Errorf("a turn too many: %v", ends)
		}
		turns.Release()
	})
}

func TestATouchWaitsForNoLockAndTheLatestCounts(t *testing.T) {
	pool, from := NewPool(3), at("192.0.2.1:1")
	var slots []*Slot
	var lost []int
	for i := range 3 {
		slots = append(slots, pool.Enter(from, 1, func() { lost = append(lost, i) }))
	}
	pool.mu.Lock()
	for _, i := range []int{0, 2, 1, 0} {
		slots[i].Touch()
	}
	pool.mu.Unlock()
	for range 3 {
		pool.Enter(from, 1, func() {})
	}
	if !slices.Equal(lost, []int{2, 1, 0}) {
		t.Errorf("they were evicted in the order %v", lost)
	}
}
