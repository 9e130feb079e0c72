package mesh

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

// Liars decide in what order a cell's versions come, go and are proven. Proving a
// rival after the first version had been thrown out once left a nil among the rivals.
func TestACellHoldsItsVersionsInAnyOrder(t *testing.T) {
	network, printer := fixture.NewNetwork(1, "free"), set.NewPrinter(set.Salt{1})
	var versions []*set.Segment
	for nonce := range 3 {
		versions = append(versions, network.Segment(fixture.Tick, 0, nonce))
	}
	rapid.Check(t, func(t *rapid.T) {
		p, held := pool{origins: 1}, map[*set.Segment]bool{}
		r := p.row(fixture.Tick)
		var live *set.Segment
		for _, move := range rapid.SliceOf(rapid.IntRange(0, 8)).Draw(t, "moves") {
			switch s := versions[move%3]; {
			case move < 3 && !held[s]:
				p.put(r, s)
				held[s] = true
			case move >= 6 && live == nil:
				p.prove(r, s)
				held[s], live = true, s
			default:
				p.forget(s)
				held[s] = s == live
			}
			for i, s := range versions {
				if found := r.version(0, printer, printer.Print(s)) == s; found != held[s] || p.isLive(s) != (s == live) {
					t.Fatalf("version %d: found %v, held %v, live %v", i, found, held[s], p.isLive(s))
				}
			}
		}
	})
}
