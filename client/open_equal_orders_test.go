package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAPaidOrderIsToldAsPaidWithAnEqualOrdersRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, turn, folder := chainOf(4, 0, 0), time.Now().Add(20*time.Second), t.TempDir()
		pay := func(start time.Time, records string) Outcome {
			from := item.TimeOf(start)
			o, err := SignOrder(c.genesis.Network(), payersKey, item.Item{Nonce: 1}, item.Term{Start: from, Deadline: from.Add(time.Hour)})
			if err != nil {
				t.Fatal(err)
			}
			fate, err := c.payer().pay(within(t, time.Minute), Payment{Records: records, Order: &o}, unsynced)
			return OutcomeOf(o.ID(), fate, err)
		}
		early := turn.Add(-6 * item.OrderStep)
		first := pay(early, t.TempDir())
		time.Sleep(time.Until(turn) + time.Second)
		second := pay(turn, folder)
		if first.State != StatePaid || second.State != StatePaid || first.Item == second.Item {
			t.Fatalf("want each paid by an item of its own, got %+v and %+v", first, second)
		}
		time.Sleep(2 * item.OrderStep) // so the search probes the second order's item before it reaches the first's
		again := pay(early, folder)
		if len(c.taken) != 2 || again.State != StateInvalid && again != first {
			t.Fatalf("%d items were sent, and the first order is told as %+v", len(c.taken), again)
		}
		knownbug.Expect(t, 2377, again.State == StateInvalid, "a paid order is told as %+v", again)
	})
}
