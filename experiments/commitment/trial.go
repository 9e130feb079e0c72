package main

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/set"
)

// A design is a commitment and its link encoding, at the relay and at its peers.
type design interface {
	// offer is a peer's work: it commits to its new set and describes it to the relay.
	offer(peer int, view set.Set) []byte
	// tick is the relay's work, and all that is timed. It fails if a root that the
	// relay recomputes is not the one that was offered.
	tick(offers [][]byte, f frame) error
	// hashes counts the 64-byte compressions that a circuit does for the last tick's fold.
	hashes() (int, error)
	// fetched is the bytes of set encoding, beyond the offers, that the last tick needed.
	fetched() int
}

var errRoot = errors.New("the recomputed root is not the one that was offered")

var designs = []struct {
	name string
	make func(*world) design
}{
	{"flat rows", func(w *world) design { return newGrid(w, flatRows{}) }},
	{"Merkle rows", func(w *world) design { return newGrid(w, newMerkleRows()) }},
	{"item trie", newItemTrie},
	{"hash list", newHashList},
}

// size is a network and the number of its ticks that are measured.
type size struct{ relays, itemsPerS, ticks int }

// ratedSize is measured over twenty ticks, which take in one block.
var ratedSize = size{relays: 4000, itemsPerS: 20_000, ticks: 20}

// A trial is what the items' lives are like, and what is wrong with the network.
type trial struct {
	name          string
	lives         lives
	blockInterval time.Duration
	trouble       string // tables of a scenario file
	// sweep, if not 0, leaves a row's expired segments in it for up to so many ticks,
	// and then drops them together. The cutoff makes that safe. It does not ship.
	sweep set.Tick
	relay genesis.Node // where the search for a relay to measure starts
}

type lives struct{ shortest, longest time.Duration }

var (
	short  = lives{8 * time.Second, 12 * time.Second}
	long   = lives{48 * time.Second, 52 * time.Second}
	rated  = lives{20 * time.Second, 60 * time.Second} // as in rated.toml
	widest = lives{4 * time.Second, 120 * time.Second}
)

const (
	thirdDead       = "[[fault]]\nat = \"0s\"\nkind = \"kill\"\nrelays = \"33%\""
	tenthEquivocate = "[[hostile]]\nkind = \"equivocate\"\nrelays = \"10%\""
)

var trials = []trial{
	{name: "blocks", lives: rated, blockInterval: 10 * time.Second},
	{name: "short lives", lives: short},
	{name: "short lives, a third dead", lives: short, trouble: thirdDead},
	{name: "short lives, a tenth equivocate", lives: short, trouble: tenthEquivocate},
	{name: "long lives", lives: long},
	{name: "scattered lives", lives: rated},
	{name: "scattered lives, a third dead", lives: rated, trouble: thirdDead},
	{name: "scattered lives, a tenth equivocate", lives: rated, trouble: tenthEquivocate},
	{name: "scattered lives, swept", lives: rated, sweep: 8},
	{name: "any lives", lives: widest},
	{name: "any lives, swept", lives: widest, sweep: 8},
}

// filled is when as many items leave as arrive.
func (t trial) filled() time.Duration {
	if t.blockInterval > 0 {
		return 2 * t.blockInterval
	}
	return t.lives.longest + time.Duration(t.sweep)*set.DefaultTick
}

func (t trial) plan(s size) (*scenario.Plan, error) {
	return scenario.Parse(fmt.Appendf(nil, `name = "commitment"
seed = 1

[network]
relays = %d
builders = 1
prover = "rated"
rated_items_per_s = %d
block_interval = %q
round_trip = ["20ms", "200ms"]

[[load]]
from = "0s"
until = %q
items_per_s = %[2]d
relay_skew = 0.5
lifetime = [%[5]q, %q]

%s
`, s.relays, s.itemsPerS, t.blockInterval, t.filled()+time.Duration(s.ticks+1)*set.DefaultTick, t.lives.shortest, t.lives.longest, t.trouble))
}

// result is one design's figures in one trial. The first tick, in which all links
// are new and the relay is empty, is reported apart.
type result struct {
	Trial      string `json:"trial"`
	Design     string `json:"design"`
	PendingMax int    `json:"pending_max"`

	LinkBytes spread `json:"bytes_per_link_tick"`
	CPUMs     spread `json:"cpu_ms_per_tick"`
	Hashes    spread `json:"circuit_hashes_per_tick"`

	CatchUpBytes  float64 `json:"catch_up_bytes_per_link"`
	CatchUpCPUMs  float64 `json:"catch_up_cpu_ms"`
	CatchUpHashes float64 `json:"catch_up_circuit_hashes"`
}

type spread struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func spreadOf(values []float64) spread {
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return spread{sum / float64(len(values)), slices.Max(values)}
}

const tableHead = `| trial | pending | design | KB a link and tick | worst | CPU, ms a tick | hashes, thousands | worst | catch-up, KB a link |
| --- | --: | --- | --: | --: | --: | --: | --: | --: |`

func (r result) tableRow() string {
	return fmt.Sprintf("| %s | %d | %s | %.1f | %.1f | %.1f | %.0f | %.0f | %.0f |", r.Trial, r.PendingMax, r.Design,
		r.LinkBytes.Mean/1e3, r.LinkBytes.Max/1e3, r.CPUMs.Mean, r.Hashes.Mean/1e3, r.Hashes.Max/1e3, r.CatchUpBytes/1e3)
}

func (t trial) run(s size) ([]result, error) {
	plan, err := t.plan(s)
	if err != nil {
		return nil, err
	}
	w, err := newWorld(plan, t)
	if err != nil {
		return nil, err
	}
	frames, pending := w.frames(set.Tick(t.filled()/set.DefaultTick), s.ticks+1), 0
	for _, f := range frames {
		pending = max(pending, w.count(f.next))
	}
	var results []result
	for _, d := range designs {
		r := result{Trial: t.name, Design: d.name, PendingMax: pending}
		if err := r.measure(d.make(w), frames); err != nil {
			return nil, fmt.Errorf("%s: %w", d.name, err)
		}
		results = append(results, r)
	}
	return results, nil
}

func (r *result) measure(d design, frames []frame) error {
	var bytes, cpu, hashes []float64
	for _, f := range frames {
		offers := make([][]byte, len(f.peers))
		inParallel(len(offers), func(peer int) { offers[peer] = d.offer(peer, f.peers[peer]) })
		took, err := timed(func() error { return d.tick(offers, f) })
		if err != nil {
			return err
		}
		n, err := d.hashes()
		if err != nil {
			return err
		}
		cpu, hashes = append(cpu, took.Seconds()*1000), append(hashes, float64(n))
		for _, offer := range offers {
			bytes = append(bytes, float64(len(offer)+d.fetched()/len(offers)))
		}
	}
	links := len(frames[0].peers)
	r.CatchUpBytes, r.CatchUpCPUMs, r.CatchUpHashes = spreadOf(bytes[:links]).Mean, cpu[0], hashes[0]
	r.LinkBytes, r.CPUMs, r.Hashes = spreadOf(bytes[links:]), spreadOf(cpu[1:]), spreadOf(hashes[1:])
	return nil
}

// timed gives the CPU time of work with the collector off, since most of the heap
// is the model's. That flatters the designs that allocate most, which are the trees.
func timed(work func() error) (time.Duration, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	err := errors.Join(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start), work(), unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano()), err
}
