package audit

import (
	"os"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// BenchmarkCheck audits made-up records of a small run and of the largest ones.
func BenchmarkCheck(b *testing.B) {
	for _, name := range []string{"expiring", "sharded-faults", "sharded-hostile", "scale-out"} {
		b.Run(name, func(b *testing.B) {
			source, err := os.ReadFile("../../../scenarios/" + name + ".toml")
			if err != nil {
				b.Fatal(err)
			}
			r := madeUp(b, source)
			for b.Loop() {
				r.check()
			}
		})
	}
}

// madeUp adds to a flawless run as many links, stories and batches as a real one has.
func madeUp(b *testing.B, source []byte) *run {
	r := flawlessFrom(b, string(source))
	n := r.plan.Network
	for relay := range n.Relays {
		for _, peer := range []int{1, 2, 3, 4, 5, 6, 7, 8} {
			r.Links = append(r.Links, record.Link{Node: relay, Peer: (relay + peer) % n.Relays, Down: never, Proofs: r.Links[0].Proofs})
		}
		if _, turns := r.plan.Turn(relay); turns {
			r.inject(relay, 100, 15, 40)
		}
	}
	for _, s := range r.sends {
		if s.Defect == scenario.Valid {
			r.Stories = append(r.Stories, record.Story{Seq: s.Seq, Asked: r.Machine.End, State: record.Pending})
		}
	}
	for height := range uint64(6) {
		batch := *r.sealDue(height+1, record.Time(height+1)*10*second)
		for builder := 1; builder < n.Builders && !n.HasChain(); builder++ {
			r.Batches = append(r.Batches, batch)
		}
	}
	return r
}
