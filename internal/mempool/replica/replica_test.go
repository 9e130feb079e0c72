package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const relays, builder = 3, 3

func ticksIn(d time.Duration) int { return int(d / set.DefaultTick) }

func newStage(n *fixture.Network) *stage.Stage {
	n.Genesis.MaxProofBytes = 4 << 10
	s := stage.New(n)
	s.RestoresReplicas = true
	return s
}

// offer has each relay accept an item with some life.
func offer(t *testing.T, s *stage.Stage, life time.Duration) (bodies []item.Body) {
	t.Helper()
	for relay := range s.Genesis.Relays {
		it := s.Body(relay).Decode()
		it.Expiry = s.Time().Add(life + s.Nodes[relay].Skew)
		body := fixture.Must(it.Encode())
		if a, _ := s.Submit(relay, body); a.Refusal != nil {
			t.Fatal(a.Refusal)
		}
		bodies = append(bodies, body)
	}
	return bodies
}

// feed does that at each tick, and then gives the last items time to reach the builders.
func feed(t *testing.T, s *stage.Stage, ticks int, life time.Duration) (bodies []item.Body) {
	t.Helper()
	for range ticks {
		bodies = append(bodies, offer(t, s, life)...)
		s.Ticks(1)
	}
	s.Ticks(3)
	return bodies
}

// restartOnTheBuildersDisk cuts every node's power, and starts all again with no disk but the builder's replicas.
func restartOnTheBuildersDisk(s *stage.Stage, skew time.Duration) {
	for n, node := range s.Nodes {
		s.Kill(n)
		node.Disk, node.Skew = core.Recovered{}, skew
	}
	for n := range s.Nodes {
		s.Start(n)
	}
}

func covered(s *stage.Stage, bodies []item.Body) (count int) {
	for _, body := range bodies {
		if s.Covered(body) {
			count++
		}
	}
	return count
}

// itemsIn counts the items in some replicas, and the replicas that have any.
func itemsIn(replicas []core.Replica) (items, proofs int) {
	for _, r := range replicas {
		for _, s := range r.Segments {
			items += s.Len()
		}
		proofs += min(1, len(r.Segments))
	}
	return items, proofs
}

func TestABuilderCarriesAgainFromItsOwnDiskAloneWhateverItsClockSaid(t *testing.T) {
	s := newStage(fixture.NewNetwork(relays, "rated"))
	bodies := feed(t, s, 60, 110*time.Second) // several pages
	for _, skew := range []time.Duration{0, time.Hour, -time.Minute, 0} {
		restartOnTheBuildersDisk(s, skew)
		if s.Ticks(24); skew == 0 && covered(s, bodies) < len(bodies) {
			t.Fatalf("%d of %d items are back", covered(s, bodies), len(bodies))
		}
	}
}

func TestWhatAFastClockDroppedComesBackFromTheDisk(t *testing.T) {
	s := newStage(fixture.NewNetwork(relays, "free"))
	bodies := feed(t, s, 4, time.Minute)
	restartOnTheBuildersDisk(s, 90*time.Second)
	s.Ticks(20)
	for _, node := range s.Nodes {
		node.Skew = 0
	}
	if s.Ticks(40); covered(s, bodies) < len(bodies) {
		t.Errorf("%d of %d items are back", covered(s, bodies), len(bodies))
	}
}

func TestABatchThatIsNotWitnessedDeletesNothing(t *testing.T) {
	s := newStage(fixture.NewChain(relays, 1, time.Second))
	bodies := feed(t, s, 4, time.Minute)
	for relay := range relays {
		s.Kill(relay)
	}
	s.Post(builder, core.Propose{Request: 1})
	s.Ticks(1)
	ledger := new(chain.Ledger)
	d := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, stage.Effects[core.Proposed](s.Nodes[builder])[0].Aggregate))
	s.Post(builder, core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block), Census: ledger.Apply(d.Head, d.Batch)})
	if s.Ticks(20); covered(s, bodies) == len(bodies) {
		t.Fatal("the batch has settled nothing")
	}
	restartOnTheBuildersDisk(s, 0) // and without the batch, as when it has been replaced
	if s.Ticks(20); covered(s, bodies) < len(bodies) {
		t.Errorf("%d of %d items are back", covered(s, bodies), len(bodies))
	}
}

func TestAReplicaWhoseProofIsWrongIsPassedOver(t *testing.T) {
	s := newStage(fixture.NewNetwork(relays, "free"))
	bodies := feed(t, s, 4, time.Minute)
	first := &s.Nodes[builder].Replicas[0]
	first.Proof = slices.Clone(first.Proof)
	first.Proof[0]++
	lost, _ := itemsIn([]core.Replica{*first})
	restartOnTheBuildersDisk(s, 0)
	if s.Ticks(20); lost == 0 || covered(s, bodies) != len(bodies)-lost {
		t.Errorf("%d of %d items are back, and %d had a wrong proof", covered(s, bodies), len(bodies), lost)
	}
}

