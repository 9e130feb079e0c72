package builder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/backfill"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Each other builder is sent one proof a tick. That is the export, or a patch if it has asked for something: the
// export and what it wants. Those that want little, or find the prover busy, share one patch. Under attack nearly all of them do, at every tick.
const (
	// A shared patch takes up to smallWant cells of each want, and is full at sharedBytes.
	smallWant, sharedBytes = 48, 96 << 10
	// A builder's own patches may have patchInputs in a tick, and it may save up to savedInputs.
	// The least patch has two, the export and the aggregate.
	patchInputs, savedInputs = 3, 18
	// patchShare is a quarter of a core, which is room for one shared patch of savedInputs and a few more in each tick.
	patchShare set.Ticks = 0.25
	// madeUp is how many exports in a row a builder is sent after all: as many as one whose line is full can miss.
	madeUp = int(peers.LongestPause)
	// columnEvery is how often a feed may have its column back: no sooner than it could have restarted and be ready again.
	columnEvery set.Ticks = 20
)

// exchange is a builder's proofs for the others.
type exchange struct {
	cfg      core.Config
	mesh     *mesh.Mesh
	backfill *backfill.Backfill
	relief   *relief
	load     load

	line     line
	held     heldCopy
	partners map[*peers.Peer]*partner
	last     []proof.Aggregate // the newest exports, newest first
	pressing bool              // a patch could not reach all that was wanted
	patching time.Duration     // the price of the patches begun, less the time that past ticks had for them
}

// partner is a peer, in the exchange. Its limits outlive its links.
type partner struct {
	nextProof time.Duration // when it may be sent one
	proving   bool          // a patch for it
	missed    int           // of the newest exports
	patchedAt time.Duration // when it last had one of its own
	spent     int           // inputs
}

func (x *exchange) partner(p *peers.Peer) *partner {
	if x.partners[p] == nil {
		x.partners[p] = new(partner)
	}
	return x.partners[p]
}

func (x *exchange) tick() {
	x.patching = max(0, x.patching-x.patchTime())
	for _, p := range x.partners {
		p.spent = max(0, p.spent-patchInputs)
	}
}

// patchTime is how much proving a builder may give to patches in a tick. With no bound, patches make builders late, and those ask for more.
// Beside exports they are repair, and have patchShare. With none they are the usual way, and have half of the cores less the builder's own fold.
// Either is cut to a quarter for each step of relief.
func (x *exchange) patchTime() time.Duration {
	tick := x.cfg.Genesis.Tick()
	budget := tick.Of(patchShare)
	if !x.load.exports() {
		budget = max(budget, tick.Of(set.Ticks(x.cfg.Cores)/2)-x.mesh.Folder().Price(x.cfg.Genesis.ShardCount()+1))
	}
	return budget >> (2 * x.relief.felt())
}

// serve sends some builders their proofs. Those that want much have half of the prover's time for patches of their own,
// the longest unserved first. All others that want anything share one.
// It returns those for whom the export itself will do, and leaves it to the caller to send them that.
func (x *exchange) serve(export proof.Aggregate, builders []*peers.Peer) (plain []*peers.Peer) {
	var due []*peers.Peer
	for _, p := range builders {
		if to := x.partner(p); !to.proving && x.mesh.Steady() >= to.nextProof+x.pause(p) {
			due = append(due, p)
		} else if export.Proof != nil { // too soon after one that was late, so it goes with the next
			x.backfill.Owe(p, export.Set)
		}
	}
	due = x.makeUp(export, builders, due)
	slices.SortStableFunc(due, func(p, q *peers.Peer) int { return cmp.Compare(x.partner(p).patchedAt, x.partner(q).patchedAt) })
	var askers, sharing []asker
	for _, p := range due {
		if a := x.asker(p, export.Set); a.cells > 0 {
			askers = append(askers, a)
		}
	}
	for _, a := range askers {
		to := x.partner(a.peer)
		if x.patching < x.patchTime()/2 && x.wantsMuch(a, askers) {
			if inputs := x.patch(export, []asker{a}, a.wanted, savedInputs-to.spent); inputs > 0 {
				to.spent, to.patchedAt = to.spent+inputs, x.mesh.Steady()
			}
		}
		if !to.proving {
			sharing = append(sharing, a)
		}
	}
	x.patch(export, sharing, x.union(sharing), savedInputs)
	return slices.DeleteFunc(due, func(p *peers.Peer) bool { return x.partner(p).proving })
}

// pause spares a full line, but not a builder that is short of cores: an export costs that one a check, and what is
// held back comes late, in a patch. If this builder is short too, all may be, and none has the time for more checks.
func (x *exchange) pause(p *peers.Peer) time.Duration {
	if p.Beat != nil && p.Beat.Starved && x.relief.shed == 0 {
		return 0
	}
	return p.Pause()
}

