//go:build sweeps

package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A rush sends relay 0 200 items a second. After every effect of the relay's, it checks that the disk has all that was told.
type rush struct {
	*stage.Stage
	t       *testing.T
	bodies  []item.Body // by request
	sentAt  []item.Time
	answers map[uint64]core.Answer
	taken   []item.Body
	hold    func(core.Effect) bool // the effects that are never done
}

const rushStep = 50 * time.Millisecond

func newRush(t *testing.T) *rush {
	n := fixture.NewChain(3, 1, time.Second)
	n.Genesis.RatedItemsPerS = 20_000
	r := &rush{Stage: stage.New(n), t: t, answers: map[uint64]core.Answer{}, hold: func(core.Effect) bool { return false }}
	r.Intercept = func(from int, effect core.Effect) core.Effect {
		switch e := effect.(type) {
		case core.Taken:
			r.taken = append(r.taken, r.bodies[e.Request])
			r.wantOnDisk(r.bodies[e.Request], "taken")
		case core.Answer:
			if r.answers[e.Request] = e; e.Refusal == nil || e.Refusal == core.ErrUnconfirmed {
				r.wantOnDisk(r.bodies[e.Request], "answered")
			}
			if waited := r.Time().Sub(r.sentAt[e.Request]); waited > core.ClientPatience {
				t.Errorf("an answer took %v", waited)
			}
		}
		if from == 0 && r.hold(effect) {
			return nil
		}
		return effect
	}
	r.run(8 * time.Second)
	r.Nodes[0].Effects = nil
	return r
}

func (r *rush) onDisk(body item.Body) bool {
	disk := r.Nodes[0].Disk
	for s := range disk.Column.Set.Segments() {
		if slices.Contains(s.IDs(), body.ID()) {
			return true
		}
	}
	return slices.ContainsFunc(disk.Items, func(l core.Log) bool { return slices.Contains(item.IDs(l.Bodies), body.ID()) })
}

func (r *rush) wantOnDisk(body item.Body, how string) {
	if !r.onDisk(body) {
		r.t.Fatalf("item %v was %s, and the disk lacks it", body.ID(), how)
	}
}

func (r *rush) send(body item.Body, ack core.Ack) (request uint64) {
	r.bodies, r.sentAt = append(r.bodies, body), append(r.sentAt, r.Time())
	r.Post(0, core.Submitted{Request: uint64(len(r.bodies) - 1), Ack: ack, Bodies: []item.Body{body}, Proof: r.Part(body).Proof})
	r.Settle()
	return uint64(len(r.bodies) - 1)
}

func (r *rush) fresh() item.Body {
	it := r.Body(len(r.bodies)).Decode()
	it.Expiry = r.Time().Add(time.Minute)
	return fixture.Must(it.Encode())
}

func (r *rush) run(length time.Duration) {
	for range length / rushStep {
		for range 10 {
			r.send(r.fresh(), core.AckReplicated)
		}
		r.Pass(rushStep)
	}
}

// codes counts the answers to the requests from one on, once all have had their time.
func (r *rush) codes(from int) map[core.Code]int {
	r.Pass(core.ClientPatience)
	codes := map[core.Code]int{}
	for request := from; request < len(r.bodies); request++ {
		switch a, answered := r.answers[uint64(request)]; {
		case !answered:
			r.t.Fatalf("request %d has no answer", request)
		case a.Refusal == nil:
			codes[""]++
		default:
			codes[a.Refusal.Code]++
		}
	}
	return codes
}

func TestABusyRelayLogsNoProofForReplicatedAndEachForLogged(t *testing.T) {
	r := newRush(t)
	first := len(r.bodies)
	r.run(2 * time.Second)
	if logged := stage.Effects[core.Log](r.Nodes[0]); len(logged) > 0 {
		t.Errorf("it has logged %d proofs", len(logged))
	}
	if a, answered := r.answers[r.send(r.fresh(), core.AckLogged)]; !answered || a.Refusal != nil {
		t.Errorf("a request for logged has %+v", a)
	}
	if codes := r.codes(first); len(codes) != 1 || codes[""] == 0 {
		t.Errorf("the answers are %v", codes)
	}
}

