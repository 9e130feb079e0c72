package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/item"
)

// A defect is a bug planted in a node: it takes the machine's steps in its own way.
type defect func(m core.Machine, now core.Now, event core.Event) []core.Effect

type broken struct {
	core.Machine
	defect
}

func (b broken) Step(now core.Now, event core.Event) []core.Effect {
	return b.defect(b.Machine, now, event)
}

// replacing is a defect that puts other effects in place of each one of type T.
func replacing[T any](with func(T) []core.Effect) defect {
	return func(m core.Machine, now core.Now, event core.Event) (effects []core.Effect) {
		for _, effect := range m.Step(now, event) {
			if e, ok := effect.(T); ok {
				effects = append(effects, with(e)...)
			} else {
				effects = append(effects, effect)
			}
		}
		return effects
	}
}

func sealsAnUnprovenItem(e core.Sealed) []core.Effect {
	entry := &e.Batch.Parts[0].Entries[0]
	entry.Body = slices.Clone(entry.Body)
	entry.Body[item.HeaderSize-3]++ // the amount
	entry.ID = entry.Body.ID()
	return []core.Effect{e}
}

// neverWrites tells the machine that all is on disk.
func neverWrites(m core.Machine, now core.Now, event core.Event) (effects []core.Effect) {
	for _, effect := range slices.Clone(m.Step(now, event)) {
		switch e := effect.(type) {
		case core.Log:
			effects = append(effects, neverWrites(m, now, core.Logged{Seq: e.Seq})...)
		case core.Checkpoint:
			effects = append(effects, neverWrites(m, now, core.Checkpointed{})...)
		default:
			effects = append(effects, effect)
		}
	}
	return effects
}

// dozes ignores proofs for four seconds of the load, which begins 10 s after the start.
func dozes(m core.Machine, now core.Now, event core.Event) []core.Effect {
	if e, ok := event.(core.Received); ok && now.Steady > 16*time.Second && now.Steady < 20*time.Second {
		if _, ok := e.Message.(*wire.Proof); ok {
			return nil
		}
	}
	return m.Step(now, event)
}

func provesThrice(e core.Send) []core.Effect {
	if _, ok := e.Message.(*wire.Proof); ok {
		return []core.Effect{e, e, e}
	}
	return []core.Effect{e}
}

func losesOneRequestInTen(m core.Machine, now core.Now, event core.Event) []core.Effect {
	if e, ok := event.(core.Submitted); ok && e.Request%10 == 0 {
		return nil
	}
	return m.Step(now, event)
}

func TestTheAuditCatchesABrokenNode(t *testing.T) {
	const relay, builder = 0, 5
	// Relay 0 and one builder are cut off, and then the relay loses power.
	trial := file(4, 2, "0s", "[[fault]]\nkind = \"partition\"\nrelays = \"0\"\nbuilders = \"0\"\nat = \"0s\"\nfor = \"4s\"\n"+
		fault(scenario.PowerLoss, "0", "3s", "1s"))
	if _, result := run(t, trial, sim.Options{Threads: 1}); !result.Passed() {
		t.Fatalf("with no defect: %v", result.Violations)
	}
	for promise, planted := range map[audit.Subject]struct {
		node int
		defect
	}{
		audit.OnlyProven: {builder, replacing(sealsAnUnprovenItem)},
		audit.Durable:    {relay, neverWrites},
		audit.SixTicks:   {builder, dozes},
		audit.OneProof:   {relay, replacing(provesThrice)},
		audit.NeverDrop:  {relay, losesOneRequestInTen},
	} {
		t.Run(string(promise), func(t *testing.T) {
			t.Parallel()
			_, result := run(t, trial, sim.Options{Threads: 1, Unspaced: true, Wrap: func(cfg core.Config, m core.Machine) core.Machine {
				if cfg.Self != planted.node {
					return m
				}
				return broken{m, planted.defect}
			}})
			if !slices.ContainsFunc(result.Violations, func(v audit.Violation) bool { return v.Subject == promise }) {
				t.Errorf("it went unnoticed; the audit found only %v", result.Violations)
			}
		})
	}
}

// deafUntil ignores proofs from the fourth second of the load until some time in it.
func deafUntil(until time.Duration) defect {
	return func(m core.Machine, now core.Now, event core.Event) []core.Effect {
		if e, ok := event.(core.Received); ok && now.Steady > 14*time.Second && now.Steady < 10*time.Second+until {
			if _, ok := e.Message.(*wire.Proof); ok {
				return nil
			}
		}
		return m.Step(now, event)
	}
}

// The mark is as wide as one for lateness can be: it lists all that the run shows, at any size.
func TestAMarkForLatenessCoversAPlantedDelayAndNoPlantedLoss(t *testing.T) {
	const relay, builder = 0, 4
	for name, planted := range map[string]struct {
		node int
		defect
		faults  string
		covered bool
	}{
		"late":                  {builder, deafUntil(8 * time.Second), "", true},
		"so late that they die": {builder, deafUntil(18 * time.Second), "", false},
		"never written":         {relay, neverWrites, fault(scenario.Partition, "0", "0s", "4s") + fault(scenario.PowerLoss, "0", "3s", "1s"), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, result := run(t, file(4, 1, "2s", planted.faults), sim.Options{Threads: 1, Wrap: func(cfg core.Config, m core.Machine) core.Machine {
				if cfg.Self != planted.node {
					return m
				}
				return broken{m, planted.defect}
			}})
			mark := knownbug.Mark{Number: 1, Most: map[string]int{}, Worst: map[string]float64{}}
			for _, v := range result.Violations {
				mark.Violations, mark.Most[v.What], mark.Worst[v.What] = append(mark.Violations, v.What), v.Count, v.Worst
			}
			if err := mark.Judge(audit.Misses(result.Violations)); result.Passed() || (err == nil) != planted.covered {
				t.Errorf("the audit found %v, and the mark says %v", result.Violations, err)
			}
		})
	}
}
