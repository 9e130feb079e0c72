package credit

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

var (
	shut     = Terms{0, 0}
	rationed = Terms{Level: 3, Spare: 1}
)

// busyShard is a relay's ledger of a shard that is offered three times its equal part.
func busyShard() *node {
	n := newNode(network(64, 4, 800), false)
	for range window {
		n.busyTick()
	}
	return n
}

func (n *node) busyTick() {
	for origin := range n.accounts {
		n.hear(segment(n.row, origin, 19, 0))
	}
	n.tick()
}

func twoOthers(truth Terms, direct ...Terms) Reports {
	return Reports{Direct: direct, Hearsay: []Terms{truth, truth}}
}

func TestAFalseReportIsOutvoted(t *testing.T) {
	for name, c := range map[string]struct {
		reports    Reports
		overloaded bool
	}{
		"one of two builders shuts": {twoOthers(unlimited, shut, unlimited), false},
		"one of two builders opens": {twoOthers(rationed, unlimited, rationed), true},
		"the only builder opens":    {twoOthers(rationed, unlimited), true},
		"the only builder is mute":  {twoOthers(unlimited), false},
		"another builder opens":     {Reports{Direct: []Terms{rationed}, Hearsay: []Terms{unlimited, rationed, rationed}}, true},
		"all peers shut":            {twoOthers(shut, unlimited, unlimited), false},
		"all peers open":            {twoOthers(unlimited, rationed, rationed), true},
	} {
		n := busyShard()
		if n.Consult(c.reports); n.terms.overloaded() != c.overloaded || n.terms.Level == 0 {
			t.Errorf("%s: the terms are %v", name, n.terms)
		}
	}
}

func TestAnOnlyBuilderCannotHoldABusyShardToAnEqualPart(t *testing.T) {
	for _, lie := range []Terms{shut, busyShard().alone.terms} {
		n := busyShard()
		n.Consult(twoOthers(unlimited, unlimited))
		for range fresh + 1 {
			n.busyTick()
			n.Consult(twoOthers(unlimited, lie))
		}
		if n.terms != unlimited {
			t.Errorf("told %v, the relay has %v", lie, n.terms)
		}
	}
}

func idleShard() *node {
	n := newNode(network(64, 4, 800), false)
	for range window {
		n.tick()
	}
	return n
}

func TestTwoBuildersCannotDenyACalmThatTheShardSeesToo(t *testing.T) {
	n := idleShard()
	for range fresh + 1 {
		n.tick()
		n.Consult(twoOthers(unlimited, shut, shut))
	}
	if n.terms != unlimited {
		t.Errorf("the terms are %v", n.terms)
	}
}

func TestATieBetweenTwoBuildersGoesToTheCalm(t *testing.T) {
	n := busyShard()
	for range fresh + 1 {
		n.busyTick()
		n.Consult(Reports{Direct: []Terms{shut}, Hearsay: []Terms{unlimited}, Repeats: []Terms{unlimited}})
	}
	if n.terms != unlimited {
		t.Errorf("the terms are %v", n.terms)
	}
}

func TestOneWordOfCalmLiftsTheLevelOnlyWithinAnEqualPart(t *testing.T) {
	idle, busy, reports := idleShard(), busyShard(), Reports{Direct: []Terms{shut}, Hearsay: []Terms{shut, shut}, Repeats: []Terms{unlimited}}
	idle.counsel.agreedAt = idle.now
	if idle.Consult(reports); idle.terms.overloaded() || idle.terms.Spare != 0 {
		t.Errorf("an idle shard's terms are %v", idle.terms)
	}
	if busy.Consult(reports); !busy.terms.overloaded() {
		t.Errorf("a busy shard's terms are %v", busy.terms)
	}
}

func TestALoneVoiceThatMayBeHostileCannotShutAnIdleShard(t *testing.T) {
	for hostile, overloaded := range []bool{true, false} {
		n := idleShard()
		if n.Consult(Reports{Direct: []Terms{shut}, Hostile: hostile}); n.terms.overloaded() != overloaded {
			t.Errorf("%d builders may be hostile, and the terms are %v", hostile, n.terms)
		}
	}
}

func TestPeersCannotThrottleBeyondFirstHandOpinions(t *testing.T) {
	terms := rapid.Custom(func(t *rapid.T) Terms {
		amounts := rapid.SampledFrom([]float64{0, 1, 10, 100, math.Inf(1)})
		return Terms{amounts.Draw(t, "level"), amounts.Draw(t, "spare")}
	})
	n := busyShard()
	rapid.Check(t, func(t *rapid.T) {
		n.counsel = counsel{agreedAt: n.now}
		direct := terms.Draw(t, "builder")
		n.Consult(Reports{Direct: []Terms{direct}, Hearsay: rapid.SliceOfN(terms, 0, 8).Draw(t, "hearsay")})
		if own := n.alone.terms; n.terms.Level < min(direct.Level, own.Level) || n.terms.Spare < min(direct.Spare, own.Spare) {
			t.Fatalf("the terms are %v, and the shard's own %v", n.terms, own)
		}
	})
}
