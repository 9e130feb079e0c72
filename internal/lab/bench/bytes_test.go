//go:build realtime && !race

package bench

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// No test can hold the 4,000 relays of scenarios/rated.toml. So this counts the bytes at the socket of one real relay among them,
// and adds what the chain sends it of a block of 10 s. The bound is for any 10 s, in which the traffic of 21 ticks may arrive.
func TestARatedRelayKeepsItsBoundOnBytes(t *testing.T) {
	const bound, recorded, window = 8.9e6, 9.25e6, 10 * time.Second
	cfg := Config{
		Binary: filepath.Join(t.TempDir(), "tidewater"), Prover: "free", Rate: 20_000, Pending: 200_000,
		Shards: 1, FanIn: 8, Cores: 1, For: 2 * window, Progress: t.Output(),
	}
	if said, err := exec.Command("go", "build", "-o", cfg.Binary, "../../../cmd/tidewater").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	mesh, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	notice, piece := blockBytes(cfg, window)
	worst := float64(mesh.InBytesPerS)*(worstWindow+1)/worstWindow + float64(notice+piece)/window.Seconds()
	if worst > recorded {
		t.Errorf("it takes %.0f bytes a second, which is more than the cost that was recorded", worst)
	}
	knownbug.Expect(t, 110, worst > bound, "%d bytes a second from the mesh, a notice of %d and a piece of %d make %.0f in the worst 10 s, over the bound of %.0f",
		mesh.InBytesPerS, notice, piece, worst, bound)
}

// blockBytes drafts a block of the items that the network accepts in an interval. It returns the sizes of a relay's part of the notice, and of its piece.
func blockBytes(cfg Config, interval time.Duration) (notice, piece int) {
	cfg.Pending *= 2 // so that none has expired
	s := must(newStage(cfg, nowhere))
	defer s.close()
	at := now()
	var rows []*set.Row
	for tick := set.DefaultCadence.At(at.Add(-interval)); tick < set.DefaultCadence.At(at); tick++ {
		rows = append(rows, s.world.tick(tick)...)
	}
	g := *s.genesis
	g.BlockIntervalMs = interval.Milliseconds()
	all := proof.Aggregate{Set: must(set.FromRows(rows)), Cutoff: at, Proof: make(proof.Proof, proof.Size)}
	draft := fixture.Must(new(chain.Ledger).Draft(s.world.network, chain.LimitsOf(&g), 0, all))
	signed := chaintest.Commits{Builders: builders}.Sign(&draft.Block)
	group := overlay.Group(&g, relays, func(genesis.Node) bool { return true })
	return len(signed.Part(0)), deposit.ShareBytes(len(signed.Bytes())+len(must(draft.Batch.MarshalBinary())), len(group), overlay.GroupsOverlap(&g))
}