func TestNobodyHearsOfASparedItemUntilTheDiskHasIt(t *testing.T) {
	r := newRush(t)
	body := r.fresh()
	r.send(body, core.AckReplicated)
	again := r.send(body, core.AckLogged)
	r.Post(0, core.AskFates{Questions: []chain.Question{{ID: body.ID(), Expiry: body.Expiry()}}})
	for r.Settle(); !r.onDisk(body); r.run(rushStep) {
		told := slices.ContainsFunc(stage.Effects[core.ToldFates](r.Nodes[0]), func(e core.ToldFates) bool { return e.Fates[0].Outcome == chain.Pending })
		saved := slices.ContainsFunc(r.Nodes[0].Disk.Stories, func(s core.Story) bool { return s.ID == body.ID() })
		if story, known, refusal := r.Relay(0).Tell(body.ID()); known || refusal == nil || told || saved {
			t.Fatalf("its story is %+v, %v; its fate is told: %v; its story is saved: %v", story, refusal, told, saved)
		}
	}
	if _, known, _ := r.Relay(0).Tell(body.ID()); !known || r.answers[again].Refusal != nil || !r.answers[again].Repeat {
		t.Errorf("on the disk, it is known: %v, and its copy has %+v", known, r.answers[again])
	}
}

// After a crash, such a story would be lost, though nobody had heard of it.
func TestNoStoryIsSavedBeforeItsSparedItem(t *testing.T) {
	r := newRush(t)
	var held []core.Effect
	r.hold = func(e core.Effect) bool {
		task, ok := e.(core.Task)
		if ok = ok && task.Lane == core.LaneSpare; ok {
			held = append(held, task)
		}
		return ok
	}
	r.run(600 * time.Millisecond) // so that more items come while a checkpoint is being proven
	r.hold = func(core.Effect) bool { return false }
	before := len(r.Nodes[0].Disk.Stories)
	for _, e := range held {
		r.Post(0, e.(core.Task).Run(r.Prover))
	}
	r.Settle()
	saved := r.Nodes[0].Disk.Stories[before:]
	if len(saved) == 0 {
		t.Fatal("no story was saved")
	}
	for _, body := range r.bodies[len(r.bodies)-120:] {
		if slices.ContainsFunc(saved, func(s core.Story) bool { return s.ID == body.ID() }) {
			r.wantOnDisk(body, "given a saved story")
		}
	}
}

func TestABundleTakesBackNoStoryThatABusyRelayHasTold(t *testing.T) {
	r := newRush(t)
	told := r.fresh()
	r.send(told, core.AckLogged)
	bundle := []item.Body{told, r.fresh()}
	r.bodies, r.sentAt = append(r.bodies, bundle[1]), append(r.sentAt, r.Time())
	r.Post(0, core.Submitted{Request: uint64(len(r.bodies) - 1), Ack: core.AckReplicated, Bodies: bundle, Proof: r.Prover.VouchAll(item.IDs(bundle))})
	r.Settle()
	for _, body := range bundle {
		if _, known, refusal := r.Relay(0).Tell(body.ID()); !known {
			t.Errorf("item %v has %v", body.ID(), refusal)
		}
	}
}

func TestAnItemWhoseCheckpointIsLateIsLoggedAfterAll(t *testing.T) {
	inLane := func(lanes ...core.Lane) func(core.Effect) bool {
		return func(e core.Effect) bool {
			task, ok := e.(core.Task)
			return ok && slices.Contains(lanes, task.Lane)
		}
	}
	for name, hold := range map[string]func(core.Effect) bool{
		"the tick's fold hangs": inLane(core.LaneTick),
		"bundles hang":          inLane(core.LaneSpare),
		"the checkpoint hangs":  func(e core.Effect) bool { _, ok := e.(core.Checkpoint); return ok },
	} {
		r := newRush(t)
		first := len(r.bodies)
		r.hold = hold
		r.run(500 * time.Millisecond)
		spared := len(stage.Effects[core.Spared](r.Nodes[0]))
		if codes := r.codes(first); spared == 0 || codes[""]+codes[core.CodeUnconfirmed] < spared || len(stage.Effects[core.Log](r.Nodes[0])) == 0 {
			t.Errorf("%s: %d were spared, and the answers are %v", name, spared, codes)
		}
		r.hold = func(core.Effect) bool { return false }
		r.wantAllCoveredAfter(func() { restartAll(r.Stage, func() {}) })
	}
}