func TestReplicasGoAfterTheLongestLifetimeInOneLifeOrMany(t *testing.T) {
	for _, life := range []time.Duration{item.MaxLifetime, 20 * time.Second, 5 * time.Second} {
		t.Run(life.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(fixture.NewNetwork(relays, "free"))
			feed(t, s, 1, 4*time.Second)
			s.Ticks(8)
			for ran := time.Duration(0); ran < 2*item.MaxLifetime; ran += life {
				if items, _ := itemsIn(s.Nodes[builder].Replicas); items == 0 && ran < item.MaxLifetime-10*time.Second {
					t.Fatalf("the items have gone after %v", ran)
				}
				s.Ticks(ticksIn(life))
				s.Kill(builder)
				s.Start(builder)
			}
			if left := len(s.Nodes[builder].Replicas); left > 0 {
				t.Errorf("it has run for twice the longest lifetime, and has %d replicas", left)
			}
		})
	}
}

// The builder vouches for it again, so the time for which a fast clock made it seem expired must not count.
func TestASegmentThatComesBackIsKeptForAWholeLifetimeAgain(t *testing.T) {
	t.Parallel()
	s := newStage(fixture.NewNetwork(relays, "free"))
	began, bodies := s.Time(), feed(t, s, 1, 100*time.Second)
	for round := range 2 {
		restartOnTheBuildersDisk(s, time.Hour)
		s.Ticks(ticksIn(item.MaxLifetime * 2 / 3))
		restartOnTheBuildersDisk(s, began.Sub(s.Time())+10*time.Second)
		if s.Ticks(24); covered(s, bodies) < len(bodies) {
			t.Fatalf("after %d runs of a fast clock, %d of %d items are back", round+1, covered(s, bodies), len(bodies))
		}
	}
}

func TestASlowDiskHoldsUpNoCoveringAndIsGivenFewProofs(t *testing.T) {
	s := newStage(fixture.NewNetwork(relays, "rated"))
	var stuck []core.Replica
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if r, ok := e.(core.Replica); ok {
			stuck = append(stuck, r)
			return nil
		}
		return e
	}
	bodies := feed(t, s, 40, time.Minute)
	if covered(s, bodies) < len(bodies) || len(stuck) > relays {
		t.Fatalf("%d of %d items are covered, and %d writes wait", covered(s, bodies), len(bodies), len(stuck))
	}
	s.Intercept = nil
	for _, r := range stuck {
		s.Nodes[builder].Replicas.Apply(r, nil)
		s.Post(builder, core.ReplicaSynced{Seq: r.Seq})
	}
	s.Ticks(1)
	if items, proofs := itemsIn(s.Nodes[builder].Replicas); items != len(bodies) || proofs > len(stuck)+1 {
		t.Errorf("the disk has %d of %d items, under %d proofs", items, len(bodies), proofs)
	}
}

func TestWhatAFullDiskRefusedIsWrittenLater(t *testing.T) {
	s := newStage(fixture.NewNetwork(relays, "free"))
	s.Nodes[builder].DiskError = errors.New("full")
	bodies := feed(t, s, 10, time.Minute)
	if covered(s, bodies) < len(bodies) {
		t.Fatalf("%d of %d items are covered", covered(s, bodies), len(bodies))
	}
	s.Nodes[builder].DiskError = nil
	s.Ticks(2)
	if items, _ := itemsIn(s.Nodes[builder].Replicas); items != len(bodies) {
		t.Errorf("the disk has %d of %d items", items, len(bodies))
	}
}

func TestWithExportsABuilderWritesOneProofATickForEachBuilder(t *testing.T) {
	const builders, ticks = 4, 20
	n := fixture.NewChain(32, builders, 10*time.Second)
	n.Genesis.Shards = 2
	s := newStage(n)
	s.Ticks(8)
	bodies := feed(t, s, ticks, time.Minute)
	for b := range builders {
		if items, proofs := itemsIn(s.Nodes[32+b].Replicas); items != len(bodies) || proofs > (builders+1)*ticks {
			t.Errorf("builder %d has %d of %d items, under %d proofs", b, items, len(bodies), proofs)
		}
	}
}

func TestExportsThatFoundTheDiskBusyAreWrittenAsSoonAsItIsFree(t *testing.T) {
	const relays, slow = 32, 32
	n := fixture.NewChain(relays, 4, 10*time.Second)
	n.Genesis.Shards = 2
	s := newStage(n)
	feed(t, s, 8, time.Minute)
	var stuck []core.Replica
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if r, ok := e.(core.Replica); ok && from == slow {
			stuck = append(stuck, r)
			return nil
		}
		return e
	}
	for range 3 {
		offer(t, s, time.Minute)
		s.Ticks(1)
	}
	s.Intercept = nil
	disk := &s.Nodes[slow].Replicas
	for _, r := range stuck {
		disk.Apply(r, nil)
		s.Post(slow, core.ReplicaSynced{Seq: r.Seq})
	}
	s.Submit(0, s.Body(0)) // which lets no time pass
	onDisk, _ := itemsIn(*disk)
	if onIdleDisk, _ := itemsIn(s.Nodes[slow+1].Replicas); onDisk < onIdleDisk-relays/4 {
		t.Errorf("the disk has %d items, and another builder's %d", onDisk, onIdleDisk)
	}
}
