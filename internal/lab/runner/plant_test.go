package runner

import (
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	asSleepyChecker = "sleep-in-checks"
	plantedDelay    = 900 * time.Millisecond
)

// plantDelay has the first builder sleep in each check of a peer's proof, if the command line says so.
func plantDelay(o *node.Options) {
	if seat, _ := o.Genesis.Find(o.Key.Relay("").MemberKey); seat == len(o.Genesis.Relays) && slices.Contains(os.Args, asSleepyChecker) {
		o.Prover = sleeper{o.Prover}
	}
}

type sleeper struct{ proof.System }

func (s sleeper) Verify(statement set.Statement, p proof.Proof) error {
	time.Sleep(plantedDelay)
	return s.System.Verify(statement, p)
}