func (r *rush) wantAllCoveredAfter(fault func()) {
	fault()
	r.Ticks(24)
	covered := map[item.ID]bool{}
	for _, e := range stage.Effects[core.Covered](r.Nodes[len(r.Nodes)-1]) {
		for _, s := range e.Segments {
			for _, id := range s.EachID() {
				covered[id] = true
			}
		}
	}
	if i := slices.IndexFunc(r.taken, func(b item.Body) bool { return !covered[b.ID()] }); i >= 0 {
		r.t.Errorf("item %d of the %d that were taken is not covered", i, len(r.taken))
	}
	if status := r.Relay(0).Status(); status.Damage+status.Lost > 0 || !status.Ready {
		r.t.Errorf("the status is %+v", status)
	}
}

func TestABusyRelayWithAFullDiskTakesNothingAndSparesNoMore(t *testing.T) {
	r := newRush(t)
	first := len(r.bodies)
	r.Nodes[0].DiskError = errors.New("full")
	r.run(time.Second)
	r.Nodes[0].Effects = nil
	r.run(time.Second)
	if codes := r.codes(first); len(codes) != 1 || codes[core.CodeDisk] == 0 || len(stage.Effects[core.Spared](r.Nodes[0])) > 0 {
		t.Errorf("the answers are %v, and it has spared %d more", codes, len(stage.Effects[core.Spared](r.Nodes[0])))
	}
}

// Peers then give back segments that the disk never had, which is no damage.
func TestABusyRelayThatDiesBeforeItsCheckpointLosesNothingThatItTold(t *testing.T) {
	for _, all := range []bool{false, true} {
		for _, late := range []set.Ticks{0, 0.6, 1.4, 2.8} {
			r := newRush(t)
			r.hold = func(e core.Effect) bool { _, ok := e.(core.Checkpoint); return ok }
			r.run(r.Genesis.Tick().Of(late))
			r.hold = func(core.Effect) bool { return false }
			r.wantAllCoveredAfter(func() {
				if all {
					r.Nodes[len(r.Nodes)-1].Effects = nil
					restartAll(r.Stage, func() {})
				} else {
					r.Kill(0)
					r.Start(0)
				}
			})
		}
	}
}

func TestNobodyHearsOfASparedItemThatPeersGaveBackUntilTheDiskHasIt(t *testing.T) {
	r := newRush(t)
	r.hold = func(e core.Effect) bool {
		switch e.(type) {
		case core.Checkpoint, core.Log:
			return true
		}
		return false
	}
	body := r.fresh()
	r.send(body, core.AckReplicated)
	r.Ticks(2)
	r.Kill(0)
	r.Start(0)
	for range 12 {
		r.Ticks(1)
		if story, known, _ := r.Relay(0).Tell(body.ID()); known {
			t.Fatalf("the disk has it: %v, and its story is %+v", r.onDisk(body), story)
		}
	}
	if _, back := r.Relay(0).Story(body.ID()); !back {
		t.Error("no peer has given it back")
	}
}

func TestAnOldDiskOfABusyRelayIsStillReported(t *testing.T) {
	r := newRush(t)
	old := r.Nodes[0].Disk
	r.run(8 * time.Second)
	r.Kill(0)
	r.Nodes[0].Disk = old
	r.Start(0)
	if r.Ticks(12); r.Relay(0).Status().Damage == 0 {
		t.Error("no damage is reported")
	}
}
