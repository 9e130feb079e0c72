package audit

import (
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

func TestExpiredItemsAreSplitByTheirAnswerAndTheirRelaysFate(t *testing.T) {
	for _, c := range []struct{ told, fault, lasting, want string }{
		{"logged", "kill", "", "its relay was down until its expiry"},
		{"logged", "kill", "5s", "its relay was down and came back"},
		{"logged", "wipe", "5s", "its relay's disk was lost"},
		{"logged", "disk-full", "5s", "its relay stayed up"},
		{"replicated", "kill", "", "its relay was down until its expiry"},
		{"unconfirmed", "pause", "5s", "its relay was down and came back"},
	} {
		network := unorderedNetwork
		if c.told != "logged" {
			network = strings.Replace(network, "[[load]]", "[[load]]\nlogged_share = 0", 1)
		}
		r := flawlessOn(t, network, "2s", fault(c.fault, "8s", c.lasting, `relays = "1"`))
		s := r.accepted(1, 7*second)
		if a := &r.Answers[s.Seq]; c.told == "unconfirmed" {
			a.Outcome, a.Taken = record.Refused, true
		}
		result := r.blocks(2*second, 46*second, s).check()
		if want := (Expiries{c.told: {c.want: 1}}); result.Expired != 1 || !reflect.DeepEqual(result.Expiries, want) {
			t.Errorf("%+v: %d expired, split as %v", c, result.Expired, result.Expiries)
		}
	}
}