// makeUp joins the last exports to this one, for those who are due and missed them. It returns the others that are due.
// That is a few inputs however many they are, so it needs none of the time for patches, which is scarce just when exports are late.
// A builder that is short of time leaves it to patches all the same: its exports are always late.
func (x *exchange) makeUp(export proof.Aggregate, builders, due []*peers.Peer) []*peers.Peer {
	if export.Proof == nil {
		return due
	}
	joinable, room := 0, wire.MaxExportBytes(x.cfg.Genesis)-weigh(export.Set)
	for _, earlier := range x.last {
		if room -= weigh(earlier.Set); room >= 0 && x.relief.shed == 0 {
			joinable++
		}
	}
	var missed [1 + madeUp][]*peers.Peer // by how many
	for _, p := range builders {
		to := x.partner(p)
		if n := min(to.missed, joinable); slices.Contains(due, p) {
			missed[n], to.missed = append(missed[n], p), 0
		} else {
			to.missed++
		}
	}
	exports := append([]proof.Aggregate{export}, x.last...)
	x.last = exports[:min(len(exports), madeUp)]
	for n, to := range missed {
		if n > 0 && to != nil {
			x.prove(joined(exports[:1+n]), to...)
		}
	}
	return slices.DeleteFunc(due, func(p *peers.Peer) bool { return x.partner(p).proving })
}

// joined has each segment of some exports once. They are given newest first.
func joined(exports []proof.Aggregate) fold.Extract {
	all := fold.All(exports[0])
	for i, earlier := range exports[1:] {
		e := fold.All(earlier)
		e.Segments = slices.DeleteFunc(e.Segments, func(s *set.Segment) bool {
			return slices.ContainsFunc(exports[:i+1], func(later proof.Aggregate) bool { return later.Set.Segment(s.Name()) != nil })
		})
		all = e.Join(all)
	}
	return all
}

func weigh(s set.Set) (weight int) {
	for segment := range s.Segments() {
		weight += wire.Weight(segment)
	}
	return weight
}

// asker is a builder, and what it is waiting for beyond an export.
type asker struct {
	peer   *peers.Peer
	wanted []wire.Cells
	cells  int
}

// asker costs nothing while the prover has no time for patches.
func (x *exchange) asker(p *peers.Peer, export set.Set) asker {
	a := asker{peer: p}
	if x.patching >= x.patchTime() {
		return a
	}
	for _, cells := range x.backfill.Wanted(p) {
		if cells.Origins = cells.Origins.Minus(export.Row(cells.RowID).Origins()); cells.Origins != nil {
			a.wanted, a.cells = append(a.wanted, cells), a.cells+cells.Origins.Len()
		}
	}
	return a
}

// wantsMuch reports whether a shared patch would not do for one of some askers.
func (x *exchange) wantsMuch(a asker, askers []asker) bool {
	if a.cells > smallWant {
		return true
	}
	weight := 0
	for _, s := range x.mesh.Folder().ByUrgency(a.wanted, smallWant) {
		if weight >= sharedBytes || x.burdens(s, askers) {
			return true
		}
		weight += wire.Weight(s)
	}
	return false
}

// burdens reports whether a segment is larger than a shared patch, and either most of some askers don't want it or its copies would hold up
// the next export. A hostile relay can give every builder a megabyte that only one other wants.
func (x *exchange) burdens(s *set.Segment, askers []asker) bool {
	if wire.Weight(s) <= sharedBytes {
		return false
	}
	name, others := s.Name(), 0
	for _, a := range askers {
		if !slices.ContainsFunc(a.wanted, func(cells wire.Cells) bool { return cells.RowID == name.Row() && cells.Origins.Has(name.Origin) }) {
			others++
		}
	}
	return 2*others > len(askers) || float64(wire.Weight(s)*len(askers)) > x.line.uplink*x.cfg.Genesis.Tick().Of(patchShare).Seconds()
}

// union lists what a shared patch should have. The askers choose in turn, each by urgency, so neither a flood nor a backlog crowds out anybody.
func (x *exchange) union(askers []asker) []wire.Cells {
	choices := make([][]*set.Segment, len(askers))
	for i, a := range askers {
		choices[i] = x.mesh.Folder().ByUrgency(a.wanted, smallWant)
		choices[i] = append(choices[i], x.sequels(choices[i])...)
	}
	chosen, weight := map[set.RowID]set.Bitmap{}, 0
	for turn := range smallWant {
		for _, choice := range choices {
			if turn >= len(choice) || weight >= sharedBytes {
				continue
			}
			if name := choice[turn].Name(); !chosen[name.Row()].Has(name.Origin) && !x.burdens(choice[turn], askers) {
				origins := chosen[name.Row()]
				origins.Add(name.Origin)
				chosen[name.Row()], weight = origins, weight+wire.Weight(choice[turn])
			}
		}
	}
	var union []wire.Cells
	for _, id := range slices.SortedFunc(maps.Keys(chosen), set.RowID.Compare) {
		union = append(union, wire.Cells{RowID: id, Origins: chosen[id]})
	}
	return union
}

