package chain

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

func TestASegmentWithItsTwinsPrintIsNotSettled(t *testing.T) {
	n := fixture.NewChain(3, 1, time.Second)
	taken, twin := n.Segment(fixture.Tick, 0, 1), n.Segment(fixture.Tick, 0, 2)
	a := n.Aggregate(taken)
	a.Cutoff = fixture.Now
	s := fixture.Must(new(Ledger).Draft(n.ID, LimitsOf(n.Genesis), 0, a)).Settlement
	if !s.Settles(taken) {
		t.Fatal("it does not settle its own segment")
	}
	binary.BigEndian.PutUint32(s.rows[0].prints, uint32(s.printer.Print(twin))) // in place of a proposer's 2^32 tries
	if s.Settles(twin) || !s.HasRival(twin) {
		t.Error("the twin's items pass for included")
	}
}

// NoticeBytes can't change for a genesis, so checks must fit in what it has always allowed.
func TestASegmentInARowOfItsOwnFitsItsShareOfANotice(t *testing.T) {
	n, s := fixture.NewChain(3, 1, time.Second), settler{printer: new(set.Printer), barring: true}
	size := func(tick set.Tick) int {
		s.add(fixture.Must(set.NewRow([]*set.Segment{n.Segment(tick, set.MaxOrigins-1, 1)})), nil, nil, nil)
		return len(s.parts[0].Buffer())
	}
	if first := size(fixture.Tick); size(fixture.Tick+1)-first > settledBytes {
		t.Errorf("it takes %d bytes", len(s.parts[0].Buffer())-first)
	}
}
