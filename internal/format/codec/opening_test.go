package codec_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func openingOf(rows int, digest item.Hash) (o codec.Opening) {
	for tick := range set.Tick(rows) {
		o.Cells = append(o.Cells, set.Stub(set.Name{Tick: tick}, digest))
	}
	o.Heads = fixture.Must(set.Of(o.Cells...)).Heads()
	return o
}

func reread(o codec.Opening) error {
	w := codec.AppendTo(nil)
	w.Opening(o)
	r := codec.NewReader(w.Buffer())
	r.Opening()
	return r.Finish()
}

func cpuTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano())
}

// Any relay can have a builder read one, before its proof is checked.
func TestAnOpeningCostsItsReaderAboutWhatItCostItsMaker(t *testing.T) {
	began := cpuTime(t)
	o := openingOf(100_000, item.Hash{1})
	made := cpuTime(t)
	if err := reread(o); err != nil {
		t.Fatal(err)
	}
	if making, reading := made-began, cpuTime(t)-made; reading > 30*making {
		t.Errorf("it took %v to make, and %v to read", making, reading)
	}
}

func TestEachOpenRowMustBeAmongTheHeads(t *testing.T) {
	o := openingOf(3, item.Hash{1})
	for _, heads := range [][]set.Head{nil, o.Heads[1:], o.Heads[:2], openingOf(3, item.Hash{2}).Heads} {
		if reread(codec.Opening{Heads: heads, Cells: o.Cells}) == nil {
			t.Errorf("it is read under the heads %v", heads)
		}
	}
}