// sequels are the next segments of the origins of some fresh ones. A builder that lacks one is likely to want its sequel in a tick,
// and one that is patched at every tick has used up its link's proofs: each of its wants then waits for the next.
func (x *exchange) sequels(wanted []*set.Segment) (next []*set.Segment) {
	if x.relief.shed > 0 || x.relief.muted > 0 { // it has nothing to spare for a guess
		return nil
	}
	for _, s := range wanted[:min(len(wanted), smallWant)] {
		name := s.Name()
		name.Tick++
		if sequel := x.mesh.Live(name); sequel != nil && x.mesh.Pool().Fresh(s.Name().Row()) && !slices.Contains(wanted, sequel) {
			next = append(next, sequel)
		}
	}
	return next
}

// patch starts to prove some cells with an export, for some builders, if the prover has time. It returns the inputs that it takes.
func (x *exchange) patch(export proof.Aggregate, askers []asker, cells []wire.Cells, most int) (inputs int) {
	g, folder := x.cfg.Genesis, x.mesh.Folder()
	if most = min(most, folder.Within(g.Tick().Of(0.25))); len(cells) == 0 || most < patchInputs || x.patching >= x.patchTime() {
		return 0
	}
	weight := wire.MaxExportBytes(g) - weigh(export.Set)
	e, leftOut := folder.Extract(cells, x.mesh.Claims(), most-2, min(weight, backfill.PatchBytes(g)))
	// One that is short of time wants more than any patch could have, and all the others would fold more for it in every tick.
	pressed := leftOut && slices.ContainsFunc(askers, func(a asker) bool { return a.peer.Beat == nil || !a.peer.Beat.Shedding })
	if x.pressing = x.pressing || pressed; len(e.Segments) == 0 {
		return 0
	}
	if export.Proof != nil {
		e = e.Join(fold.All(export))
	}
	to := make([]*peers.Peer, len(askers))
	for i, a := range askers {
		to[i] = a.peer
	}
	x.prove(e, to...)
	return len(e.Inputs)
}

type patched struct {
	to        []*peers.Peer
	aggregate proof.Aggregate
	late      []wire.Cells
}

func (x *exchange) prove(e fold.Extract, to ...*peers.Peer) {
	for _, p := range to {
		x.partner(p).proving = true
	}
	x.patching += x.mesh.Folder().Price(len(e.Inputs))
	x.mesh.Emit(e.Task(core.LaneSpare, x.mesh.Time(), func(a proof.Aggregate) core.Event { return patched{to: to, aggregate: a} }))
}

// takeTurn keeps a peer's proofs a tick apart on average. One may be three quarters of a tick sooner than an earlier one would have it,
// since an aligned builder's cut varies.
func (x *exchange) takeTurn(p *peers.Peer) {
	to, tick := x.partner(p), x.cfg.Genesis.Tick().Length()
	to.nextProof = max(to.nextProof, x.mesh.Steady()-tick*3/4) + tick
}

func (x *exchange) send(to []*peers.Peer, a proof.Aggregate, late ...wire.Cells) {
	var linked []*peers.Peer
	for _, p := range to {
		if x.partner(p).proving = false; p.Link != nil && p.Beat != nil {
			x.takeTurn(p)
			linked = append(linked, p)
			x.backfill.Sent(p, a.Set)
		}
	}
	x.line.add(x.mesh.Steady(), linked, a, late...)
}

// returnColumn gives a feed that has lost its disk its own segments back. Its peers would, unless they are all hostile.
func (x *exchange) returnColumn(p *peers.Peer) {
	to, g := x.partner(p), x.cfg.Genesis
	if to.proving || x.mesh.Steady() < to.nextProof || x.patching >= x.patchTime() {
		return
	}
	to.nextProof = x.mesh.Steady() + g.Tick().Of(columnEvery)
	if e, _ := x.mesh.Folder().Extract(x.mesh.Pool().Column(g.Seat(p.Node)), x.mesh.Claims(), patchInputs, wire.MaxExportBytes(g)); len(e.Segments) > 0 {
		x.prove(e, p)
	}
}
