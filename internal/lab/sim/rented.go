package sim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/set"
)

// Shared machines are rented virtual ones. These figures come from three runs of sharded.toml on 128 of them,
// and journal/simulator-prices.md derives each. The table of costs is measured on a quiet machine, with warm caches.
const (
	// A step is one event through a loop, beside forty other processes. A relay's has slept, and a builder's is still warm.
	rentedRelayStep, rentedBuilderStep = 50 * time.Microsecond, 20 * time.Microsecond
	// rentedRest multiplies the other prices of a node's process. It stands for cold caches, page faults and the collector.
	rentedRest = 1.4
	// kernelByte is what the kernel spends outside the node's process, in nanoseconds for a byte that is sent, received or written.
	kernelByte = 4.0
	// dealtByte is coding and sending a batch's pieces, likewise.
	dealtByte = 4.0
	// agreedItem is a builder's part in deciding a block, for each item in it.
	agreedItem = 5 * time.Microsecond
	// friction is the share of the threads that would meet on one core by chance, and that the scheduler leaves there.
	friction = 0.7
	// diskSpeed is of the disk that a machine's nodes share, in bytes a nanosecond. The runs did not measure it.
	diskSpeed = 0.25
	// diskQueue writes share it at once.
	diskQueue = 32
	// A host's other tenants keep to one level for up to longestLevel, within levelSpread times their mean of it, and within mostSpread.
	longestLevel            = 10 * time.Second
	levelSpread, mostSpread = 0.6, 0.1
	// usualProbe stands for the probe's time on the median machine.
	usualProbe = 100 * time.Millisecond
)

// These are at even steps through the machines, from the best to the worst.
var (
	// A contention is the share of the time in which a core wants to run, and its host runs another tenant. These are of the
	// machines in journal/results/sharded-fast-4.json. A builder that has a machine to itself wants less of it, and loses less.
	contentions = quantiles{
		0, .003, .010, .014, .020, .027, .032, .039, .045, .056, .063, .066, .070, .081, .084, .088, .095, .104, .107, .117, .123,
		.130, .137, .154, .162, .170, .189, .196, .224, .244, .256, .270, .290, .304, .310, .378, .390, .492, .513, .607, .719,
	}
	loneBuildersContentions = quantiles{
		0, 0, .002, .004, .005, .010, .030, .043, .048, .051, .059, .065, .066, .067, .071, .074, .075, .079, .090, .092, .111,
		.111, .130, .133, .142, .169, .170, .178, .179, .203, .240, .248, .269, .277, .277, .289, .301, .329, .337, .362, .404,
	}
	// slownesses is the CPU time of the same work. It leaves the prover alone, which burns a fixed time.
	slownesses = quantiles{.88, .91, .94, .96, .97, .97, .98, .98, .99, .99, 1, 1.03, 1.04, 1.06, 1.07, 1.09, 1.12, 1.13, 1.14, 1.19, 1.26}
)

type quantiles []float64

func (q quantiles) at(share float64) float64 {
	place := share * float64(len(q)-1)
	below := int(place)
	return q[below] + (place-float64(below))*(q[below+1]-q[below])
}

// A rental is how one shared machine differs from an ample one of a node's own.
type rental struct {
	slowness, contention float64
	luck                 *rand.Rand
	disk, kernel         *pool
}

// rent makes the machines unequal. Every seed has the same spread of them, in another order.
func (w *world) rent() {
	draws := func(machine int) *rand.Rand { return rand.New(rand.NewChaCha8(w.secret("machines", machine))) }
	for i, rank := range draws(-1).Perm(len(w.machines)) {
		m, share := w.machines[i], (float64(rank)+0.5)/float64(len(w.machines))
		stolen := contentions
		if nodes := w.layout.Machines[i].Nodes; len(nodes) == 1 && w.plan.IsBuilder(nodes[0]) {
			stolen = loneBuildersContentions
		}
		m.rental = &rental{
			slownesses.at(share) * cmp.Or(w.options.Slowness, 1), stolen.at(share), draws(i),
			&pool{tenant: &tenant{on: newResource(m.cpu.clock, 1, diskSpeed)}, free: diskQueue}, &pool{tenant: &tenant{on: m.cpu}, free: m.cores},
		}
		m.cpu.friction = friction
		m.cpu.clock.after(0, m.changeLevel)
	}
}

// pricesOn returns the table for a node on some machine.
func (w *world) pricesOn(m *machine, node genesis.Node) *cost.Table {
	if m.rental == nil {
		return w.costs
	}
	table := *w.costs
	for term := cost.Second; term < cost.Send; term++ {
		table[term] *= rentedRest
	}
	if table[cost.Step] = float64(rentedRelayStep); w.plan.IsBuilder(node) {
		table[cost.Step] = float64(rentedBuilderStep)
	}
	for term := range table {
		table[term] *= m.rental.slowness
	}
	return &table
}

// write calls done when some bytes have gone through the machine's disk.
func (r *rental) write(bytes float64, done func()) {
	r.kernel.run(kernelByte*r.slowness*bytes, nothing)
	r.disk.run(bytes, done)
}

// changeLevel draws how much the host takes from now on, and for how long.
func (m *machine) changeLevel() {
	luck := m.rental.luck
	m.contended = m.rental.contention + min(levelSpread*m.rental.contention, mostSpread)*(2*luck.Float64()-1)
	m.setSpeed()
	m.cpu.clock.after(time.Second+time.Duration(luck.Int64N(int64(longestLevel-time.Second))), m.changeLevel)
}

// rentedPrice is for work that only a shared machine pays for, given in nanoseconds on the median one.
func (h *host) rentedPrice(nanoseconds float64) time.Duration {
	if h.machine.rental == nil {
		return 0
	}
	return time.Duration(nanoseconds * h.machine.rental.slowness)
}

// chargeRented has the node's process do such work beside its loop.
func (h *host) chargeRented(nanoseconds float64) {
	if price := h.rentedPrice(nanoseconds); price > 0 && h.process != nil {
		h.process.background.start(h.spend(price), nothing)
	}
}

// writeBodies charges for some bodies beside a write's proof, at the proof's price for a byte. The next sync waits for them.
func (h *host) writeBodies(segments []*set.Segment) {
	if h.disk.device == nil {
		return
	}
	var bytes float64
	for _, s := range segments {
		for _, body := range s.Items() {
			bytes += float64(len(body))
		}
	}
	h.chargeRented(rentedRest * h.costs[cost.LoggedItem] * bytes / float64(h.disk.writeBytes))
	h.disk.device.write(bytes, nothing)
}
